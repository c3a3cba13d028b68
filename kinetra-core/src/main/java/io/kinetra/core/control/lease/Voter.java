package io.kinetra.core.control.lease;

import io.kinetra.core.control.ControlConfig;
import io.kinetra.core.control.ControlContext;
import io.kinetra.core.control.Durations;
import io.kinetra.core.control.LeaseMessages.Grant;
import io.kinetra.core.control.LeaseMessages.Vote;
import io.kinetra.core.control.Report;
import io.kinetra.core.control.Report.Intent;
import io.kinetra.core.control.Timestamps;
import io.kinetra.core.control.consensus.Acceptor;
import io.kinetra.core.model.View;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;

/**
 * Renews this member's lease. Each cycle it votes at the first rank only; while that relay is
 * silent or has no quorum, it retries at more and more ranks, so all members meet at the best
 * working one.
 */
public final class Voter {
  private static final int MAX_CLOCK_COUNT = 64;
  private static final int STANDBY_RANK_COUNT = 8;
  private static final int LAPSED_RANK_COUNT = 8;
  private static final int LAPSED_RANDOM_PEER_COUNT = 2;

  private final ControlContext context;
  private final ControlConfig config;
  private final int selfSlot;
  private final Lease lease;
  private final RelayRanks ranks;
  private final long renewNanos;
  private final long startNanos;
  private final Int2ObjectOpenHashMap<RelayClock> clocksBySlot = new Int2ObjectOpenHashMap<>(2);
  private View view;
  private Acceptor acceptor;
  private int completedViewNumber;
  private Intent intent = Intent.STAY;
  private long lastNewsNanos;
  private long cycleStartNanos;
  private long nextCycleNanos;
  private long retryDeadlineNanos = Durations.NEVER;
  private long standbyEndNanos;
  private long roundTripNanos;
  private int retryCount;
  private int rankCount = 1;
  private boolean hasOwnVote;

  public Voter(
      long nowNanos,
      ControlContext context,
      View view,
      int selfSlot,
      Acceptor acceptor,
      Lease lease) {
    this.context = context;
    this.config = context.config();
    this.view = view;
    this.selfSlot = selfSlot;
    this.acceptor = acceptor;
    this.lease = lease;
    ranks = new RelayRanks(context, view, selfSlot);
    renewNanos = config.getRenewNanos();
    startNanos = nowNanos;
    lastNewsNanos = nowNanos;
  }

  public void enterView(long nowNanos, View newView, Acceptor newAcceptor) {
    view = newView;
    acceptor = newAcceptor;
    ranks.enterView(newView);
    voteNow(nowNanos);
  }

  public void setCompletedViewNumber(long nowNanos, int viewNumber) {
    if (viewNumber > completedViewNumber) {
      completedViewNumber = viewNumber;
      voteNow(nowNanos);
    }
  }

  public void setIntent(long nowNanos, Intent newIntent) {
    intent = newIntent;
    voteNow(nowNanos);
  }

  public Intent getIntent() {
    return intent;
  }

  public Report getReport() {
    return new Report(completedViewNumber, intent, acceptor.getAcceptedValue() != null);
  }

  public RelayRanks getRanks() {
    return ranks;
  }

  /** Returns the number of ranks at which this member currently votes. */
  public int getRankCount() {
    return rankCount;
  }

  /** Returns whether this member votes at itself, and no better rank is in working order. */
  public boolean isLeader(long nowNanos) {
    return ranks.isSelfWithin(rankCount) && ranks.findLeaderSlot(nowNanos) == selfSlot;
  }

  /** Returns whether this member has voted at itself since the last call. */
  public boolean takeOwnVote() {
    boolean result = hasOwnVote;
    hasOwnVote = false;
    return result;
  }

