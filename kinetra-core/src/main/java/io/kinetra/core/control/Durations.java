package io.kinetra.core.control;

/** Units and sentinels for times on a monotonic nanosecond clock. */
public final class Durations {
  public static final long MILLISECOND = 1_000_000;
  public static final long SECOND = 1_000 * MILLISECOND;

  /** The deadline of a timer that is not set. */
  public static final long NEVER = Long.MAX_VALUE;

  /** The time of an event that has not happened; subtracting it from a reading cannot overflow. */
  public static final long DISTANT_PAST = Long.MIN_VALUE / 4;

  private Durations() {}
}
