package io.kinetra.verify.check;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;

/** What one partition's node stage passes to the later stages in one batch, sorted by shard. */
final class Outbox {
  private final List<ClusterEvent> clusterEvents = new ArrayList<>();
  private final List<List<NameEvent>> nameEvents = new ArrayList<>();
  private final DeliveryLog[] deliveries;

  /** The time and round trip of each probe in turn. */
  private final LongArrayList probes = new LongArrayList();

  Outbox(int shardCount) {
    deliveries = new DeliveryLog[shardCount];
    for (int shard = 0; shard < shardCount; shard++) {
      nameEvents.add(new ArrayList<>());
      deliveries[shard] = new DeliveryLog();
    }
  }

  void clear() {
    clusterEvents.clear();
    probes.clear();
    for (int shard = 0; shard < deliveries.length; shard++) {
      nameEvents.get(shard).clear();
      deliveries[shard].clear();
    }
  }

  void add(ClusterEvent event) {
    clusterEvents.add(event);
  }

  void add(long nameId, NameEvent event) {
    // The high bits choose the shard, because the shard's hash tables use the low ones.
    int shard = (int) ((HashCommon.murmurHash3(nameId) >>> Integer.SIZE) % deliveries.length);
    nameEvents.get(shard).add(event);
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
}
