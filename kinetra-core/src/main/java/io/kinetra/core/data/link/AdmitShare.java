package io.kinetra.core.data.link;

import java.util.stream.IntStream;

/**
 * The last known share of new requests that one queue admits. It recovers without updates.
 *
 * <p>A share is held as a <em>level</em>: 0 admits everything, and each {@link #LEVELS_PER_HALVING}
 * levels admit half as much. The highest level on a request's path decides.
 */
final class AdmitShare {
  static final int LEVELS_PER_HALVING = 16;
  static final int MAX_LEVEL = 10 * LEVELS_PER_HALVING;

  /** Admits one request in 128. */
  static final int CLOSED_LEVEL = 7 * LEVELS_PER_HALVING;

  /** A lower level, which refuses under a sixth, can result from one late time slice. */
  private static final int SHEDDING_LEVEL = 4;

  private static final long SHEDDING_NANOS = 1_000_000_000;

  /** Exceeds the interval between the updates of a busy queue. */
  private static final long HOLD_NANOS = 300_000_000;

  private static final long EXPIRY_NANOS = 2_000_000_000;

  /** By level. An overloaded node needs one for each message, and has no time for a power. */
  private static final double[] SHARES =
      IntStream.rangeClosed(0, MAX_LEVEL)
          .mapToDouble(index -> StrictMath.pow(0.5, (double) index / LEVELS_PER_HALVING))
          .toArray();

  private double level;
  private long expiryNanos;
  private long sheddingEndNanos;

  static double toShare(int level) {
    return SHARES[level];
  }

  void setLevel(long nowNanos, double newLevel) {
    level = Math.max(0, Math.min(newLevel, MAX_LEVEL));
    expiryNanos = level == 0 ? 0 : nowNanos + EXPIRY_NANOS;
    if (level >= SHEDDING_LEVEL) {
      sheddingEndNanos = nowNanos + SHEDDING_NANOS;
    }
  }

  double getExactLevel(long nowNanos) {
    return nowNanos >= expiryNanos
        ? 0
        : level * Math.min(1, (double) (expiryNanos - nowNanos) / (EXPIRY_NANOS - HOLD_NANOS));
  }

  int getLevel(long nowNanos) {
    return (int) getExactLevel(nowNanos);
  }

  /** Returns whether a considerable share was refused within the last second. */
  boolean isShedding(long nowNanos) {
    return nowNanos < sheddingEndNanos;
  }
}
