package io.kinetra.core.data.routing;

import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.data.ShardTransitions;
import java.util.Arrays;

/**
 * Chooses the member for a name without a cached route. That is its shard's <em>default host</em>:
 * the primary, or during a transition the former primary. Another member stands in if the default
 * host would delay or refuse calls to the names that run elsewhere.
 */
final class DefaultRoutes extends DataComponent {
  /** How long the names of shards that a member has gained count as running elsewhere. */
  private static final long GAIN_TIMEOUT_NANOS = 60_000_000_000L;

  /** Otherwise each call to a name that runs elsewhere pays for this many needless detours. */
  private static final int DETOURS_PER_REMOTE_NAME = 8;

  /** The interval at which a call that one member would refuse may probe for another host. */
  private static final long PROBE_INTERVAL_NANOS = 10_000_000;

  /** The time for which unused probes accumulate. */
  private static final long PROBE_BURST_NANOS = 1_000_000_000;

  /** How long a member counts as behind after this node has refused a message for it. */
  private static final long REFUSAL_HOLD_NANOS = 1_000_000_000;

  private int[] detourBudgets = new int[0];
  private long[] refusalExpiryNanos = new long[0];
  private long lastRefusalExpiryNanos;
  private long[] nextProbeNanos = new long[0];

  /** The view of the first message. Earlier transitions are probably those of empty shards. */
  private int firstViewNumber = Integer.MAX_VALUE;

  DefaultRoutes(DataContext context) {
    super(context);
  }

  void handleView() {
    refusalExpiryNanos = Arrays.copyOf(refusalExpiryNanos, cluster.getView().getSlotCount());
    detourBudgets = Arrays.copyOf(detourBudgets, refusalExpiryNanos.length);
    nextProbeNanos = Arrays.copyOf(nextProbeNanos, refusalExpiryNanos.length);
  }

  /**
   * Notes that {@code bouncerSlot} has returned a message and named {@code suggestedSlot} or -1.
   */
  void noteBounce(int shard, int suggestedSlot, int bouncerSlot) {
    int host = getDefaultHost(shard);
    if (suggestedSlot >= 0 && suggestedSlot != host) {
      addToBudget(host, DETOURS_PER_REMOTE_NAME);
    } else if (bouncerSlot != host && bouncerSlot == selectSlot(shard)) {
      addToBudget(host, -1);
    }
  }

  void noteRefusal(int slot, boolean isProbe) {
    if (isProbe) {
      nextProbeNanos[slot] =
          Math.max(nextProbeNanos[slot], time.getNowNanos() - PROBE_BURST_NANOS)
              + PROBE_INTERVAL_NANOS;
    }
    lastRefusalExpiryNanos = time.getNowNanos() + REFUSAL_HOLD_NANOS;
    refusalExpiryNanos[slot] = lastRefusalExpiryNanos;
    // A detour is free if its call would have been refused anyway.
    if (detourBudgets[slot] > 0 || isProbe) {
      addToBudget(slot, 1);
    }
  }

  /** Returns whether a call that {@code slot} has refused may look for another host. */
  boolean isProbeDue(int slot) {
    return nextProbeNanos[slot] <= time.getNowNanos() && !cluster.isShedding(cluster.getSelfSlot());
  }

  int selectSlot(int shard) {
    int host = getDefaultHost(shard);
    if (!isBehind(host) || !(cluster.isUnresponsive(host) || isDetourUseful(host))) {
      return host;
    }
    int primary = cluster.getShards().getPrimary(shard);
    return isBehind(primary) ? selectBackup(shard, primary) : primary;
  }

  int getDefaultHost(int shard) {
    ShardTransitions.Transition transition = cluster.getTransitions().find(shard);
    firstViewNumber = Math.min(firstViewNumber, cluster.getView().getNumber());
    return transition == null
            || transition.viewNumber()
                <= Math.min(firstViewNumber, cluster.getState().settledViewNumber())
        ? cluster.getShards().getPrimary(shard)
        : transition.formerSlot();
  }

  /** A name on a shedding host pays for the detour, so there must be names that gain by it. */
  private boolean isDetourUseful(int host) {
    return (detourBudgets[host] > 0 || cluster.getTransitions().isGaining(host, GAIN_TIMEOUT_NANOS))
        && !cluster.isShedding(cluster.getSelfSlot());
  }

  private int selectBackup(int shard, int primary) {
    if (isDetourUseful(primary)) {
      for (int rank = 0; rank < ShardTable.BACKUP_COUNT; rank++) {
        int backup = cluster.getShards().findBackup(shard, rank);
        if (backup >= 0 && !isBehind(backup)) {
          return backup;
        }
      }
    }
    int backup = cluster.isUnresponsive(primary) ? cluster.getShards().findBackup(shard) : -1;
    return backup < 0 || cluster.isUnresponsive(backup) ? primary : backup;
  }

  private void addToBudget(int slot, int count) {
    detourBudgets[slot] =
        Math.max(0, Math.min(detourBudgets[slot] + count, 2 * DETOURS_PER_REMOTE_NAME));
  }

  boolean isBehind(int slot) {
    long nowNanos = time.getNowNanos();
    return (links.isClear(slot)
            ? cluster.isMarkedDead(slot)
            : cluster.isUnresponsive(slot) || cluster.isShedding(slot))
        || (nowNanos < lastRefusalExpiryNanos && nowNanos < refusalExpiryNanos[slot]);
  }
}
