package io.kinetra.core.data.hosting;

import io.kinetra.core.actor.Call;
import io.kinetra.core.actor.Output;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.ClusterContext;
import io.kinetra.core.data.registry.Registrar;
import io.kinetra.core.data.registry.RegistrationMap;
import io.kinetra.core.data.routing.Router;
import io.kinetra.core.wire.DataMessage;
import io.kinetra.core.wire.Envelope;
import io.kinetra.core.wire.RoutingMessages;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Loads a batch of actors into the cache. A message follows a chain of four references to its actor
 * and waits for each miss in turn, whereas the iterations of these short loops overlap.
 * journal/request-path.md has the measurements.
 */
final class ActorPrefetcher {
  static final int BATCH_SIZE = 64;

  /** Fewer misses than this do not repay a second pass. */
  static final int MIN_BATCH_SIZE = 3;

  private final ClusterContext cluster;
  private final Router router;
  private final RegistrationMap<HostedActor> registrations;
  private final @Nullable Object[] candidates = new Object[BATCH_SIZE];
  private final ActorKey[] keys = new ActorKey[BATCH_SIZE];
  private int keyCount;
  private final long[] keyHashes = new long[BATCH_SIZE];

  private final int[] messageIndexes = new int[BATCH_SIZE];
  private int count;

  @SuppressWarnings("UnusedVariable") // Storing it keeps the compiler from removing the reads.
  private int checksum;

  ActorPrefetcher(ClusterContext cluster, Router router, Registrar<HostedActor> registrar) {
    this.router = router;
    this.cluster = cluster;
    registrations = registrar.getRegistrations();
  }

  /**
   * Loads the actors of the envelopes from {@code startIndex} to {@code endIndex}, and the requests
   * of the replies. The likely record of each envelope goes to the same index of {@code records}.
   */
  void prefetchMessages(
      @Nullable DataMessage[] messages, @Nullable Object[] records, int startIndex, int endIndex) {
    if (endIndex - startIndex < MIN_BATCH_SIZE) {
      return;
    }
    int sum = 0;
    for (int index = startIndex; index < endIndex; index++) {
      if (messages[index] instanceof Envelope envelope) {
        messageIndexes[count] = index;
        keyHashes[count++] = envelope.key().getHash();
      } else if (messages[index] instanceof RoutingMessages.Reply reply) {
        sum += router.prefetchRequest(reply.id());
      }
    }
    prefetchNames(records);
    for (int index = 0; index < count; index++) {
      if (records[messageIndexes[index]] instanceof HostedActor actor) {
        sum += actor.activation.prefetchActor();
      }
    }
    checksum += sum;
    count = 0;
  }

  /** Loads the records and keys of {@link #keyHashes}, and stores the former in {@code records}. */
  private void prefetchNames(@Nullable Object[] records) {
    int sum = 0;
    for (int index = 0; index < count; index++) {
      sum += registrations.prefetchEntry(keyHashes[index]);
    }
    for (int index = 0; index < count; index++) {
      records[messageIndexes[index]] = registrations.findCandidate(keyHashes[index]);
    }
    for (int index = 0; index < count; index++) {
      if (records[messageIndexes[index]] instanceof HostedActor actor) {
        sum +=
            actor.getKey().prefetchFields()
                + actor.phase
                + (actor.activation.isSuspended() ? 0 : 1);
      }
    }
    checksum += sum;
  }

  /** Runs before each turn from {@code queue}; returns whether it has loaded the leading actors. */
  boolean tryPrefetchQueue(RunQueue queue) {
    if (queue.prefetchedCount > 0 || queue.count < MIN_BATCH_SIZE) {
      return false;
    }
    queue.prefetchedCount = Math.min(queue.count, BATCH_SIZE);
    int sum = 0;
    for (int position = 0; position < queue.prefetchedCount; position++) {
      sum += queue.getActor(position).activation.prefetchActor();
    }
    for (int position = 0; position < queue.prefetchedCount; position++) {
      sum += LocalTargets.prefetchFirstRef(queue.getActor(position));
    }
    checksum += sum;
    return true;
  }

  /** Loads the routes and the local targets of the outputs from {@code firstIndex} on. */
  void prefetchTargets(List<Output> outputs, int firstIndex) {
    int endIndex = cluster.isLeased() ? Math.min(outputs.size(), firstIndex + BATCH_SIZE) : 0;
    for (int index = firstIndex; index < endIndex; index++) {
      if (outputs.get(index) instanceof Output.Tell tell) {
        keys[keyCount++] = tell.target().key();
      } else if (outputs.get(index) instanceof Call<?> call && call.type == Call.Type.ASK) {
        keys[keyCount++] = call.getTarget().key();
      }
    }
    prefetchRoutes();
  }

  /**
   * Loads the cached targets of {@code actor}. The {@code tell} of a serial kind is sent at once,
   * so its misses cannot overlap with those of the next one.
   */
  void prefetchLocalTargets(HostedActor actor) {
    checksum += LocalTargets.prefetchTargets(actor);
  }

  /** Loads the routes of {@link #keys} and the records of the local ones, and empties that. */
  private void prefetchRoutes() {
    int sum = 0;
    for (int index = 0; index < keyCount; index++) {
      sum += router.prefetchRoute(keys[index].getHash());
    }
    for (int index = 0; index < keyCount; index++) {
      addTarget(keys[index]);
    }
    checksum += sum;
    keyCount = 0;
    prefetchNames(candidates);
    Arrays.fill(candidates, 0, count, null);
    count = 0;
  }

  private void addTarget(ActorKey key) {

    // A branch on the route would be mispredicted, and so wait for its miss.
    messageIndexes[count] = count;
    keyHashes[count] = key.getHash();
    count +=
        Integer.numberOfLeadingZeros(router.findLastSlot(key) ^ cluster.getSelfSlot())
            / Integer.SIZE;
  }
}
