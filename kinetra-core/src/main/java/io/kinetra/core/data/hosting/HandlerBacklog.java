package io.kinetra.core.data.hosting;

/**
 * Follows a data loop that reads messages faster than its handlers take them. Its input stays
 * empty, so the link layer alone sees no overload. journal/slow-machine.md has the measurements.
 */
final class HandlerBacklog {
  /** Fewer runnable actors than this are hot ones, whose own mailboxes limit their load. */
  private static final int MIN_RUNNABLE_COUNT = 4;

  /** The other work between two polls that the handlers' ordinary budgets make up for. */
  private static final long MIN_OTHER_NANOS = 200_000;

  /** The handler time that the loop owes for each further nanosecond of other work. */
  private static final int HANDLER_TIME_RATIO = 4;

  /** On a crowded machine, a request waits this long for the loop's next time slices. */
  private static final long TOLERATED_WAIT_NANOS = 150_000_000;

  private static final int MAX_WAIT_RATIO = 3;
  private static final long MIN_STEP_NANOS = 1_000_000;
  private static final double SMOOTHING_NANOS = 500_000_000;

  /** Below the input delay that counts as no progress, because slow handlers are only load. */
  private static final long MAX_DELAY_NANOS = 1_000_000_000;

  private boolean isBehind;
  private long pollStartNanos;
  private long handlerNanos;
  private long lastReleasedBytes;
  private long medianWaitNanos;
  private double busyNanos;
  private double drainedBytes;

  /**
   * Returns the time that this poll owes to handlers of any speed.
   *
   * @param releasedBytes the size of all inputs that have ever left the mailboxes
   */
  long startPoll(long nowNanos, long releasedBytes) {
    long elapsedNanos = nowNanos - pollStartNanos;
    long newBytes = releasedBytes - lastReleasedBytes;
    pollStartNanos = nowNanos;
    lastReleasedBytes = releasedBytes;
    if (!isBehind) {
      return 0;
    }
    double decay = SMOOTHING_NANOS / (SMOOTHING_NANOS + elapsedNanos);
    busyNanos = busyNanos * decay + elapsedNanos;
    drainedBytes = drainedBytes * decay + newBytes;
    return HANDLER_TIME_RATIO * (elapsedNanos - handlerNanos - MIN_OTHER_NANOS);
  }

  /** Moves the median towards the wait of an input that is about to be handled. */
  void addWait(long waitNanos) {
    long stepNanos = MIN_STEP_NANOS + (medianWaitNanos >> 3);
    medianWaitNanos += Math.max(-stepNanos, Math.min(waitNanos - medianWaitNanos, stepNanos));
  }

  /**
   * Returns the excess of the time in which {@code queuedBytes} drain, which reacts to a new admit
   * share sooner than any wait does. The median wait bounds it, since most requests may overtake
   * those bytes.
   */
  long finishPoll(long spentNanos, int runnableCount, long queuedBytes) {
    handlerNanos = spentNanos;
    isBehind = runnableCount >= MIN_RUNNABLE_COUNT;
    if (!isBehind) {
      medianWaitNanos = 0;
      return 0;
    }
    long drainNanos = (long) (queuedBytes * busyNanos / (1 + drainedBytes));
    long waitNanos = Math.min(drainNanos, MAX_WAIT_RATIO * medianWaitNanos);
    return Math.max(0, Math.min(waitNanos - TOLERATED_WAIT_NANOS, MAX_DELAY_NANOS));
  }
}
