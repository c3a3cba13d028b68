package io.kinetra.core.control.lease;

import io.kinetra.core.codec.WireVersions;
import io.kinetra.core.control.Broadcast;
import io.kinetra.core.control.ControlConfig;
import io.kinetra.core.control.Durations;
import io.kinetra.core.event.Impairment;
import io.kinetra.core.model.Quorums;
import io.kinetra.core.model.View;
import io.kinetra.core.wire.LeaseMessages.LoopsStalled;
import io.kinetra.core.wire.LeaseMessages.Poll;
import io.kinetra.core.wire.LeaseMessages.Renewal;
import io.kinetra.core.wire.LeaseMessages.RenewalAck;
import io.kinetra.core.wire.Report;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Tallies renewals and issues leases. A member's lease starts at the earlier of two times: until
 * when a quorum has vouched for this issuer in this view, and its own last contact. While its
 * quorum is incomplete, as when a successor waits for paused members, an issuer with a transfer set
 * passes on its own lease. {@link FenceTracker} relies on both conditions.
 */
final class Issuer {
  private static final int POLL_ATTEMPT_COUNT = 4;

  final ContactTable contacts;
  final SilenceDetector detector;
  final MemberComparison comparison;
  private final LeaseSender sender;
  private final ControlConfig config;
  private final Lease lease;
  private final int selfSlot;
  private final Broadcast polls;

  /** The members that were last answered without a quorum or a fresh lease. */
  private final BitSet waitingSlots = new BitSet();

  /** The members about whose leases this member has made a statement in this view. */
  private final BitSet withheldSlots = new BitSet();

  private SettlementTracker settlement;
  private long[] vouchedNanos;
  private int voucherCount;
  private int contactCount;
  private boolean isOwnVouchFrozen;
  private boolean isDeferring;
  private boolean isLeaving;

  /** Until when a quorum has vouched in the current view, or 0. */
  private long vouchedByQuorumNanos;

  /** Until when this member and a transfer set have vouched in the current view, or 0. */
  private long vouchedByTransferSetNanos;

  /** Until when this member has vouched for itself, in any view. */
  private long ownVouchedNanos;

  private long quorumNanos;

  /** Whether the members that can serve suffice, so that the others may be evicted. */
  private boolean excludesImpaired;

  /** Since when some member has been impaired. */
  private long firstImpairmentNanos;

  /** When this member's own trials last left no doubt about its paths. */
  private long pathProofNanos = Durations.DISTANT_PAST;

  private long lastTallyNanos = Durations.DISTANT_PAST;
  private boolean hasUntalliedRenewals;
  private long lastRenewalNanos;

  Issuer(long nowNanos, LeaseSender sender, Lease lease) {
    this.sender = sender;
    this.lease = lease;
    config = sender.context.config();
    selfSlot = sender.selfSlot;
    contacts = new ContactTable(config, sender.getView());
    detector = new SilenceDetector(sender, contacts);
    comparison = new MemberComparison(config, sender.getView());
    polls = new Broadcast(sender.context.messenger());
    settlement = new SettlementTracker(sender, lease, null);
    vouchedNanos = new long[sender.getView().getSlotCount()];
    lastRenewalNanos = nowNanos;
  }

  void enterView(long nowNanos) {
    contacts.enterView(nowNanos, sender.getView());
    detector.enterView();
    comparison.enterView(sender.getView());
    polls.stop();
    withheldSlots.clear();
    settlement = settlement.createSuccessor();
    vouchedNanos = new long[sender.getView().getSlotCount()];
    voucherCount = 0;
    vouchedByQuorumNanos = 0;
    vouchedByTransferSetNanos = 0;
    isOwnVouchFrozen = false;
  }

  /** Returns when a quorum was last in direct contact, or 0 if this member should not lead. */
  long getQuorumNanos() {
    return isExcluded(selfSlot) ? 0 : quorumNanos;
  }

  /** Returns until when this member has vouched for itself. */
  long getOwnVouchedNanos() {
    return ownVouchedNanos;
  }

