package io.kinetra.core.data.hosting;

/** The wall time less the monotonic time, which is measured once a second. */
final class WallClockOffset {
  private static final long INTERVAL_NANOS = 1_000_000_000;

  /** Rounding to milliseconds must not make the wall time step back and forth. */
  private static final long TOLERANCE_NANOS = 2_000_000;

  private final ExecutorDriver driver;
  private long offsetNanos;
  private long nextReadingNanos;

  WallClockOffset(ExecutorDriver driver) {
    this.driver = driver;
  }

  long getNanos(long nowNanos) {
    if (nowNanos >= nextReadingNanos) {
      nextReadingNanos = nowNanos + INTERVAL_NANOS;
      long readingNanos = driver.readWallMillis() * 1_000_000 - driver.readNanos();
      offsetNanos =
          Math.abs(readingNanos - offsetNanos) > TOLERANCE_NANOS ? readingNanos : offsetNanos;
    }
    return offsetNanos;
  }
}
