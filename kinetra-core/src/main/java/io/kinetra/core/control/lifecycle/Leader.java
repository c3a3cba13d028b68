package io.kinetra.core.control.lifecycle;

import io.kinetra.core.control.ControlContext;
import io.kinetra.core.control.Durations;
import io.kinetra.core.control.JoinMessages.JoinRequest;
import io.kinetra.core.control.Report;
import io.kinetra.core.control.ViewRequest;
import io.kinetra.core.control.consensus.Acceptor;
import io.kinetra.core.control.consensus.Proposer;
import io.kinetra.core.model.Quorums;
import io.kinetra.core.model.View;
import io.kinetra.core.model.ViewDelta;
import io.kinetra.core.model.ViewNumbers;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntLists;
import org.jspecify.annotations.Nullable;

/**
 * Decides when to propose the next view, and what. The role falls to the best ranked member that
 * works. It needs no election: two leaders at once only delay each other.
 */
final class Leader {
  /** How long another proposer's ballot may show no progress before this one competes. */
  private static final long RIVAL_TIMEOUT_NANOS = 400 * Durations.MILLISECOND;

  /**
   * Repeated preemptions double that timeout this often, until it exceeds a ballot's round trips.
   */
  private static final int MAX_TIMEOUT_SHIFT = 3;

  private static final long CONFIRMATION_STEP_NANOS = 70 * Durations.MILLISECOND;
  private static final int CONFIRMATION_POLL_COUNT = 2;

  /** How long a view may take to settle before changes that can wait follow it anyway. */
  private static final long SETTLE_TIMEOUT_NANOS = 4 * Durations.SECOND;

  /** The same once its parent has settled, so that settling lags by at most one view. */
  private static final long PARENT_SETTLED_TIMEOUT_NANOS = 500 * Durations.MILLISECOND;

  private final ControlContext context;
  private final int selfSlot;
  private final SilenceDetector detector;
  private final ChangeQueue changes;
  private final CrashLoopGuard crashLoops;
  private View view;
  private Acceptor acceptor;
  private int parentViewNumber;
  private long viewStartNanos;
  private @Nullable Proposer proposer;
  private IntList absentSlots = new IntArrayList();
  private long stalledAcceptorNanos = Durations.NEVER;
  private long backoffUntilNanos;
  private int preemptionCount;
  private int confirmationPollCount;
  private long deadlineNanos = Durations.NEVER;

  Leader(long nowNanos, ControlContext context, View view, int selfSlot, Acceptor acceptor) {
    this.context = context;
    this.view = view;
    parentViewNumber = view.getNumber();
    this.selfSlot = selfSlot;
    this.acceptor = acceptor;
    detector = new SilenceDetector(nowNanos, context, view, selfSlot);
    changes = new ChangeQueue(view, selfSlot);
    crashLoops = new CrashLoopGuard(context.config());
    viewStartNanos = nowNanos;
  }

  void enterView(long nowNanos, View newView, Acceptor newAcceptor) {
    for (int slot = 0; slot < view.getSlotCount(); slot++) {
      if (view.isOccupied(slot) && view.getGeneration(slot) != newView.getGeneration(slot)) {
        crashLoops.recordRemoval(nowNanos, view.getAddress(slot), detector.getHeardNanos(slot));
      }
    }
    parentViewNumber = view.getNumber();
    view = newView;
    acceptor = newAcceptor;
    viewStartNanos = nowNanos;
    proposer = null;
    stalledAcceptorNanos = Durations.NEVER;
    backoffUntilNanos = 0;
    preemptionCount = 0;
    detector.enterView(nowNanos, newView);
    changes.enterView(nowNanos, newView);
  }

  @Nullable Proposer getProposer() {
    return proposer;
  }

  boolean isIsolated() {
    return detector.isIsolated();
  }

  void recordContact(long nowNanos, int slot) {
    detector.recordContact(nowNanos, slot);
  }

  void recordPollReply(long nowNanos, int slot, int senderSlot) {
    detector.recordPollReply(nowNanos, slot, senderSlot);
  }

  /** Handles a report that {@code slot} made in the current view. */
  void handleReport(long nowNanos, int slot, Report report) {
    changes.addIntent(nowNanos, slot, report.intent());
    if (report.hasAccepted()) {
      stalledAcceptorNanos = Math.min(stalledAcceptorNanos, nowNanos);
    }
  }

  void handleJoinRequest(long nowNanos, JoinRequest request) {
    if (!crashLoops.delaysRequest(nowNanos, request)) {
      changes.addJoin(nowNanos, request);
    }
  }

  void handleViewRequest(long nowNanos, ViewRequest request) {
    changes.addViewRequest(nowNanos, request);
  }

