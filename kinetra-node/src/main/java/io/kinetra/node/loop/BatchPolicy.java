package io.kinetra.node.loop;

import java.util.function.Supplier;

/**
 * Decides for how long a loop with steady traffic ignores its socket and timers, like a network
 * card's interrupt moderation. A wake-up finds the CPU's caches cold, so it costs several times as
 * much as a datagram; journal/sparse-traffic.md and journal/latency-budget.md have the
 * measurements.
 *
 * <p>A call waits for three loops at worst: for its timer, its host and its reply. So each loop has
 * a third of the latency budget, of which the interval gets the share that the loop is idle: the
 * rest is for its work and for catching up after a pause. Calls through routers or backups wait for
 * more loops, whose interval ends as soon as it fills a datagram. A replicated tick waits for only
 * three: its host twice, and a backup.
 *
 * <p>Each cycle begins with a reference epoch, which batches little or not at all. Batching follows
 * only if it would have saved wake-ups in that epoch. If the traffic then falls, the interval is
 * shortened or ends for the cycle: callers that wait for each reply are limited by latency, so
 * batching would slow them down.
 */
final class BatchPolicy {
  /**
   * Totals of the loop since its start.
   *
   * @param messageCount the messages that it has received, without those that batching merges
   * @param detourCount the messages that it has exchanged with routers or as one, and the copies
   *     for which a reply has waited
   */
  record Traffic(long messageCount, long detourCount) {
    static final Traffic NONE = new Traffic(0, 0);
  }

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

  /** A short interval ends once this much is expected to have arrived. */
  private static final long TARGET_BATCH_BYTES = 1_024;

  private static final long MIN_INTERVAL_NANOS = 250_000;

  /** The share of the reference epoch's messages below which the intervals become short. */
  private static final double MIN_THROUGHPUT_SHARE = 0.8;

  /** Stays below {@code link.ack_delay}, so that a sleeping loop causes no retransmission. */
  private static final long MAX_CROWDED_INTERVAL_NANOS = 3_000_000;

  private final long configuredIntervalNanos;
  private Supplier<Traffic> trafficSource = () -> Traffic.NONE;
  private long maxIntervalNanos;
  private double nodesPerCore = 1;
  private long intervalNanos;
  private long epochStartNanos;
  private Traffic epochStartTraffic = Traffic.NONE;
  private long epochNanos = MIN_EPOCH_NANOS;
  private int epochIndex;
  private long iterationCount;
  private long datagramCount;
  private long byteCount;
  private long busyNanos;
  private double referenceBytesPerNano;
  private double referenceMessagesPerNano;

  /** The messages by which the epochs of this cycle have fallen below their required share. */
  private double missingMessageCount;

  /** Whether long intervals have lowered the traffic in this cycle. */
  private boolean isLatencyBound;

  /** Creates a policy; a {@code maxIntervalNanos} of 0 never batches. */
  BatchPolicy(long maxIntervalNanos) {
    configuredIntervalNanos = maxIntervalNanos;
    this.maxIntervalNanos = maxIntervalNanos;
  }

