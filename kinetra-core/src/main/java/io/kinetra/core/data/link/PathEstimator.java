package io.kinetra.core.data.link;

import io.kinetra.core.wire.link.Records;
import io.kinetra.core.wire.link.StreamHeader;

/**
 * The round-trip time and congestion window of one link.
 *
 * <p>Loss alone does not shrink the window, since a few percent of it may be random. A round of
 * segments counts as congested if its loss rate is high, or if any loss comes with a queueing
 * delay.
 */
final class PathEstimator {
  private static final int MIN_WINDOW_BYTES = 4 * Records.MAX_SEGMENT_LENGTH;
  private static final int INITIAL_WINDOW_BYTES = 16 * Records.MAX_SEGMENT_LENGTH;
  private static final int MAX_WINDOW_BYTES =
      StreamHeader.MAX_WINDOW_SEGMENT_COUNT * Records.MAX_SEGMENT_LENGTH;
  private static final int MIN_ROUND_SEGMENT_COUNT = 16;
  private static final int MAX_RTT_TICKS = StreamHeader.toTicks(2_000_000_000L);
  private static final int MIN_REORDER_TICKS = StreamHeader.toTicks(400_000);
  private static final int QUEUEING_DELAY_TICKS = StreamHeader.toTicks(2_000_000);
  private static final int OUTLIER_MARGIN_TICKS = StreamHeader.toTicks(10_000_000);

  private static final int STALE_SAMPLE_TICKS = StreamHeader.toTicks(1_000_000_000);

  /** Leaves time for several retransmissions within a request's timeout, whatever was measured. */
  private static final long MAX_TIMEOUT_NANOS = 350_000_000;

  private int lastSampleTicks;
  private int smoothedRttTicks;
  private int rttDeviationTicks;
  private int minRttTicks = MAX_RTT_TICKS;
  private int windowBytes = INITIAL_WINDOW_BYTES;
  private int slowStartLimitBytes = MAX_WINDOW_BYTES;

  /** The window before the reductions since it last grew, or 0. */
  private int priorWindowBytes;

  private short roundAckedCount;
  private short roundLostCount;
  private boolean isRoundReordered;

  /** Whether the smallest window has not removed a delay, which may then be mere jitter. */
  private boolean isDelayForeign;

  /** Creates the estimator of a node that has measured nothing. */
  PathEstimator() {
    smoothedRttTicks = StreamHeader.toTicks(1_000_000);
    rttDeviationTicks = smoothedRttTicks / 4;
  }

  /** Creates the estimator of a new link from the average over the node's other links. */
  PathEstimator(PathEstimator average) {
    smoothedRttTicks = average.smoothedRttTicks;
    rttDeviationTicks = average.rttDeviationTicks;
  }

  int getSmoothedRttTicks() {
    return smoothedRttTicks;
  }

  int getMinRttTicks() {
    return minRttTicks;
  }

  /** Returns by how much a datagram may be overtaken without counting as lost. */
  int getReorderTicks() {
    return MIN_REORDER_TICKS + rttDeviationTicks;
  }

  long getRetransmissionTimeoutNanos(long ackDelayNanos) {
    long marginNanos = Math.max(4 * StreamHeader.toNanos(rttDeviationTicks), ackDelayNanos);
    return Math.min(StreamHeader.toNanos(smoothedRttTicks) + marginNanos, MAX_TIMEOUT_NANOS)
        + ackDelayNanos;
  }

  int getWindowBytes() {
    return windowBytes;
  }

  /** Adds a sample. It is capped, so that one pause of either node does not slow later recovery. */
  void addRttSample(int nowTicks, int sampleTicks) {
    lastSampleTicks = nowTicks;
    int limitTicks = 2 * smoothedRttTicks + 4 * rttDeviationTicks + OUTLIER_MARGIN_TICKS;
    int ticks = Math.max(0, Math.min(sampleTicks, Math.min(limitTicks, MAX_RTT_TICKS)));
    rttDeviationTicks += (Math.abs(ticks - smoothedRttTicks) - rttDeviationTicks) / 4;
    smoothedRttTicks += (ticks - smoothedRttTicks) / 8;
    minRttTicks = Math.min(minRttTicks, isDelayForeign ? smoothedRttTicks : ticks);
  }

  boolean isStale(int nowTicks) {
    return Integer.compareUnsigned(nowTicks - lastSampleTicks, STALE_SAMPLE_TICKS) > 0;
  }

  /** Lowers an old estimate to the node's average, since a rarely used link corrects it slowly. */
  void expireEstimate(int nowTicks, PathEstimator average) {
    if (isStale(nowTicks)) {
      smoothedRttTicks = Math.min(smoothedRttTicks, average.smoothedRttTicks);
      rttDeviationTicks = Math.min(rttDeviationTicks, average.rttDeviationTicks);
    }
  }

  /** Counts the outcomes that one ack reported, and adjusts the window at the end of a round. */
  void addOutcomes(int ackedCount, int lostCount, boolean isWindowLimited) {
    roundAckedCount += (short) ackedCount;
    roundLostCount += (short) lostCount;
    int outcomeCount = roundAckedCount + roundLostCount;
    if (outcomeCount
        < Math.max(MIN_ROUND_SEGMENT_COUNT, windowBytes / Records.MAX_SEGMENT_LENGTH)) {
      return;
    }
    boolean isLossHigh = roundLostCount > 2 + outcomeCount / 8;
    boolean isQueueing = smoothedRttTicks > minRttTicks + minRttTicks / 4 + QUEUEING_DELAY_TICKS;
    if (!isRoundReordered && (isLossHigh || (isQueueing && roundLostCount > 0))) {
      priorWindowBytes = Math.max(priorWindowBytes, windowBytes);
      windowBytes = Math.max(MIN_WINDOW_BYTES, windowBytes / 3 * 2);
      slowStartLimitBytes = windowBytes;
      if (windowBytes == MIN_WINDOW_BYTES) {
        isDelayForeign = true;
        minRttTicks = smoothedRttTicks; // This link does not cause the delay; the path has changed.
      }
    } else if (isWindowLimited) {
      int growthBytes =
          windowBytes < slowStartLimitBytes
              ? windowBytes
              : windowBytes / 16 + Records.MAX_SEGMENT_LENGTH;
      windowBytes = Math.min(MAX_WINDOW_BYTES, windowBytes + growthBytes);
      priorWindowBytes = 0;
    }
    roundAckedCount = 0;
    roundLostCount = 0;
    isRoundReordered = false;
  }

  /** Undoes the last reductions, because a segment that was taken for lost had been overtaken. */
  void handleSpuriousLoss() {
    isRoundReordered = true;
    if (priorWindowBytes > windowBytes) {
      windowBytes = priorWindowBytes;
      slowStartLimitBytes = MAX_WINDOW_BYTES;
    }
  }

  /** Restarts slow start after repeated timeouts. */
  void resetWindow() {
    windowBytes = Math.min(windowBytes, INITIAL_WINDOW_BYTES);
  }
}
