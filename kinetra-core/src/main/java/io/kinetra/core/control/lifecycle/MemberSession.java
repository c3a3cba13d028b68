package io.kinetra.core.control.lifecycle;

import io.kinetra.core.control.ConsensusMessages.Accept;
import io.kinetra.core.control.ConsensusMessages.Accepted;
import io.kinetra.core.control.ConsensusMessages.Decision;
import io.kinetra.core.control.ConsensusMessages.Prepare;
import io.kinetra.core.control.ConsensusMessages.Promise;
import io.kinetra.core.control.ControlContext;
import io.kinetra.core.control.Durations;
import io.kinetra.core.control.JoinMessages.JoinRequest;
import io.kinetra.core.control.JoinMessages.ViewNotice;
import io.kinetra.core.control.LeaseMessages.Grant;
import io.kinetra.core.control.LeaseMessages.Poll;
import io.kinetra.core.control.LeaseMessages.PollReply;
import io.kinetra.core.control.LeaseMessages.PollRequest;
import io.kinetra.core.control.LeaseMessages.Vote;
import io.kinetra.core.control.MessageType;
import io.kinetra.core.control.Report.Intent;
import io.kinetra.core.control.ViewMessage;
import io.kinetra.core.control.ViewRequest;
import io.kinetra.core.control.consensus.Acceptor;
import io.kinetra.core.control.consensus.FanOutTree;
import io.kinetra.core.control.consensus.Learner;
import io.kinetra.core.control.consensus.Proposer;
import io.kinetra.core.control.lease.Lease;
import io.kinetra.core.control.lease.Relay;
import io.kinetra.core.control.lease.Voter;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.Quorums;
import io.kinetra.core.model.View;
import io.kinetra.core.model.ViewDelta;
import io.kinetra.core.model.ViewHistory;
import io.kinetra.core.model.ViewHistory.FencedView;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import it.unimi.dsi.fastutil.objects.ObjectSet;
import org.jspecify.annotations.Nullable;

/**
 * One generation of this node, from the view that admits it until it learns of its removal. It
 * routes messages to the roles that every member can have: acceptor, learner, voter, relay, leader.
 */
final class MemberSession {
  private final ControlContext context;
  private final ClusterMemory memory;
  private final StatePublisher publisher;
  private final ViewHistory history;
  private final int selfSlot;
  private final Lease lease;
  private final Voter voter;
  private final Learner learner;
  private final NoticeSender notices;
  private final MergeArbiter arbiter;
  private final AdmissionService admissions;
  private Acceptor acceptor;
  private @Nullable Relay relay;
  private @Nullable Leader leader;
  private long lastRolePollNanos;
  private boolean isImpaired;
  private boolean hasEnded;
  private int removalViewNumber;
  private NodeAddress informer = NodeAddress.NONE;

  MemberSession(
      long nowNanos,
      ControlContext context,
      ClusterMemory memory,
      StatePublisher publisher,
      ViewHistory history) {
    this.context = context;
    this.memory = memory;
    this.publisher = publisher;
    this.history = history;
    lastRolePollNanos = nowNanos;
    selfSlot = getView().findSlot(context.selfAddress());
    acceptor = new Acceptor(getView(), memory.getStore());
    lease = new Lease(context.config());
    learner = new Learner(context, history);
    notices = new NoticeSender(context, history, lease, memory);
    arbiter = new MergeArbiter(history, lease, notices);
    admissions = new AdmissionService(context, history, notices, selfSlot);
    context.messenger().setIdentity(memory.getClusterId(), getView().getNumber());
    announceView(nowNanos, new ObjectOpenHashSet<>());
    voter = new Voter(nowNanos, context, getView(), selfSlot, acceptor, lease);
  }

  View getView() {
    return history.getView();
  }

  int getGeneration() {
    return getView().getGeneration(selfSlot);
  }

  Voter getVoter() {
    return voter;
  }

  NoticeSender getNotices() {
    return notices;
  }

  Learner getLearner() {
    return learner;
  }

  AdmissionService getAdmissions() {
    return admissions;
  }

