package io.kinetra.sim.fabric;

/** The monotonic clock of one process: its own origin, and a rate that can change. */
public final class ProcessClock {
  private long baseRunNanos;
  private long baseLocalNanos;
  private double drift;

  // Nearly every conversion to run time is that of the latest reading.
  private long lastRunNanos;
  private long lastLocalNanos = Long.MIN_VALUE;

  ProcessClock(long runNanos, long localNanos, int driftPpm) {
    baseRunNanos = runNanos;
    baseLocalNanos = localNanos;
    drift = driftPpm / 1e6;
  }

  /** Reads the clock at the present run time. */
  long read(long nowNanos) {
    lastRunNanos = nowNanos;
    lastLocalNanos = toLocalNanos(nowNanos);
    return lastLocalNanos;
  }

  /** Returns the clock's reading at run time {@code runNanos}. */
  public long toLocalNanos(long runNanos) {
    long elapsedNanos = runNanos - baseRunNanos;
    return baseLocalNanos + elapsedNanos + (long) (elapsedNanos * drift);
  }

  /**
   * Returns the first run time at which the clock, at its present rate, reads {@code localNanos}.
   */
  public long toRunNanos(long localNanos) {
    if (localNanos == lastLocalNanos) {
      return lastRunNanos;
    }
    if (localNanos > Long.MAX_VALUE / 4) {
      return Long.MAX_VALUE;
    }
    if (localNanos < 0) {
      return 0;
    }
    long runNanos = baseRunNanos + (long) ((localNanos - baseLocalNanos) / (1 + drift)) - 2;
    while (toLocalNanos(runNanos) < localNanos) {
      runNanos++;
    }
    return runNanos;
  }

  /** Changes the rate from {@code runNanos} on, without a step. */
  void setDrift(long runNanos, int driftPpm) {
    baseLocalNanos = toLocalNanos(runNanos);
    baseRunNanos = runNanos;
    drift = driftPpm / 1e6;
  }
}