  /** Issues no further lease to {@code slots} in this view, and returns the latest one's start. */
  long withholdLeases(IntList slots) {
    long startNanos = 0;
    for (int slot : slots) {
      withheldSlots.set(slot);
      startNanos = Math.max(startNanos, contacts.leaseStartNanos[slot]);
    }
    return startNanos;
  }

  boolean hasCompletedView(int slot) {
    return settlement.hasCompletedView(slot);
  }

  /** Returns whether every lease of this issuer has expired, and nobody asks for one. */
  boolean isUnused(long nowNanos) {
    return nowNanos - Math.max(lastRenewalNanos, contacts.leaseStartNanos[selfSlot])
        > 2 * config.leaseNanos();
  }

  /** Answers a renewal. One from an earlier view proves a contact, but earns no lease. */
  void handleRenewal(long nowNanos, int slot, int relaySlot, Renewal renewal) {
    lastRenewalNanos = nowNanos;
    boolean isCurrent = renewal.view().equals(sender.getView().getRef());
    if (isCurrent) {
      polls.acknowledge(sender.getView().getAddress(slot));
      settlement.recordCompletion(slot, renewal.report().completion());
    }
    recordImpairment(nowNanos, slot, renewal.report());
    boolean isNew = contacts.recordRenewal(nowNanos, slot, renewal, !isExcluded(slot));
    if (relaySlot == LeaseSender.DIRECT && renewal.isEchoDirect()) {
      contacts.recordDirectContact(nowNanos, slot, renewal);
    } else if (isNew && relaySlot != LeaseSender.DIRECT) {
      contacts.badPathNanos[slot] = nowNanos;
      detector.recordRelay(relaySlot);
    }
    long contactNanos = contacts.getContactNanos(nowNanos, renewal);
    if (isCurrent
        && sender.getView().isVoter(slot)
        && !renewal.report().hasAccepted()
        && contactNanos > vouchedNanos[slot]) {
      voucherCount += vouchedNanos[slot] == 0 ? 1 : 0;
      vouchedNanos[slot] = contactNanos;
    }
    if (nowNanos >= getTallyDeadlineNanos()) {
      tally(nowNanos);
    }
    long leaseStartNanos = isCurrent ? issueLease(nowNanos, slot, contactNanos) : 0;
    waitingSlots.set(
        slot,
        nowNanos - Math.min(quorumNanos, contacts.leaseStartNanos[slot])
            > 3 * config.getRenewNanos());
    sender.send(
        slot,
        relaySlot,
        new RenewalAck(
            sender.getView().getRef(),
            renewal.sentNanos(),
            nowNanos,
            leaseStartNanos,
            getQuorumNanos(),
            isYielding(nowNanos),
            isExcluded(selfSlot) ? 0 : contactCount,
            settlement.getSettledViewNumber(slot),
            comparison.getFullSlots()));
    if (sender.getView().getWireVersion() >= WireVersions.V7
        && comparison.isExcusedByStalledLoops(renewal.report())) {
      sender.send(slot, relaySlot, new LoopsStalled(sender.getView().getRef()));
    }
  }

  /** Counts this member's own report, which is all that a quorum of one needs. */
  void recordOwnReport(long nowNanos, Report report) {
    isOwnVouchFrozen = report.hasAccepted();
    isLeaving = report.intent() == Report.Intent.LEAVE;
    recordImpairment(nowNanos, selfSlot, report);
    if (comparison.isExcusedByStalledLoops(report)) {
      lease.recordStalledLoops(nowNanos);
    }
    settlement.recordCompletion(selfSlot, report.completion());
  }

  private void recordImpairment(long nowNanos, int slot, Report report) {
    Impairment impairment = comparison.compareReport(nowNanos, slot, report);
    if (impairment == Impairment.NONE) {
      contacts.impairments.remove(slot);
    } else if (contacts.impairments.put(slot, impairment) == null
        && contacts.impairments.size() == 1) {
      firstImpairmentNanos = nowNanos;
      // Until the next tally the report counts as a serving contact, which would restart a count.
      if (slot != selfSlot && nowNanos - contacts.servingNanos[slot] > 2 * config.getRenewNanos()) {
        excludesImpaired = canOthersServe(nowNanos);
      }
    }

    hasUntalliedRenewals = true;
  }