  /** Advances the ballot, and returns its value once that is decided. */
  @Nullable ViewDelta poll(long nowNanos, int settledViewNumber) {
    detector.poll(nowNanos);
    if (proposer != null && isObsolete(proposer)) {
      preemptionCount += proposer.getState() == Proposer.State.PREEMPTED ? 1 : 0;
      abandonBallot(nowNanos);
    }
    if (proposer == null) {
      deadlineNanos = getBallotDueNanos(nowNanos, settledViewNumber);
      if (nowNanos >= deadlineNanos) {
        startBallot(nowNanos);
      }
    }
    if (proposer != null && proposer.getState() == Proposer.State.PREPARED) {
      chooseValue(nowNanos, proposer);
    }
    if (proposer == null) {
      return null;
    }
    proposer.poll(nowNanos);
    return proposer.getState() == Proposer.State.DECIDED ? proposer.getValue() : null;
  }

  long getNextDeadlineNanos() {
    long ballotNanos = proposer == null ? Durations.NEVER : proposer.getNextDeadlineNanos();
    return Math.min(Math.min(deadlineNanos, ballotNanos), detector.getNextDeadlineNanos());
  }

  /** Under {@code available}, a ballot must be replaced when its side changes. */
  private boolean isObsolete(Proposer ballot) {
    return switch (ballot.getState()) {
      case PREEMPTED -> true;
      case DECIDED -> false;
      default -> !absentSlots.equals(listAbsentSlots());
    };
  }

  /** Returns the silent members if this side decides without them and without a quorum. */
  private IntList listAbsentSlots() {
    if (!context.config().isAvailable() || !detector.isEvictionDue()) {
      return IntLists.EMPTY_LIST;
    }
    IntList silentSlots = detector.listSilentSlots();
    return Quorums.remainsQuorum(view, silentSlots) ? IntLists.EMPTY_LIST : silentSlots;
  }

  private long getBallotDueNanos(long nowNanos, int settledViewNumber) {
    if (!detector.hasRecentQuorum(nowNanos) && listAbsentSlots().isEmpty()) {
      return Durations.NEVER;
    }
    long settledNanos = viewStartNanos;
    if (settledViewNumber < view.getNumber()) {
      settledNanos +=
          settledViewNumber < parentViewNumber
              ? SETTLE_TIMEOUT_NANOS
              : PARENT_SETTLED_TIMEOUT_NANOS;
    }
    long dueNanos =
        detector.isEvictionDue() ? nowNanos : Math.max(changes.getDueNanos(), settledNanos);
    // A member that has accepted no longer vouches, so an unfinished round must be completed.
    dueNanos = Math.min(dueNanos, stalledAcceptorNanos);
    long rivalNanos = acceptor.getLastChangeNanos() + getRivalTimeoutNanos();
    return Math.max(dueNanos, Math.max(backoffUntilNanos, rivalNanos));
  }

  private long getRivalTimeoutNanos() {
    return RIVAL_TIMEOUT_NANOS << Math.min(Math.max(preemptionCount - 1, 0), MAX_TIMEOUT_SHIFT);
  }

  private void startBallot(long nowNanos) {
    absentSlots = listAbsentSlots();
    proposer = new Proposer(nowNanos, context.messenger(), view, selfSlot, acceptor, absentSlots);
    confirmationPollCount = 0;
    deadlineNanos = Durations.NEVER;
  }

  private void abandonBallot(long nowNanos) {
    proposer = null;
    backoffUntilNanos =
        nowNanos + getRivalTimeoutNanos() / 2 + context.random().nextLong(getRivalTimeoutNanos());
    deadlineNanos = backoffUntilNanos;
  }

  private void chooseValue(long nowNanos, Proposer ballot) {
    ViewDelta adopted = ballot.getValue();
    if (adopted != null
        && context.config().isAvailable()
        && (!absentSlots.isEmpty() || !Quorums.remainsQuorum(view, adopted.evictedSlots()))) {
      // The sides of a split decide independently, so neither completes the other's proposal.
      ballot.discardValue();
    }
    if (ballot.getValue() == null && !confirmSilence(nowNanos)) {
      return;
    }
    deadlineNanos = Durations.NEVER;
    detector.reassess(nowNanos);
    ViewDelta delta =
        changes.createDelta(nowNanos, detector.listSilentSlots(), detector.countQuietMembers());
    if (!absentSlots.isEmpty()) {
      delta = delta.withNumber(ViewNumbers.jumpForSplit(delta.number(), context.random()));
    }
    boolean isNeeded =
        (changes.isRequested(delta) || stalledAcceptorNanos != Durations.NEVER)
            && !isObsolete(ballot);
    if (ballot.getValue() != null || (isNeeded && delta.number() <= View.MAX_NUMBER)) {
      ballot.propose(nowNanos, delta);
    } else {
      changes.enterView(nowNanos, view);
      abandonBallot(nowNanos);
    }
  }

  /**
   * Polls the silent members again now that a quorum has just answered, in case this node was cut
   * off during their last rounds. Returns whether that is done.
   */
  private boolean confirmSilence(long nowNanos) {
    if (!detector.isEvictionDue()) {
      return true;
    }
    if (confirmationPollCount > 0 && nowNanos < deadlineNanos) {
      return false;
    }
    if (confirmationPollCount == CONFIRMATION_POLL_COUNT) {
      return true;
    }
    confirmationPollCount++;
    detector.repeatPolls(nowNanos);
    deadlineNanos = nowNanos + CONFIRMATION_STEP_NANOS;
    return false;
  }
}
