package io.kinetra.core.control.lifecycle;

import io.kinetra.core.control.Durations;

/**
 * Detects a stuck data loop. It counts only the time during which the control loop itself runs, so
 * a pause of the whole process is not mistaken for one.
 */
final class ProgressMonitor {
  /** An active control loop is polled at least this often. */
  private static final long MAX_POLL_GAP_NANOS = Durations.SECOND;

  private final long timeoutNanos;
  private long lastCheckNanos;
  private long silentNanos;

  ProgressMonitor(long nowNanos, long timeoutNanos) {
    this.timeoutNanos = timeoutNanos;
    lastCheckNanos = nowNanos;
  }

  void recordProgress(long nowNanos) {
    lastCheckNanos = nowNanos;
    silentNanos = 0;
  }

  boolean checkStuck(long nowNanos) {
    silentNanos += Math.min(nowNanos - lastCheckNanos, MAX_POLL_GAP_NANOS);
    lastCheckNanos = nowNanos;
    return silentNanos >= timeoutNanos;
  }
}
