package io.kinetra.core.control.lease;

import io.kinetra.core.control.ControlConfig;
import io.kinetra.core.control.ControlContext;
import io.kinetra.core.control.Durations;
import io.kinetra.core.model.View;
import io.kinetra.core.model.ViewHistory;
import io.kinetra.core.wire.LeaseMessages.Evidence;
import io.kinetra.core.wire.LeaseMessages.LoopsStalled;
import io.kinetra.core.wire.LeaseMessages.Poll;
import io.kinetra.core.wire.LeaseMessages.PollRequest;
import io.kinetra.core.wire.LeaseMessages.Relayable;
import io.kinetra.core.wire.LeaseMessages.Relayed;
import io.kinetra.core.wire.LeaseMessages.Renewal;
import io.kinetra.core.wire.LeaseMessages.RenewalAck;
import io.kinetra.core.wire.LeaseMessages.ViewSettled;
import io.kinetra.core.wire.LeaseStatement;
import io.kinetra.core.wire.LeaseStatement.Vouch;
import io.kinetra.core.wire.Report;
import io.kinetra.core.wire.ViewMessage;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One generation's part in leasing. It always renews and relays. A voter is an issuer while it
 * campaigns or others renew at it, and polls overdue members while it leads.
 */
public final class LeaseManager {
  /** Receives the reports that members make in the current view. */
  public interface ReportListener {
    void handleReport(long nowNanos, int slot, Report report);
  }

  private final ControlConfig config;
  private final ViewHistory history;
  private final int selfSlot;
  private final LeaseSender sender;
  private final Lease lease;
  private final Renewer renewer;
  private final Election election;
  private final FenceTracker fence;
  private final EndedMembers endedMembers;
  private @Nullable Issuer issuer;
  private @Nullable SilenceDetector detector;
  private @Nullable Evidence leaderEvidence;

  /** When the leader's evidence last showed that a member is overdue. */
  private long overdueReportNanos = Durations.DISTANT_PAST;

  /** When a view last removed a member whose process had ended. */
  private long exitNanos = Durations.DISTANT_PAST;

  /** When the leader last changed. */
  private long takeoverNanos;

  private Report report = Report.INITIAL;
  private boolean isRenewalDue = true;
  private long nextCycleNanos;
  private long viewStartNanos;
  private int parentViewNumber;

  public LeaseManager(long nowNanos, ControlContext context, ViewHistory history, int selfSlot) {
    this.history = history;
    this.selfSlot = selfSlot;
    config = context.config();
    sender = new LeaseSender(context, history.getView(), selfSlot);
    lease = new Lease(config);
    renewer = new Renewer(nowNanos, sender, lease);
    endedMembers = new EndedMembers(sender);
    election = new Election(sender, endedMembers);
    // A random phase spreads the members' renewals evenly, and nothing changes it afterwards.
    nextCycleNanos = nowNanos + context.random().nextLong(config.getRenewNanos());
    fence = new FenceTracker(nowNanos, config);
    viewStartNanos = nowNanos;
    parentViewNumber = history.getView().getNumber();

    followFirstRank(nowNanos);
  }

  public Lease getLease() {
    return lease;
  }

  public int getLeaderSlot() {
    return renewer.getLeaderSlot();
  }

  /** Returns the leader, or the member that will lead if the leader's process has ended. */
  public int findRunningLeaderSlot() {
    return endedMembers.contains(getLeaderSlot()) ? election.findSuccessorSlot() : getLeaderSlot();
  }

  /** Returns whether the round trip to the leader is too long for {@code cluster.max_pause}. */
  public boolean hasSlowPath() {
    return renewer.hasSlowPath();
  }

  public EndedMembers getEndedMembers() {
    return endedMembers;
  }

  /** Returns the evidence for evictions while this member leads, and otherwise null. */
  public @Nullable SilenceDetector getDetector() {
    return detector;
  }

  /** Returns whether a quorum has lately been in contact with this member as an issuer. */
  public boolean hasQuorum(long nowNanos) {
    return issuer != null
        && issuer.getQuorumNanos() != 0
        && nowNanos - issuer.getQuorumNanos() < config.getLeaderTimeoutNanos();
  }

