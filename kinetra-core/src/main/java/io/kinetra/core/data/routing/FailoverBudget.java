package io.kinetra.core.data.routing;

import io.kinetra.api.ActorRef;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.wire.DataMessageType;
import io.kinetra.core.wire.Envelope;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Admits the requests for the names of removed members beyond the admit share, at a fixed rate for
 * each target. Such a name restarts only on a message, so at the share of a shedding member the
 * last one would wait for many seconds. See journal/failover-time.md.
 */
final class FailoverBudget extends DataComponent {
  /** The requests per second that all members together may add to the load of one target. */
  private static final int REQUESTS_PER_SECOND = 2_000;

  /** The time for which an unused rate accumulates. */
  private static final long BURST_NANOS = 1_000_000_000;

  /** How long after the fence the names of removed members count as failing over. */
  private static final long FAILOVER_NANOS = 5_000_000_000L;

  /** The shards whose primaries have been removed in the present failover. */
  private final BitSet orphanedShards = new BitSet(0);

  /** For each target, the time by which the admitted requests would have left at the rate. */
  private long[] pacedNanos = new long[0];

  private long endNanos = Long.MIN_VALUE;

  FailoverBudget(DataContext context) {
    super(context);
  }

  void handleView(ShardTable previous) {
    ShardTable shards = cluster.getShards();
    if (shards.equals(ShardTable.EMPTY) || previous.equals(ShardTable.EMPTY)) {
      return;
    }
    long nowNanos = time.getNowNanos();
    if (nowNanos >= endNanos) {
      orphanedShards.clear();
    }
    for (int shard : shards.listMovedShards(previous)) {
      if (!shards.hasSameMember(previous.getPrimary(shard), previous)) {
        orphanedShards.set(shard);
        endNanos = Math.max(nowNanos, cluster.getState().fenceNanos()) + FAILOVER_NANOS;
      }
    }
  }

  /** Returns whether {@code envelope}, which the admit share has refused, may be sent anyway. */
  boolean tryAdmit(int slot, Envelope envelope, @Nullable AnchorSource anchors) {
    long nowNanos = time.getNowNanos();
    if (nowNanos >= endNanos
        || envelope.type() == DataMessageType.TELL
        || cluster.isUnresponsive(slot)
        || !isFailingOver(envelope, anchors)) {
      return false;
    }
    if (slot >= pacedNanos.length) {
      int oldLength = pacedNanos.length;
      pacedNanos = Arrays.copyOf(pacedNanos, Math.max(slot + 1, cluster.getView().getSlotCount()));
      Arrays.fill(pacedNanos, oldLength, pacedNanos.length, Long.MIN_VALUE);
    }
    if (pacedNanos[slot] > nowNanos) {
      return false;
    }
    long intervalNanos = 1_000_000_000L * cluster.getView().getMemberCount() / REQUESTS_PER_SECOND;
    pacedNanos[slot] = Math.max(pacedNanos[slot], nowNanos - BURST_NANOS) + intervalNanos;
    return true;
  }

  /** A name with an anchor has probably run on the primary of that anchor. */
  private boolean isFailingOver(Envelope envelope, @Nullable AnchorSource anchors) {
    ActorKey key = envelope.key();
    if (envelope.hasFlag(Envelope.NAME_FREE) || orphanedShards.get(ShardTable.getShard(key))) {
      return true;
    }
    ActorRef<?, ?> root =
        anchors != null && anchors.hasAnchorFunction(key) ? anchors.findAnchor(key) : null;
    return root != null && orphanedShards.get(ShardTable.getShard(root.key()));
  }
}
