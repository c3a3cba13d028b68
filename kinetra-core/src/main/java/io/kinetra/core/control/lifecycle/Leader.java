package io.kinetra.core.control.lifecycle;

import io.kinetra.core.config.Timeouts;
import io.kinetra.core.control.ControlContext;
import io.kinetra.core.control.Durations;
import io.kinetra.core.control.OwnershipPolicy;
import io.kinetra.core.control.consensus.Acceptor;
import io.kinetra.core.control.consensus.Proposer;
import io.kinetra.core.control.lease.LeaseManager;
import io.kinetra.core.control.lease.SilenceDetector;
import io.kinetra.core.model.View;
import io.kinetra.core.model.ViewDelta;
import io.kinetra.core.model.ViewHistory;
import io.kinetra.core.model.ViewNumbers;
import io.kinetra.core.wire.JoinMessages.JoinRequest;
import io.kinetra.core.wire.Report;
import io.kinetra.core.wire.ViewRequest;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongRBTreeMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import org.jspecify.annotations.Nullable;

/**
 * Decides when to propose the next view, and what. The role falls to the lease issuer that the
 * members follow.
 */
final class Leader implements LeaseManager.ReportListener {
  /** How long another proposer's ballot may show no progress before this one competes. */
  private static final long RIVAL_TIMEOUT_NANOS = 400 * Durations.MILLISECOND;

  /**
   * Repeated preemptions double that timeout this often, until it exceeds a ballot's round trips.
   */
  private static final int MAX_TIMEOUT_SHIFT = 3;

  /** How long a view may take to settle before changes that can wait follow it anyway. */
  private static final long SETTLE_TIMEOUT_NANOS = 4 * Durations.SECOND;

  /** The same once its parent has settled, so that settling lags by at most one view. */
  private static final long PARENT_SETTLED_TIMEOUT_NANOS = 500 * Durations.MILLISECOND;

  /** Three attempts of a broadcast. */
  private static final long EXTRA_ACCEPTS_TIMEOUT_NANOS = 150 * Durations.MILLISECOND;

  /** How long a ballot's wait for disks may delay other changes. */
  private static final long SYNC_TIMEOUT_NANOS = Durations.SECOND;

  /** What a starting member's data port test and its eviction take beyond two eviction timeouts. */
  private static final long DEFERRAL_MARGIN_NANOS = 4 * Durations.SECOND;

  /** How long no member may have reported a slow path before the short timeouts return. */
  private static final long SLOW_PATH_TIMEOUT_NANOS = 10 * Durations.SECOND;

  private final ControlContext context;
  private final ViewHistory history;
  private final int selfSlot;
  private final OwnershipPolicy policy;
  private final LeaseManager leases;
  private final SilenceDetector detector;
  private final ChangeQueue changes;
  private final DuplicateDiskCheck duplicateDisks;

  /**
   * For each vacant slot whose member was evicted for an impairment while this member led, the end
   * of its readmission's deferral, or {@code NEVER} before that begins.
   */
  private final Int2LongMap deferralEndNanosBySlot = new Int2LongRBTreeMap();

  private View view;
  private Acceptor acceptor;
  private boolean canSettle = true;
  private @Nullable Proposer proposer;
  private IntList absentSlots = new IntArrayList();
  private long stalledAcceptorNanos = Durations.NEVER;

  /** Under {@code available}, until when an eviction that is due waits for a quorum. */
  private long quorumDeadlineNanos = Durations.NEVER;

  /** Until when a view keeps the timeouts for slow paths. */
  private long slowPathEndNanos;

  private long proposalNanos;
  private long syncDeadlineNanos;
  private long backoffUntilNanos;
  private int preemptionCount;

  private long deadlineNanos = Durations.NEVER;

  Leader(
      long nowNanos,
      ControlContext context,
      ViewHistory history,
      int selfSlot,
      Acceptor acceptor,
      LeaseManager leases,
      SilenceDetector detector) {
    this.context = context;
    this.history = history;
    view = history.getView();
    this.selfSlot = selfSlot;
    this.acceptor = acceptor;
    this.leases = leases;
    this.detector = detector;
    slowPathEndNanos = nowNanos + context.config().getLeaderTimeoutNanos();
    policy = context.config().policy();
    changes = new ChangeQueue(context.config().getKeys(), view, selfSlot);
    duplicateDisks = new DuplicateDiskCheck(detector);
  }

