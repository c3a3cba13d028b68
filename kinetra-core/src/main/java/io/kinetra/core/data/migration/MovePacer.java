package io.kinetra.core.data.migration;

import io.kinetra.core.data.link.LinkLayer;
import io.kinetra.core.data.migration.OutboundMigration.Phase;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.Collection;

/** Decides how many actors stop for a move now, so that their states do not wait for the links. */
final class MovePacer {
  static final long POLL_INTERVAL_NANOS = 2_000_000;

  private static final int MAX_ACTIVE_COUNT = 768;

  /** This many states of any size may be in transit, so that the link is not idle between them. */
  private static final int MIN_TRANSFER_COUNT = 2;

  /** The states for one target fill this many of its link's windows, so a reply waits little. */
  static final int WINDOW_COUNT = 2;

  /**
   * The limit on the states in transit, with the estimated ones of the actors that are stopping.
   */
  private static final int MAX_ESTIMATED_BYTES = 4 << 20;

  /**
   * A replicated successor serves only after its first copy, so only this many bytes may queue for
   * that. Their two copies take {@link #UNCOPIED_QUEUE_NANOS} at 100 Mbit/s.
   */
  private static final long UNCOPIED_QUEUE_BYTES = 1 << 20;

  private static final long UNCOPIED_QUEUE_NANOS = 167_000_000;

  /** A state that meets no queue is uncopied during its offer, its claim and its first copy. */
  private static final int UNCOPIED_ROUND_TRIP_COUNT = 3;

  /** A link carries at most 1 MiB in a round trip, so more states would only queue. */
  private static final long MAX_UNCOPIED_BYTES = (1 + UNCOPIED_ROUND_TRIP_COUNT) << 20;

  /** An actor that has not stopped after this time is busy, and its state is not counted. */
  static final long IDLE_STOP_NANOS = 20_000_000;

  /**
   * The draining nodes of one machine together start 200,000 moves a second, which its link
   * carries.
   */
  private static final long MOVE_INTERVAL_NANOS = 5_000;

  /** The total wait of a drain for effects, so that a slow service cannot cost the other states. */
  private long maxEffectWaitNanos;

  /** The time by which the moves so far would have started at the paced rate. */
  private long pacedNanos = Long.MIN_VALUE;

  private final LinkLayer links;

  /** By target, the bytes of the states that its link has yet to carry. */
  private final Int2LongOpenHashMap waitingBytesBySlot = new Int2LongOpenHashMap(0);

  private final Int2LongOpenHashMap offeredBytesBySlot = new Int2LongOpenHashMap(0);

  /** By target, the shortest round trip of the present moves. */
  private final Int2LongOpenHashMap baseRoundTripNanosBySlot = new Int2LongOpenHashMap(0);

  private int drainingNeighborCount;
  private long effectWaitNanos;
  private long effectCheckNanos;
  private boolean wasAwaitingEffects;

  /** A decaying maximum of the latest states' lengths, which are known only after a stop. */
  private int estimatedLength = MAX_ESTIMATED_BYTES;

  /** The same for replicated states alone, which may follow many small ones of other actors. */
  private int estimatedReplicaLength;

  MovePacer(LinkLayer links) {
    this.links = links;
  }

  void setDrainingNeighborCount(int count) {
    drainingNeighborCount = count;
  }

  /** Notes the answer to a request to stop; {@code stateLength} is 0 without a state. */
  void addSample(OutboundMigration migration, int stateLength) {
    if (migration.isReplicated) {
      estimatedReplicaLength =
          Math.max(stateLength, estimatedReplicaLength - estimatedReplicaLength / 4);
    }
    estimatedLength = Math.max(stateLength, estimatedLength - estimatedLength / 4);
  }