  /** Polls every member that is not marked dead, which gathers a quorum in one round trip. */
  void campaign(long nowNanos) {
    lastRenewalNanos = nowNanos;
    waitingSlots.set(0, sender.getView().getSlotCount());
    pollWaitingMembers(nowNanos);
  }

  void poll(long nowNanos) {
    if (nowNanos >= getTallyDeadlineNanos()) {
      tally(nowNanos);
    }
    if (nowNanos >= polls.getNextDeadlineNanos()) {
      polls.replaceMessage(new Poll(sender.getView().getRef(), nowNanos));
      polls.poll(nowNanos);
    }
    settlement.poll(nowNanos);
  }

  long getNextDeadlineNanos() {
    return Math.min(
        getTallyDeadlineNanos(),
        Math.min(polls.getNextDeadlineNanos(), settlement.getNextDeadlineNanos()));
  }

  void setPathProofNanos(long nanos) {
    pathProofNanos = nanos;
  }

  /** Returns whether only a new test of this member's paths can let it evict an impaired one. */
  boolean needsPathProof() {
    return !config.policy().hasOneHistory()
        && !contacts.impairments.isEmpty()
        && !excludesImpaired
        && pathProofNanos <= firstImpairmentNanos;
  }

  /** Sets whether this member waits for its leader to complete an eviction. */
  void setDeferring(boolean isLeaderEvicting) {
    isDeferring = isLeaderEvicting;
  }

  /**
   * Returns whether this member leaves the role to others: it is impaired or degraded, defers, or
   * waits for its removal, which only another leader can propose.
   */
  boolean isYielding(long nowNanos) {
    return (config.policy().hasOneHistory()
            ? isExcluded(selfSlot)
            : contacts.impairments.containsKey(selfSlot))
        || isDeferring
        || isLeaving
        || sender.context.membership().isDegraded(nowNanos);
  }

  /** Returns whether {@code slot} is impaired, and the others can serve without it. */
  boolean isExcluded(int slot) {
    return excludesImpaired && contacts.impairments.containsKey(slot);
  }

  /** Returns the start of a lease for a member that was in contact until a time, or 0. */
  private long issueLease(long nowNanos, int slot, long contactNanos) {

    // Under `available`, an issuer without a quorum backs its side's leases alone.
    boolean needsVouches =
        config.policy().hasOneHistory()
            || (quorumNanos != 0 && nowNanos - quorumNanos < 3 * config.getRenewNanos());
    long backedNanos = needsVouches ? getVouchedLeaseStartNanos() : nowNanos;
    long startNanos =
        isExcluded(slot) || withheldSlots.get(slot) ? 0 : Math.min(backedNanos, contactNanos);
    contacts.leaseStartNanos[slot] = Math.max(contacts.leaseStartNanos[slot], startNanos);
    return startNanos;
  }

  /** A tally sorts all members, so it is frequent only while a view's first quorum is near. */
  private long getTallyDeadlineNanos() {
    boolean isFirstQuorumNear =
        vouchedByQuorumNanos == 0
            && (voucherCount + 1) * 2 >= sender.getView().getVoters().getCount();
    return hasUntalliedRenewals
        ? lastTallyNanos + (isFirstQuorumNear ? Durations.MILLISECOND : config.getRenewNanos() / 5)
        : Durations.NEVER;
  }