  void enterView(long nowNanos, View newView, Acceptor newAcceptor) {

    view = newView;
    deferralEndNanosBySlot.keySet().removeIf(newView::isOccupied);
    acceptor = newAcceptor;
    canSettle = true;
    proposer = null;
    absentSlots = IntList.of();
    stalledAcceptorNanos = Durations.NEVER;
    backoffUntilNanos = 0;
    preemptionCount = 0;

    changes.enterView(nowNanos, newView);
  }

  @Nullable Proposer getProposer() {
    return proposer;
  }

  @Override
  public void handleReport(long nowNanos, int slot, Report report) {
    changes.addIntent(nowNanos, slot, report.intent());
    changes.addShardRequest(nowNanos, slot, report.shardStep());
    if (report.evidence().hasSlowPath()
        && view.getPauseSetting().getEffectivePauseNanos() < Timeouts.DEFAULT_MAX_PAUSE_NANOS) {
      slowPathEndNanos = nowNanos + SLOW_PATH_TIMEOUT_NANOS;
      changes.addSlowPaths(nowNanos, /* hasSlowPaths= */ true);
    } else if (slot == selfSlot && mayShortenTimeouts(nowNanos)) {
      changes.addSlowPaths(nowNanos, /* hasSlowPaths= */ false);
    }
    if (report.hasAccepted()) {
      stalledAcceptorNanos = Math.min(stalledAcceptorNanos, nowNanos);
    }
  }

  /** Other timeouts would restart the count of an eviction that is under way. */
  private boolean mayShortenTimeouts(long nowNanos) {
    if (!view.getPauseSetting().hasSlowPaths() || nowNanos < slowPathEndNanos) {
      return false;
    }
    slowPathEndNanos = nowNanos + context.config().getRenewNanos();
    return detector.listOverdueSlots(nowNanos).isEmpty();
  }

  void handleJoinRequest(long nowNanos, JoinRequest request, boolean hasClusterFormed) {
    // In a crash loop, each view would otherwise contain a process that is too late to complete it.
    int lastSlot = view.findLastSlot(request.address());
    // A process with a higher number has not crashed, but has been on another side since.
    if (lastSlot >= 0
        && request.floorViewNumber() <= view.getNumber()
        && view.getLastGeneration(lastSlot) > getSettledAdmissionNumber()) {
      return;
    }
    if (duplicateDisks.mustDefer(nowNanos, view, request)
        || mustDeferReadmission(nowNanos, lastSlot, request)) {
      return;
    }
    changes.addJoin(nowNanos, request, hasClusterFormed);

    // A view cannot settle without the report of a member that has restarted since.
    int slot = view.findSlot(request.address());
    canSettle &= slot < 0 || leases.hasCompletedView(slot);
  }

  /**
   * Returns the view up to which admissions count as settled. A leader that has joined during a
   * series of crashes knows of no settled view, and would readmit nobody.
   */
  private int getSettledAdmissionNumber() {
    int settledViewNumber = leases.getLease().getSettledViewNumber();
    return settledViewNumber == 0 ? view.getGeneration(selfSlot) - 1 : settledViewNumber;
  }

  /**
   * Returns whether the impaired former member of {@code slot} must wait for the starting members.
   * The wait has a timeout, because an overloaded member can be starting indefinitely.
   */
  private boolean mustDeferReadmission(long nowNanos, int slot, JoinRequest request) {
    if (!deferralEndNanosBySlot.containsKey(slot) || !changes.endsSlowStarts(request)) {
      return false;
    }
    long timeoutNanos =
        2 * context.config().getTimeouts().getSlowEvictionNanos() + DEFERRAL_MARGIN_NANOS;
    return nowNanos < deferralEndNanosBySlot.mergeLong(slot, nowNanos + timeoutNanos, Math::min);
  }

  void handleViewRequest(long nowNanos, ViewRequest request) {
    if (!context.storeIds().isOtherStore(request.storeId())
        && !context.storeIds().isOtherStore(request.storeEpoch().storeId())) {
      changes.addViewRequest(nowNanos, request);
      changes.addMaxPause(nowNanos, request.maxPauseNanos());
    }
  }

  void requestInitialMaxPause(long nowNanos, long maxPauseNanos) {
    changes.addMaxPause(nowNanos, maxPauseNanos);
  }

