package io.kinetra.verify.model;

/** How many failed calls loss and delay can explain. */
public final class FailureBounds {
  /** Above this probability that a call times out, its failure says nothing about the cluster. */
  static final double MAX_CHECKED_PROBABILITY = 0.01;

  /** The accepted probability that chance alone produces a violation. */
  public static final double FALSE_ALARM_PROBABILITY = 1e-9;

  /** A call may be redirected, start its actor and register the name before it is answered. */
  private static final int ROUND_TRIP_COUNT = 4;

  /** The time that a sender may add to the round trip before its first retransmission. */
  private static final long RETRY_MARGIN_NANOS = 100 * Limits.MILLISECOND;

  private FailureBounds() {}

  /**
   * Returns an upper bound on the probability that a call misses its deadline: one of its datagrams
   * is lost, and so is each retransmission that exponential backoff fits into the remaining time.
   */
  static double computeTimeoutProbability(double lossRate, double burstLength, double delayNanos) {
    double remainingNanos = Limits.REQUEST_TIMEOUT_NANOS - ROUND_TRIP_COUNT * 2 * delayNanos;
    if (remainingNanos <= RETRY_MARGIN_NANOS) {
      return 1;
    }
    // A retry needs a datagram in each direction.
    double deliveryRate = 1 - Math.max(lossRate, 1 - 1 / burstLength);
    double probability = ROUND_TRIP_COUNT * 2 * lossRate;
    for (double intervalNanos = 2 * delayNanos + RETRY_MARGIN_NANOS;
        intervalNanos < remainingNanos;
        intervalNanos *= 2) {
      remainingNanos -= intervalNanos;
      probability *= 1 - deliveryRate * deliveryRate;
    }
    return Math.min(1, probability);
  }

  /**
   * Returns the highest count of independent failures that chance explains, by the Chernoff bound
   * on the tail of the Poisson distribution with {@code meanCount}.
   */
  public static long computeExplainedCount(double meanCount) {
    long count = (long) meanCount + 1;
    while (meanCount > 0
        && count - meanCount + count * StrictMath.log(meanCount / count)
            > StrictMath.log(FALSE_ALARM_PROBABILITY)) {
      count++;
    }
    return count - 1;
  }
}
