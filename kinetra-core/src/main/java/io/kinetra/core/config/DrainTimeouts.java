package io.kinetra.core.config;

/**
 * The stages of a drain. Each is a fraction of {@code node.drain_timeout}. Only {@link
 * #getFinalDelayNanos} grows beyond its default, so a longer timeout gives a busy actor more time
 * and withholds no input for longer.
 *
 * @param totalNanos the value of {@code node.drain_timeout}
 */
public record DrainTimeouts(long totalNanos) {
  private static final long MIN_TOTAL_NANOS = 100_000_000;
  private static final long DEFAULT_TOTAL_NANOS = 30_000_000_000L;

  public DrainTimeouts {
    if (totalNanos < MIN_TOTAL_NANOS) {
      throw new IllegalArgumentException(
          "totalNanos=" + totalNanos + " must be >= " + MIN_TOTAL_NANOS);
    }
  }

  /** Returns how long an actor is busy before its timers and updates wait for each attempt. */
  public long getUrgentDelayNanos() {
    return getScaleNanos() / 10;
  }

  /** Returns how long it is busy before they, and its restartable calls, stop altogether. */
  public long getQuiesceDelayNanos() {
    return getScaleNanos() / 4;
  }

  /** Returns the time into a forced drain from which actors without copies move first. */
  public long getReplicaYieldNanos() {
    return totalNanos / 4;
  }

  /** Returns how long an actor is busy before its final attempt. */
  public long getFinalDelayNanos() {
    return totalNanos / 2;
  }

  /** Returns the length of the final attempt. */
  public long getFinalWaitNanos() {
    return getScaleNanos() * 2 / 15;
  }

  /** Returns how long the drain waits for a member to accept an actor, or to come back. */
  public long getHostWaitNanos() {
    return getScaleNanos() / 2;
  }

  /** Returns the total wait of a forced drain for room in the effects' queues. */
  public long getEffectWaitNanos() {
    return getScaleNanos() / 2;
  }

  /** Returns how long a node without actors may start effects, which a loop would do for ever. */
  public long getNodeEffectNanos() {
    return getScaleNanos() / 30;
  }

  /** Returns the interval at which an attempt checks whether it has to become the final one. */
  public long getCheckIntervalNanos() {
    return getScaleNanos() / 30;
  }

  /**
   * Returns the time into the drain from which every busy actor gets its final attempt. That and
   * the move must fit into the rest; without a move, only the last write and the exit must.
   */
  public long getLatestFinalNanos(boolean isMoving) {
    long marginNanos = isMoving ? getFinalWaitNanos() * 3 / 2 : getScaleNanos() / 20;
    return totalNanos - marginNanos - getCheckIntervalNanos();
  }

  private long getScaleNanos() {
    return Math.min(totalNanos, DEFAULT_TOTAL_NANOS);
  }
}
