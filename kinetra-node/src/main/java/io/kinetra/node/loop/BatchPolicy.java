package io.kinetra.node.loop;

/**
 * Decides for how long a loop with steady traffic ignores its socket, like a network card's
 * interrupt moderation. One wake-up costs more CPU time than a datagram, on both ends.
 *
 * <p>Each cycle begins with an epoch without batching. Batching follows only if that epoch had
 * enough traffic, and ends for the cycle if the traffic then halves: callers that wait for each
 * reply are limited by latency, so batching would slow them down.
 */
final class BatchPolicy {
  private static final long EPOCH_NANOS = 20_000_000;
  private static final int EPOCHS_PER_CYCLE = 50;
  private static final int MIN_DATAGRAMS_PER_INTERVAL = 2;

  /** Heavier traffic shortens the interval, down to a quarter, since it fills a batch sooner. */
  private static final long TARGET_BATCH_BYTES = 1_024;

  private final long maxIntervalNanos;
  private long intervalNanos;
  private long epochStartNanos;
  private int epochIndex;
  private long datagramCount;
  private long byteCount;
  private double unbatchedBytesPerNano;

  /** Creates a policy; a {@code maxIntervalNanos} of 0 never batches. */
  BatchPolicy(long maxIntervalNanos) {
    this.maxIntervalNanos = maxIntervalNanos;
  }

  void addDatagram(int length) {
    datagramCount++;
    byteCount += length;
  }

  /** Returns the least time between the starts of two iterations, or 0. */
  long updateInterval(long nowNanos) {
    long elapsedNanos = nowNanos - epochStartNanos;
    if (elapsedNanos >= EPOCH_NANOS) {
      double bytesPerNano = (double) byteCount / elapsedNanos;
      boolean isBatching;
      if (epochIndex == 0) {
        unbatchedBytesPerNano = bytesPerNano;
        isBatching =
            (double) datagramCount * maxIntervalNanos / elapsedNanos >= MIN_DATAGRAMS_PER_INTERVAL;
      } else {
        isBatching = intervalNanos > 0 && bytesPerNano >= unbatchedBytesPerNano / 2;
      }
      // Too little traffic starts no cycle, so that batching begins as soon as there is more.
      epochIndex = epochIndex == 0 && !isBatching ? 0 : (epochIndex + 1) % EPOCHS_PER_CYCLE;
      long fillNanos =
          (long) Math.min(TARGET_BATCH_BYTES / bytesPerNano, (double) maxIntervalNanos);
      intervalNanos = isBatching && epochIndex != 0 ? Math.max(fillNanos, maxIntervalNanos / 4) : 0;
      epochStartNanos = nowNanos;
      datagramCount = 0;
      byteCount = 0;
    }
    return intervalNanos;
  }
}
