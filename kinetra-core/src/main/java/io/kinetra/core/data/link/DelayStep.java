package io.kinetra.core.data.link;

/**
 * The part of the network's delay that has appeared at once, as when all paths become longer. The
 * queue of an overload goes on growing until it loses datagrams, so a delay that does neither is no
 * reason to refuse requests. See journal/bug-delay-step-sheds-requests.md.
 */
final class DelayStep {
  private static final long MIN_STEP_NANOS = ShareController.TARGET_NANOS / 2;

  /** For this long after a loss, any delay counts as a queue. */
  private static final long LOSS_NANOS = 1_000_000_000;

  /** Each is a minimum, so the first one after a step's end can still have a sample from before. */
  private static final int LATE_MEASUREMENT_COUNT = 2;

  private long stepNanos;
  private long lastDelayNanos;
  private int riseMeasurementCount;
  private long riseEndNanos;
  private long lossEndNanos = Long.MIN_VALUE;

  /** Records that a peer has reported a gap, which a longer path does not cause. */
  void recordLoss(long nowNanos) {
    lossEndNanos = nowNanos + LOSS_NANOS;
  }

  /**
   * Returns {@code delayNanos} without the step. A step reaches the two directions at different
   * times, so it may rise for one round trip.
   */
  long subtractStep(long nowNanos, long delayNanos, long roundTripNanos, boolean isShedding) {
    if (isShedding || nowNanos < lossEndNanos) {
      stepNanos = 0;
      riseMeasurementCount = 0;
    } else {
      if (stepNanos < MIN_STEP_NANOS
          && lastDelayNanos <= ShareController.TARGET_NANOS
          && delayNanos - lastDelayNanos >= MIN_STEP_NANOS) {
        riseMeasurementCount = LATE_MEASUREMENT_COUNT;
        riseEndNanos = nowNanos + roundTripNanos;
      }
      stepNanos = riseMeasurementCount > 0 ? delayNanos : Math.min(stepNanos, delayNanos);
      if (riseMeasurementCount > 0 && nowNanos >= riseEndNanos) {
        riseMeasurementCount--;
      }
    }
    lastDelayNanos = delayNanos;
    return delayNanos - stepNanos;
  }
}