  /** Advances the ballot, and returns its value once that is decided. */
  @Nullable ViewDelta poll(long nowNanos, int settledViewNumber) {

    quorumDeadlineNanos =
        policy.hasOneHistory() || detector.listSilentSlots().isEmpty()
            ? Durations.NEVER
            : Math.min(quorumDeadlineNanos, nowNanos + context.config().getMaxRoundTripNanos());
    if (proposer != null && isObsolete(nowNanos, proposer)) {
      preemptionCount += proposer.getState() == Proposer.State.PREEMPTED ? 1 : 0;
      abandonBallot(nowNanos);
    }
    if (proposer != null && nowNanos >= syncDeadlineNanos) {
      handleSyncTimeout(nowNanos, proposer);
    }
    if (proposer == null) {
      deadlineNanos = getBallotDueNanos(nowNanos, settledViewNumber);
      if (nowNanos >= deadlineNanos) {
        startBallot(nowNanos);
      }
    }
    if (proposer != null && proposer.getState() == Proposer.State.PREPARED) {
      deadlineNanos = getChangeDueNanos(nowNanos, settledViewNumber);
      if (nowNanos >= deadlineNanos || proposer.getValue() != null || !isEvictionNear()) {
        chooseValue(nowNanos, proposer);
      }
    }
    if (proposer == null) {
      return null;
    }
    proposer.poll(nowNanos);
    ViewDelta decided =
        proposer.getState() == Proposer.State.DECIDED ? takeDecision(nowNanos, proposer) : null;
    if (decided != null) {
      for (int slot : decided.evictedSlots()) {
        if (detector.isImpaired(slot)) {
          deferralEndNanosBySlot.put(slot, Durations.NEVER);
        }
      }
    }
    return decided;
  }

  /**
   * Returns whether every member answers, and yet their disks cannot take over the vote of this
   * last host. It then stays in the view when it exits, and its next process recovers the cluster.
   */
  boolean hasOwnRemovalFailed(long nowNanos) {
    return proposer != null
        && proposer.isSyncingOwnRemoval()
        && nowNanos - proposalNanos > context.config().evictionTimeoutNanos() + SYNC_TIMEOUT_NANOS
        && detector.listOverdueSlots(nowNanos).isEmpty();
  }

  /** Returns why {@code delta}, which this leader has decided, evicts {@code slot}. */
  String explainEviction(long nowNanos, int slot, ViewDelta delta) {
    if (delta.endedSlots().contains(slot)) {
      return "its process has ended";
    }
    if (delta.admissions().stream().anyMatch(admission -> admission.slot() == slot)) {
      return "another process has started at its address";
    }
    return delta.admissions().stream()
            .anyMatch(admission -> admission.memberId() == view.getMemberId(slot))
        ? "another process has started with its data directory"
        : detector.explainSilence(nowNanos, slot);
  }

  /**
   * Lets the changes that admit no other disk proceed without the disks. Under {@code available}
   * all do, because a recovery need not know every member there.
   */
  private void handleSyncTimeout(long nowNanos, Proposer ballot) {
    syncDeadlineNanos = nowNanos + SYNC_TIMEOUT_NANOS;
    ballot.skipNumberSync();
    if (!policy.hasOneHistory()) {
      ballot.skipAdmissionSync(nowNanos);
    }
    if (ballot.getState() == Proposer.State.SYNCING) {
      changes.deferNewDisks();
      if (changes.isRequested(createDelta(nowNanos)) || stalledAcceptorNanos != Durations.NEVER) {
        abandonBallot(nowNanos);
      }
    }
  }

  private ViewDelta createDelta(long nowNanos) {
    return changes.createDelta(
        nowNanos,
        detector.listSilentSlots(),
        leases.getEndedMembers().listSlots(),
        detector.listOverdueSlots(nowNanos));
  }

  /** Holds a decision back for a moment while more accepts can bring its fence forward. */
  private @Nullable ViewDelta takeDecision(long nowNanos, Proposer ballot) {
    ViewDelta value = ballot.getValue();
    deadlineNanos =
        Math.min(
            deadlineNanos,
            nowNanos + context.config().getTimeouts().shortenRetry(EXTRA_ACCEPTS_TIMEOUT_NANOS));
    return value != null
            && nowNanos < deadlineNanos
            && leases.needsAccepts(nowNanos, value.evictedSlots())
        ? null
        : value;
  }

  long getNextDeadlineNanos() {
    long ballotNanos = proposer == null ? Durations.NEVER : proposer.getNextDeadlineNanos();
    return Math.min(deadlineNanos, ballotNanos);
  }

  /** A ballot of a side without a quorum must be replaced when that side changes. */
  private boolean isObsolete(long nowNanos, Proposer ballot) {
    return switch (ballot.getState()) {
      case PREEMPTED -> true;
      case DECIDED -> false;
      default -> !absentSlots.equals(listAbsentSlots(nowNanos));
    };
  }