  /** Returns whether this generation is over; it must not be used any further. */
  boolean hasEnded() {
    return hasEnded;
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
  void handleStranger(long nowNanos, NodeAddress source, int generation) {
    if (generation > getView().getNumber()) {
      learner.noteNewerView(nowNanos, source, generation);
    }
    if (generation <= getView().getNumber() || context.config().isAvailable()) {
      notices.send(nowNanos, source, /* isPadded= */ false);
    }
  }

  void handleViewMessage(long nowNanos, int slot, ViewMessage message) {
    if (isImpaired) {
      return;
    }
    NodeAddress source = getView().getAddress(slot);
    boolean isCurrent = learner.compareViews(nowNanos, source, message);
    if (leader != null && isProofOfContact(message) && history.contains(message.view())) {
      leader.recordContact(nowNanos, slot);
    }
    switch (message.getType()) {
      case POLL -> answerPoll(source, ((Poll) message).origin());
      case POLL_REPLY -> handlePollReply(nowNanos, slot, (PollReply) message);
      default -> {
        if (isCurrent) {
          handleInCurrentView(nowNanos, slot, source, message);
        }
      }
    }
  }

  void handleDecision(long nowNanos, NodeAddress source, Decision decision) {
    ViewDelta delta = learner.learn(nowNanos, source, decision, acceptor.getAcceptedValue());
    if (delta != null) {
      install(nowNanos, delta);
    }
  }

  void handleNotice(long nowNanos, NodeAddress source, ViewNotice notice) {
    int number = notice.view().number();
    boolean isOwnEntry = notice.subjectGeneration() == getGeneration();
    boolean containsSelf = isOwnEntry && notice.removalViewNumber() == 0;
    if (containsSelf) {
      learner.noteNewerView(nowNanos, source, number);
    }
    if (context.config().isAvailable()
        ? arbiter.yieldsTo(nowNanos, source, notice, containsSelf)
        : !containsSelf && number > getView().getNumber()) {
      informer = source;
      end(isOwnEntry ? notice.removalViewNumber() : 0);
    }
  }

  void handleJoinRequest(long nowNanos, NodeAddress source, JoinRequest request) {
    boolean isDirect = source.equals(request.address());
    if (isDirect) {
      admissions.answerJoinRequest(nowNanos, request);
    }
    if (request.address().equals(context.selfAddress())
        || !ChangeQueue.isAdmissible(getView(), request)) {
      return;
    }
    if (leader != null) {
      leader.handleJoinRequest(nowNanos, request);
      notices.sweepIfReturning(nowNanos, request.address());
    } else if (isDirect) {
      context.send(getView().getAddress(voter.getRanks().findLeaderSlot(nowNanos)), request);
    }
  }

  void sendViewRequest(long nowNanos, ViewRequest request) {
    if (leader == null) {
      context.send(getView().getAddress(voter.getRanks().findLeaderSlot(nowNanos)), request);
    }
    handleViewRequest(nowNanos, request);
  }

  void handleViewRequest(long nowNanos, ViewRequest request) {
    if (leader != null) {
      leader.handleViewRequest(nowNanos, request);
    }
  }

  void poll(long nowNanos, boolean isDataLoopStuck) {
    // A member that cannot run actors or carry full-size datagrams goes silent, and so is evicted.
    isImpaired = isDataLoopStuck || context.membership().isImpaired();
    learner.poll(nowNanos);
    if (isImpaired) {
      leader = null;
    } else {
      pollRoles(nowNanos);
    }
    boolean needsNoView =
        voter.getIntent() == Intent.LEAVE
            && ((getView().getMemberCount() == 1 && !learner.isAnnouncing())
                || nowNanos >= lease.getExpiryNanos());
    if (needsNoView || (learner.hasFailed() && !context.config().isAvailable())) {
      end(0);
    }
    if (!hasEnded) {
      publisher.publishChanges(nowNanos, history, selfSlot, lease);
    }
  }

  long getNextDeadlineNanos() {
    long rolesNanos =
        Math.min(
            voter.getNextDeadlineNanos(),
            Math.min(
                relay == null ? Durations.NEVER : relay.getNextDeadlineNanos(),
                leader == null ? Durations.NEVER : leader.getNextDeadlineNanos()));
    return Math.min(learner.getNextDeadlineNanos(), isImpaired ? Durations.NEVER : rolesNanos);
  }

  private static boolean isProofOfContact(ViewMessage message) {
    return message instanceof Vote vote
        ? vote.hasRecentGrant()
        : message.getType() == MessageType.PROMISE || message.getType() == MessageType.ACCEPTED;
  }

  private void handleInCurrentView(
      long nowNanos, int slot, NodeAddress source, ViewMessage message) {
    Proposer proposer = leader == null ? null : leader.getProposer();
    if (message instanceof Vote vote) {
      getRelay().handleVote(nowNanos, slot, vote);
      if (leader != null) {
        leader.handleReport(nowNanos, slot, vote.report());
      }
    } else if (message instanceof Grant grant) {
      voter.handleGrant(nowNanos, slot, grant);
    } else if (message instanceof PollRequest request) {
      forwardPolls(source, request);
    } else if (message instanceof Prepare prepare) {
      context.send(source, acceptor.handlePrepare(nowNanos, prepare));
    } else if (message instanceof Accept accept) {
      handleAccept(nowNanos, accept);
    } else if (message instanceof Promise promise && proposer != null) {
      proposer.handlePromise(nowNanos, slot, promise);
    } else if (message instanceof Accepted accepted && proposer != null) {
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
    context.send(view.getAddress(proposerSlot), acceptor.handleAccept(nowNanos, accept));
    if (isNew) {
      FanOutTree.listChildren(view, accept, context.selfAddress())
          .forEach(child -> context.send(child, accept));
    }
  }

  /** The helper's own reply tells the leader that its request has arrived. */
  private void forwardPolls(NodeAddress origin, PollRequest request) {
    answerPoll(origin, origin);
    for (int slot : request.slots()) {
      if (slot != selfSlot && getView().isOccupied(slot)) {
        context.send(getView().getAddress(slot), new Poll(request.view(), origin));
      }
    }
  }

  private void answerPoll(NodeAddress source, NodeAddress origin) {
    context.send(
        source,
        new PollReply(
            getView().getRef(),
            origin,
            selfSlot,
            getGeneration(),
            getView().getRef(),
            voter.getReport()));
  }

  private void handlePollReply(long nowNanos, int senderSlot, PollReply reply) {
    View view = getView();
    int slot = reply.subjectSlot();
    if (!reply.origin().equals(context.selfAddress())) {
      if (view.findSlot(reply.origin()) >= 0) {
        context.send(
            reply.origin(),
            new PollReply(
                view.getRef(),
                reply.origin(),
                slot,
                reply.subjectGeneration(),
                reply.subjectView(),
                reply.report()));
      }
    } else if (leader != null
        && view.isOccupied(slot)
        && view.getGeneration(slot) == reply.subjectGeneration()
        && history.contains(reply.subjectView())) {
      leader.recordPollReply(nowNanos, slot, senderSlot);
      if (reply.subjectView().equals(view.getRef())) {
        leader.handleReport(nowNanos, slot, reply.report());
        getRelay().addCompletion(nowNanos, slot, reply.report().completedViewNumber());
      }
    }
  }

  /**
   * After a pause that was long enough for an eviction, the leader's ballot and evidence are out of
   * date, and the view may count members that have moved on. The voter runs at least every second
   * renewal interval.
   */
  private void discardStateAfterPause(long nowNanos) {
    long evictionTimeoutNanos = context.config().evictionTimeoutNanos();
    if (nowNanos - lastRolePollNanos
        > evictionTimeoutNanos + 2 * context.config().getRenewNanos()) {
      leader = null;
      notices.withholdQuorumUntil(nowNanos + 2 * evictionTimeoutNanos);
    }
    lastRolePollNanos = nowNanos;
  }

  private void pollRoles(long nowNanos) {
    discardStateAfterPause(nowNanos);
    Accept synced = acceptor.takeSyncedAccept();
    if (synced != null) {
      handleAccept(nowNanos, synced);
    }
    voter.poll(nowNanos);
    if (!voter.isLeader(nowNanos)) {
      leader = null;
    } else if (leader == null) {
      leader = new Leader(nowNanos, context, getView(), selfSlot, acceptor);
    }
    if (voter.takeOwnVote()) {
      getRelay().addOwnVote(nowNanos, voter.getReport().completedViewNumber());
      if (leader != null) {
        leader.handleReport(nowNanos, selfSlot, voter.getReport());
      }
    }
    if (relay != null) {
      relay.poll(nowNanos);
    }
    if (leader != null) {
      lead(nowNanos, leader);
    }
  }

  private void lead(long nowNanos, Leader role) {
    notices.inviteLostNodes(nowNanos);
    if (context.config().isAvailable() && role.isIsolated()) {
      getRelay().vouchAlone(nowNanos);
    }
    ViewDelta decided = role.poll(nowNanos, lease.getSettledViewNumber());
    if (decided != null) {
      learner.announce(nowNanos, decided, selfSlot);
      install(nowNanos, decided);
    }
  }

  private Relay getRelay() {
    if (relay == null) {
      relay = new Relay(context, getView(), selfSlot, acceptor, lease);
    }
    return relay;
  }

  private void install(long nowNanos, ViewDelta delta) {
    View previous = getView();
    View view = delta.applyTo(previous);
    if (view.getGeneration(selfSlot) != getGeneration()) {
      // Under `available`, a side without a quorum cannot evict the members of the other side.
      if (!context.config().isAvailable()
          || delta.leftSlots().contains(selfSlot)
          || Quorums.remainsQuorum(previous, delta.evictedSlots())) {
        memory.setRemovalDecision(learner.createCompleteDecision(delta));
        end(view.getNumber());
      }
      return;
    }
    long fenceNanos =
        delta.evictedSlots().isEmpty()
            ? history.getFenceNanos()
            : nowNanos + context.config().getUpperBound(context.config().leaseNanos());
    history.append(delta, new FencedView(view, fenceNanos));
    acceptor = new Acceptor(view, memory.getStore());
    relay = null;
    ObjectSet<NodeAddress> leftAddresses = new ObjectOpenHashSet<>();
    delta.leftSlots().forEach(slot -> leftAddresses.add(previous.getAddress(slot)));
    announceView(nowNanos, leftAddresses);
    learner.enterView(nowNanos);
    voter.enterView(nowNanos, view, acceptor);
    if (leader != null) {
      leader.enterView(nowNanos, view, acceptor);
    }
    admissions.welcomeJoiners(previous, delta);
  }

  private void announceView(long nowNanos, ObjectSet<NodeAddress> leftAddresses) {
    lease.enterView(getView().getNumber());
    publisher.announceView(nowNanos, getView());
    context
        .membership()
        .applyView(nowNanos, memory.getClusterId(), getView(), selfSlot, leftAddresses);
    publisher.publishChanges(nowNanos, history, selfSlot, lease);
  }

  private void end(int viewNumber) {
    hasEnded = true;
    removalViewNumber = viewNumber;
  }
}
