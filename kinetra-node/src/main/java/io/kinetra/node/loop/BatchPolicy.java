package io.kinetra.node.loop;

/**
 * Decides for how long a loop with steady traffic ignores its socket and timers, like a network
 * card's interrupt moderation. A wake-up finds the CPU's caches cold, so it costs several times as
 * much as a datagram; journal/sparse-traffic.md has the measurements.
 *
 * <p>Each cycle begins with an epoch without batching. Batching follows only if it would have saved
 * wake-ups in that epoch, and ends for the cycle if the traffic then halves: callers that wait for
 * each reply are limited by latency, so batching would slow them down.
 */
final class BatchPolicy {
  private static final long MIN_EPOCH_NANOS = 20_000_000;
  private static final long MAX_EPOCH_NANOS = 200_000_000;

  /** The first epoch of a cycle lasts until it has this sample, and sets the others' duration. */
  private static final int SAMPLE_DATAGRAM_COUNT = 64;

  private static final int EPOCHS_PER_CYCLE = 50;
  private static final double MIN_WAKE_UPS_PER_INTERVAL = 1.25;

  /** Timers alone, such as those of actors that tick, are not delayed. */
  private static final double MIN_DATAGRAMS_PER_INTERVAL = 0.5;

  /** More than callers that wait for each reply produce while the loop batches. */
  private static final double MIN_BUSY_DATAGRAMS_PER_INTERVAL = 3;

  /** Heavier traffic shortens the interval, since it fills a batch sooner. */
  private static final long TARGET_BATCH_BYTES = 1_024;

  private static final long MIN_INTERVAL_NANOS = 250_000;

  /** Stays below {@code link.ack_delay}, so that a sleeping loop causes no retransmission. */
  private static final long MAX_CROWDED_INTERVAL_NANOS = 3_000_000;

  private final long configuredIntervalNanos;
  private long maxIntervalNanos;
  private double nodesPerCore = 1;
  private long intervalNanos;
  private long epochStartNanos;
  private long epochNanos = MIN_EPOCH_NANOS;
  private int epochIndex;
  private long iterationCount;
  private long datagramCount;
  private long byteCount;
  private double unbatchedBytesPerNano;

  /** Creates a policy; a {@code maxIntervalNanos} of 0 never batches. */
  BatchPolicy(long maxIntervalNanos) {
    configuredIntervalNanos = maxIntervalNanos;
    this.maxIntervalNanos = maxIntervalNanos;
  }

  /**
   * Lengthens the intervals where nodes far outnumber cores. Each wake-up then displaces another
   * node from a core and its caches, so frequent ones lengthen every queue.
   */
  void setNodesPerCore(double ratio) {
    // Below that limit, longer intervals double the latency to save a fifth of the CPU time.
    nodesPerCore = ratio > LoopConfig.MAX_UNCROWDED_NODES_PER_CORE ? ratio : 1;
    maxIntervalNanos =
        Math.min((long) (configuredIntervalNanos * nodesPerCore), MAX_CROWDED_INTERVAL_NANOS);
  }

  void addDatagram(int length) {
    datagramCount++;
    byteCount += length;
  }

  /** Counts an iteration, and returns the least time from its start to that of the next, or 0. */
  long updateInterval(long nowNanos) {
    iterationCount++;
    long elapsedNanos = nowNanos - epochStartNanos;
    if (elapsedNanos >= epochNanos && (epochIndex > 0 || isSampleComplete(elapsedNanos))) {
      finishEpoch(elapsedNanos);
      epochStartNanos = nowNanos;
      iterationCount = 0;
      datagramCount = 0;
      byteCount = 0;
    }
    return intervalNanos;
  }

  private boolean isSampleComplete(long elapsedNanos) {
    return datagramCount >= SAMPLE_DATAGRAM_COUNT || elapsedNanos >= MAX_EPOCH_NANOS;
  }

  private void finishEpoch(long elapsedNanos) {
    double bytesPerNano = (double) byteCount / elapsedNanos;
    boolean isHalved = bytesPerNano < unbatchedBytesPerNano / 2;
    boolean isBatching;
    boolean isCycleComplete;
    if (nodesPerCore > 1
        && datagramCount >= MIN_BUSY_DATAGRAMS_PER_INTERVAL * elapsedNanos / maxIntervalNanos
        && maxIntervalNanos > 0) {
      // On a busy machine an epoch without batching would itself cause a backlog.
      epochIndex = 0;
      unbatchedBytesPerNano = 0;
      epochNanos = MIN_EPOCH_NANOS;
      isBatching = true;
      isCycleComplete = false;
    } else if (epochIndex == 0) {
      unbatchedBytesPerNano = bytesPerNano;
      epochNanos = Math.min(elapsedNanos, MAX_EPOCH_NANOS);
      isBatching = canSaveWakeUps(elapsedNanos);
      isCycleComplete = !isBatching; // So batching begins as soon as there is more traffic.
    } else {
      isBatching = intervalNanos > 0 && !isHalved;
      // Traffic that is also halved without batching has simply fallen.
      isCycleComplete = epochIndex == EPOCHS_PER_CYCLE - 1 || (intervalNanos == 0 && isHalved);
    }
    epochIndex = isCycleComplete ? 0 : epochIndex + 1;
    if (isBatching && !isCycleComplete) {
      double fillNanos = Math.max(TARGET_BATCH_BYTES / bytesPerNano, (double) MIN_INTERVAL_NANOS);
      intervalNanos = Math.min((long) (fillNanos * nodesPerCore), maxIntervalNanos);
    } else {
      intervalNanos = 0;
      epochNanos = MIN_EPOCH_NANOS;
    }
  }

  private boolean canSaveWakeUps(long elapsedNanos) {
    double intervalCount = (double) elapsedNanos / maxIntervalNanos;
    return datagramCount >= MIN_DATAGRAMS_PER_INTERVAL * intervalCount
        && Math.max(iterationCount, datagramCount) >= MIN_WAKE_UPS_PER_INTERVAL * intervalCount;
  }
}