  /**
   * Returns the silent members if a majority of the others decides without them. A side also does
   * so if the others are a quorum only with members that answer late or rarely.
   */
  private IntList listAbsentSlots(long nowNanos) {
    IntList silentSlots = detector.listSilentSlots();
    boolean needsQuorum =
        policy.hasOneHistory()
            || (absentSlots.isEmpty()
                && nowNanos < quorumDeadlineNanos
                && !policy.isFork(view, silentSlots));
    return needsQuorum ? IntList.of() : silentSlots;
  }

  private long getBallotDueNanos(long nowNanos, int settledViewNumber) {
    if (!leases.hasQuorum(nowNanos) && listAbsentSlots(nowNanos).isEmpty()) {
      return Durations.NEVER;
    }
    long dueNanos = isEvictionNear() ? nowNanos : getChangeDueNanos(nowNanos, settledViewNumber);
    boolean hasRivalEnded = leases.getEndedMembers().contains(acceptor.getPromisedSlot());
    long rivalNanos = acceptor.getLastChangeNanos() + (hasRivalEnded ? 0 : getRivalTimeoutNanos());
    return Math.max(dueNanos, Math.max(backoffUntilNanos, rivalNanos));
  }

  /** A ballot's first phase then overlaps the last rounds, which matters if acceptors pause. */
  private boolean isEvictionNear() {
    IntList slots = detector.getLongMissingSlots();
    return !slots.isEmpty() && !policy.isFork(view, slots);
  }

  private long getChangeDueNanos(long nowNanos, int settledViewNumber) {
    long settledNanos = leases.getViewStartNanos();
    if (canSettle && settledViewNumber < view.getNumber()) {
      settledNanos +=
          settledViewNumber < leases.getParentViewNumber()
              ? SETTLE_TIMEOUT_NANOS
              : PARENT_SETTLED_TIMEOUT_NANOS;
    }
    long dueNanos =
        detector.listSilentSlots().isEmpty() && leases.getEndedMembers().listSlots().isEmpty()
            ? Math.max(changes.getDueNanos(), settledNanos)
            : nowNanos;
    // A member that has accepted no longer vouches, so an unfinished round must be completed.
    return Math.min(dueNanos, stalledAcceptorNanos);
  }

  private long getRivalTimeoutNanos() {
    return context.config().getTimeouts().shortenRetry(RIVAL_TIMEOUT_NANOS)
        << Math.min(Math.max(preemptionCount - 1, 0), MAX_TIMEOUT_SHIFT);
  }

  private void startBallot(long nowNanos) {
    if (nowNanos - acceptor.getLastChangeNanos() > 2 * getRivalTimeoutNanos()) {
      // The rivals have given up, although the promises that they left can still preempt a ballot.
      preemptionCount = 0;
    }

    absentSlots = listAbsentSlots(nowNanos);
    leases.startBallot();
    proposer = new Proposer(nowNanos, context.messenger(), view, selfSlot, acceptor, absentSlots);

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
    // The sides of a split decide independently, so neither completes the other's proposal.
    if (adopted != null
        && (policy.isFork(view, absentSlots) || policy.isFork(view, adopted.evictedSlots()))) {
      ballot.discardValue();
    }
    deadlineNanos = Durations.NEVER;

    ViewDelta delta = createDelta(nowNanos);
    // Another side may number its views from the same floor: a joiner's, a store's or a command's.
    boolean followsOtherSide =
        !policy.hasOneHistory()
            && !delta.admissions().isEmpty()
            && (delta.number() > view.getNumber() + 1 || history.hasSkippedSinceAdmission());
    if (!absentSlots.isEmpty() || followsOtherSide) {
      delta = delta.withNumber(ViewNumbers.jumpForSplit(delta.number(), context.random()));
    }
    boolean isNeeded =
        (changes.isRequested(delta) || stalledAcceptorNanos != Durations.NEVER)
            && !isObsolete(nowNanos, ballot);
    if (ballot.getValue() != null || (isNeeded && delta.number() <= View.MAX_NUMBER)) {
      proposalNanos = nowNanos;
      syncDeadlineNanos = nowNanos + SYNC_TIMEOUT_NANOS;
      ballot.propose(nowNanos, delta);
    } else {
      changes.enterView(nowNanos, view);
      abandonBallot(nowNanos);
    }
  }
}
