package io.kinetra.core.control.lease;

import io.kinetra.core.control.ControlConfig;
import io.kinetra.core.control.Durations;

/**
 * One generation's evidence that a quorum vouched for its view, and the settled view number that
 * travels with it. The lease of an earlier view stays valid in later ones: it ends before any fence
 * that those views set.
 */
public final class Lease {
  private final long durationNanos;
  private long evidenceNanos = Durations.DISTANT_PAST;
  private long latestEvidenceNanos = Durations.DISTANT_PAST;
  private int currentViewNumber;
  private int evidenceViewNumber;
  private int settledViewNumber;

  public Lease(ControlConfig config) {
    durationNanos = config.getLowerBound(config.leaseNanos());
  }

  public void enterView(int viewNumber) {
    currentViewNumber = viewNumber;
    evidenceNanos = Durations.DISTANT_PAST;
  }

  /** Returns the local time at which the lease ends, or 0 if there never was one. */
  public long getExpiryNanos() {
    return Math.max(0, latestEvidenceNanos + durationNanos);
  }

  /** Returns the number of the view whose quorum gave the lease. */
  public int getViewNumber() {
    return evidenceViewNumber;
  }

  /** Returns whether a quorum has vouched for the current view within three renewal intervals. */
  public boolean hasFreshQuorum(long nowNanos) {
    return nowNanos - evidenceNanos < durationNanos * 3 / 8;
  }

  public int getSettledViewNumber() {
    return settledViewNumber;
  }

  /** Records that a quorum vouched for the current view until the local time {@code nanos}. */
  void addEvidence(long nanos) {
    evidenceNanos = Math.max(evidenceNanos, nanos);
    extend(nanos);
  }

  /** Extends the lease as if a quorum had vouched until {@code nanos}. */
  void extend(long nanos) {
    if (nanos > latestEvidenceNanos) {
      latestEvidenceNanos = nanos;
      evidenceViewNumber = currentViewNumber;
    }
  }

  void addSettledViewNumber(int viewNumber) {
    settledViewNumber = Math.max(settledViewNumber, viewNumber);
  }

  boolean hasEvidence() {
    return evidenceNanos != Durations.DISTANT_PAST;
  }

  /** Returns the evidence for the current view, which may be passed on to its other members. */
  long getEvidenceNanos() {
    return evidenceNanos;
  }

  long getLatestEvidenceNanos() {
    return latestEvidenceNanos;
  }
}
