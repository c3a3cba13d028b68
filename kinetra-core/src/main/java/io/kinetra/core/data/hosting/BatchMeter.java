package io.kinetra.core.data.hosting;

/**
 * Measures the batches of one step of the starts, their restores or their first writes, to tell a
 * store that is busy from one that is distant. Only the first needs longer for more rows.
 */
final class BatchMeter {
  /** Up to this multiple of the least time, a batch's rows have cost less than its round trips. */
  private static final int UNLOADED_FACTOR = 2;

  private static final long LATENCY_PERIOD_NANOS = 2_000_000_000;

  /** Long enough for several batches that have not waited for a connection, and for a stall. */
  private static final long CAPACITY_PERIOD_NANOS = 10_000_000_000L;

  private final RecentMinimum latency = new RecentMinimum(LATENCY_PERIOD_NANOS);

  /** Holds negated counts, and so the greatest. */
  private final RecentMinimum unloadedCount = new RecentMinimum(CAPACITY_PERIOD_NANOS);

  private long idleNanos = Long.MIN_VALUE;
  private long epochId;

  /** The least time of any batch in the store's epoch, which a failover to another server ends. */
  private long leastNanos = Long.MAX_VALUE;

  /** Takes a batch that has succeeded in the store epoch with {@code currentEpochId}. */
  void addBatch(long nowNanos, long currentEpochId, int callCount, long durationNanos) {
    leastNanos = currentEpochId == epochId ? Math.min(leastNanos, durationNanos) : durationNanos;
    epochId = currentEpochId;
    idleNanos = nowNanos + CAPACITY_PERIOD_NANOS;
    if (callCount < EffectQueue.MIN_BULK_BATCH_COUNT) {
      latency.addSample(nowNanos, durationNanos);
    }
    boolean isUnloaded = durationNanos <= UNLOADED_FACTOR * leastNanos;
    unloadedCount.addSample(nowNanos, isUnloaded ? -callCount : 0);
  }

  /** Returns the least recent time of a batch that was too short to load the store, or 0. */
  long getLatencyNanos() {
    return latency.getValue();
  }

  /**
   * Returns the calls of the longest recent batch that was as fast as on an idle store, or {@code
   * defaultCount} if no start has taken this step lately.
   */
  long getUnloadedCount(long nowNanos, long defaultCount) {
    return nowNanos < idleNanos ? -unloadedCount.getValue() : defaultCount;
  }
}
