package io.kinetra.core.data.link;

/**
 * Refuses a share of one node's new requests to one machine while a queue stands on the way.
 *
 * <p>A link with a few messages in flight has no window to shrink, and thousands of them can fill a
 * machine's queue until most requests and probes time out. Each round trip of such a link raises a
 * score if it was delayed and lowers it otherwise, which holds the median delay near a target.
 */
final class LoadShedder {
  /** Links that hold more are controlled by their window. */
  static final int MAX_SPARSE_BYTES = PathEstimator.MIN_WINDOW_BYTES;

  /** Well below the failure detector's retry interval, and above a busy machine's scheduling. */
  private static final int TARGET_DELAY_TICKS = StreamHeader.toTicks(50_000_000);

  /** The score that pauses and short bursts may reach without any refusal. */
  private static final int TOLERATED_SCORE = 8;

  /** Each further point refuses one more request out of this many. */
  static final int SHARE_COUNT = 32;

  private static final int MAX_SCORE = TOLERATED_SCORE + SHARE_COUNT * 7 / 8;
  private static final long DECAY_NANOS_PER_POINT = 500_000_000;

  private static final int JITTER_WINDOW_LENGTH = 16;
  private static final long MAX_DELAYED_NANOS = 5_000_000_000L;

  private static final long HOP_SAMPLE_INTERVAL_NANOS = 20_000_000;

  private long nextHopSampleNanos;

  private int baseRttTicks = Integer.MAX_VALUE;
  private int windowLength = 1;
  private int windowSampleCount;
  private int windowMaxRttTicks;
  private int score;
  private int refusalCredit;
  private long decayNanos;
  private long delayStartNanos;

  void addRttSample(long nowNanos, int rttTicks) {
    applyDecay(nowNanos);
    updateBase(Math.max(rttTicks, 0));
    boolean isDelayed = rttTicks - baseRttTicks > TARGET_DELAY_TICKS;
    if (!isDelayed || score <= TOLERATED_SCORE) {
      delayStartNanos = nowNanos;
    }
    score = isDelayed ? Math.min(score + 1, MAX_SCORE) : Math.max(score - 1, 0);
    if (nowNanos - delayStartNanos > MAX_DELAYED_NANOS) {
      // Refusals do not shorten this delay, so the path itself has become longer.
      baseRttTicks = Math.max(rttTicks, windowMaxRttTicks);
      windowLength = JITTER_WINDOW_LENGTH;
      score = TOLERATED_SCORE;
    }
  }

  /**
   * Lowers the base to the longest round trip of each window of samples. A window has one sample
   * until the path has changed; a changed path may vary by far more than the target delay.
   */
  private void updateBase(int rttTicks) {
    windowMaxRttTicks = windowSampleCount == 0 ? rttTicks : Math.max(windowMaxRttTicks, rttTicks);
    if (++windowSampleCount >= windowLength) {
      windowSampleCount = 0;
      baseRttTicks = Math.min(baseRttTicks, windowMaxRttTicks);
    }
  }

  /** Reads the first and the last field; see {@link LinkPrefetcher}. */
  int prefetchFields() {
    return baseRttTicks + refusalCredit;
  }

  /**
   * Adds one of the hundreds of samples that a hop gives each second. One short pause would delay
   * enough of them to cause refusals, so most are skipped.
   */
  void addHopSample(long nowNanos, int rttTicks) {
    if (nowNanos >= nextHopSampleNanos) {
      nextHopSampleNanos = nowNanos + HOP_SAMPLE_INTERVAL_NANOS;
      addRttSample(nowNanos, rttTicks);
    }
  }

  /** Returns how many of {@link #SHARE_COUNT} new requests are to be refused. */
  int getRefusedShare(long nowNanos) {
    applyDecay(nowNanos);
    return Math.max(0, score - TOLERATED_SCORE);
  }

  boolean tryAdmit(long nowNanos) {
    return score <= TOLERATED_SCORE || tryAdmitShare(getRefusedShare(nowNanos));
  }

  /** Refuses {@code refusedShare} of every {@link #SHARE_COUNT} requests. */
  boolean tryAdmitShare(int refusedShare) {
    refusalCredit += refusedShare;
    if (refusalCredit < SHARE_COUNT) {
      return true;
    }
    refusalCredit -= SHARE_COUNT;
    return false;
  }

  private void applyDecay(long nowNanos) {
    long pointCount = score == 0 ? 0 : (nowNanos - decayNanos) / DECAY_NANOS_PER_POINT;
    score = (int) Math.max(0, score - pointCount);
    decayNanos = score == 0 ? nowNanos : decayNanos + pointCount * DECAY_NANOS_PER_POINT;
  }
}
