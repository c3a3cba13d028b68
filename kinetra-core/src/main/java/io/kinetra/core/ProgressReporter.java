package io.kinetra.core;

/**
 * Decides when the data loop reports progress: once per interval, unless it spent most of that
 * interval in long turns. An overloaded loop still turns around quickly and refuses what it cannot
 * serve, while a starved one answers nothing in time, however short an occasional turn is.
 */
final class ProgressReporter {
  private static final long INTERVAL_NANOS = 1_000_000_000;
  private static final long LONG_TURN_NANOS = 200_000_000;

  private long intervalStartNanos;
  private long turnStartNanos;
  private long longTurnNanos;

  ProgressReporter(long nowNanos) {
    intervalStartNanos = nowNanos - INTERVAL_NANOS;
    turnStartNanos = nowNanos;
  }

  long getDeadlineNanos() {
    return intervalStartNanos + INTERVAL_NANOS;
  }

  /** Records that the loop may sleep until {@code deadlineNanos}, which is no part of a turn. */
  void recordSleep(long deadlineNanos) {
    turnStartNanos = Math.max(turnStartNanos, deadlineNanos);
  }

  /** Records a poll, and returns whether to report progress. */
  boolean recordPoll(long nowNanos) {
    long turnNanos = nowNanos - turnStartNanos;
    longTurnNanos += turnNanos >= LONG_TURN_NANOS ? turnNanos : 0;
    turnStartNanos = nowNanos;
    if (nowNanos < getDeadlineNanos()) {
      return false;
    }
    boolean hasProgress = 2 * longTurnNanos < nowNanos - intervalStartNanos;
    intervalStartNanos = nowNanos;
    longTurnNanos = 0;
    return hasProgress;
  }
}
