package io.kinetra.client;

import java.util.function.LongSupplier;

/**
 * A clock that also counts the device's suspensions, during which {@link System#nanoTime} stops. It
 * takes each forward step of the wall clock for one. It is thread-safe.
 */
final class DeviceClock {
  /** Well above the resolution of a wall clock. */
  private static final long MIN_SUSPENSION_MILLIS = 250;

  private final LongSupplier monotonicClock;
  private final LongSupplier wallClock;
  private long suspendedMillis;

  /** An upper bound on the wall clock's lead over the monotonic one, at the last reading. */
  private long lastLeadMillis;

  /** Both clocks count milliseconds, {@code monotonicClock} from 0. */
  DeviceClock(LongSupplier monotonicClock, LongSupplier wallClock) {
    this.monotonicClock = monotonicClock;
    this.wallClock = wallClock;
    long beforeMillis = monotonicClock.getAsLong();
    lastLeadMillis = wallClock.getAsLong() - beforeMillis;
  }

  synchronized long getMillis() {
    return getSuspendedMillis() + monotonicClock.getAsLong();
  }

  /** Returns the part of {@link #getMillis} that the monotonic clock has not counted. */
  synchronized long getSuspendedMillis() {
    long beforeMillis = monotonicClock.getAsLong();
    long wallMillis = wallClock.getAsLong();
    long stepMillis = wallMillis - monotonicClock.getAsLong() - lastLeadMillis;
    lastLeadMillis = wallMillis - beforeMillis;
    if (stepMillis >= MIN_SUSPENSION_MILLIS) {
      suspendedMillis += stepMillis;
    }
    return suspendedMillis;
  }
}