  void setTrafficSource(Supplier<Traffic> source) {
    trafficSource = source;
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

  /**
   * Counts an iteration that took {@code durationNanos}, and returns the least time from its start
   * to that of the next, or 0.
   */
  long updateInterval(long nowNanos, long durationNanos) {
    iterationCount++;
    busyNanos += durationNanos;
    long elapsedNanos = nowNanos - epochStartNanos;
    if (elapsedNanos >= epochNanos && (epochIndex > 0 || isSampleComplete(elapsedNanos))) {
      Traffic traffic = trafficSource.get();
      finishEpoch(
          elapsedNanos,
          traffic.messageCount() - epochStartTraffic.messageCount(),
          traffic.detourCount() != epochStartTraffic.detourCount());
      epochStartNanos = nowNanos;
      epochStartTraffic = traffic;
      iterationCount = 0;
      datagramCount = 0;
      byteCount = 0;
      busyNanos = 0;
    }
    return intervalNanos;
  }

  private boolean isSampleComplete(long elapsedNanos) {
    return datagramCount >= SAMPLE_DATAGRAM_COUNT || elapsedNanos >= MAX_EPOCH_NANOS;
  }

  private void finishEpoch(long elapsedNanos, long messageCount, boolean hasDetours) {
    double bytesPerNano = (double) byteCount / elapsedNanos;
    double fillNanos = Math.max(TARGET_BATCH_BYTES / bytesPerNano, (double) MIN_INTERVAL_NANOS);
    long shortNanos = Math.min((long) (fillNanos * nodesPerCore), maxIntervalNanos);
    if (nodesPerCore > 1
        && datagramCount >= MIN_BUSY_DATAGRAMS_PER_INTERVAL * elapsedNanos / maxIntervalNanos
        && maxIntervalNanos > 0) {
      // On a busy machine an epoch without batching would itself cause a backlog.
      referenceBytesPerNano = 0;
      epochNanos = MIN_EPOCH_NANOS;
      epochIndex = 1;
      intervalNanos = shortNanos;
      return;
    }
    boolean isBatching;
    if (epochIndex == 0) {
      referenceBytesPerNano = bytesPerNano;
      referenceMessagesPerNano = (double) messageCount / elapsedNanos;
      missingMessageCount = 0;
      isLatencyBound = false;
      epochNanos = Math.min(elapsedNanos, MAX_EPOCH_NANOS);
      isBatching = canSaveWakeUps(elapsedNanos);
      epochIndex = isBatching ? 1 : 0; // So batching begins as soon as there is more traffic.
    } else {
      isBatching = tryContinueCycle(elapsedNanos, messageCount, bytesPerNano);
    }
    // A long interval only follows a short one, which costs waiting callers less.
    boolean isShort = hasDetours || isLatencyBound || nodesPerCore > 1 || intervalNanos == 0;
    if (isBatching && epochIndex > 0) {
      double idleShare = 1 - (double) busyNanos / elapsedNanos;
      intervalNanos =
          isShort ? shortNanos : Math.max(shortNanos, (long) (maxIntervalNanos * idleShare));
    } else {
      // Heavy traffic needs no costlier reference than the shortest interval.
      boolean isHeavy = isBatching && !isShort && intervalNanos > 2 * shortNanos;
      intervalNanos = isHeavy ? shortNanos : 0;
      epochNanos = MIN_EPOCH_NANOS;
    }
  }

  /** Advances {@link #epochIndex}, and returns whether batching has left the traffic as it was. */
  private boolean tryContinueCycle(long elapsedNanos, long messageCount, double bytesPerNano) {
    double referenceCount = referenceMessagesPerNano * elapsedNanos;
    missingMessageCount += MIN_THROUGHPUT_SHARE * referenceCount - messageCount;
    // A collection moves some messages to the next epoch.
    isLatencyBound |= missingMessageCount > (1 - MIN_THROUGHPUT_SHARE) * referenceCount / 2;
    missingMessageCount = Math.max(missingMessageCount, -referenceCount);
    boolean isHalved = bytesPerNano < referenceBytesPerNano / 2;
    // Traffic that is also halved without batching has simply fallen.
    boolean isComplete = epochIndex == EPOCHS_PER_CYCLE - 1 || (intervalNanos == 0 && isHalved);
    epochIndex = isComplete ? 0 : epochIndex + 1;
    return intervalNanos > 0 && !isHalved;
  }

  private boolean canSaveWakeUps(long elapsedNanos) {
    double intervalCount = (double) elapsedNanos / maxIntervalNanos;
    return datagramCount >= MIN_DATAGRAMS_PER_INTERVAL * intervalCount
        && Math.max(iterationCount, datagramCount) >= MIN_WAKE_UPS_PER_INTERVAL * intervalCount;
  }
}
