package io.kinetra.core.control.lease;

import io.kinetra.core.control.ControlConfig;
import io.kinetra.core.control.Durations;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.ints.IntSets;
import java.util.Locale;

/**
 * What one generation has learned from issuers: its lease, the last sign of a quorum and the
 * settled view number. A lease stays valid in later views, until the fence of the one that evicts
 * its holder.
 */
public final class Lease {
  private final ControlConfig config;
  private long startNanos = Durations.DISTANT_PAST;
  private long expiryNanos;
  private long quorumNanos = Durations.DISTANT_PAST;
  private long stalledLoopsNanos = Durations.DISTANT_PAST;
  private int contactCount;
  private int viewNumber;
  private int settledViewNumber;
  private IntSet fullSlots = IntSets.EMPTY_SET;

  Lease(ControlConfig config) {
    this.config = config;
  }

  /** Returns the local time at which the lease ends, or 0 if there never was one. */
  public long getExpiryNanos() {
    return expiryNanos;
  }

  /** Returns the number of the view in which the lease was issued. */
  public int getViewNumber() {
    return viewNumber;
  }

  /** Returns whether a quorum was in contact with an issuer within three renewal intervals. */
  public boolean hasFreshQuorum(long nowNanos) {
    return nowNanos - quorumNanos < 3 * config.getRenewNanos();
  }

  /**
   * Returns whether no quorum has been in contact for longer than a pause or a slow path explains.
   */
  public boolean hasLostQuorum(long nowNanos) {
    return nowNanos - quorumNanos > config.getLeaderTimeoutNanos();
  }

  /** Returns whether the quorum is lost and the lease has ended, or the first one is overdue. */
  public boolean expectsNoView(long nowNanos, long admissionNanos) {
    return hasLostQuorum(nowNanos)
        && nowNanos >= Math.max(expiryNanos, admissionNanos + config.leaseNanos());
  }

  /** Returns how many voters answered the issuer that last had a quorum. */
  public int getContactCount() {
    return contactCount;
  }

  public int getSettledViewNumber() {
    return settledViewNumber;
  }

  /** Returns the members that can start no actor; the instance changes only with its content. */
  public IntSet getFullSlots() {
    return fullSlots;
  }

  void recordFullSlots(IntList slots) {
    if (slots.size() != fullSlots.size() || !fullSlots.containsAll(slots)) {
      fullSlots = new IntOpenHashSet(slots);
    }
  }

  /** Returns whether an issuer has lately excused this member's failed test of its data port. */
  public boolean hasStalledPeers(long nowNanos) {
    return nowNanos - stalledLoopsNanos < 3 * config.getRenewNanos();
  }

  void recordStalledLoops(long nowNanos) {
    stalledLoopsNanos = nowNanos;
  }

  long getStartNanos() {
    return startNanos;
  }

  /**
   * Adds a lease that runs from the local time {@code newStartNanos}, for the present view's
   * duration.
   */
  void extend(long nowNanos, long newStartNanos, int issuingViewNumber) {
    if (newStartNanos > nowNanos || issuingViewNumber < viewNumber) {
      throw new IllegalStateException(
          String.format(
              Locale.ROOT,
              "a lease with startNanos=%d in view=%d must begin by nowNanos=%d in view >= %d",
              newStartNanos,
              issuingViewNumber,
              nowNanos,
              viewNumber));
    }
    if (newStartNanos > startNanos) {
      startNanos = newStartNanos;
      expiryNanos = Math.max(expiryNanos, startNanos + config.getLowerBound(config.leaseNanos()));
      viewNumber = issuingViewNumber;
    }
  }

  void recordQuorum(long nanos, int newContactCount) {
    if (nanos >= quorumNanos) {
      quorumNanos = nanos;
      contactCount = newContactCount;
    }
  }

  void recordSettledView(int number) {
    settledViewNumber = Math.max(settledViewNumber, number);
  }
}
