package io.kinetra.verify.check;

import io.kinetra.verify.model.Limits;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;

/** What one partition's node stage passes to the later stages in one batch, sorted by shard. */
final class Outbox {
  /** Receives an answered request. */
  interface ReplyConsumer {
    void accept(long timeNanos, int caller, long nameId, int host);
  }

  private static final int REPLY_LENGTH = 4;

  private final List<ClusterEvent> clusterEvents = new ArrayList<>();
  private final List<List<NameEvent>> nameEvents = new ArrayList<>();
  private final DeliveryLog[] deliveries;

  /** For each name shard, the name, time, caller and host of each answered request in turn. */
  private final List<LongArrayList> replies = new ArrayList<>();

  /** The time and round trip of each probe in turn. */
  private final LongArrayList probes = new LongArrayList();

  /** For each node, when this partition last had a reply from it, in any batch. */
  private final long[] lastReplyNanos;

  Outbox(int shardCount, int nodeCount) {
    lastReplyNanos = new long[nodeCount];
    Arrays.fill(lastReplyNanos, Limits.LONG_AGO);
    deliveries = new DeliveryLog[shardCount];
    for (int shard = 0; shard < shardCount; shard++) {
      nameEvents.add(new ArrayList<>());
      replies.add(new LongArrayList());
      deliveries[shard] = new DeliveryLog();
    }
  }

  void clear() {
    clusterEvents.clear();
    probes.clear();
    for (int shard = 0; shard < deliveries.length; shard++) {
      nameEvents.get(shard).clear();
      replies.get(shard).clear();
      deliveries[shard].clear();
    }
  }

  void add(ClusterEvent event) {
    clusterEvents.add(event);
  }

  void add(long nameId, NameEvent event) {
    nameEvents.get(getShard(nameId)).add(event);
  }

  void addReply(long nowNanos, int caller, long nameId, int host) {
    LongArrayList rows = replies.get(getShard(nameId));
    rows.add(nameId);
    rows.add(nowNanos);
    rows.add(caller);
    rows.add(host);
    if (host >= 0) {
      lastReplyNanos[host] = nowNanos;
    }
  }

  long getLastReplyNanos(int host) {
    return lastReplyNanos[host];
  }

  /** Passes on each of the shard's replies whose host is a node of the run. */
  void forEachReply(int shard, ReplyConsumer consumer) {
    LongArrayList rows = replies.get(shard);
    for (int i = 0; i < rows.size(); i += REPLY_LENGTH) {
      if (rows.getLong(i + 3) >= 0) {
        consumer.accept(
            rows.getLong(i + 1),
            (int) rows.getLong(i + 2),
            rows.getLong(i),
            (int) rows.getLong(i + 3));
      }
    }
  }

  /** Adds an event for each of the shard's replies whose name {@code isSelected} accepts. */
  void selectReplies(int shard, LongPredicate isSelected, List<NameEvent> events) {
    LongArrayList rows = replies.get(shard);
    for (int i = 0; i < rows.size(); i += REPLY_LENGTH) {
      if (isSelected.test(rows.getLong(i))) {
        events.add(
            new NameEvent.Reply(rows.getLong(i + 1), (int) rows.getLong(i + 2), rows.getLong(i)));
      }
    }
  }

  void addProbe(long nowNanos, long roundTripNanos) {
    probes.add(nowNanos);
    probes.add(roundTripNanos);
  }

  /** Returns the log for the shard of {@code sender}; a shard's own index selects it too. */
  DeliveryLog getDeliveries(int sender) {
    return deliveries[sender % deliveries.length];
  }

  List<ClusterEvent> getClusterEvents() {
    return clusterEvents;
  }

  List<NameEvent> getNameEvents(int shard) {
    return nameEvents.get(shard);
  }

  LongArrayList getProbes() {
    return probes;
  }

  private int getShard(long nameId) {
    // The high bits choose the shard, because the shard's hash tables use the low ones.
    return (int)
        ((HashCommon.murmurHash3(nameId) >>> Integer.SIZE) * deliveries.length >>> Integer.SIZE);
  }
}
