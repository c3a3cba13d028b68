package io.kinetra.core.data.placement;

import java.util.function.BooleanSupplier;

/**
 * Tells whether a data loop has more turns to run than time for them. If its own actors' timers
 * cause that, requests overtake them, so the node sheds nothing and only skips ticks.
 */
final class SaturationMeter {
  private final BooleanSupplier hasWaitingTurn;
  private boolean wasBehind;
  private long lastPollNanos;

  /** The time with a waiting turn, less the time without one. */
  private long excessNanos;

  SaturationMeter(BooleanSupplier hasWaitingTurn, long nowNanos) {
    this.hasWaitingTurn = hasWaitingTurn;
    lastPollNanos = nowNanos;
  }

  /** Must follow the turns of each poll. */
  void addPoll(long nowNanos) {
    excessNanos += wasBehind ? nowNanos - lastPollNanos : lastPollNanos - nowNanos;
    lastPollNanos = nowNanos;
    wasBehind = hasWaitingTurn.getAsBoolean();
  }

  /** Returns whether turns have waited for most of the time since the last call. */
  boolean takeIsSaturated() {
    boolean isSaturated = excessNanos > 0;
    excessNanos = 0;
    return isSaturated;
  }
}