  /** Returns how many further actors may be asked to stop beside the {@code active} migrations. */
  long computeStopLimit(long nowNanos, Collection<OutboundMigration> active) {
    long stateBytes = 0;
    int stateCount = 0;
    int stoppingCount = 0;
    waitingBytesBySlot.clear();
    offeredBytesBySlot.clear();
    for (OutboundMigration migration : active) {
      if (migration.phase == Phase.STOPPING) {
        stoppingCount++;
        waitingBytesBySlot.addTo(migration.targetSlot, estimateLength(migration));
      } else if (migration.phase != Phase.ORPHANED
          && migration.state != null
          && !migration.isSendingParts) {
        stateBytes += migration.getStateLength();
        stateCount++;
        (migration.phase == Phase.OFFERED ? offeredBytesBySlot : waitingBytesBySlot)
            .addTo(migration.targetSlot, migration.getStateLength());
      }
    }
    long sizeLimit =
        Math.max(
            MIN_TRANSFER_COUNT - stateCount, (MAX_ESTIMATED_BYTES - stateBytes) / estimatedLength);
    pacedNanos = Math.max(pacedNanos, nowNanos - POLL_INTERVAL_NANOS);
    long rateLimit = Math.floorDiv(nowNanos - pacedNanos, getIntervalNanos()) + 1;
    return Math.min(
        rateLimit, Math.min(sizeLimit - stoppingCount, MAX_ACTIVE_COUNT - active.size()));
  }

  /** Returns whether no actor may stop now, because its last effects could overflow their queue. */
  boolean mustAwaitEffects(long nowNanos, boolean hasWaitingEffect) {
    effectWaitNanos += wasAwaitingEffects ? nowNanos - effectCheckNanos : 0;
    effectCheckNanos = nowNanos;
    wasAwaitingEffects = hasWaitingEffect && effectWaitNanos < maxEffectWaitNanos;
    return wasAwaitingEffects;
  }

  void setMaxEffectWaitNanos(long nanos) {
    maxEffectWaitNanos = nanos;
    effectWaitNanos = 0;
    wasAwaitingEffects = false;
  }

  long getEffectWaitNanos() {
    return effectWaitNanos;
  }

  /**
   * Returns whether the link to {@code slot} has room for another state, as of {@link
   * #computeStopLimit}. Other traffic does not count, because it could keep a drain waiting for
   * ever.
   *
   * @param uncopiedBytes the offered states that {@code slot} must still send to its holders
   */
  boolean hasRoom(int slot, long uncopiedBytes) {
    long queuedBytes = Math.min(offeredBytesBySlot.get(slot), links.getQueuedBytes(slot));
    return (uncopiedBytes < UNCOPIED_QUEUE_BYTES || uncopiedBytes < computeUncopiedLimit(slot))
        && waitingBytesBySlot.get(slot) + queuedBytes
            < (long) WINDOW_COUNT * links.getWindowBytes(slot);
  }

  private long computeUncopiedLimit(int slot) {
    long transitNanos = UNCOPIED_ROUND_TRIP_COUNT * baseRoundTripNanosBySlot.get(slot);
    return Math.min(
        MAX_UNCOPIED_BYTES,
        UNCOPIED_QUEUE_BYTES + UNCOPIED_QUEUE_BYTES * transitNanos / UNCOPIED_QUEUE_NANOS);
  }

  void addStop(OutboundMigration migration) {
    pacedNanos += getIntervalNanos();
    waitingBytesBySlot.addTo(migration.targetSlot, estimateLength(migration));
  }

  /** Notes the time in which the member in {@code slot} has answered a move's preparation. */
  void addRoundTrip(int slot, long nanos) {
    baseRoundTripNanosBySlot.mergeLong(slot, nanos, Math::min);
  }

  private int estimateLength(OutboundMigration migration) {
    return Math.max(estimatedLength, migration.isReplicated ? estimatedReplicaLength : 0);
  }

  /** Runs before the first of a series of moves, because the paths may have changed. */
  void forgetRoundTrips() {
    baseRoundTripNanosBySlot.clear();
  }

  private long getIntervalNanos() {
    return MOVE_INTERVAL_NANOS * Math.max(1, drainingNeighborCount);
  }
}
