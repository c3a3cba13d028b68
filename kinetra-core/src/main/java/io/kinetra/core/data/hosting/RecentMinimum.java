package io.kinetra.core.data.hosting;

/** The least sample of the last two periods that had samples, or 0 before the first one. */
final class RecentMinimum {
  private static final long PERIOD_NANOS = 2_000_000_000;

  private long periodEndNanos = Long.MIN_VALUE;
  private long periodMinimum = Long.MAX_VALUE;
  private long value;

  void addSample(long nowNanos, long sample) {
    if (nowNanos >= periodEndNanos) {
      periodEndNanos = nowNanos + PERIOD_NANOS;
      value = periodMinimum;
      periodMinimum = sample;
    }
    periodMinimum = Math.min(periodMinimum, sample);
    value = Math.min(value, sample);
  }

  long getValue() {
    return value;
  }
}