  /** Returns whether {@code slot} has reported the current view as completed to this issuer. */
  public boolean hasCompletedView(int slot) {
    return issuer != null && issuer.hasCompletedView(slot);
  }

  /**
   * Returns whether this member has lately heard that a quorum works. Unlike the {@link Lease}, it
   * does not count the delay of its own path, which says nothing about the quorum.
   */
  public boolean hasQuorumReport(long nowNanos) {
    return !lease.hasLostQuorum(nowNanos)
        || nowNanos - renewer.getReportedQuorumNanos() <= config.getLeaderTimeoutNanos();
  }

  /** Returns the size of the largest side whose issuer is in {@code slots} and answers, or 0. */
  public int findLargestSideSize(long nowNanos, IntList slots) {
    return renewer.getIssuers().stream()
        .filter(
            remote ->
                slots.contains(remote.slot)
                    && nowNanos - remote.ackDueNanos < 2 * config.getRenewNanos())
        .mapToInt(remote -> remote.contactCount)
        .max()
        .orElse(0);
  }

  /** Returns whether this member can pass a join request on, which no relay does for it. */
  public boolean reachesLeaderDirectly() {
    return renewer.getIssuers().stream()
        .noneMatch(
            remote -> remote.slot == getLeaderSlot() && remote.relaySlot != LeaseSender.DIRECT);
  }

  /** Returns when this member installed the current view. */
  public long getViewStartNanos() {
    return viewStartNanos;
  }

  public int getParentViewNumber() {
    return parentViewNumber;
  }

  public Report getReport() {
    return report;
  }

  /** Changes what renewals report. From an accepted proposal on, they no longer vouch. */
  public void setReport(long nowNanos, Report newReport) {
    if (newReport.equals(report)) {
      return;
    }
    if (report.hasAccepted() && !newReport.hasAccepted()) {
      throw new IllegalStateException(
          "report=" + newReport + " resumes vouching in view=" + history.getView().getRef());
    }
    // The proposer knows of an accept, and a successor learns of it with its first renewal.
    isRenewalDue |= !newReport.equals(report.withAccepted(newReport.hasAccepted()));
    report = newReport;
    if (issuer != null) {
      issuer.recordOwnReport(nowNanos, report);
    }
  }

  /**
   * Sets when this member's trials last left no doubt about its paths. Returns whether an eviction
   * waits for a later time.
   */
  public boolean updatePathProof(long proofNanos) {
    if (issuer == null) {
      return false;
    }
    issuer.setPathProofNanos(proofNanos);
    return issuer.needsPathProof();
  }

  /** Returns this member's statement on an accepted proposal, to which it is then bound. */
  public LeaseStatement createStatement(long nowNanos, int proposerSlot, IntList evictedSlots) {
    List<Vouch> vouches = new ArrayList<>();
    for (RemoteIssuer remote : renewer.getIssuers()) {
      vouches.add(new Vouch(remote.slot, nowNanos - remote.vouchedNanos));
    }
    long issuedNanos = issuer == null ? 0 : issuer.withholdLeases(evictedSlots);
    if (issuer != null && issuer.getOwnVouchedNanos() != 0) {
      vouches.add(new Vouch(selfSlot, nowNanos - issuer.getOwnVouchedNanos()));
    }
    long expiredNanos = 3 * config.leaseNanos() / 2;
    vouches.removeIf(
        vouch -> vouch.issuerSlot() == proposerSlot || vouch.ageNanos() > expiredNanos);
    return new LeaseStatement(
        issuedNanos == 0 ? expiredNanos : Math.min(nowNanos - issuedNanos, expiredNanos), vouches);
  }

  /** Begins to collect the statements on a proposal of this member. */
  public void startBallot() {
    fence.startBallot();
  }

  public void recordStatement(long nowNanos, int slot, LeaseStatement statement) {
    if (sender.getView().isVoter(slot)) {
      fence.recordStatement(nowNanos, slot, statement);
    }
  }

  /** Returns whether further accepts of a decided proposal can bring its fence forward. */
  public boolean needsAccepts(long nowNanos, IntList evictedSlots) {
    recordStatement(nowNanos, selfSlot, createStatement(nowNanos, selfSlot, evictedSlots));
    return fence.needsStatements(sender.getView(), evictedSlots);
  }

