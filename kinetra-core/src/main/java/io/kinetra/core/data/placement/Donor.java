package io.kinetra.core.data.placement;

import io.kinetra.core.data.ClusterContext;
import io.kinetra.core.data.LoopTime;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.data.registry.Registrar;
import io.kinetra.core.event.MoveCause;
import io.kinetra.core.wire.Load;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/** Chooses the groups of actors that this node gives to a member with less load. */
final class Donor {
  private static final long GROUPING_NANOS = 2_000_000_000;

  private final ClusterContext cluster;
  private final LoopTime time;
  private final Registrar<? extends PlacedActor> registrar;
  private final LoadMeter meter;
  private final Mover mover;
  private final Predicate<PlacedActor> isHeldByMachine;
  private List<List<PlacedActor>> groups = List.of();

  /** The idle actors that the current donation may still include. */
  private int idleAllowance;

  private long groupingExpiryNanos = Long.MIN_VALUE;

  Donor(
      ClusterContext cluster,
      LoopTime time,
      Registrar<? extends PlacedActor> registrar,
      LoadMeter meter,
      Mover mover,
      Predicate<PlacedActor> isHeldByMachine) {
    this.cluster = cluster;
    this.time = time;
    this.registrar = registrar;
    this.meter = meter;
    this.mover = mover;
    this.isHeldByMachine = isHeldByMachine;
  }

  void releaseExpiredGroups() {
    groups = time.getNowNanos() < groupingExpiryNanos ? groups : List.of();
  }

  /**
   * Starts to move groups that cost at most {@code maxCost} together; returns their load. Groups
   * whose hub has its primary on the target go first, because callers then reach it in one hop.
   */
  Load donate(int slot, long maxCost, int maxIdleCount) {
    if (maxCost <= 0 || !mover.canStartMoves()) {
      return Load.NONE;
    }
    if (time.getNowNanos() >= groupingExpiryNanos) {
      groups = Groups.find(registrar.listAll(), time.getNowNanos());
      groupingExpiryNanos = time.getNowNanos() + GROUPING_NANOS;
    }
    idleAllowance = maxIdleCount;
    Load moved = moveGroups(slot, maxCost, Load.NONE, primary -> primary == slot);
    if (moved.actorCount() > 0) {
      return moved; // Other donors may have more such groups.
    }
    moved = moveGroups(slot, maxCost, moved, primary -> primary != cluster.getSelfSlot());
    return moveGroups(slot, maxCost, moved, primary -> true);
  }

  private Load moveGroups(int slot, long maxCost, Load moved, IntPredicate primaryFilter) {
    long cost = moved.cost();
    int actorCount = moved.actorCount();
    boolean isSameMachine =
        cluster.getView().getMachineId(slot)
            == cluster.getView().getMachineId(cluster.getSelfSlot());
    for (List<PlacedActor> group : groups) {
      if (cost + LoadMeter.COST_PER_ACTOR > maxCost || !mover.canStartMoves()) {
        break;
      }
      int primary = cluster.getShards().getPrimary(ShardTable.getShard(group.get(0).getKey()));
      if (!primaryFilter.test(primary)) {
        continue;
      }
      long groupCost = computeCost(group);
      int idleCount = groupCost < 2 * LoadMeter.COST_PER_ACTOR * group.size() ? group.size() : 0;
      if (cost + groupCost <= maxCost
          && idleCount <= idleAllowance
          && group.stream().allMatch(actor -> mover.canMove(actor, slot))
          && (isSameMachine || group.stream().noneMatch(isHeldByMachine))) {
        group.forEach(actor -> mover.startMove(actor, slot, MoveCause.LOAD));
        cost += groupCost;
        idleAllowance -= idleCount;
        actorCount += group.size();
      }
    }
    return new Load(cost, actorCount);
  }

  private long computeCost(List<PlacedActor> group) {
    long nowNanos = time.getNowNanos();
    long cost = 0;
    for (PlacedActor actor : group) {
      cost +=
          meter.computeActorCost(
              actor.getMessageRate(nowNanos), actor.getCoreShare(nowNanos) * 1e9);
    }
    return cost;
  }
}
