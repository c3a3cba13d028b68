package io.kinetra.core.data.hosting;

/** The least sample of the last two periods that had samples, or 0 before the first one. */
final class RecentMinimum {
  private final long periodNanos;
  private long periodEndNanos = Long.MIN_VALUE;
  private long periodMinimum = Long.MAX_VALUE;
  private long value;

  RecentMinimum(long periodNanos) {
    this.periodNanos = periodNanos;
  }

  void addSample(long nowNanos, long sample) {
    if (nowNanos >= periodEndNanos) {
      periodEndNanos = nowNanos + periodNanos;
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