  /** Returns when the leases of {@code evictedSlots} end; the decided view must follow at once. */
  public long computeFenceNanos(long nowNanos, IntList evictedSlots) {
    recordStatement(nowNanos, selfSlot, createStatement(nowNanos, selfSlot, evictedSlots));
    return fence.closeView(sender.getView(), issuer == null ? null : issuer.contacts);
  }

  /**
   * Follows {@code history} to its current view.
   *
   * @param isOwnDecision whether this member's proposal decided it
   * @param hasOtherTimeouts whether its timeouts differ from those of its parent
   */
  public void enterView(long nowNanos, boolean isOwnDecision, boolean hasOtherTimeouts) {
    View previous = sender.getView();
    View view = history.getView();
    int leaderSlot = getLeaderSlot();
    // An issuer may pass on, with a longer duration, a lease that this member has forgotten.
    fence.enterView(nowNanos, isOwnDecision && !hasOtherTimeouts);
    if (hasOtherTimeouts) {
      restartTimers(nowNanos);
    }
    viewStartNanos = nowNanos;
    parentViewNumber = previous.getNumber();

    report = report.withAccepted(false);
    isRenewalDue = true;
    leaderEvidence = null;
    sender.enterView(view);
    renewer.enterView(previous, view);
    endedMembers.enterView(previous);
    if (!previous.listSlots(view::hasEnded).isEmpty()) {
      exitNanos = nowNanos;
    }
    election.enterView();
    if (!sender.isVoter()) {
      issuer = null;
      detector = null;
    } else if (issuer != null) {
      issuer.enterView(nowNanos);
    }

    if (previous.getGeneration(leaderSlot) != view.getGeneration(leaderSlot)
        || !view.isVoter(leaderSlot)) {
      followFirstRank(nowNanos);
    }
  }

  private void restartTimers(long nowNanos) {
    nextCycleNanos = nowNanos + sender.context.random().nextLong(config.getRenewNanos());
    election.endCandidacy();
    for (RemoteIssuer remote : renewer.getIssuers()) {
      // Ages that were normal under longer timeouts would start campaigns.
      if (remote.slot == getLeaderSlot()) {
        remote.quorumAgeNanos = 0;
        remote.ackDueNanos = nowNanos + config.getRenewNanos();
      }
    }
    if (issuer != null) {
      issuer.contacts.restartRounds();
      issuer.detector.restartRounds();
    }
  }

  /** Handles a lease message from the member in {@code slot}, in whichever view it was sent. */
  public void handleMessage(
      long nowNanos, int slot, ViewMessage message, @Nullable ReportListener listener) {
    View view = sender.getView();
    if (message instanceof Relayable direct) {
      handleRelayable(nowNanos, slot, LeaseSender.DIRECT, direct, listener);
    } else if (message instanceof Relayed relayed && relayed.destinationSlot() != selfSlot) {
      int destination = relayed.destinationSlot();
      sender.relay(destination, slot, view.getGeneration(slot), destination, relayed.message());
    } else if (message instanceof Relayed relayed
        && sender.isPeer(relayed.originSlot())
        && view.getGeneration(relayed.originSlot()) == relayed.originGeneration()) {
      handleRelayable(nowNanos, relayed.originSlot(), slot, relayed.message(), listener);
    } else if (message instanceof PollRequest request && request.view().equals(view.getRef())) {
      Poll poll = new Poll(request.view(), request.issuerNanos());
      for (int target : request.slots()) {
        sender.relay(target, slot, view.getGeneration(slot), target, poll);
        if (request.isLastChance()) {
          sender.context.membership().verifySilence(target);
        }
      }
    } else if (message instanceof Evidence evidence && evidence.view().equals(view.getRef())) {
      handleEvidence(nowNanos, slot, evidence);
    } else if (message instanceof ViewSettled settled && settled.view().equals(view.getRef())) {
      lease.recordSettledView(Math.min(settled.settledViewNumber(), view.getNumber()));
    }
  }

