package io.kinetra.core.actor;

/** The clocks of one process. Any thread may read them. */
public interface NodeClock {
  /** Returns the monotonic time that the loops receive as {@code nowNanos}. */
  long readNanos();

  /** Returns the milliseconds since 1970. */
  long readWallMillis();
}
