package io.kinetra.core.control.readiness;

import io.kinetra.core.control.Durations;
import io.kinetra.core.transport.Loop;

/** Measures for how long the control loop has not run although a timer was due. */
public final class PauseMeter {
  /** A shorter pause does not make a long turn of the data loop. */
  private static final long MIN_PAUSE_NANOS = 400 * Durations.MILLISECOND;

  private static final long MAX_TIMER_DELAY_NANOS = 20 * Durations.MILLISECOND;

  private long lastInputNanos;
  private long pausedNanos;

  public PauseMeter(long nowNanos) {
    lastInputNanos = nowNanos;
  }

  /** Records an input or a poll of {@code loop}, before the loop handles it. */
  public void recordInput(long nowNanos, Loop loop) {
    long gapNanos = nowNanos - lastInputNanos;
    if (gapNanos >= MIN_PAUSE_NANOS
        && loop.getNextDeadlineNanos() < nowNanos - MAX_TIMER_DELAY_NANOS) {
      pausedNanos += gapNanos;
    }
    lastInputNanos = nowNanos;
  }

  /** Returns the length of the pauses since the last call. */
  public long takePausedNanos() {
    long nanos = pausedNanos;
    pausedNanos = 0;
    return nanos;
  }
}
