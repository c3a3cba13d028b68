package io.kinetra.core.control.lifecycle;

import io.kinetra.core.control.ControlContext;
import io.kinetra.core.control.OwnershipPolicy;
import io.kinetra.core.control.consensus.Learner;
import io.kinetra.core.control.lease.Lease;
import io.kinetra.core.control.lease.LeaseManager;
import io.kinetra.core.control.readiness.Readiness;
import io.kinetra.core.control.recovery.ClusterMemory;
import io.kinetra.core.event.Impairment;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.View;
import io.kinetra.core.model.ViewCompletion;
import io.kinetra.core.model.ViewDelta;
import io.kinetra.core.model.ViewHistory;
import io.kinetra.core.model.ViewHistory.FencedView;
import io.kinetra.core.wire.ConsensusMessages.CatchUpRequest;
import io.kinetra.core.wire.ConsensusMessages.Decision;
import io.kinetra.core.wire.ControlMessage;
import io.kinetra.core.wire.ExitNotice;
import io.kinetra.core.wire.JoinMessages.JoinRequest;
import io.kinetra.core.wire.JoinMessages.NoticeRequest;
import io.kinetra.core.wire.JoinMessages.SnapshotRequest;
import io.kinetra.core.wire.JoinMessages.ViewNotice;
import io.kinetra.core.wire.LeaseMessages.Evidence;
import io.kinetra.core.wire.Report.Intent;
import io.kinetra.core.wire.ViewMessage;
import io.kinetra.core.wire.ViewRequest;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import it.unimi.dsi.fastutil.objects.ObjectSet;

/**
 * One generation of this node, from the view that admits it until it learns of its removal. It
 * installs the views, and routes each message to the role that it concerns.
 */
final class MemberSession {
  /**
   * Transitions: ACTIVE to ENDED when it learns of its removal, merges or needs no further view;
   * ACTIVE to ANNOUNCING when it decides its own removal; ANNOUNCING to ENDED after the last round.
   */
  private enum State {
    ACTIVE,

    /** Only this member knows the decision, so it repeats that and takes part in nothing else. */
    ANNOUNCING,

    ENDED
  }

  private final ControlContext context;
  private final ClusterMemory memory;
  private final StatePublisher publisher;
  private final ViewHistory history;
  private final int selfSlot;
  private final long startNanos;

  private final Lease lease;
  private final LeaseManager leases;
  private final OwnershipPolicy policy;
  private final Learner learner;
  private final NoticeSender notices;
  private final Readiness readiness;
  private final AdmissionService admissions;
  private final SideSelector sides;
  private final HistorySelector histories;
  private final ConsensusRoles roles;
  private State state = State.ACTIVE;
  private int removalViewNumber;
  private NodeAddress informer = NodeAddress.NONE;

  MemberSession(
      long nowNanos,
      ControlContext context,
      ClusterMemory memory,
      Readiness readiness,
      StatePublisher publisher,
      ViewHistory history) {
    this.context = context;
    this.memory = memory;
    this.readiness = readiness;
    this.publisher = publisher;
    this.history = history;
    startNanos = nowNanos;
    selfSlot = getView().findSlot(context.selfAddress());
    boolean unused = context.config().applySetting(getView().getPauseSetting());
    policy = context.config().policy();
    leases = new LeaseManager(nowNanos, context, history, selfSlot);
    lease = leases.getLease();
    learner = new Learner(context, history);
    notices = new NoticeSender(context, history, leases, readiness, memory);
    sides = new SideSelector(nowNanos, context, history, leases, notices, readiness);
    histories = new HistorySelector(context, memory, history, lease, learner);
    roles =
        new ConsensusRoles(nowNanos, context, memory, history, leases, sides, notices, readiness);
    admissions = new AdmissionService(context, history, notices, selfSlot);
    context.messenger().setGeneration(getView().getNumber());
    announceView(nowNanos, new ObjectOpenHashSet<>());
  }

  View getView() {
    return history.getView();
  }

  int getGeneration() {
    return getView().getGeneration(selfSlot);
  }

  NodeAddress getLeaderAddress() {
    return roles.getLeaderAddress();
  }

  boolean hasQuorumReport(long nowNanos) {
    return leases.hasQuorumReport(nowNanos);
  }

  boolean hasQuorum(long nowNanos) {
    return lease.hasFreshQuorum(nowNanos);
  }

  boolean hasStalledPeers(long nowNanos) {
    return lease.hasStalledPeers(nowNanos);
  }

  boolean hasLostQuorum(long nowNanos) {
    return lease.hasLostQuorum(nowNanos);
  }

  boolean expectsNoView(long nowNanos) {
    return lease.expectsNoView(nowNanos, startNanos);
  }

  Intent getIntent() {
    return roles.getIntent();
  }

  void setIntent(Intent intent) {
    roles.setIntent(intent);
  }

  void setCompletion(ViewCompletion completion) {
    roles.setCompletion(completion);
  }

  void requestShards(int shardStep) {
    roles.requestShards(shardStep);
  }

  NoticeSender getNotices() {
    return notices;
  }

