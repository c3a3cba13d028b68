package io.kinetra.core.control.lifecycle;

import io.kinetra.core.codec.WireVersions;
import io.kinetra.core.config.TimeoutConfig;
import io.kinetra.core.config.Timeouts;
import io.kinetra.core.control.ControlContext;
import io.kinetra.core.control.Durations;
import io.kinetra.core.control.OwnershipPolicy;
import io.kinetra.core.control.consensus.Acceptor;
import io.kinetra.core.control.consensus.FanOutTree;
import io.kinetra.core.control.consensus.Learner;
import io.kinetra.core.control.consensus.Proposer;
import io.kinetra.core.control.lease.Lease;
import io.kinetra.core.control.lease.LeaseManager;
import io.kinetra.core.control.lease.SilenceDetector;
import io.kinetra.core.control.readiness.Readiness;
import io.kinetra.core.control.recovery.ClusterMemory;
import io.kinetra.core.event.Impairment;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.View;
import io.kinetra.core.model.ViewCompletion;
import io.kinetra.core.model.ViewDelta;
import io.kinetra.core.model.ViewHistory;
import io.kinetra.core.model.ViewHistory.FencedView;
import io.kinetra.core.model.ViewRef;
import io.kinetra.core.wire.ConsensusMessages.Accept;
import io.kinetra.core.wire.ConsensusMessages.Accepted;
import io.kinetra.core.wire.ConsensusMessages.CatchUpRequest;
import io.kinetra.core.wire.ConsensusMessages.Decision;
import io.kinetra.core.wire.ConsensusMessages.Prepare;
import io.kinetra.core.wire.ConsensusMessages.Promise;
import io.kinetra.core.wire.ControlMessage;
import io.kinetra.core.wire.ExitNotice;
import io.kinetra.core.wire.JoinMessages.JoinRequest;
import io.kinetra.core.wire.JoinMessages.NoticeRequest;
import io.kinetra.core.wire.JoinMessages.SnapshotRequest;
import io.kinetra.core.wire.JoinMessages.ViewNotice;
import io.kinetra.core.wire.LeaseMessages.Evidence;
import io.kinetra.core.wire.Report;
import io.kinetra.core.wire.Report.Intent;
import io.kinetra.core.wire.ViewMessage;
import io.kinetra.core.wire.ViewRequest;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import it.unimi.dsi.fastutil.objects.ObjectSet;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * One generation of this node, from the view that admits it until it learns of its removal. It
 * routes messages to the roles that every member can have: lease holder and issuer, acceptor,
 * learner, leader.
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

  /** A cluster has formed once it has not grown for this long. */
  private static final long FORMATION_NANOS = 5 * Durations.SECOND;

  private static final Comparator<ViewRef> VIEW_ORDER =
      Comparator.comparingInt(ViewRef::number).thenComparingLong(ViewRef::id);

  private final ControlContext context;
  private final ClusterMemory memory;
  private final StatePublisher publisher;
  private final ViewHistory history;
  private final int selfSlot;
  private final long startNanos;

  /** What this member proposes for a founded, recovered or upgraded cluster if it leads. */
  private final long initialMaxPauseNanos;

  private final Lease lease;
  private final LeaseManager leases;
  private final OwnershipPolicy policy;
  private final Learner learner;
  private final NoticeSender notices;
  private final Readiness readiness;
  private final AdmissionService admissions;
  private final SideSelector sides;
  private Acceptor acceptor;

  private @Nullable Leader leader;
  private long leaderNanos;

  private ViewCompletion completion = Report.INITIAL.completion();
  private int requestedShardStep;

  /** Until when the cluster counts as forming: its members are then as cold as a joiner. */
  private long formationEndNanos;

  private Intent intent = Intent.STAY;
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
    initialMaxPauseNanos =
        context
            .config()
            .getKeys()
            .getOrElse(TimeoutConfig.MAX_PAUSE, memory.getStore().getLastMaxPauseNanos());
    formationEndNanos = nowNanos + FORMATION_NANOS;
    selfSlot = getView().findSlot(context.selfAddress());
    boolean unused = applyPauseSetting(getView());
    acceptor = new Acceptor(getView(), memory.getStore());
    policy = context.config().policy();
    leases = new LeaseManager(nowNanos, context, history, selfSlot);
    lease = leases.getLease();
    learner = new Learner(context, history);
    notices = new NoticeSender(context, history, leases, readiness, memory);
    sides = new SideSelector(nowNanos, context, history, leases, notices, readiness);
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
    return getView().getAddress(leases.getLeaderSlot());
  }

  boolean hasQuorumReport(long nowNanos) {
    return leases.hasQuorumReport(nowNanos);
  }

  boolean hasQuorum(long nowNanos) {
    return lease.hasFreshQuorum(nowNanos);
  }

  boolean hasLostQuorum(long nowNanos) {
    return lease.hasLostQuorum(nowNanos);
  }

  boolean expectsNoView(long nowNanos) {
    return lease.expectsNoView(nowNanos, startNanos);
  }

  Intent getIntent() {
    return intent;
  }

  void setIntent(Intent newIntent) {
    intent = newIntent;
  }

  void setCompletion(ViewCompletion newCompletion) {
    completion = newCompletion;
  }

  void requestShards(int shardStep) {
    requestedShardStep = shardStep;
  }

  NoticeSender getNotices() {
    return notices;
  }

  /** Returns whether this generation is over; it must not be used any further. */
  boolean hasEnded() {
    return state == State.ENDED;
  }

  /** Returns the number of the view that removed this generation, or 0 if it is not known. */
  int getRemovalViewNumber() {
    return removalViewNumber;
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
      handleConsensusMessage(nowNanos, slot, source, message);
    }
    if (message instanceof Evidence) {
      // Taking the role back during an eviction would restart its ballot.
      context
          .membership()
          .extendLateness(nowNanos, nowNanos + context.config().getLeaderTimeoutNanos());
    }
    leases.handleMessage(nowNanos, slot, message, leader);
  }

  /** Handles a message that is valid from any process of the cluster. */
  void handleAnonymousMessage(long nowNanos, NodeAddress source, ControlMessage message) {
    if (state != State.ACTIVE) {
      return;
    }
    if (message instanceof Decision decision) {
      handleDecision(nowNanos, source, decision);
    } else if (message instanceof ViewNotice notice) {
      handleNotice(nowNanos, source, notice);
    } else if (message instanceof NoticeRequest request) {
      notices.answer(nowNanos, source, request);
    } else if (message instanceof JoinRequest request) {
      handleJoinRequest(nowNanos, source, request);
    } else if (message instanceof ExitNotice notice) {
      leases.getEndedMembers().handleNotice(nowNanos, notice);
    } else if (message instanceof ViewRequest request && leader != null) {
      leader.handleViewRequest(nowNanos, request);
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
    ViewDelta delta = learner.learn(nowNanos, source, decision, acceptor.getAcceptedValue());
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

  private void handleNotice(long nowNanos, NodeAddress source, ViewNotice notice) {
    learner.noteNewerView(nowNanos, source, notice.view().number());
    if (policy.hasOneHistory()) {
      // After a recovery beside running members there are two histories, and the later view wins.
      int order = VIEW_ORDER.compare(notice.view(), getView().getRef());
      if (order < 0 && notice.hasQuorum() && !notice.containsReceiver(getGeneration())) {
        // A notice has no cluster name. The reply has, and is answered with one if that is equal.
        memory.sendDiscoveryRequest(source);
      } else if (order > 0 && !notice.containsReceiver(getGeneration())) {
        informer = source;
        end(
            nowNanos,
            notice.subjectGeneration() == getGeneration() ? notice.removalViewNumber() : 0);
      }
    } else if (sides.mustYield(nowNanos, source, notice)) {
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
    if (leader != null) {
      leader.handleJoinRequest(nowNanos, request, nowNanos >= formationEndNanos);
      notices.sweepIfReturning(nowNanos, request.address());
    } else if (request.address().equals(getLeaderAddress())
        && request.provesEndOfMember(getView())) {
      leases.getEndedMembers().add(nowNanos, leases.getLeaderSlot());
      int successorSlot = leases.findRunningLeaderSlot();
      if (isDirect && successorSlot != selfSlot) {
        context.send(getView().getAddress(successorSlot), request);
      }
    } else if (isDirect) {
      context.send(getLeaderAddress(), request);
    }
  }

  void sendViewRequest(long nowNanos, ViewRequest request) {
    if (leader == null) {
      context.send(getLeaderAddress(), request);
    } else {
      leader.handleViewRequest(nowNanos, request);
    }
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
    pollRoles(nowNanos);
    NodeAddress mergeContact = sides.findMergeContact(nowNanos);
    boolean needsNoView =
        intent == Intent.LEAVE
            && ((getView().getMemberCount() == 1 && !learner.isAnnouncing())
                || nowNanos >= lease.getExpiryNanos());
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
        leader == null ? Durations.NEVER : leader.getNextDeadlineNanos());
  }

  private void handleConsensusMessage(
      long nowNanos, int slot, NodeAddress source, ViewMessage message) {
    Proposer proposer = leader == null ? null : leader.getProposer();
    if (message instanceof Prepare prepare) {
      if (sides.mayFollow(nowNanos, source)) {
        context.send(source, acceptor.handlePrepare(nowNanos, prepare));
      }
    } else if (message instanceof Accept accept) {
      handleAccept(nowNanos, accept);
    } else if (message instanceof Promise promise && proposer != null) {
      proposer.handlePromise(nowNanos, slot, promise);
    } else if (message instanceof Accepted accepted && proposer != null) {
      if (accepted.acceptedBallot() == proposer.getBallot()) {
        leases.recordStatement(nowNanos, slot, accepted.leases());
      }
      proposer.handleAccepted(nowNanos, slot, accepted);
    }
  }

  /** Answers the proposer, which need not be the sender. */
  private void handleAccept(long nowNanos, Accept accept) {
    View view = getView();
    int proposerSlot = Proposer.getProposerSlot(accept.ballot());
    if (!view.isOccupied(proposerSlot)
        || proposerSlot == selfSlot
        || acceptor.deferUntilSynced(accept)) {
      return;
    }
    boolean isNew = acceptor.isAcceptable(accept);
    Accepted answer = acceptor.handleAccept(nowNanos, accept);
    updateReport(nowNanos);
    ViewDelta value = acceptor.getAcceptedValue();
    if (value != null && answer.acceptedBallot() == accept.ballot()) {
      answer =
          answer.withLeases(leases.createStatement(nowNanos, proposerSlot, value.evictedSlots()));
    }
    context.send(view.getAddress(proposerSlot), answer);
    if (isNew) {
      FanOutTree.listChildren(view, accept, context.selfAddress())
          .forEach(child -> context.send(child, accept));
    }
  }

  private void pollRoles(long nowNanos) {
    if (sides.detectLongPause(nowNanos)) {
      // The ballot and the evidence are out of date, and the view may count members that have gone.
      leader = null;
    }
    Accept synced = acceptor.takeSyncedAccept();
    if (synced != null) {
      handleAccept(nowNanos, synced);
    }
    updateReport(nowNanos);
    if (leases.updatePathProof(readiness.getPathProofNanos())) {
      readiness.requestPathCheck();
    }
    leases.poll(nowNanos);
    SilenceDetector detector = leases.getDetector();
    if (detector != null && (leases.hasQuorum(nowNanos) || sides.mayFork(nowNanos))) {
      leaderNanos = nowNanos;
      if (!detector.getLongMissingSlots().isEmpty()) {
        // An earlier pause is no reason to pass the role on, and so to restart this eviction.
        context
            .membership()
            .forgetLatenessBefore(nowNanos - context.config().evictionTimeoutNanos());
      }
      leader =
          leader == null
              ? new Leader(nowNanos, context, history, selfSlot, acceptor, leases, detector)
              : leader;
    } else if (leader == null
        || leader.getProposer() == null
        || nowNanos - leaderNanos > context.config().getLeaderTimeoutNanos()) {
      // A ballot outlasts a short loss of the role: with paused acceptors, a new one takes seconds.
      leader = null;
      return;
    }
    leader.handleReport(nowNanos, selfSlot, leases.getReport());
    lead(nowNanos, leader);
  }

  private void updateReport(long nowNanos) {
    leases.setReport(
        nowNanos,
        new Report(
            completion,
            requestedShardStep,
            intent == Intent.TRY_DRAIN && getView().getWireVersion() < WireVersions.V6
                ? Intent.DRAIN
                : intent,
            acceptor.getAcceptedValue() != null,
            readiness.getReportedImpairment(getView()),
            readiness.getEvidence(nowNanos, getView())));
  }

  private void lead(long nowNanos, Leader role) {
    notices.inviteLostNodes(nowNanos);
    if (!getView().getPauseSetting().isSet()
        && (initialMaxPauseNanos != Timeouts.DEFAULT_MAX_PAUSE_NANOS
            || initialMaxPauseNanos != memory.getStore().getLastMaxPauseNanos())) {
      role.requestInitialMaxPause(nowNanos, initialMaxPauseNanos);
    }

    ViewDelta decided = role.poll(nowNanos, lease.getSettledViewNumber());
    if (decided != null) {
      long fenceNanos = leases.computeFenceNanos(nowNanos, decided.evictedSlots());
      for (int slot : decided.evictedSlots()) {
        context
            .events()
            .onEviction(
                nowNanos, getView().getMember(slot), role.explainEviction(nowNanos, slot, decided));
      }
      learner.announce(nowNanos, decided, fenceNanos, selfSlot);
      install(nowNanos, decided, fenceNanos, /* isOwnDecision= */ true);
    }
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
        !view.getPauseSetting().equals(previous.getPauseSetting()) && applyPauseSetting(view);
    if (context.config().leaseNanos() < previousLeaseNanos) {
      // Later evictions assume the shorter duration, so the fence covers the longer leases now.
      fenceNanos =
          Math.max(fenceNanos, nowNanos + context.config().getUpperBound(previousLeaseNanos));
    }
    if (nowNanos < formationEndNanos && view.getSlotCount() > previous.getSlotCount()) {
      formationEndNanos = nowNanos + FORMATION_NANOS;
    }

    sides.recordDecision(previous, delta);
    history.append(delta, new FencedView(view, fenceNanos));
    acceptor = new Acceptor(view, memory.getStore());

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
    leader = view.isVoter(selfSlot) ? leader : null;
    if (leader != null) {
      leader.enterView(nowNanos, view, acceptor);
    }
    admissions.welcomeJoiners(previous, delta);
  }

  /** Adopts the timeouts of {@code view}, and returns whether they have changed. */
  private boolean applyPauseSetting(View view) {
    boolean hasChanged = context.config().applySetting(view.getPauseSetting());
    if (hasChanged) {
      context.membership().setTimeouts(context.config().getTimeouts());
    }
    return hasChanged;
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