  /** Handles a grant for the current view. */
  public void handleGrant(long nowNanos, int slot, Grant grant) {
    boolean hadRecentGrant = hasRecentGrant(nowNanos, slot);
    if (grant.echoNanos() >= Timestamps.roundDown(startNanos) && grant.echoNanos() != 0) {
      recordRoundTrip(nowNanos, slot, grant);
    }
    RelayClock clock = clocksBySlot.get(slot);
    if (clock == null || clock.generation() != view.getGeneration(slot)) {
      return;
    }
    long evidenceNanos = Math.min(nowNanos, clock.convertToLocal(grant.evidenceNanos(), config));
    if (grant.isUnilateral()) {
      lease.extend(evidenceNanos);
    } else if (grant.evidenceNanos() != 0) {
      lease.addEvidence(evidenceNanos);
    }
    lease.addSettledViewNumber(Math.min(grant.settledViewNumber(), view.getNumber()));
    boolean hasLiveEvidence =
        grant.evidenceNanos() == 0
            ? nowNanos - lastNewsNanos < 2 * renewNanos || !isOlderThan(nowNanos, 6)
            : grant.relayNanos() - grant.evidenceNanos() < 6 * renewNanos;
    ranks.recordAnswer(nowNanos, slot, hasLiveEvidence);
    if (grant.evidenceNanos() != 0
        && isLagging(grant.relayNanos() - grant.evidenceNanos())
        && slot == ranks.findLeaderSlot(nowNanos)) {
      nextCycleNanos = nowNanos < standbyEndNanos ? nextCycleNanos : nowNanos;
      standbyEndNanos = nowNanos + config.leaseNanos();
    }
    if (!hadRecentGrant && hasRecentGrant(nowNanos, slot)) {
      // The vote that this grant answers did not count, because it lacked the relay's clock.
      sendVote(nowNanos, slot);
    }
  }

  public void poll(long nowNanos) {
    if (nowNanos >= nextCycleNanos) {
      startCycle(nowNanos);
    } else if (nowNanos >= retryDeadlineNanos) {
      // The first retry assumes a lost datagram, and later ones a lost relay.
      rankCount = ++retryCount == 1 ? rankCount : Math.min(rankCount * 2, ranks.size());
      sendVotes(nowNanos);
    }
  }

  public long getNextDeadlineNanos() {
    return Math.min(nextCycleNanos, retryDeadlineNanos);
  }

  private void voteNow(long nowNanos) {
    lastNewsNanos = nowNanos;
    nextCycleNanos = nowNanos;
  }

  private void recordRoundTrip(long nowNanos, int slot, Grant grant) {
    RelayClock previous = clocksBySlot.get(slot);
    if (grant.echoNanos() > nowNanos
        || (previous != null && previous.sentNanos() > grant.echoNanos())) {
      return;
    }
    if (clocksBySlot.size() >= MAX_CLOCK_COUNT) {
      clocksBySlot.clear();
    }
    clocksBySlot.put(
        slot,
        new RelayClock(view.getGeneration(slot), grant.echoNanos(), grant.relayNanos(), nowNanos));
    roundTripNanos = nowNanos - grant.echoNanos();
    if (grant.echoNanos() >= Timestamps.roundDown(cycleStartNanos)) {
      retryDeadlineNanos = Durations.NEVER;
    }
  }

  private void startCycle(long nowNanos) {
    ranks.refresh();
    boolean isUnanswered = retryDeadlineNanos != Durations.NEVER;
    if (!isUnanswered) {
      retryCount = 0;
      rankCount = ranks.countRanksThroughAnswer(cycleStartNanos);
    }
    cycleStartNanos = nowNanos;
    boolean isLapsed = isOlderThan(nowNanos, 8);
    if (isLapsed) {
      rankCount = LAPSED_RANK_COUNT;
    } else if (isOlderThan(nowNanos, 3)) {
      rankCount = Math.max(rankCount + 1, isOlderThan(nowNanos, 5) ? 4 : 2);
    }
    if (lease.hasEvidence()
        && isLagging(nowNanos - lease.getEvidenceNanos())
        && isLeader(nowNanos)) {
      standbyEndNanos = nowNanos + config.leaseNanos();
    }
    rankCount =
        Math.min(
            Math.max(rankCount, nowNanos < standbyEndNanos ? STANDBY_RANK_COUNT : 1), ranks.size());
    sendVotes(nowNanos);
    if (isLapsed) {
      voteAtRandomPeers(nowNanos);
      retryDeadlineNanos = Durations.NEVER;
    }
    nextCycleNanos = nowNanos + chooseCycleNanos(nowNanos, isLapsed);
  }

