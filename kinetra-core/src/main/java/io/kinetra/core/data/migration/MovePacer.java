package io.kinetra.core.data.migration;

import io.kinetra.core.data.migration.OutboundMigration.Phase;
import java.util.Collection;

/** Decides how many actors stop for a move now, so that their states do not wait for the links. */
final class MovePacer {
  static final long POLL_INTERVAL_NANOS = 2_000_000;

  private static final int MAX_ACTIVE_COUNT = 768;

  /** This many states of any size may be in transit, so that the link is not idle between them. */
  private static final int MIN_TRANSFER_COUNT = 2;

  /** No further actor stops while this much state is on its way, because it would have to queue. */
  private static final int MAX_ACTIVE_STATE_BYTES = 128 << 10;

  /** States from this length on also follow the measured rate, so that they fill a delayed link. */
  private static final int LARGE_STATE_LENGTH = 16 << 10;

  /** As many bytes of such states may be in transit as have lately arrived within this time. */
  private static final double RATE_WINDOW_NANOS = 500e6;

  /**
   * The limit on the states in transit, with the estimated ones of the actors that are stopping.
   */
  private static final int MAX_ESTIMATED_BYTES = 4 << 20;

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

  /** An exponentially decaying sum of the moved states' lengths, as of {@link #arrivalNanos}. */
  private double recentBytes;

  private long arrivalNanos;
  private int drainingNeighborCount;
  private long effectWaitNanos;
  private long effectCheckNanos;
  private boolean wasAwaitingEffects;

  /** A decaying maximum of the latest states' lengths, which are known only after a stop. */
  private int estimatedLength = MAX_ESTIMATED_BYTES;

  void setDrainingNeighborCount(int count) {
    drainingNeighborCount = count;
  }

  /** Notes the answer to a request to stop; {@code stateLength} is 0 without a state. */
  void addSample(int stateLength) {
    estimatedLength = Math.max(stateLength, estimatedLength - estimatedLength / 4);
  }

  /** Returns how many further actors may be asked to stop beside the {@code active} migrations. */
  long computeStopLimit(long nowNanos, Collection<OutboundMigration> active) {
    long stateBytes = 0;
    int stateCount = 0;
    int stoppingCount = 0;
    for (OutboundMigration migration : active) {
      if (migration.phase == Phase.STOPPING) {
        stoppingCount++;
      } else if (migration.phase != Phase.ORPHANED
          && migration.state != null
          && !migration.isSendingParts) {
        stateBytes += migration.getStateLength();
        stateCount++;
      }
    }
    long windowBytes = stateBytes < MAX_ACTIVE_STATE_BYTES ? MAX_ESTIMATED_BYTES : 0;
    if (estimatedLength >= LARGE_STATE_LENGTH) {
      windowBytes = Math.max(windowBytes, (long) getRecentBytes(nowNanos));
    }
    long sizeLimit =
        Math.max(MIN_TRANSFER_COUNT - stateCount, (windowBytes - stateBytes) / estimatedLength);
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

  void addArrival(long nowNanos, int stateLength) {
    recentBytes = getRecentBytes(nowNanos) + stateLength;
    arrivalNanos = nowNanos;
  }

  private double getRecentBytes(long nowNanos) {
    return recentBytes * StrictMath.exp(Math.min(0, arrivalNanos - nowNanos) / RATE_WINDOW_NANOS);
  }

  void addStop() {
    pacedNanos += getIntervalNanos();
  }

  private long getIntervalNanos() {
    return MOVE_INTERVAL_NANOS * Math.max(1, drainingNeighborCount);
  }
}
