package io.kinetra.core.data.routing;

import io.kinetra.api.ActorRef;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.wire.DataMessageType;
import io.kinetra.core.wire.Envelope;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Gives priority to the calls for the names of removed members, up to a rate for each target. Such
 * a name restarts only on a message, so at the admit share of a shedding member the last one would
 * wait for many seconds. See journal/failover-time.md.
 */
final class FailoverBudget extends DataComponent {
  /** The creations per second that all members together may add to the load of one target. */
  private static final int CREATION_RATE = 2_000;

  /** The same for other calls, which go on after their names have restarted. */
  private static final int CALL_RATE = 1_000;

  /** The time for which an unused rate accumulates. */
  private static final long BURST_NANOS = 1_000_000_000;

  /** One call restarts a name, so a popular one has priority at most once in this time. */
  private static final long NAME_INTERVAL_NANOS = 100_000_000;

  /** How long after the fence the names of removed members count as failing over. */
  private static final long FAILOVER_NANOS = 5_000_000_000L;

  /** The shards whose primaries have been removed in the present failover. */
  private final BitSet orphanedShards = new BitSet(0);

  // For each target, the time by which the calls with priority would have left at their rate.
  private final Int2LongOpenHashMap creationPacedNanos = new Int2LongOpenHashMap(0);
  private final Int2LongOpenHashMap callPacedNanos = new Int2LongOpenHashMap(0);

  /** For the hash of each name that has had priority, when it can have it again. */
  private final Long2LongOpenHashMap nextNanosByName = new Long2LongOpenHashMap(0);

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
      nextNanosByName.clear();
      nextNanosByName.trim();
    }
    for (int shard : shards.listMovedShards(previous)) {
      if (!shards.hasSameMember(previous.getPrimary(shard), previous)) {
        orphanedShards.set(shard);
        endNanos = Math.max(nowNanos, cluster.getState().fenceNanos()) + FAILOVER_NANOS;
      }
    }
  }

  /** Returns whether {@code envelope}, which the admit share has refused, has priority. */
  boolean tryTakePriority(int slot, Envelope envelope, @Nullable AnchorSource anchors) {
    long nowNanos = time.getNowNanos();
    if (nowNanos >= endNanos
        || envelope.type() == DataMessageType.TELL
        || cluster.isUnresponsive(slot)
        || !isFailingOver(envelope, anchors)) {
      return false;
    }
    boolean isCreation = envelope.type() == DataMessageType.CREATE;
    Int2LongOpenHashMap pacedNanosBySlot = isCreation ? creationPacedNanos : callPacedNanos;
    long pacedNanos = pacedNanosBySlot.getOrDefault(slot, Long.MIN_VALUE);
    if (pacedNanos > nowNanos || (envelope.attempt() == 0 && !tryAddName(envelope.key()))) {
      return false;
    }
    long intervalNanos =
        1_000_000_000L
            * cluster.getView().getMemberCount()
            / (isCreation ? CREATION_RATE : CALL_RATE);
    pacedNanosBySlot.put(slot, Math.max(pacedNanos, nowNanos - BURST_NANOS) + intervalNanos);
    return true;
  }

  /**
   * A name's interval is the time since the fence, and so doubles. Popular names that run would
   * otherwise use up the rate.
   */
  private boolean tryAddName(ActorKey key) {
    long nowNanos = time.getNowNanos();
    if (nowNanos < nextNanosByName.getOrDefault(key.getHash(), Long.MIN_VALUE)) {
      return false;
    }
    long sinceFenceNanos = nowNanos - (endNanos - FAILOVER_NANOS);
    nextNanosByName.put(key.getHash(), nowNanos + Math.max(NAME_INTERVAL_NANOS, sinceFenceNanos));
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
