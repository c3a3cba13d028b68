package io.kinetra.verify.model;

import io.kinetra.trace.RunPhase;

/** The measured interval and the first fault, which are known before a batch's stages run. */
public final class Measurement {
  private final FigureWindow window;
  private long startNanos = Limits.NEVER;
  private long endNanos = Limits.NEVER;
  private long firstFaultNanos = Limits.NEVER;

  private final boolean isCpuInterval;

  /** A window from the start leaves out the ramp, unless it lies within it. */
  public Measurement(FigureWindow window, long rampNanos) {
    boolean skipsRamp = window.fromNanos() == 0 && window.toNanos() > rampNanos;
    this.window = skipsRamp ? new FigureWindow(rampNanos, window.toNanos()) : window;
    isCpuInterval = this.window.equals(new FigureWindow(rampNanos, FigureWindow.WHOLE.toNanos()));
  }

  /** Returns whether the figures cover the interval in which a run measures its CPU time. */
  public boolean isCpuInterval() {
    return isCpuInterval;
  }

  public void onPhase(long nowNanos, RunPhase phase) {
    if (phase == RunPhase.MEASUREMENT_START) {
      startNanos = Math.min(startNanos, nowNanos);
    } else {
      endNanos = Math.min(endNanos, nowNanos);
    }
  }

  public void onFault(long nowNanos) {
    firstFaultNanos = Math.min(firstFaultNanos, nowNanos);
  }

  public boolean hasStarted(long timeNanos) {
    return timeNanos >= startNanos;
  }

  public boolean hasEnded(long timeNanos) {
    return timeNanos >= endNanos;
  }

  /** Returns whether the time counts for the figures. */
  public boolean contains(long timeNanos) {
    long elapsedNanos = timeNanos - startNanos;
    return hasStarted(timeNanos)
        && !hasEnded(timeNanos)
        && elapsedNanos >= window.fromNanos()
        && elapsedNanos < window.toNanos();
  }

  /** Returns the index of the second of the load that holds {@code timeNanos}, or -1 outside it. */
  public int findSecond(long timeNanos) {
    return hasStarted(timeNanos) && !hasEnded(timeNanos)
        ? (int) ((timeNanos - startNanos) / Limits.SECOND)
        : -1;
  }

  /** Returns the run time at which a second of the load begins; the load must have started. */
  public long getSecondNanos(int second) {
    return startNanos + second * Limits.SECOND;
  }

  /** Returns the end of the load, whatever part of it the figures cover. */
  public long getLoadEndNanos(long runEndNanos) {
    return Math.min(endNanos, runEndNanos);
  }

  /**
   * Returns the earliest time at which a fault can still affect the cluster at {@code timeNanos}.
   */
  public long getLookBackNanos(long timeNanos) {
    return Math.max(Math.min(startNanos, timeNanos), timeNanos - Limits.CONVERGENCE_NANOS);
  }

  public boolean isBeforeFaults(long timeNanos) {
    return timeNanos < firstFaultNanos;
  }

  /** Returns the start, or {@code runEndNanos} if the measurement never began. */
  public long getStartNanos(long runEndNanos) {
    return limit(window.fromNanos(), runEndNanos);
  }

  public long getEndNanos(long runEndNanos) {
    return limit(window.toNanos(), runEndNanos);
  }

  private long limit(long elapsedNanos, long runEndNanos) {
    long lastNanos = Math.min(endNanos, runEndNanos);
    long firstNanos = Math.min(startNanos, lastNanos);
    return firstNanos + Math.min(elapsedNanos, lastNanos - firstNanos);
  }
}
