package io.kinetra.sim.fabric;

/**
 * The virtual CPU time that a loop spends, in nanoseconds. Each loop has a core of its own. {@code
 * docs/simulator.md} gives the measurements behind these values.
 */
final class CpuCosts {
  /** One pass of a loop: waking, polling the socket and firing timers. */
  static final long PASS_NANOS = 2_000;

  /** The kernel's and the cipher's share of receiving one datagram. */
  static final long RECEIVE_NANOS = 2_500;

  /** The kernel's and the cipher's share of sending one datagram. */
  static final long SEND_NANOS = 3_500;

  /** Coding and handling one byte of a datagram, which stands for the messages in it. */
  static final long BYTE_NANOS = 2;

  /** One input from the other loop, an effect or the driver. */
  static final long INPUT_NANOS = 500;

  /** Installing a view, for each of its members, on each loop. */
  static final long VIEW_MEMBER_NANOS = 100;

  private CpuCosts() {}
}