  /** The jitter spreads the votes that a new view or a split has synchronized. */
  private long chooseCycleNanos(long nowNanos, boolean isLapsed) {
    boolean isAwaitingNews =
        !lease.hasEvidence() || completedViewNumber > lease.getSettledViewNumber();
    if (!isLapsed && isOlderThan(nowNanos, 5)) {
      return subtractJitter(renewNanos / (isOlderThan(nowNanos, 6) ? 4 : 2), 4);
    }
    if (nowNanos - lastNewsNanos < 2 * renewNanos) {
      long maxNanos = isAwaitingNews ? renewNanos / 2 : renewNanos;
      return subtractJitter(maxNanos, 2);
    }
    return isLapsed ? subtractJitter(2 * renewNanos, 4) : subtractJitter(renewNanos, 16);
  }

  private long subtractJitter(long nanos, int divisor) {
    return nanos - context.random().nextLong(nanos / divisor);
  }

  /**
   * Returns whether evidence this old at the leader shows that its quorum needs paused members.
   * Should the leader pause too, another relay could not collect their votes in time, so it gets
   * them now.
   */
  private boolean isLagging(long evidenceAgeNanos) {
    return evidenceAgeNanos > renewNanos * 7 / 5;
  }

  /** Returns whether the latest evidence is older than {@code cycleCount} renewal intervals. */
  private boolean isOlderThan(long nowNanos, int cycleCount) {
    return nowNanos - Math.max(startNanos, lease.getLatestEvidenceNanos())
        > cycleCount * renewNanos;
  }

  private void sendVotes(long nowNanos) {
    for (int rank = 0; rank < Math.min(rankCount, ranks.size()); rank++) {
      sendVote(nowNanos, ranks.getSlot(rank));
    }
    // A leader that hears a quorum needs no answer from another relay.
    boolean isSelfSufficient =
        isLeader(nowNanos)
            && !isOlderThan(nowNanos, 2)
            && (ranks.getSlot(0) == selfSlot || retryCount > 1);
    long timeoutNanos = Math.min(Math.max(renewNanos / 5, 2 * roundTripNanos), renewNanos * 4 / 5);
    retryDeadlineNanos = isSelfSufficient ? Durations.NEVER : nowNanos + timeoutNanos;
  }

  /** After a split, a member of the other side answers with its newer view. */
  private void voteAtRandomPeers(long nowNanos) {
    for (int i = 0; i < LAPSED_RANDOM_PEER_COUNT; i++) {
      int slot = context.random().nextInt(view.getSlotCount());
      if (view.isOccupied(slot)) {
        sendVote(nowNanos, slot);
      }
    }
  }

  private void sendVote(long nowNanos, int slot) {
    if (slot == selfSlot) {
      hasOwnVote = true;
      return;
    }
    RelayClock clock = clocksBySlot.get(slot);
    long vouchedNanos =
        clock == null || clock.generation() != view.getGeneration(slot)
            ? 0
            : clock.convertToRelay(acceptor.getVouchedNanos(nowNanos), config);
    context.send(
        view.getAddress(slot),
        new Vote(
            view.getRef(), nowNanos, vouchedNanos, hasRecentGrant(nowNanos, slot), getReport()));
  }

  private boolean hasRecentGrant(long nowNanos, int slot) {
    RelayClock clock = clocksBySlot.get(slot);
    return clock != null
        && clock.generation() == view.getGeneration(slot)
        && nowNanos - clock.receivedNanos() < 3 * renewNanos;
  }
}