  public void poll(long nowNanos) {
    if (nowNanos >= nextCycleNanos) {
      long renewNanos = config.getRenewNanos();
      nextCycleNanos += ((nowNanos - nextCycleNanos) / renewNanos + 1) * renewNanos;
      isRenewalDue = true;
      renewer.removeExpiredIssuers(nowNanos);
      if (issuer != null && getLeaderSlot() != selfSlot && issuer.isUnused(nowNanos)) {
        issuer = null;
      }
    }
    if (isRenewalDue || nowNanos >= renewer.getRetryDeadlineNanos()) {
      isRenewalDue = false;
      renewer.renew(nowNanos, report);
      if (issuer != null) {
        issuer.recordOwnReport(nowNanos, report);
      }
    }
    if (issuer != null) {
      issuer.poll(nowNanos);
    }
    if (!endedMembers.isEmpty()) {
      renewer.markEndedIssuers(nowNanos, endedMembers);
    }
    runElection(nowNanos);
    if (!endedMembers.isEmpty()) {
      endedMembers.report(nowNanos, findRunningLeaderSlot());
    }
    if (detector != null) {
      detector.poll(nowNanos);
      if (leaderEvidence != null) {
        detector.inherit(leaderEvidence);
        leaderEvidence = null;
      }
    }
  }

  public long getNextDeadlineNanos() {
    long memberNanos = Math.min(isRenewalDue ? 0 : nextCycleNanos, renewer.getRetryDeadlineNanos());
    long issuerNanos = issuer == null ? Durations.NEVER : issuer.getNextDeadlineNanos();
    long leaderNanos = detector == null ? Durations.NEVER : detector.getNextDeadlineNanos();
    return Math.min(
        Math.min(memberNanos, election.getNextDeadlineNanos()),
        Math.min(Math.min(issuerNanos, leaderNanos), endedMembers.getNextDeadlineNanos()));
  }

  private void handleRelayable(
      long nowNanos,
      int slot,
      int relaySlot,
      Relayable message,
      @Nullable ReportListener listener) {
    boolean isCurrent = message.view().equals(sender.getView().getRef());
    if (message instanceof Poll poll) {
      renewer.handlePoll(nowNanos, slot, relaySlot, poll, report);
      recordIssuerContact(nowNanos, slot);
    } else if (message instanceof RenewalAck ack) {
      renewer.handleAck(nowNanos, slot, relaySlot, ack, report);
      recordIssuerContact(nowNanos, slot);
      shareEvidence(nowNanos, slot, ack.issuerNanos());
    } else if (message instanceof LoopsStalled) {
      lease.recordStalledLoops(nowNanos);
    } else if (message instanceof Renewal renewal
        && sender.isVoter()
        && history.contains(renewal.view())) {
      getIssuer(nowNanos).handleRenewal(nowNanos, slot, relaySlot, renewal);

      shareEvidence(nowNanos, slot, renewal.sentNanos());
      if (listener != null && isCurrent) {
        listener.handleReport(nowNanos, slot, renewal.report());
      }
    }
  }

  /**
   * A former leader that is still heard has not failed, so paths may have become slow. Their
   * members answer a first poll only after a round trip, which a shortened eviction timeout does
   * not cover.
   */
  private void recordIssuerContact(long nowNanos, int slot) {
    if (detector != null
        && config.getTimeouts().isShortened()
        && !detector.hasContactAfter(slot, takeoverNanos)) {
      detector.excuseUntil(Math.min(nowNanos, takeoverNanos + config.getMaxRoundTripNanos()));
    }
  }

  private void handleEvidence(long nowNanos, int slot, Evidence evidence) {
    boolean isFromLeader = slot == getLeaderSlot();
    overdueReportNanos = isFromLeader ? nowNanos : overdueReportNanos;

    long roundNanos = SilenceDetector.getRoundNanos(config);
    if (evidence.echoNanos() <= nowNanos && nowNanos - evidence.echoNanos() < roundNanos) {
      leaderEvidence = evidence;
      if (isFromLeader) {
        renewer.scheduleRenewal(nowNanos + roundNanos);
      }
    }
  }

  /** Keeps a standby up to date, or a better ranked issuer that is about to take the role back. */
  private void shareEvidence(long nowNanos, int slot, long echoNanos) {
    Evidence evidence =
        detector != null && election.isStandby(slot)
            ? detector.createEvidence(nowNanos, echoNanos)
            : null;
    if (evidence != null) {
      sender.context.send(sender.getView().getAddress(slot), evidence);
    }
  }

