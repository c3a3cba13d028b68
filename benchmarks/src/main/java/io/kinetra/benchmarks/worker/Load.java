package io.kinetra.benchmarks.worker;

/**
 * The traffic that each worker generates in one step.
 *
 * @param intensity requests per second in an open loop, otherwise requests in flight
 * @param impairedHost the worker that fails or is slow, or -1. Requests to its names, or to the hot
 *     name, are left out of the latency and of the unimpaired counts
 * @param handlerNanos the CPU time of each request to the hot name or the impaired host
 */
public record Load(
    Mode mode,
    Names names,
    int firstName,
    int nameCount,
    int intensity,
    long durationNanos,
    int impairedHost,
    long handlerNanos) {
  /** The names below this index are cached, and their replies are checked for order. */
  public static final int TRACKED_NAME_COUNT = 100_000;

  /** The share of one member in three million names. */
  public static final int FLEET_MEMBER_NAME_COUNT = 2_500;

  static final int HOT_NAME_INDEX = 0;

  /** When requests are sent. */
  public enum Mode {
    /** On a fixed schedule, from which latency is measured. */
    OPEN,
    /** As {@link #OPEN}, but it ends once all names of the impaired host answer from another. */
    FAILOVER,
    /** After each outcome. */
    CLOSED,
    /** After each outcome, once to each name. */
    SWEEP
  }

  /** How names are chosen. */
  public enum Names {
    /** With an exponent of 0.99. */
    ZIPF,
    UNIFORM,
    SEQUENTIAL,
    /** Uniform among the names of the impaired host, which then count like any others. */
    IMPAIRED,
    /**
     * Each worker sends one name what one core can handle, and the other requests to uniform names.
     */
    HOT
  }

  public static Load createOpen(Names names, int nameCount, int rate, double seconds) {
    return new Load(Mode.OPEN, names, 0, nameCount, rate, (long) (seconds * 1e9), -1, 0);
  }

  public static Load createClosed(Names names, int nameCount, int window, double seconds) {
    return new Load(Mode.CLOSED, names, 0, nameCount, window, (long) (seconds * 1e9), -1, 0);
  }

  public static Load createSweep(int firstName, int nameCount) {
    return new Load(
        Mode.SWEEP, Names.SEQUENTIAL, firstName, nameCount, 1_000, 120_000_000_000L, -1, 0);
  }

  public static Load createIdle(double seconds) {
    return createClosed(Names.UNIFORM, 1, 0, seconds);
  }

  public Load withMode(Mode newMode) {
    return new Load(
        newMode, names, firstName, nameCount, intensity, durationNanos, impairedHost, handlerNanos);
  }

  public Load withImpairment(int host, long nanos) {
    return new Load(mode, names, firstName, nameCount, intensity, durationNanos, host, nanos);
  }

  double getHotShare() {
    return 1e9 / handlerNanos / intensity;
  }

  boolean isOpenLoop() {
    return mode == Mode.OPEN || mode == Mode.FAILOVER;
  }
}