  /** Returns whether this generation is over; it must not be used any further. */
  boolean hasEnded() {
    return state == State.ENDED;
  }

  /**
   * Returns a lower bound on the number of the view that removed this generation. It is 0 if this
   * member rejoins another side or recovery, about which its own view numbers say nothing.
   */
  int getMinRemovalViewNumber() {
    return policy.hasOneHistory() && !histories.hasYieldedToOtherRecovery()
        ? Math.max(getView().getNumber() + 1, removalViewNumber)
        : 0;
  }

  /** Returns the member whose notice ended this generation, or {@code NONE}. */
  NodeAddress getInformer() {
    return informer;
  }

  /** Tells a sender whose generation is not in the view about its removal, or follows it. */
  void handleNonMemberDatagram(long nowNanos, NodeAddress source, int generation) {
    if (generation > getView().getNumber()) {
      learner.noteNewerView(nowNanos, source, generation);
    }
    if (generation <= getView().getNumber() || !policy.hasOneHistory()) {
      notices.send(nowNanos, source);
    }
  }

  void handleViewMessage(long nowNanos, int slot, ViewMessage message) {
    if (state != State.ACTIVE) {
      return;
    }
    NodeAddress source = getView().getAddress(slot);
    if (learner.compareViews(nowNanos, source, message)) {
      roles.handleConsensusMessage(nowNanos, slot, source, message);
    }
    if (message instanceof Evidence) {
      // Taking the role back during an eviction would restart its ballot.
      context
          .membership()
          .extendLateness(nowNanos, nowNanos + context.config().getLeaderTimeoutNanos());
    }
    leases.handleMessage(nowNanos, slot, message, roles.getLeader());
  }

  /**
   * Handles a message that is valid from any process of the cluster.
   *
   * @param storeEpochNumber that of the sender's view, or 0 before an operator's first recovery
   */
  void handleAnonymousMessage(
      long nowNanos, NodeAddress source, long storeEpochNumber, ControlMessage message) {
    if (state != State.ACTIVE) {
      return;
    }
    if (message instanceof Decision decision) {
      handleDecision(nowNanos, source, decision);
    } else if (message instanceof ViewNotice notice) {
      handleNotice(nowNanos, source, notice, storeEpochNumber);
    } else if (message instanceof NoticeRequest request) {
      notices.answer(nowNanos, source, request);
    } else if (message instanceof JoinRequest request) {
      handleJoinRequest(nowNanos, source, request);
    } else if (message instanceof ExitNotice notice) {
      leases.getEndedMembers().handleNotice(nowNanos, notice);
    } else if (message instanceof ViewRequest request) {
      roles.handleViewRequest(nowNanos, request);
    } else if (message instanceof CatchUpRequest request) {
      learner.sendDecision(nowNanos, source, request.view(), /* isRequested= */ true);
    } else if (message instanceof SnapshotRequest request) {
      admissions.handleSnapshotRequest(nowNanos, source, request);
    }
  }

  /**
   * Handles the notice of a side with other settings, which was founded during a split. The sides
   * cannot merge, so the members of the smaller view end, whether it works or not; returns whether
   * this one has.
   */
  boolean yieldToOtherSettings(long nowNanos, NodeAddress source, ViewNotice notice) {
    if (notice.hasQuorum()
        && notices.isOutrankedBy(nowNanos, notice, getView().getVoters().getCount())) {
      informer = source;
      end(nowNanos, 0);
    } else {
      notices.answerIfHigher(nowNanos, source, notice);
    }
    return hasEnded();
  }

  private void handleDecision(long nowNanos, NodeAddress source, Decision decision) {
    ViewDelta delta = learner.learn(nowNanos, source, decision, roles.getAcceptedValue());
    if (delta != null && sides.mayInstall(nowNanos, source, delta)) {
      long remainingNanos =
          Math.min(decision.fenceRemainingNanos(), 2 * context.config().leaseNanos());
      install(
          nowNanos,
          delta,
          nowNanos + context.config().getUpperBound(remainingNanos),
          /* isOwnDecision= */ false);
      if (!hasEnded() && getView().getRef().equals(decision.next())) {
        learner.continueCatchUp(source, decision.latestViewNumber());
      }
    }
  }

  private void handleNotice(
      long nowNanos, NodeAddress source, ViewNotice notice, long storeEpochNumber) {
    if (policy.hasOneHistory()) {
      if (histories.mustYield(nowNanos, source, notice, storeEpochNumber)) {
        informer = source;
        end(
            nowNanos,
            notice.subjectGeneration() == getGeneration() ? notice.removalViewNumber() : 0);
      }
      return;
    }
    learner.noteNewerView(nowNanos, source, notice.view().number());
    if (sides.mustYield(nowNanos, source, notice)) {
      boolean unused = readiness.getEntryTest().handleNotice(nowNanos, source, notice);
    } else {
      notices.answerIfHigher(nowNanos, source, notice);
    }
  }