  private void runElection(long nowNanos) {
    long ownNanos =
        issuer == null
            ? Durations.NEVER
            : Renewer.getQuorumAgeNanos(config, nowNanos, issuer.getQuorumNanos());
    boolean isImpaired = issuer != null && issuer.isExcluded(selfSlot);
    boolean isYielding = updateYielding(nowNanos);
    int leaderSlot =
        election.selectLeader(
            nowNanos, renewer.getIssuers(), ownNanos, isYielding, getLeaderSlot());
    if (leaderSlot != getLeaderSlot()) {
      if (detector != null && !hasQuorum(nowNanos)) {
        // One echo over a lossy path would otherwise return the role, and restart every eviction.
        sender.context.membership().markDegraded(nowNanos);
      }
      takeoverNanos = nowNanos;
      renewer.follow(leaderSlot);
      renewer.renew(nowNanos, report);
    }
    if (leaderSlot == selfSlot
        && !isImpaired
        && (hasQuorum(nowNanos) || !config.policy().hasOneHistory())) {
      detector = getIssuer(nowNanos).detector;
      lease.recordFullSlots(getIssuer(nowNanos).comparison.getFullSlots());
      election.endCandidacy();
      return;
    }
    detector = null;
    long stalenessNanos = Math.min(renewer.getMinStalenessNanos(nowNanos), ownNanos);

    // A new proposer must assume that leases began until its view did, so it waits out a series of
    // evictions.
    boolean defersToLeader =
        isYielding || Math.max(history.getFenceNanos(), exitNanos) > nowNanos - config.leaseNanos();
    if (isTooStarvedToCampaign(stalenessNanos)
        || !sender.isVoter()
        || !(election.isCandidate(leaderSlot, stalenessNanos, defersToLeader)
            || (!isYielding && mustRelieveLeader()))) {
      election.endCandidacy();
      return;
    }
    Issuer candidate = getIssuer(nowNanos);
    if (election.isCampaignDue(nowNanos, leaderSlot)) {
      candidate.campaign(nowNanos);
    }
  }

  /**
   * Every leader looks stale to a starved loop, and the vouches for it would delay its own fence. A
   * late data loop only suggests that, so its member campaigns once no other has for a whole lease.
   */
  private boolean isTooStarvedToCampaign(long stalenessNanos) {
    return switch (report.impairment()) {
      case CONTROL_LOOP -> true;
      case DATA_LOOP, LATE_DATA_LOOP -> stalenessNanos < config.leaseNanos();
      default -> false;
    };
  }

  /**
   * Returns whether the leader yields but keeps its quorum, so that no other rule starts a
   * campaign: one that waits for its removal while all members drain, or the impaired one of a side
   * of two.
   */
  private boolean mustRelieveLeader() {
    View view = sender.getView();
    return renewer.isLeaderYielding()
        && (view.isDraining(getLeaderSlot())
            || (!config.policy().hasOneHistory() && view.getVoters().getCount() == 2));
  }

  /** Returns whether this member leaves the role to others, which its acks then report too. */
  private boolean updateYielding(long nowNanos) {
    if (issuer == null) {
      return isLeaderEvicting(nowNanos)
          || report.intent() == Report.Intent.LEAVE
          || sender.context.membership().isDegraded(nowNanos);
    }

    issuer.setDeferring(isLeaderEvicting(nowNanos));
    return issuer.isYielding(nowNanos);
  }

  /** Returns whether another member leads an eviction, whose count a new leader would restart. */
  private boolean isLeaderEvicting(long nowNanos) {
    return nowNanos - overdueReportNanos < config.getLeaderTimeoutNanos()
        && getLeaderSlot() != selfSlot
        && !renewer.isLeaderYielding()
        && !sender.getView().isDraining(getLeaderSlot());
  }

  /** Assumes that the first rank leads, until an issuer shows otherwise. */
  private void followFirstRank(long nowNanos) {
    renewer.follow(election.getFirstSlot());
    if (getLeaderSlot() == selfSlot) {
      Issuer unused = getIssuer(nowNanos);
    }
  }

  private Issuer getIssuer(long nowNanos) {
    if (issuer == null) {
      issuer = new Issuer(nowNanos, sender, lease);
      issuer.recordOwnReport(nowNanos, report);
    }
    return issuer;
  }
}
