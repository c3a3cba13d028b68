package io.kinetra.verify.check;

import io.kinetra.verify.trace.RunPhase;

/** The measured interval and the first fault, which are known before a batch's stages run. */
final class Measurement {
  private long startNanos = Limits.NEVER;
  private long endNanos = Limits.NEVER;
  private long firstFaultNanos = Limits.NEVER;

  void onPhase(long nowNanos, RunPhase phase) {
    if (phase == RunPhase.MEASUREMENT_START) {
      startNanos = Math.min(startNanos, nowNanos);
    } else {
      endNanos = Math.min(endNanos, nowNanos);
    }
  }

  void onFault(long nowNanos) {
    firstFaultNanos = Math.min(firstFaultNanos, nowNanos);
  }

  boolean hasStarted(long timeNanos) {
    return timeNanos >= startNanos;
  }

  boolean hasEnded(long timeNanos) {
    return timeNanos >= endNanos;
  }

  boolean contains(long timeNanos) {
    return hasStarted(timeNanos) && !hasEnded(timeNanos);
  }

  boolean isBeforeFaults(long timeNanos) {
    return timeNanos < firstFaultNanos;
  }

  /** Returns the start, or {@code runEndNanos} if the measurement never began. */
  long getStartNanos(long runEndNanos) {
    return Math.min(startNanos, runEndNanos);
  }

  long getEndNanos(long runEndNanos) {
    return Math.min(endNanos, runEndNanos);
  }
}