  private void handleJoinRequest(long nowNanos, NodeAddress source, JoinRequest request) {
    boolean isDirect = source.equals(request.address());
    if (isDirect) {
      admissions.answerJoinRequest(nowNanos, request);
    }
    memory.getContracts().offerContracts(getView(), request, isDirect);
    if (request.address().equals(context.selfAddress())
        || !ChangeQueue.isAdmissible(getView(), request)) {
      return;
    }
    roles.routeJoinRequest(nowNanos, request, isDirect);
  }

  void sendViewRequest(long nowNanos, ViewRequest request) {
    roles.sendViewRequest(nowNanos, request);
  }

  void poll(long nowNanos) {
    learner.poll(nowNanos);
    if (state == State.ANNOUNCING) {
      state = learner.isAnnouncing() ? State.ANNOUNCING : State.ENDED;
      return;
    }
    if (readiness.getImpairment() != Impairment.NONE) {
      // It could not rejoin either, and the quorum may need it once it has recovered.
      learner.resetLag();
    }
    ViewDelta decided = roles.poll(nowNanos);
    if (decided != null) {
      long fenceNanos = leases.computeFenceNanos(nowNanos, decided.evictedSlots());
      learner.announce(nowNanos, decided, fenceNanos, selfSlot);
      install(nowNanos, decided, fenceNanos, /* isOwnDecision= */ true);
    }
    NodeAddress mergeContact = sides.findMergeContact(nowNanos);
    boolean needsNoView =
        getIntent() == Intent.LEAVE
            && ((getView().getMemberCount() == 1 && !learner.isAnnouncing())
                || nowNanos >= lease.getExpiryNanos()
                || roles.hasOwnRemovalFailed(nowNanos));
    if (needsNoView || (learner.hasFailed() && policy.hasOneHistory())) {
      end(nowNanos, 0);
    } else if (!mergeContact.isNone()) {
      informer = mergeContact;
      end(nowNanos, 0);
    }
    if (!hasEnded()) {
      publisher.publishChanges(nowNanos, history, selfSlot, lease);
    }
  }

  long getNextDeadlineNanos() {
    if (state == State.ANNOUNCING) {
      return learner.getNextDeadlineNanos();
    }
    return Math.min(
        Math.min(learner.getNextDeadlineNanos(), leases.getNextDeadlineNanos()),
        roles.getNextDeadlineNanos());
  }

  /** Installs the next view; the leases of those that it evicts end by {@code leaseEndNanos}. */
  private void install(long nowNanos, ViewDelta delta, long leaseEndNanos, boolean isOwnDecision) {
    View previous = getView();
    View view = delta.applyTo(previous);
    if (view.getGeneration(selfSlot) != getGeneration()) {
      // A side without a quorum cannot evict the members of the other side.
      if (delta.leftSlots().contains(selfSlot) || !policy.isFork(previous, delta.evictedSlots())) {
        memory.getStore().recordRemoval(previous.getRef(), delta);
        end(nowNanos, view.getNumber());
        state = isOwnDecision ? State.ANNOUNCING : state;
      }
      return;
    }
    long fenceNanos =
        delta.needsFence()
            ? Math.max(history.getFenceNanos(), leaseEndNanos)
            : history.getFenceNanos();
    long previousLeaseNanos = context.config().leaseNanos();
    boolean hasOtherTimeouts =
        !view.getPauseSetting().equals(previous.getPauseSetting())
            && context.config().applySetting(view.getPauseSetting());
    if (context.config().leaseNanos() < previousLeaseNanos) {
      // Later evictions assume the shorter duration, so the fence covers the longer leases now.
      fenceNanos =
          Math.max(fenceNanos, nowNanos + context.config().getUpperBound(previousLeaseNanos));
    }
    sides.recordDecision(previous, delta);
    history.append(delta, new FencedView(view, fenceNanos));

    ObjectSet<NodeAddress> leftAddresses = new ObjectOpenHashSet<>();
    for (int slot : delta.leftSlots()) {
      // A member that is replaced in the same view has crashed.
      if (!view.isOccupied(slot)) {
        leftAddresses.add(previous.getAddress(slot));
      }
    }
    announceView(nowNanos, leftAddresses);
    learner.enterView();
    leases.enterView(nowNanos, isOwnDecision, hasOtherTimeouts);
    roles.enterView(nowNanos, previous);
    admissions.welcomeJoiners(previous, delta);
  }

  private void announceView(long nowNanos, ObjectSet<NodeAddress> leftAddresses) {

    publisher.announceView(nowNanos, history);
    readiness.enterView(nowNanos, getView());
    context
        .membership()
        .applyView(nowNanos, memory.getClusterId(), getView(), selfSlot, leftAddresses);
    publisher.publishChanges(nowNanos, history, selfSlot, lease);
  }

  private void end(long nowNanos, int viewNumber) {
    readiness.acceptEviction(nowNanos);
    // A member that leaves, or that merges into another side, has not failed.
    if ((!hasQuorum(nowNanos) || readiness.getImpairment() != Impairment.NONE)
        && !readiness.mayJoin(nowNanos)) {
      readiness.recordEviction(
          Math.min(nowNanos, Math.max(lease.getExpiryNanos(), leases.getViewStartNanos())));
    }
    state = State.ENDED;
    removalViewNumber = viewNumber;
  }
}
