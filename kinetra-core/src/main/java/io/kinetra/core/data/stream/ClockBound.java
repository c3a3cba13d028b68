package io.kinetra.core.data.stream;

/**
 * A lower bound on the offset between two monotonic clocks, so that a converted time is never too
 * late.
 */
public final class ClockBound {
  /** A sample counts for one to two of these periods, which bounds the effect of drift. */
  private static final long PERIOD_NANOS = 30_000_000_000L;

  private boolean hasSample;
  private long periodStartNanos;
  private long currentOffsetNanos;
  private long previousOffsetNanos;

  /** Adds an offset that is known to be at most the true one. */
  public void addSample(long offsetNanos, long nowNanos) {
    if (hasSample && nowNanos - periodStartNanos < PERIOD_NANOS) {
      currentOffsetNanos = Math.max(currentOffsetNanos, offsetNanos);
      return;
    }
    previousOffsetNanos = isFresh(nowNanos) ? currentOffsetNanos : offsetNanos;
    currentOffsetNanos = offsetNanos;
    periodStartNanos = nowNanos;
    hasSample = true;
  }

  public boolean hasSample() {
    return hasSample;
  }

  public boolean isFresh(long nowNanos) {
    return hasSample && nowNanos - periodStartNanos < 2 * PERIOD_NANOS;
  }

  /** Requires {@link #hasSample}. */
  public long convertTime(long nanos) {
    return nanos + Math.max(currentOffsetNanos, previousOffsetNanos);
  }
}
