package io.kinetra.core.data;

import java.util.Arrays;

/** Counts durations in buckets whose bounds are the powers of two from about 1 µs to 17 s. */
public final class DurationHistogram {
  /** The last bucket has no bound. */
  public static final int BUCKET_COUNT = 26;

  private static final int FIRST_BOUND_SHIFT = 10;

  private final long[] counts = new long[BUCKET_COUNT];
  private long sumNanos;

  /** Returns the duration below which the values of {@code bucket} lie. */
  public static long getBoundNanos(int bucket) {
    return 1L << (FIRST_BOUND_SHIFT + bucket);
  }

  public void add(long nanos) {
    int bucket = Long.SIZE - Long.numberOfLeadingZeros(Math.max(0, nanos) >> FIRST_BOUND_SHIFT);
    counts[Math.min(bucket, BUCKET_COUNT - 1)]++;
    sumNanos += nanos;
  }

  public long[] getCounts() {
    return counts.clone();
  }

  public long getSumNanos() {
    return sumNanos;
  }

  /** Returns a new histogram with the values of both. */
  public DurationHistogram merge(DurationHistogram other) {
    DurationHistogram sum = new DurationHistogram();
    Arrays.setAll(sum.counts, bucket -> counts[bucket] + other.counts[bucket]);
    sum.sumNanos = sumNanos + other.sumNanos;
    return sum;
  }

  public DurationHistogram copy() {
    DurationHistogram copy = new DurationHistogram();
    System.arraycopy(counts, 0, copy.counts, 0, BUCKET_COUNT);
    copy.sumNanos = sumNanos;
    return copy;
  }
}
