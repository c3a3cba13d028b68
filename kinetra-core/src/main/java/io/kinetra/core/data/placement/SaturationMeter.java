package io.kinetra.core.data.placement;

import java.util.function.BooleanSupplier;

/**
 * Measures the share of the time in which a data loop has more turns to run than time for them. If
 * its own actors' timers cause that, requests overtake them, so the node sheds nothing and only
 * skips ticks.
 */
final class SaturationMeter {
  private static final double SMOOTHING_NANOS = 4e9;

  /** A round that a pause of the process has lengthened counts for at most this long. */
  private static final long MAX_ROUND_NANOS = 1_000_000_000;

  private static final double SATURATED_SHARE = 0.5;

  /** Uninterrupted saturation raises the smoothed share to this in about 4.5 s. */
  private static final double LASTING_SHARE = 2.0 / 3;

  private static final double SPARE_SHARE = 1.0 / 3;

  private final BooleanSupplier hasWaitingTurn;
  private boolean wasBehind;
  private long lastPollNanos;
  private long roundStartNanos;
  private long waitingNanos;
  private double roundShare;
  private double smoothedShare;
  private boolean isLasting;

  SaturationMeter(BooleanSupplier hasWaitingTurn, long nowNanos) {
    this.hasWaitingTurn = hasWaitingTurn;
    lastPollNanos = nowNanos;
    roundStartNanos = nowNanos;
  }

  /** Must follow the turns of each poll. */
  void addPoll(long nowNanos) {
    waitingNanos += wasBehind ? nowNanos - lastPollNanos : 0;
    lastPollNanos = nowNanos;
    wasBehind = hasWaitingTurn.getAsBoolean();
  }

  /** Ends a round at the last poll; with {@code isShedding}, all of it counts as saturated. */
  void endRound(boolean isShedding) {
    long elapsedNanos = Math.max(1, lastPollNanos - roundStartNanos);
    roundShare = isShedding ? 1 : (double) waitingNanos / elapsedNanos;
    long countedNanos = Math.min(elapsedNanos, MAX_ROUND_NANOS);
    smoothedShare += (roundShare - smoothedShare) * countedNanos / (countedNanos + SMOOTHING_NANOS);
    isLasting = smoothedShare > (isLasting ? SATURATED_SHARE : LASTING_SHARE);
    roundStartNanos = lastPollNanos;
    waitingNanos = 0;
  }

  /** Returns whether turns have waited for most of the last round. */
  boolean isSaturated() {
    return roundShare > SATURATED_SHARE;
  }

  /** Returns whether the loop is saturated, and has mostly been so for several seconds. */
  boolean needsRelief() {
    return isLasting && isSaturated();
  }

  boolean hasSpareTime() {
    return Math.max(roundShare, smoothedShare) < SPARE_SHARE;
  }
}
