package io.kinetra.core.control.lifecycle;

import io.kinetra.core.config.TimeoutConfig;
import io.kinetra.core.config.Timeouts;
import io.kinetra.core.control.ControlContext;
import io.kinetra.core.control.Durations;
import io.kinetra.core.control.consensus.Acceptor;
import io.kinetra.core.control.consensus.FanOutTree;
import io.kinetra.core.control.consensus.Proposer;
import io.kinetra.core.control.lease.LeaseManager;
import io.kinetra.core.control.lease.SilenceDetector;
import io.kinetra.core.control.readiness.Readiness;
import io.kinetra.core.control.recovery.ClusterMemory;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.View;
import io.kinetra.core.model.ViewCompletion;
import io.kinetra.core.model.ViewDelta;
import io.kinetra.core.model.ViewHistory;
import io.kinetra.core.wire.ConsensusMessages.Accept;
import io.kinetra.core.wire.ConsensusMessages.Accepted;
import io.kinetra.core.wire.ConsensusMessages.Prepare;
import io.kinetra.core.wire.ConsensusMessages.Promise;
import io.kinetra.core.wire.JoinMessages.JoinRequest;
import io.kinetra.core.wire.Report;
import io.kinetra.core.wire.Report.Intent;
import io.kinetra.core.wire.ViewMessage;
import io.kinetra.core.wire.ViewRequest;
import org.jspecify.annotations.Nullable;

/**
 * A member's part in deciding the next view: its acceptor, its leader while it has that role, and
 * what it asks of the leader.
 */
final class ConsensusRoles {
  /** A cluster has formed once it has not grown for this long. */
  private static final long FORMATION_NANOS = 5 * Durations.SECOND;

  private final ControlContext context;
  private final ClusterMemory memory;
  private final ViewHistory history;
  private final LeaseManager leases;
  private final SideSelector sides;
  private final NoticeSender notices;
  private final Readiness readiness;
  private final int selfSlot;

  /** What this member proposes for a founded, recovered or upgraded cluster if it leads. */
  private final long initialMaxPauseNanos;

  private Acceptor acceptor;

  private @Nullable Leader leader;
  private long leaderNanos;

  private ViewCompletion completion = Report.INITIAL.completion();
  private int requestedShardStep;

  /** Until when the cluster counts as forming: its members are then as cold as a joiner. */
  private long formationEndNanos;

  private Intent intent = Intent.STAY;

  ConsensusRoles(
      long nowNanos,
      ControlContext context,
      ClusterMemory memory,
      ViewHistory history,
      LeaseManager leases,
      SideSelector sides,
      NoticeSender notices,
      Readiness readiness) {
    this.context = context;
    this.memory = memory;
    this.history = history;
    this.leases = leases;
    this.sides = sides;
    this.notices = notices;
    this.readiness = readiness;
    initialMaxPauseNanos =
        context
            .config()
            .getKeys()
            .getOrElse(TimeoutConfig.MAX_PAUSE, memory.getStore().getLastMaxPauseNanos());
    formationEndNanos = nowNanos + FORMATION_NANOS;
    selfSlot = getView().findSlot(context.selfAddress());
    acceptor = new Acceptor(getView(), memory.getStore());
  }

  @Nullable Leader getLeader() {
    return leader;
  }

  NodeAddress getLeaderAddress() {
    return getView().getAddress(leases.getLeaderSlot());
  }

  @Nullable ViewDelta getAcceptedValue() {
    return acceptor.getAcceptedValue();
  }

  /** See {@link Leader#hasOwnRemovalFailed}. */
  boolean hasOwnRemovalFailed(long nowNanos) {
    return leader != null && leader.hasOwnRemovalFailed(nowNanos);
  }

  long getNextDeadlineNanos() {
    return leader == null ? Durations.NEVER : leader.getNextDeadlineNanos();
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

  /** Begins the consensus on the successor of the view that has followed {@code previous}. */
  void enterView(long nowNanos, View previous) {
    View view = getView();
    if (nowNanos < formationEndNanos && view.getSlotCount() > previous.getSlotCount()) {
      formationEndNanos = nowNanos + FORMATION_NANOS;
    }
    acceptor = new Acceptor(view, memory.getStore());
    leader = view.isVoter(selfSlot) ? leader : null;
    if (leader != null) {
      leader.enterView(nowNanos, view, acceptor);
    }
  }

  /** Passes an admissible request to the leader, or to its successor if it proves its end. */
  void routeJoinRequest(long nowNanos, JoinRequest request, boolean isDirect) {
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

  void handleViewRequest(long nowNanos, ViewRequest request) {
    if (leader != null) {
      leader.handleViewRequest(nowNanos, request);
    }
  }

  void handleConsensusMessage(long nowNanos, int slot, NodeAddress source, ViewMessage message) {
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

  /** Returns the next view if this member has just decided it. */
  @Nullable ViewDelta poll(long nowNanos) {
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
      return null;
    }
    leader.handleReport(nowNanos, selfSlot, leases.getReport());
    return lead(nowNanos, leader);
  }

  private void updateReport(long nowNanos) {
    leases.setReport(
        nowNanos,
        new Report(
            completion,
            requestedShardStep,
            intent,
            acceptor.getAcceptedValue() != null,
            readiness.getReportedImpairment(),
            readiness.getEvidence(nowNanos, leases.hasSlowPath())));
  }

  private @Nullable ViewDelta lead(long nowNanos, Leader role) {
    notices.inviteLostNodes(nowNanos);
    if (!getView().getPauseSetting().isSet()
        && (initialMaxPauseNanos != Timeouts.DEFAULT_MAX_PAUSE_NANOS
            || initialMaxPauseNanos != memory.getStore().getLastMaxPauseNanos())) {
      role.requestInitialMaxPause(nowNanos, initialMaxPauseNanos);
    }

    ViewDelta decided = role.poll(nowNanos, leases.getLease().getSettledViewNumber());
    if (decided != null) {
      for (int slot : decided.evictedSlots()) {
        context
            .events()
            .onEviction(
                nowNanos, getView().getMember(slot), role.explainEviction(nowNanos, slot, decided));
      }
    }
    return decided;
  }

  private View getView() {
    return history.getView();
  }
}
