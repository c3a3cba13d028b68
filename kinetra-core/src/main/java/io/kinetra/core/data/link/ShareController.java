package io.kinetra.core.data.link;

/**
 * Derives the admit share of a queue from its least delay in each interval, which a burst does not
 * raise. The share follows the delay that the present trend predicts, so a queue that drains after
 * a pause refuses nothing. journal/admit-share.md compares the alternatives.
 */
final class ShareController {
  static final long INTERVAL_NANOS = 50_000_000;
  static final long TARGET_NANOS = 50_000_000;

  /** The time that a new share needs to reach the senders and change the delay. */
  private static final long REACTION_NANOS = 150_000_000;

  /** How far ahead the delay is predicted. */
  private static final long HORIZON_NANOS = 400_000_000;

  /** Below the horizon, so that a queue of any length that drains quickly lowers no share. */
  private static final long MAX_COUNTED_NANOS = 300_000_000;

  /** The levels added for a prediction that exceeds the target by one horizon. */
  private static final double GAIN = 8;

  /** A queue that has just appeared may be one late time slice, and counts as 7 times the load. */
  private static final double MAX_FIRST_TREND = 0.85;

  /** One that keeps growing counts as up to 20 times the load. */
  private static final double MAX_TREND = 0.95;

  /** After this many intervals without a queue, the share rises by ever larger steps. */
  private static final int CAUTIOUS_INTERVAL_COUNT = 3;

  /** In levels. A faster rise overshoots the capacity so far that the queue oscillates. */
  private static final int MAX_RISE = 4;

  /** The levels that a short queue saves up, so that a few late time slices refuse nothing. */
  private static final int MAX_RESERVE = AdmitShare.LEVELS_PER_HALVING;

  /** A queue that grows faster must be cut at once, or its first burst times out. */
  private static final int MAX_ABSORBED_STEP = 6;

  final AdmitShare share = new AdmitShare();

  /** The part of each delay that no share can remove. */
  long fixedDelayNanos;

  private double reserve = MAX_RESERVE;

  private long intervalStartNanos;
  private long minDelayNanos;
  private long lastDelayNanos;
  private long referenceDelayNanos;

  /** For how long the delay has been above the target. */
  private long excessNanos;

  private int emptyIntervalCount;

  /** Returns the least delay of the last complete interval. */
  long getDelayNanos() {
    return lastDelayNanos;
  }

  /** Returns whether the delay exceeds the target, or the share has yet to recover from that. */
  boolean isQueued(long nowNanos) {
    return lastDelayNanos > TARGET_NANOS || share.getLevel(nowNanos) > 0;
  }

  void addDelay(long nowNanos, long delayNanos) {
    minDelayNanos = Math.min(minDelayNanos, delayNanos);
    if (nowNanos - intervalStartNanos >= INTERVAL_NANOS) {
      double step = computeStep(nowNanos - intervalStartNanos);
      // An idle loop is polled rarely, and each update postpones the share's expiry.
      long intervalCount = (nowNanos - intervalStartNanos) / INTERVAL_NANOS;
      step *= delayNanos == 0 ? intervalCount : 1;
      double level =
          share.getExactLevel(nowNanos) + step - (step > MAX_ABSORBED_STEP ? 0 : reserve);
      reserve = Math.max(0, Math.min(-level, MAX_RESERVE));
      share.setLevel(nowNanos, level);
      // A queue that has appeared at once, as after a pause, shows no trend yet.
      referenceDelayNanos = minDelayNanos == 0 ? delayNanos : minDelayNanos;
      lastDelayNanos = minDelayNanos;
      minDelayNanos = delayNanos;
      intervalStartNanos = nowNanos;
    }
  }

  private double computeStep(long elapsedNanos) {
    long targetNanos = TARGET_NANOS + fixedDelayNanos;
    excessNanos = minDelayNanos > targetNanos ? excessNanos + elapsedNanos : 0;
    if (minDelayNanos == 0) {
      emptyIntervalCount = Math.min(emptyIntervalCount + 1, CAUTIOUS_INTERVAL_COUNT + MAX_RISE);
      return -Math.max(1, emptyIntervalCount - CAUTIOUS_INTERVAL_COUNT);
    }
    emptyIntervalCount = 0;
    double trend = (double) (minDelayNanos - referenceDelayNanos) / elapsedNanos;
    double maxTrend = lastDelayNanos > targetNanos ? MAX_TREND : MAX_FIRST_TREND;
    // A queue that is offered r times its capacity has the trend 1 - 1/r.
    double excess =
        trend > 0 && minDelayNanos > targetNanos
            ? -StrictMath.log(1 - Math.min(trend, maxTrend))
            : Math.max(-1, Math.min(trend, 1));
    double predictedNanos =
        Math.min(Math.max(0, minDelayNanos - fixedDelayNanos), MAX_COUNTED_NANOS)
            + excess * HORIZON_NANOS;
    // The head of a long queue was admitted before the latest steps, and says little about them.
    double weight =
        Math.min(1, (double) REACTION_NANOS / Math.max(1, Math.min(minDelayNanos, excessNanos)));
    return weight * GAIN * (predictedNanos - TARGET_NANOS) / HORIZON_NANOS;
  }
}
