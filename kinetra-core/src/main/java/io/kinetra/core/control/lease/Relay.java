package io.kinetra.core.control.lease;

import io.kinetra.core.control.Broadcast;
import io.kinetra.core.control.ControlContext;
import io.kinetra.core.control.Durations;
import io.kinetra.core.control.LeaseMessages.Grant;
import io.kinetra.core.control.LeaseMessages.Vote;
import io.kinetra.core.control.consensus.Acceptor;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.Quorums;
import io.kinetra.core.model.View;
import it.unimi.dsi.fastutil.objects.ObjectArrayList;
import it.unimi.dsi.fastutil.objects.ObjectList;
import java.util.Arrays;

/**
 * Tallies the votes of one view, and answers each with the best evidence that this node has. Any
 * member becomes a relay by receiving a vote; one that gets too few passes on its own lease.
 */
public final class Relay {
  private static final int NO_REPORT = -1;

  private final ControlContext context;
  private final View view;
  private final int selfSlot;
  private final Acceptor acceptor;
  private final Lease lease;
  private final Broadcast news;
  private final long renewNanos;
  private final long[] vouchedNanos;
  private final int[] completedViewNumbers;
  private int voterCount = 1;
  private long lastTallyNanos = Durations.DISTANT_PAST;
  private long unilateralNanos = Durations.DISTANT_PAST;
  private boolean hasUntalliedVotes;
  private int minCompletedViewNumber = NO_REPORT;
  private int membersAtMinimumCount;

  public Relay(ControlContext context, View view, int selfSlot, Acceptor acceptor, Lease lease) {
    this.context = context;
    this.view = view;
    this.selfSlot = selfSlot;
    this.acceptor = acceptor;
    this.lease = lease;
    news = new Broadcast(context.messenger());
    renewNanos = context.config().getRenewNanos();
    vouchedNanos = new long[view.getSlotCount()];
    completedViewNumbers = new int[view.getSlotCount()];
    Arrays.fill(completedViewNumbers, NO_REPORT);
    membersAtMinimumCount = view.getMemberCount();
  }

  public void handleVote(long nowNanos, int slot, Vote vote) {
    long vouched = Math.min(vote.vouchedNanos(), nowNanos);
    if (vouched > vouchedNanos[slot]) {
      voterCount += vouchedNanos[slot] == 0 ? 1 : 0;
      vouchedNanos[slot] = vouched;
      hasUntalliedVotes = true;
    }
    if (nowNanos >= getTallyDeadlineNanos()) {
      tally(nowNanos);
    }
    addCompletion(nowNanos, slot, vote.report().completedViewNumber());
    context.send(view.getAddress(slot), createGrant(nowNanos, vote.sentNanos()));
  }

  /** Records that {@code slot} reported, in this view, that it completed {@code viewNumber}. */
  public void addCompletion(long nowNanos, int slot, int viewNumber) {
    int previous = completedViewNumbers[slot];
    if (viewNumber <= previous || viewNumber > view.getNumber()) {
      return;
    }
    completedViewNumbers[slot] = viewNumber;
    if (previous == minCompletedViewNumber && --membersAtMinimumCount == 0) {
      recomputeMinimum();
      if (minCompletedViewNumber > lease.getSettledViewNumber()) {
        lease.addSettledViewNumber(minCompletedViewNumber);
        announce(nowNanos);
      }
    }
  }

  /** Counts this node's own vote, which is all that a quorum of one needs. */
  public void addOwnVote(long nowNanos, int completedViewNumber) {
    addCompletion(nowNanos, selfSlot, completedViewNumber);
    hasUntalliedVotes = true;
  }

  /** Grants leases without a quorum, which only the {@code available} policy does. */
  public void vouchAlone(long nowNanos) {
    unilateralNanos = nowNanos;
    lease.extend(nowNanos);
  }

  public void poll(long nowNanos) {
    if (nowNanos >= getTallyDeadlineNanos()) {
      tally(nowNanos);
    }
    news.poll(nowNanos);
  }

  public long getNextDeadlineNanos() {
    return Math.min(getTallyDeadlineNanos(), news.getNextDeadlineNanos());
  }

  /** A tally sorts all votes, so it runs five times per renewal once the view has a lease. */
  private long getTallyDeadlineNanos() {
    if (!hasUntalliedVotes || voterCount * 2 < view.getMemberCount()) {
      return Durations.NEVER;
    }
    return lastTallyNanos + (lease.hasEvidence() ? renewNanos / 5 : Durations.MILLISECOND);
  }

  private void tally(long nowNanos) {
    lastTallyNanos = nowNanos;
    hasUntalliedVotes = false;
    vouchedNanos[selfSlot] = acceptor.getVouchedNanos(nowNanos);
    long quorumNanos = Quorums.findQuorumNanos(view, vouchedNanos);
    if (quorumNanos > 0) {
      boolean endsStall = quorumNanos - lease.getEvidenceNanos() > 2 * renewNanos;
      lease.addEvidence(quorumNanos);
      if (endsStall) {
        announce(nowNanos);
      }
    }
  }

  private void recomputeMinimum() {
    minCompletedViewNumber = Integer.MAX_VALUE;
    for (int slot = 0; slot < view.getSlotCount(); slot++) {
      int viewNumber = completedViewNumbers[slot];
      if (view.isOccupied(slot) && viewNumber <= minCompletedViewNumber) {
        membersAtMinimumCount = viewNumber < minCompletedViewNumber ? 1 : membersAtMinimumCount + 1;
        minCompletedViewNumber = viewNumber;
      }
    }
  }

  /** Sends the voters news that should not wait for their next vote. */
  private void announce(long nowNanos) {
    ObjectList<NodeAddress> addresses = new ObjectArrayList<>();
    for (int slot = 0; slot < view.getSlotCount(); slot++) {
      if (slot != selfSlot && completedViewNumbers[slot] != NO_REPORT) {
        addresses.add(view.getAddress(slot));
      }
    }
    news.start(createGrant(nowNanos, 0), addresses, 1);
  }

  private Grant createGrant(long nowNanos, long echoNanos) {
    boolean isUnilateral = unilateralNanos - lease.getEvidenceNanos() > 2 * renewNanos;
    return new Grant(
        view.getRef(),
        echoNanos,
        nowNanos,
        isUnilateral ? unilateralNanos : lease.getEvidenceNanos(),
        isUnilateral,
        lease.getSettledViewNumber());
  }
}
