package io.kinetra.core.data.routing;

import io.kinetra.core.data.ClusterContext;
import io.kinetra.core.data.LoopTime;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.model.View;
import java.util.Arrays;

/**
 * Chooses between a shard's primary and its backup for a name without a cached route.
 *
 * <p>A new process hosts no actor and has not compiled its code, whereas the backup of each of its
 * shards hosts those actors or has hints for them. So callers move to it one shard after another.
 */
final class DefaultRoutes {
  private static final long TAKE_OVER_DELAY_NANOS = 1_000_000_000;
  private static final long TAKE_OVER_NANOS_PER_SHARD = 4_000_000_000L / ShardTable.SHARD_COUNT;

  /** Scatters the take-overs of one member's shards, whose indexes are often consecutive. */
  private static final int SHARD_STRIDE = 10_125;

  /** A backup that joined less than this before its primary, as at a cold start, is no better. */
  private static final long MIN_SENIORITY_NANOS = 1_500_000_000;

  private static final long LONG_AGO = Long.MIN_VALUE / 2;

  private final ClusterContext cluster;
  private final LoopTime time;

  /** For each slot, when this node saw a new process admitted to it, or {@link #LONG_AGO}. */
  private long[] admissionNanos = new long[0];

  /** The members of this node's first view may have joined just before this time. */
  private long ownAdmissionNanos;

  private long lastTakeOverEndNanos = LONG_AGO;

  DefaultRoutes(ClusterContext cluster, LoopTime time) {
    this.cluster = cluster;
    this.time = time;
  }

  /** Notes the joiners. One that replaces an evicted member may be a process with its actors. */
  void handleView(ShardTable previous) {
    View before = previous.getView();
    ownAdmissionNanos = before.getMemberCount() == 0 ? time.getNowNanos() : ownAdmissionNanos;
    admissionNanos = Arrays.copyOf(admissionNanos, cluster.getView().getSlotCount());
    for (int slot = 0; slot < admissionNanos.length; slot++) {
      if (!cluster.getShards().hasSameMember(slot, previous)) {
        boolean isNewProcess =
            before.getMemberCount() > 0
                && cluster.getView().isOccupied(slot)
                && !before.isOccupied(slot)
                && (slot >= before.getSlotCount() || before.getEvictedAddress(slot).isNone());
        admissionNanos[slot] = isNewProcess ? time.getNowNanos() : LONG_AGO;
        lastTakeOverEndNanos =
            Math.max(lastTakeOverEndNanos, getTakeOverNanos(slot, ShardTable.SHARD_COUNT));
      }
    }
  }

  int selectSlot(int shard) {
    int primary = cluster.getShards().getPrimary(shard);
    boolean isUnresponsive = cluster.isUnresponsive(primary);
    boolean isTakingOver =
        time.getNowNanos() < lastTakeOverEndNanos
            && time.getNowNanos()
                < getTakeOverNanos(primary, shard * SHARD_STRIDE % ShardTable.SHARD_COUNT);
    if (!isUnresponsive && !isTakingOver && !isJoining(primary)) {
      return primary;
    }
    int backup = cluster.getShards().findBackup(shard);
    if (backup < 0 || cluster.isUnresponsive(backup)) {
      return primary;
    }
    boolean isBackupBetter =
        isUnresponsive
            || (isJoining(primary) && !isJoining(backup))
            || (isTakingOver
                && admissionNanos[primary] - Math.max(admissionNanos[backup], ownAdmissionNanos)
                    >= MIN_SENIORITY_NANOS);
    return isBackupBetter ? backup : primary;
  }

  private long getTakeOverNanos(int slot, int shardRank) {
    return admissionNanos[slot] + TAKE_OVER_DELAY_NANOS + shardRank * TAKE_OVER_NANOS_PER_SHARD;
  }

  /** A joiner may not know of its admission until the view that admitted it has settled. */
  private boolean isJoining(int slot) {
    int settledViewNumber = cluster.getState().settledViewNumber();
    return settledViewNumber < cluster.getView().getNumber()
        && cluster.getView().getGeneration(slot) > settledViewNumber
        && slot != cluster.getSelfSlot();
  }
}
