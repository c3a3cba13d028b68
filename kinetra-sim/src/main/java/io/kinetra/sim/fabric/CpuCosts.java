package io.kinetra.sim.fabric;

/**
 * The virtual CPU time that a loop spends, in nanoseconds. {@code journal/simulator-design.md} has
 * the measurements behind these values.
 */
final class CpuCosts {
  /** One pass of a loop: polling the socket and firing timers. */
  private static final long PASS_NANOS = 1_000;

  /** Waking a thread that has slept for long, whose caches are then cold. */
  private static final long WAKE_NANOS = 13_000;

  /** The sleep after which waking costs all of {@link #WAKE_NANOS}. */
  private static final long COLD_SLEEP_NANOS = 200_000;

  /** The kernel's and the cipher's share of receiving one datagram. */
  static final long RECEIVE_NANOS = 2_000;

  /** The kernel's and the cipher's share of sending one datagram. */
  static final long SEND_NANOS = 3_000;

  /** Writing one datagram to shared memory, or reading it. */
  static final long SHARED_MEMORY_NANOS = 500;

  /** Coding and handling one byte of a datagram, which stands for the messages in it. */
  static final long BYTE_NANOS = 4;

  /** One input from the other loop, an effect or the driver. */
  static final long INPUT_NANOS = 500;

  /** One callback of an actor that does little. */
  static final long HANDLER_NANOS = 200;

  /** Installing a view, for each of its members, on each loop. */
  static final long VIEW_MEMBER_NANOS = 100;

  /** One record of a data loop's bulk work, which misses the cache several times. */
  static final long RECORD_NANOS = 1_000;

  /** The work of a data loop, at full speed, after which its code is compiled. */
  static final long WARM_UP_NANOS = 200_000_000;

  /** How many times slower the interpreter is. */
  private static final double COLD_FACTOR = 10;

  private CpuCosts() {}

  /** Returns the cost factor of code that is compiled after {@code remainingNanos} of work. */
  static double getColdFactor(long remainingNanos) {
    return 1 + (COLD_FACTOR - 1) * remainingNanos / WARM_UP_NANOS;
  }

  /** Returns the fixed cost of a pass that follows {@code idleNanos} without work. */
  static long getPassNanos(long idleNanos) {
    return PASS_NANOS + WAKE_NANOS * Math.min(idleNanos, COLD_SLEEP_NANOS) / COLD_SLEEP_NANOS;
  }
}
