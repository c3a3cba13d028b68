package io.kinetra.core.data.routing;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Loads what a batch of sends and answers will read in their routers into the cache. */
public final class RoutePrefetcher {
  private final RouteTable[] routeTables;
  private final int[] shards;
  private final int[] slots;
  private final @Nullable Request[] requests;
  private int sendCount;
  private int answerCount;

  /** Creates an empty batch, which ignores sends and answers beyond {@code capacity} each. */
  public RoutePrefetcher(int capacity) {
    routeTables = new RouteTable[capacity];
    shards = new int[capacity];
    slots = new int[capacity];
    requests = new Request[capacity];
  }

  /** Adds a message to a name in {@code shard}, whose primary is in {@code slot}. */
  public void addSend(Router router, int shard, int slot) {
    if (sendCount < shards.length) {
      routeTables[sendCount] = router.getRoutes();
      shards[sendCount] = shard;
      slots[sendCount++] = slot;
    }
  }

  /** Adds the answer to request {@code id}, which need not be pending. */
  public void addAnswer(Router router, long id) {
    if (answerCount < requests.length) {
      requests[answerCount++] = router.getRequests().getCandidate(id);
    }
  }

  /** Loads and empties the batch; returns a checksum that keeps the reads from being removed. */
  public int prefetchAll() {
    int checksum = 0;
    for (int i = 0; i < sendCount; i++) {
      checksum += routeTables[i].prefetchRoute(shards[i], slots[i]);
    }
    for (int i = 0; i < answerCount; i++) {
      Request request = requests[i];
      checksum += request == null ? 0 : request.slot;
    }
    for (int i = 0; i < answerCount; i++) {
      Request request = requests[i];
      checksum += request == null ? 0 : request.prefetchCallback();
    }
    Arrays.fill(requests, 0, answerCount, null);
    sendCount = 0;
    answerCount = 0;
    return checksum;
  }
}
