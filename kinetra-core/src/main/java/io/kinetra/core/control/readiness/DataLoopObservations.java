package io.kinetra.core.control.readiness;

import io.kinetra.core.control.ControlConfig;
import io.kinetra.core.control.Durations;
import io.kinetra.core.model.ControlCommand.ReportDataPaths;
import io.kinetra.core.model.DataReach;
import io.kinetra.core.wire.ServiceEvidence;

/** Turns the reports of the data loop into the evidence that renewals carry. */
public final class DataLoopObservations {
  /**
   * Every member has begun its own test by then, so none still claims a quorum that all have lost.
   * The leader's eviction timeout follows, which covers the pauses of peers.
   */
  private static final long MIN_FAILURE_NANOS = 3 * Durations.SECOND / 2;

  /** A data loop reports its progress every second. */
  private static final long MAX_PROGRESS_AGE_NANOS = 2 * Durations.SECOND;

  private static final ReportDataPaths PASSED = new ReportDataPaths(DataReach.QUORUM, -1);

  private final ControlConfig config;
  private ReportDataPaths dataPaths = PASSED;

  /** For how long the data port has reached no quorum although the control port has. */
  private long failureNanos;

  private long progressNanos = Durations.DISTANT_PAST;
  private boolean isFull;
  private boolean arePeersStalled;

  DataLoopObservations(ControlConfig config) {
    this.config = config;
  }

  /** A round without a quorum on the control port says nothing about the data port. */
  public void recordDataPaths(ReportDataPaths report, boolean hasQuorum) {
    dataPaths = report;
    if (report.reach() == DataReach.QUORUM) {
      failureNanos = 0;
    } else if (hasQuorum) {
      failureNanos += ReportDataPaths.ROUND_NANOS;
    }
  }

  public void setFull(boolean newIsFull) {
    isFull = newIsFull;
  }

  /** Sets whether the leader finds that too few data loops run to answer this member's probes. */
  public void setPeersStalled(boolean areStalled) {
    arePeersStalled = areStalled;
  }

  void recordProgress(long nowNanos) {
    progressNanos = nowNanos;
  }

  /** Withdraws a passed test until the data loop itself reports progress again. */
  public void recordBlockedLoop() {
    progressNanos = Durations.DISTANT_PAST;
  }

  void leaveView() {
    dataPaths = PASSED;
    failureNanos = 0;
  }

  boolean isDataPortFailing() {
    return dataPaths.reach().isFailing() && failureNanos >= getReportDelayNanos();
  }

  /** A handler may block a data loop for longer than a short {@code cluster.max_pause}. */
  private long getReportDelayNanos() {
    return MIN_FAILURE_NANOS
        + config.getTimeouts().getSlowEvictionNanos()
        - config.evictionTimeoutNanos();
  }

  /**
   * Returns whether no member answers, and the test has failed for over {@code minNanos}. Unless
   * {@code wasSilent}, the leader must also have had the time to excuse it, and not have done so.
   */
  boolean isDataPortSilent(long minNanos, boolean wasSilent) {
    return dataPaths.reach() == DataReach.NONE
        && failureNanos > Math.max(minNanos, getReportDelayNanos() + 2 * config.getRenewNanos())
        && (wasSilent || !arePeersStalled);
  }

  ServiceEvidence getEvidence(long nowNanos, boolean hasSlowPath) {
    if (isDataPortFailing()) {
      return new ServiceEvidence(dataPaths.reach(), dataPaths.reachedSlot(), isFull, hasSlowPath);
    }
    boolean hasPassed =
        dataPaths.reach() == DataReach.QUORUM && nowNanos - progressNanos < MAX_PROGRESS_AGE_NANOS;
    return new ServiceEvidence(
        hasPassed ? DataReach.QUORUM : DataReach.UNKNOWN, -1, isFull, hasSlowPath);
  }
}