  private void tally(long nowNanos) {
    View view = sender.getView();
    lastTallyNanos = nowNanos;
    hasUntalliedRenewals = false;
    long previousQuorumNanos = quorumNanos;
    contacts.directNanos[selfSlot] = nowNanos;
    quorumNanos = Math.max(quorumNanos, Quorums.findQuorumValue(view, contacts.directNanos));
    contactCount = 1 + contacts.countRecentVoters(nowNanos, contacts.arrivalNanos);

    // An impaired member has a bad path to every leader.
    contacts.impairments.keySet().forEach((int slot) -> contacts.badPathNanos[slot] = 0);
    if (2 * contacts.countRecentVoters(nowNanos, contacts.badPathNanos) >= contactCount) {
      // Witnesses and ballots need good direct paths, which another member may have.
      sender.context.membership().markDegraded(nowNanos);
    }
    excludesImpaired = !contacts.impairments.isEmpty() && canOthersServe(nowNanos);
    long previousNanos = vouchedByQuorumNanos;
    long previousBackedNanos = getVouchedLeaseStartNanos();
    // An idle issuer does not vouch for itself, which would delay another proposer's fence.
    if (!isOwnVouchFrozen
        && (quorumNanos == nowNanos || nowNanos - lastRenewalNanos < config.getRenewNanos())) {
      vouchedNanos[selfSlot] = nowNanos;
      ownVouchedNanos = nowNanos;
    }
    vouchedByTransferSetNanos = Math.min(vouchedNanos[selfSlot], findTransferSetNanos(view));
    vouchedByQuorumNanos = Quorums.findQuorumValue(view, vouchedNanos);
    if (vouchedByQuorumNanos < previousNanos || vouchedByQuorumNanos > nowNanos) {
      throw new IllegalStateException(
          ("vouchedByQuorumNanos=" + vouchedByQuorumNanos + " in view=" + view.getRef())
              + (" must be in " + previousNanos + ".." + nowNanos));
    }

    long ownStartNanos = issueLease(nowNanos, selfSlot, nowNanos);
    if (ownStartNanos != 0) {
      lease.extend(nowNanos, ownStartNanos, view.getNumber());
    }
    if (quorumNanos != 0) {
      lease.recordQuorum(quorumNanos, contactCount);
    }
    long gainNanos =
        Math.max(
            getVouchedLeaseStartNanos() - previousBackedNanos, quorumNanos - previousQuorumNanos);
    if (gainNanos > 2 * config.getRenewNanos() && !waitingSlots.isEmpty()) {
      pollWaitingMembers(nowNanos);
    }
  }

  private long getVouchedLeaseStartNanos() {
    return Math.max(
        vouchedByQuorumNanos, Math.min(lease.getStartNanos(), vouchedByTransferSetNanos));
  }

  private long findTransferSetNanos(View view) {
    long[] sorted = vouchedNanos.clone();
    Arrays.sort(sorted);
    return sorted[sorted.length - FenceTracker.getTransferSetSize(view)];
  }

  /** Relayed members count: the leader's direct quorum may include the impaired ones. */
  private boolean canOthersServe(long nowNanos) {
    View view = sender.getView();
    IntList absentSlots = new IntArrayList();
    for (int slot = 0; slot < view.getSlotCount(); slot++) {
      boolean isSilent =
          sender.isPeer(slot)
              && nowNanos - contacts.servingNanos[slot] >= config.getLeaderTimeoutNanos();
      if (isSilent || contacts.impairments.containsKey(slot)) {
        absentSlots.add(slot);
      }
    }
    // A side needs a majority of the voters that answer.
    int servingCount = view.getVoters().getCount() - view.getVoters().countAmong(absentSlots);
    long impairedCount =
        contacts
            .impairments
            .keySet()
            .intStream()
            .filter(view::isVoter)
            .filter(
                slot ->
                    slot == selfSlot
                        || nowNanos - contacts.arrivalNanos[slot] < config.getLeaderTimeoutNanos())
            .count();
    // A bad path between two members impairs both, though not at the same time.
    boolean winsTie =
        servingCount > 1
            || (pathProofNanos > firstImpairmentNanos
                && !contacts.impairments.containsKey(selfSlot));
    return config.policy().hasOneHistory()
        ? Quorums.remainsQuorum(view, absentSlots)
        : servingCount > impairedCount || (servingCount == impairedCount && winsTie);
  }

  private void pollWaitingMembers(long nowNanos) {
    View view = sender.getView();
    IntSet deadSlots = sender.getDeadSlots();
    polls.start(
        new Poll(view.getRef(), nowNanos),
        view,
        slot -> slot != selfSlot && waitingSlots.get(slot) && !deadSlots.contains(slot),
        POLL_ATTEMPT_COUNT);
  }
}
