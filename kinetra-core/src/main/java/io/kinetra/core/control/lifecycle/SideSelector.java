package io.kinetra.core.control.lifecycle;

import io.kinetra.core.control.ControlContext;
import io.kinetra.core.control.OwnershipPolicy;
import io.kinetra.core.control.lease.Lease;
import io.kinetra.core.control.lease.LeaseManager;
import io.kinetra.core.control.readiness.EntryTest;
import io.kinetra.core.control.readiness.Readiness;
import io.kinetra.core.event.Impairment;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.View;
import io.kinetra.core.model.ViewDelta;
import io.kinetra.core.model.ViewHistory;
import io.kinetra.core.wire.JoinMessages.ViewNotice;

/**
 * Decides, under {@code available}, whose ballots and decisions a member follows, when it may form
 * a side, and when it merges into another. Under {@code exclusive} it permits every decision.
 */
final class SideSelector {
  private final ControlContext context;
  private final OwnershipPolicy policy;
  private final ViewHistory history;
  private final int selfSlot;
  private final LeaseManager leases;
  private final Lease lease;
  private final NoticeSender notices;
  private final Readiness readiness;
  private long lastPollNanos;
  private long earliestForkNanos;

  /** A side that does not work has until then to recover, before this member leaves it. */
  private long mergeNanos;

  private boolean hasForked;

  SideSelector(
      long nowNanos,
      ControlContext context,
      ViewHistory history,
      LeaseManager leases,
      NoticeSender notices,
      Readiness readiness) {
    this.context = context;
    this.history = history;
    this.leases = leases;
    this.notices = notices;
    this.readiness = readiness;
    policy = context.config().policy();
    selfSlot = getView().findSlot(context.selfAddress());
    lease = leases.getLease();
    lastPollNanos = nowNanos;
  }

  /**
   * Notes a poll, and returns whether it ends a pause that was long enough for an eviction. The
   * lease timers run at least every renewal interval.
   */
  boolean detectLongPause(long nowNanos) {
    long evictionTimeoutNanos = context.config().evictionTimeoutNanos();
    boolean wasPaused =
        nowNanos - lastPollNanos > evictionTimeoutNanos + 2 * context.config().getRenewNanos();
    earliestForkNanos = wasPaused ? nowNanos + 2 * evictionTimeoutNanos : earliestForkNanos;
    lastPollNanos = nowNanos;
    return wasPaused;
  }

  /** A member that has slept through a split first looks for the side that kept running. */
  boolean mayFork(long nowNanos) {
    return nowNanos >= earliestForkNanos;
  }

  void recordDecision(View parent, ViewDelta delta) {
    hasForked |= policy.isFork(parent, delta.evictedSlots());
  }

  /** A member that connects two sides stays with the larger one, which would otherwise evict it. */
  boolean mayInstall(long nowNanos, NodeAddress source, ViewDelta delta) {
    if (!policy.isFork(getView(), delta.evictedSlots())) {
      return !isEvictedOverOnePath(nowNanos, delta);
    }
    int otherSideSize = leases.findLargestSideSize(nowNanos, delta.evictedSlots());
    return otherSideSize == 0
        ? mayFollow(nowNanos, source)
        : otherSideSize <= getVoterCount() - getView().getVoters().countAmong(delta.evictedSlots());
  }

  /**
   * Under {@code available}, the older of two members cannot tell whose fault their path is. So the
   * younger continues as a side, as it would if the decision were lost, and merges if it can.
   */
  private boolean isEvictedOverOnePath(long nowNanos, ViewDelta delta) {
    boolean wasPaused =
        nowNanos - lastPollNanos > context.config().evictionTimeoutNanos()
            || nowNanos < earliestForkNanos;
    Impairment impairment = readiness.getImpairment();
    return !policy.hasOneHistory()
        && getVoterCount() == 2
        && getView().isVoter(selfSlot)
        && delta.evictedSlots().contains(selfSlot)
        && !wasPaused
        && (impairment == Impairment.NONE
            || impairment == Impairment.PATHS
            || impairment == Impairment.REACH);
  }

  /**
   * Returns whether {@code notice} describes another side that works, and into which this member
   * must merge: one that outranks its own, or any if its own does not work.
   */
  boolean mustYield(long nowNanos, NodeAddress source, ViewNotice notice) {
    boolean containsSender = getView().findSlot(source) >= 0;
    // This side never counts fewer members than its own notices do, so at most one side yields.
    int size = containsSender ? lease.getContactCount() : getVoterCount();
    boolean isOutranked = notices.isOutrankedBy(nowNanos, notice, size);
    if (notice.containsReceiver(getView().getGeneration(selfSlot))) {
      // That view lags, unless this side has forked from it.
      return notice.hasQuorum() && hasForked && !containsSender && isOutranked;
    }
    // A member of this view may merely lag behind this node's admission.
    boolean isOtherSide =
        !history.contains(notice.view())
            && (!containsSender || notice.view().number() > getView().getGeneration(selfSlot));
    return notice.hasQuorum() && isOtherSide && (isOutranked || !isWorking(nowNanos));
  }

  private boolean isWorking(long nowNanos) {
    return !lease.hasLostQuorum(nowNanos) && readiness.getImpairment() == Impairment.NONE;
  }

  /**
   * Returns the member of another side that this one must now join, or {@code NONE}. A member keeps
   * serving its own side until the other one would admit it.
   */
  NodeAddress findMergeContact(long nowNanos) {
    EntryTest test = readiness.getEntryTest();
    ViewNotice notice = test.getAnswer();
    if (notice == null
        || !readiness.mayJoin(nowNanos)
        || !mustYield(nowNanos, test.getContact(), notice)) {
      mergeNanos = nowNanos + 3 * context.config().getRenewNanos();
      return NodeAddress.NONE;
    }
    return isWorking(nowNanos) || nowNanos >= mergeNanos ? test.getContact() : NodeAddress.NONE;
  }

  /**
   * Returns whether this member takes part in a side's ballot or decision that comes from {@code
   * source}. A node with few links would otherwise take its neighbours away from a working quorum.
   */
  boolean mayFollow(long nowNanos, NodeAddress source) {
    return policy.hasOneHistory()
        || source.equals(getView().getAddress(leases.getLeaderSlot()))
        || !lease.hasFreshQuorum(nowNanos);
  }

  private int getVoterCount() {
    return getView().getVoters().getCount();
  }

  private View getView() {
    return history.getView();
  }
}
