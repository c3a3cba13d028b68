package io.kinetra.core.data.routing;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.ShardTable;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Chooses the member for a name without a cached route. That is the shard's primary, unless it
 * would delay or refuse calls to the names that run elsewhere.
 */
final class DefaultRoutes extends DataComponent {
  /** How long the names of shards that a member has gained count as running elsewhere. */
  private static final long GAIN_TIMEOUT_NANOS = 60_000_000_000L;

  /** Otherwise each call to a name that runs elsewhere pays for this many needless detours. */
  private static final int DETOURS_PER_REMOTE_NAME = 8;

  /** How long a member counts as behind after this node has refused a message for it. */
  private static final long REFUSAL_HOLD_NANOS = 1_000_000_000;

  /** How long after a view the names of its removed members have priority. */
  private static final long FAILOVER_NANOS = 3_000_000_000L;

  /** After a larger loss, those names' calls would themselves overload their new primaries. */
  private static final int MAX_ORPHANED_SHARD_COUNT = ShardTable.SHARD_COUNT / 8;

  /** The shards whose primaries the last such view removed. */
  private BitSet orphanedShards = new BitSet(0);

  private long failoverEndNanos;

  /** The table of the previous view until the current one has settled, and then the empty one. */
  private ShardTable formerShards = ShardTable.EMPTY;

  /** For each slot, until when its shards count as having names that run elsewhere. */
  private long[] remoteNameExpiryNanos = new long[0];

  private int[] detourBudgets = new int[0];
  private long[] refusalExpiryNanos = new long[0];
  private long lastRefusalExpiryNanos;

  DefaultRoutes(DataContext context) {
    super(context);
  }

  void handleView(ShardTable previous) {
    ShardTable shards = cluster.getShards();
    formerShards = cluster.getState().isMember() ? previous : ShardTable.EMPTY;
    remoteNameExpiryNanos = Arrays.copyOf(remoteNameExpiryNanos, cluster.getView().getSlotCount());
    refusalExpiryNanos = Arrays.copyOf(refusalExpiryNanos, remoteNameExpiryNanos.length);
    detourBudgets = Arrays.copyOf(detourBudgets, remoteNameExpiryNanos.length);
    BitSet orphaned = new BitSet(0);
    for (int shard : hasFormerShards() ? shards.listMovedShards(previous) : new int[0]) {
      if (!shards.hasSameMember(previous.getPrimary(shard), previous)) {
        orphaned.set(shard);
      } else {
        remoteNameExpiryNanos[shards.getPrimary(shard)] = time.getNowNanos() + GAIN_TIMEOUT_NANOS;
      }
    }
    if (!orphaned.isEmpty()) {
      orphanedShards = orphaned;
      failoverEndNanos =
          orphaned.cardinality() > MAX_ORPHANED_SHARD_COUNT
              ? 0
              : time.getNowNanos() + FAILOVER_NANOS;
    }
  }

  /**
   * Returns whether {@code key} may wait for the shedding member in {@code slot} to restart it. At
   * that member's admit share, the last such name would wait for seconds.
   */
  boolean isFailingOver(ActorKey key, int slot) {
    return time.getNowNanos() < failoverEndNanos
        && orphanedShards.get(ShardTable.getShard(key))
        && slot == cluster.getPrimary(key)
        && cluster.isShedding(slot)
        && !cluster.isUnresponsive(slot);
  }

  /** Notes that a name in a shard of {@code primary} runs on another member. */
  void noteRemoteName(int primary) {
    addToBudget(primary, DETOURS_PER_REMOTE_NAME);
  }

  /** Notes that a backup has returned a message that was meant for {@code primary}. */
  void noteNeedlessDetour(int primary) {
    addToBudget(primary, -1);
  }

  void noteRefusal(int slot) {
    lastRefusalExpiryNanos = time.getNowNanos() + REFUSAL_HOLD_NANOS;
    refusalExpiryNanos[slot] = lastRefusalExpiryNanos;
    // A detour is free if its call would have been refused anyway.
    addToBudget(slot, Integer.signum(detourBudgets[slot]));
  }

  int selectSlot(int shard) {
    int primary = cluster.getShards().getPrimary(shard);
    if (hasFormerShards()) {
      int former = formerShards.getPrimary(shard);
      if (cluster.getState().settledViewNumber() >= cluster.getView().getNumber()) {
        formerShards = ShardTable.EMPTY;
      } else if (former != primary && canKeepRoute(former)) {
        return former; // The new primary may not have installed the view, and lacks the entries.
      }
    }
    return isBehind(primary) ? selectBackup(shard, primary) : primary;
  }

  /** A name on a shedding primary pays for the detour, so there must be names that gain by it. */
  private int selectBackup(int shard, int primary) {
    boolean isUnresponsive = cluster.isUnresponsive(primary);
    if ((detourBudgets[primary] > 0 || time.getNowNanos() < remoteNameExpiryNanos[primary])
        && !cluster.isShedding(cluster.getSelfSlot())) {
      for (int rank = 0; rank < ShardTable.BACKUP_COUNT; rank++) {
        int backup = cluster.getShards().findBackup(shard, rank);
        if (backup >= 0 && !isBehind(backup)) {
          return backup;
        }
      }
    }
    int backup = isUnresponsive ? cluster.getShards().findBackup(shard) : -1;
    return backup < 0 || cluster.isUnresponsive(backup) ? primary : backup;
  }

  private void addToBudget(int slot, int count) {
    detourBudgets[slot] =
        Math.max(0, Math.min(detourBudgets[slot] + count, 2 * DETOURS_PER_REMOTE_NAME));
  }

  private boolean hasFormerShards() {
    return !formerShards.equals(ShardTable.EMPTY);
  }

  private boolean canKeepRoute(int slot) {
    return cluster.getShards().hasSameMember(slot, formerShards)
        && !cluster.getView().isDraining(slot)
        && !cluster.isUnresponsive(slot);
  }

  private boolean isBehind(int slot) {
    long nowNanos = time.getNowNanos();
    return cluster.isUnresponsive(slot)
        || cluster.isShedding(slot)
        || (nowNanos < lastRefusalExpiryNanos && nowNanos < refusalExpiryNanos[slot]);
  }
}
