package io.kinetra.core.data.registry;

/**
 * Scales the configured rate of registry transfers to what this node and its links take. The factor
 * halves when many messages time out, and exceeds 1 only while none does and the loop is on time.
 * Names stay unavailable until the slowest node is done, so it is below 1 only in the first
 * seconds.
 */
final class TransferGovernor {
  static final double MIN_FACTOR = 0.25;
  static final double MAX_FACTOR = 2;
  private static final double GROWTH = 1.25;
  private static final long INTERVAL_NANOS = 100_000_000;
  private static final long MAX_THROTTLE_NANOS = 2_000_000_000;

  /** A loop that wakes this late shares its cores with more work than they can do. */
  private static final long MAX_LATENESS_NANOS = 50_000_000;

  /** Random loss stays below this share, and a lower rate would not reduce it. */
  private static final double MAX_TIMEOUT_SHARE = 0.2;

  private double factor = 1;
  private long throttleEndNanos = MAX_THROTTLE_NANOS;
  private long intervalStartNanos;
  private long sentCount;
  private long timeoutCount;
  private long maxLatenessNanos;

  double getFactor() {
    return factor;
  }

  /** Begins a series of transfers, with the links' cumulative counters. */
  void reset(long nowNanos, long totalSentCount, long totalTimeoutCount) {
    factor = 1;
    throttleEndNanos = nowNanos + MAX_THROTTLE_NANOS;
    startInterval(nowNanos, totalSentCount, totalTimeoutCount);
  }

  /** Notes a pass of the loop that came {@code latenessNanos} after transfers were due. */
  void update(long nowNanos, long latenessNanos, long totalSentCount, long totalTimeoutCount) {
    maxLatenessNanos = Math.max(maxLatenessNanos, latenessNanos);
    if (nowNanos - intervalStartNanos < INTERVAL_NANOS) {
      return;
    }
    long newTimeoutCount = totalTimeoutCount - timeoutCount;
    if (newTimeoutCount > MAX_TIMEOUT_SHARE * (totalSentCount - sentCount)) {
      factor = Math.max(MIN_FACTOR, factor / 2);
    } else {
      boolean hasHeadroom = newTimeoutCount == 0 && maxLatenessNanos <= MAX_LATENESS_NANOS;
      factor = Math.min(hasHeadroom ? MAX_FACTOR : 1, factor * GROWTH);
    }
    if (nowNanos > throttleEndNanos) {
      factor = Math.max(1, factor);
    }
    startInterval(nowNanos, totalSentCount, totalTimeoutCount);
  }

  private void startInterval(long nowNanos, long totalSentCount, long totalTimeoutCount) {
    intervalStartNanos = nowNanos;
    sentCount = totalSentCount;
    timeoutCount = totalTimeoutCount;
    maxLatenessNanos = 0;
  }
}
