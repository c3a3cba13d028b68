package io.kinetra.node.log;

import java.util.concurrent.TimeUnit;

/** Admits a burst of log lines every ten seconds, on one thread. */
public final class LogThrottle {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final int burstLength;
  private long intervalEndNanos;
  private long lineCount;

  public LogThrottle(int burstLength) {
    this.burstLength = burstLength;
  }

  /** Returns whether to write one more line; {@code nowNanos} is not negative. */
  public boolean tryAdmit(long nowNanos) {
    if (nowNanos >= intervalEndNanos) {
      intervalEndNanos = nowNanos + INTERVAL_NANOS;
      lineCount = 0;
    }
    return ++lineCount <= burstLength;
  }
}
