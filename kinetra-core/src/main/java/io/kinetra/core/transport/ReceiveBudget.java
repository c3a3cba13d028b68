package io.kinetra.core.transport;

/** For how long the driver of a data loop reads datagrams before it polls. */
public final class ReceiveBudget {
  private static final long MIN_NANOS = 3_000_000;
  private static final long MAX_NANOS = 25_000_000;
  private static final int CYCLE_DIVISOR = 8;

  private ReceiveBudget() {}

  /**
   * Returns the budget of a loop whose last iteration took {@code cycleNanos} and left input
   * unread. Each peer sends it at least one datagram per cycle, so with a fixed budget a loop that
   * waits long for a core would never catch up.
   */
  public static long computeNanos(long cycleNanos) {
    return Math.max(MIN_NANOS, Math.min(cycleNanos / CYCLE_DIVISOR, MAX_NANOS));
  }
}
