package io.kinetra.core.data.routing;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.ClusterContext;
import io.kinetra.core.data.DataSender;
import io.kinetra.core.data.LoopTime;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.model.View;
import io.kinetra.core.wire.Envelope;
import io.kinetra.core.wire.RoutingMessages;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * The members that this node has stopped waiting for, with messages perhaps still on the way.
 *
 * <p>Such a message is refused if it bounces. It can also reach its actor late, because the actor
 * moves there. So until the member has answered a {@code SYNC}, or all have removed it, later
 * messages of the same shards are flagged {@link Envelope#OVERTAKING}, and their actors refuse
 * older ones.
 */
final class AbandonedRoutes {
  private static final long CHECK_INTERVAL_NANOS = 100_000_000;

  /** The shards whose messages one generation may still hold. */
  private static final class Unresolved {
    final int slot;
    final int generation;

    /** For each shard, the id below which a bounce must not be sent again. */
    final Int2LongOpenHashMap abandonedBeforeIds = new Int2LongOpenHashMap(1);

    /** The {@code SYNC} that follows all those messages, or 0. */
    long syncId;

    /** The first view in which this node found the generation removed, or 0. */
    int removalViewNumber;

    Unresolved(int slot, int generation) {
      this.slot = slot;
      this.generation = generation;
    }
  }

  private final ClusterContext cluster;
  private final LoopTime time;
  private final DataSender sender;
  private final LongSupplier idAllocator;

  private final List<Unresolved> unresolved = new ArrayList<>();
  private final BitSet flaggedShards = new BitSet(0);
  private boolean isCheckScheduled;

  AbandonedRoutes(
      ClusterContext cluster, LoopTime time, DataSender sender, LongSupplier idAllocator) {
    this.cluster = cluster;
    this.time = time;
    this.sender = sender;
    this.idAllocator = idAllocator;
  }

  /**
   * Stops waiting for the messages of {@code shard} to {@code slot} with ids below {@code nextId}.
   */
  void add(int slot, int shard, long nextId) {
    Unresolved member = findOrAdd(slot, cluster.getView().getGeneration(slot));
    member.abandonedBeforeIds.put(shard, nextId);
    member.syncId = 0;
    flaggedShards.set(shard);
    scheduleCheck();
  }

  boolean containsShardOf(ActorKey key) {
    return !unresolved.isEmpty() && flaggedShards.get(ShardTable.getShard(key));
  }

  /** Returns whether message {@code id} of {@code shard} was abandoned at {@code slot}. */
  boolean contains(int slot, int shard, long id) {
    return unresolved.stream()
        .anyMatch(member -> member.slot == slot && id < member.abandonedBeforeIds.get(shard));
  }

  void handleSynced(int slot, long id) {
    if (unresolved.removeIf(member -> member.slot == slot && member.syncId == id)) {
      updateFlaggedShards();
    }
  }

  /** Hosts tell callers apart by generation, so the next one starts afresh. */
  void handleGenerationEnd() {
    unresolved.clear();
    flaggedShards.clear();
  }

  private Unresolved findOrAdd(int slot, int generation) {
    for (Unresolved member : unresolved) {
      if (member.slot == slot && member.generation == generation) {
        return member;
      }
    }
    Unresolved member = new Unresolved(slot, generation);
    unresolved.add(member);
    return member;
  }

  private void scheduleCheck() {
    if (!isCheckScheduled && !unresolved.isEmpty()) {
      isCheckScheduled = true;
      time.scheduleAfter(
          CHECK_INTERVAL_NANOS,
          () -> {
            isCheckScheduled = false;
            if (unresolved.removeIf(this::tryResolve)) {
              updateFlaggedShards();
            }
            scheduleCheck();
          });
    }
  }

  /** Returns whether no member accepts what this generation sends any more, or else asks it. */
  private boolean tryResolve(Unresolved member) {
    View view = cluster.getView();
    if (member.generation == 0 || view.getGeneration(member.slot) != member.generation) {
      member.removalViewNumber =
          member.removalViewNumber == 0 ? view.getNumber() : member.removalViewNumber;
      return cluster.getState().settledViewNumber() >= member.removalViewNumber;
    }
    if (member.syncId == 0 && !cluster.isUnresponsive(member.slot)) {
      member.syncId = idAllocator.getAsLong();
      sender.send(member.slot, new RoutingMessages.Sync(member.syncId, false));
    }
    return false;
  }

  private void updateFlaggedShards() {
    flaggedShards.clear();
    unresolved.forEach(
        member ->
            member.abandonedBeforeIds.keySet().forEach((int shard) -> flaggedShards.set(shard)));
  }
}
