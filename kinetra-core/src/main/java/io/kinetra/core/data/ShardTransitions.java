package io.kinetra.core.data;

import io.kinetra.core.model.View;
import io.kinetra.core.random.SeededRandom;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The shards that joiners have taken, and whose actors still run on the former primaries. Every
 * member derives the same end for each such transition from the view, and the ends are spread over
 * a period. A shard's actors move and its callers change their route together at that time, so few
 * calls are redirected. See journal/shard-transitions.md.
 */
public final class ShardTransitions {
  /** The change of one shard's primary in the view {@code viewNumber}. */
  public record Transition(int formerSlot, int viewNumber, long endNanos) {}

  /** In a small cluster redirects are cheap, because each caller soon has every route cached. */
  private static final long PERIOD_NANOS_PER_MEMBER = 100_000_000;

  private static final long MAX_PERIOD_NANOS = 30_000_000_000L;

  private final ClusterContext cluster;
  private final LoopTime time;
  private final Int2ObjectOpenHashMap<Transition> transitions = new Int2ObjectOpenHashMap<>(0);
  private final Int2LongOpenHashMap periodEndsBySlot = new Int2LongOpenHashMap(0);
  private long lastPeriodEndNanos;

  ShardTransitions(ClusterContext cluster, LoopTime time) {
    this.cluster = cluster;
    this.time = time;
    periodEndsBySlot.defaultReturnValue(Long.MIN_VALUE);
  }

  /** Returns how long the transitions that {@code view} starts last, if it settles by then. */
  public static long getPeriodNanos(View view) {
    return Math.min(MAX_PERIOD_NANOS, PERIOD_NANOS_PER_MEMBER * view.getMemberCount());
  }

  void handleView(ShardTable previous) {
    ShardTable shards = cluster.getShards();
    transitions.values().removeIf(next -> hasEnded(next) || !isStaying(next.formerSlot, previous));
    if (shards.equals(ShardTable.EMPTY) || previous.equals(ShardTable.EMPTY)) {
      return;
    }
    long periodNanos = getPeriodNanos(cluster.getView());
    for (int shard : shards.listMovedShards(previous)) {
      int former = previous.getPrimary(shard);
      if (isStaying(former, previous)) {
        lastPeriodEndNanos = time.getNowNanos() + periodNanos;
        periodEndsBySlot.put(shards.getPrimary(shard), lastPeriodEndNanos);
        // The first tenth of the period is left to the registry's transfers.
        long endNanos =
            lastPeriodEndNanos - Math.floorMod(SeededRandom.mix(~shard), periodNanos * 9 / 10);
        transitions.putIfAbsent(
            shard, new Transition(former, cluster.getView().getNumber(), endNanos));
      }
    }
  }

  /** Returns the transition of {@code shard}, or null if it has none or that has ended. */
  public @Nullable Transition find(int shard) {
    if (transitions.isEmpty()) {
      return null;
    }
    if (time.getNowNanos() >= lastPeriodEndNanos
        && cluster.getState().settledViewNumber() >= cluster.getView().getNumber()) {
      transitions.clear();
      transitions.trim();
    }
    Transition transition = transitions.get(shard);
    return transition == null || hasEnded(transition) ? null : transition;
  }

  /** Returns whether transitions to {@code slot} last, or did so within {@code recentNanos}. */
  public boolean isGaining(int slot, long recentNanos) {
    return time.getNowNanos() - recentNanos < periodEndsBySlot.get(slot);
  }

  /** Before its view has settled, the new primary may lack that view or the shard's entries. */
  private boolean hasEnded(Transition transition) {
    return time.getNowNanos() >= transition.endNanos
        && cluster.getState().settledViewNumber() >= transition.viewNumber;
  }

  private boolean isStaying(int slot, ShardTable previous) {
    return cluster.getShards().hasSameMember(slot, previous) && !cluster.getView().isDraining(slot);
  }
}
