package io.kinetra.core.control.lifecycle;

import io.kinetra.core.control.ControlContext;
import io.kinetra.core.control.Durations;
import io.kinetra.core.model.Quorums;
import io.kinetra.core.model.View;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;

/**
 * The leader's own evidence for evictions. Every member votes at the leader, so members that fail
 * together go quiet within one renewal interval. The leader then polls each in rounds, directly and
 * through three helpers. Silence is measured in rounds, which a pause of the leader does not
 * advance, and a round counts only if a helper confirmed the previous one, so loss at the leader
 * accuses nobody. When the answering members grow from less than two thirds, by half or by a fifth
 * of the view, the leader may have been cut off, and all counts restart.
 */
final class SilenceDetector {
  private static final long MAX_ROUND_NANOS = 200 * Durations.MILLISECOND;

  private final ControlContext context;
  private final int selfSlot;
  private final PollSender polls;
  private final long startNanos;
  private final long renewNanos;
  private final long roundNanos;
  private final int requiredRoundCount;
  private View view = View.EMPTY;
  private long[] heardNanos = new long[0];

  /** When the polls of each slot begin, unless it is heard first. */
  private long[] quietNanos = new long[0];

  /** Unanswered rounds since the leader was last cut off. */
  private int[] consecutiveRoundCounts = new int[0];

  /**
   * Unanswered rounds in which a quorum answered. They count half, but never restart: in a small
   * cluster, each pause of a member looks like a cut.
   */
  private int[] quorumRoundCounts = new int[0];

  private IntList quietSlots = new IntArrayList();
  private long quorumNanos;
  private int isolatedRoundCount;

  /** The fewest answering members during a recent possible cut, and that minimum's lifetime. */
  private int minAnsweringCount;

  private int minAnsweringRoundCount;
  private boolean isEvictionDue;
  private long nextRoundNanos;

  SilenceDetector(long nowNanos, ControlContext context, View view, int selfSlot) {
    this.context = context;
    this.selfSlot = selfSlot;
    startNanos = nowNanos;
    polls = new PollSender(context);
    renewNanos = context.config().getRenewNanos();
    long timeoutNanos = context.config().evictionTimeoutNanos();
    roundNanos = Math.min(MAX_ROUND_NANOS, timeoutNanos / 4);
    requiredRoundCount = (int) ((timeoutNanos + roundNanos - 1) / roundNanos);
    // A node that takes over has been receiving votes for about one interval.
    installView(view, nowNanos + renewNanos * 3 / 5);
    nextRoundNanos = nowNanos;
  }

  void enterView(long nowNanos, View newView) {
    installView(newView, nowNanos + 3 * renewNanos);
  }

  /** Records that {@code slot} both hears this node and reaches it. */
  void recordContact(long nowNanos, int slot) {
    heardNanos[slot] = nowNanos;
    resetSlot(slot, nowNanos + renewNanos * 8 / 5);
  }

  void recordPollReply(long nowNanos, int slot, int senderSlot) {
    recordContact(nowNanos, slot);
    polls.recordReply(slot, senderSlot);
  }

  /** Returns when the generation in {@code slot} was last in contact, or 0 if it never was. */
  long getHeardNanos(int slot) {
    return heardNanos[slot];
  }

  /** Returns whether a quorum has lately chosen this node as its relay: the pre-vote. */
  boolean hasRecentQuorum(long nowNanos) {
    return quorumNanos > 0 && nowNanos - quorumNanos < 6 * renewNanos;
  }

  /** Returns whether too few members have answered for more than a renewal interval. */
  boolean isIsolated() {
    return isolatedRoundCount * roundNanos > renewNanos;
  }

  /** Returns whether, at the last round, members were silent and no others were about to be. */
  boolean isEvictionDue() {
    return isEvictionDue;
  }

  /** Returns the members to evict now, in ascending order. */
  IntList listSilentSlots() {
    IntList slots = new IntArrayList();
    for (int slot : quietSlots) {
      if (isEvictionDue && countRemainingRounds(slot) <= 0) {
        slots.add(slot);
      }
    }
    return slots;
  }

  /** Takes the answers since the last round into account, just before a proposal. */
  void reassess(long nowNanos) {
    assessAnswers(nowNanos);
    isEvictionDue &= isBatchComplete();
  }

  int countQuietMembers() {
    return quietSlots.size();
  }

  /** Polls the silent members once more, outside the counted rounds. */
  void repeatPolls(long nowNanos) {
    polls.sendWidely(nowNanos, listSilentSlots(), listHelperSlots(nowNanos));
  }

  void poll(long nowNanos) {
    if (nowNanos >= nextRoundNanos) {
      nextRoundNanos = nowNanos + roundNanos;
      runRound(nowNanos);
    }
    polls.poll(nowNanos);
  }

  long getNextDeadlineNanos() {
    return Math.min(nextRoundNanos, polls.getNextDeadlineNanos());
  }

  private void installView(View newView, long firstQuietNanos) {
    int slotCount = newView.getSlotCount();
    heardNanos = Arrays.copyOf(heardNanos, slotCount);
    quietNanos = Arrays.copyOf(quietNanos, slotCount);
    consecutiveRoundCounts = Arrays.copyOf(consecutiveRoundCounts, slotCount);
    quorumRoundCounts = Arrays.copyOf(quorumRoundCounts, slotCount);
    for (int slot = 0; slot < slotCount; slot++) {
      if (newView.getGeneration(slot) != view.getGeneration(slot)) {
        heardNanos[slot] = 0;
        resetSlot(slot, firstQuietNanos);
      }
    }
    view = newView;
    quietSlots.removeIf(slot -> consecutiveRoundCounts[slot] == 0);
    polls.enterView(newView);
    isEvictionDue = false;
  }

  private void resetSlot(int slot, long newQuietNanos) {
    quietNanos[slot] = newQuietNanos;
    consecutiveRoundCounts[slot] = 0;
    quorumRoundCounts[slot] = 0;
  }

  private void runRound(long nowNanos) {
    heardNanos[selfSlot] = nowNanos;
    quorumNanos = Math.max(quorumNanos, Quorums.findQuorumNanos(view, heardNanos));
    minAnsweringRoundCount--;
    boolean isQuorumAnswering = assessAnswers(nowNanos);
    isolatedRoundCount = isQuorumAnswering ? 0 : isolatedRoundCount + 1;
    // A side that cannot evict does not poll; the votes of returning members revive it.
    boolean canEvict =
        hasRecentQuorum(nowNanos)
            || nowNanos - startNanos < 6 * renewNanos
            || context.config().isAvailable();
    boolean isRoundValid = polls.takeHelperAnswer() || needsNoHelper();
    for (int slot : quietSlots) {
      if (!canEvict) {
        resetSlot(slot, quietNanos[slot]);
      } else if (isRoundValid || consecutiveRoundCounts[slot] == 0) {
        consecutiveRoundCounts[slot]++;
        quorumRoundCounts[slot] += isQuorumAnswering ? 1 : 0;
      }
    }
    isEvictionDue = isBatchComplete();
    if (canEvict && !quietSlots.isEmpty()) {
      polls.send(nowNanos, quietSlots, listHelperSlots(nowNanos));
    }
  }

  /** Returns whether nobody else answers, and this node may decide alone. */
  private boolean needsNoHelper() {
    return quietSlots.size() == view.getMemberCount() - 1
        && (context.config().isAvailable() || Quorums.remainsQuorum(view, quietSlots));
  }

  /** Lists the quiet members, detects the end of a cut, and returns whether a quorum answers. */
  private boolean assessAnswers(long nowNanos) {
    quietSlots = new IntArrayList();
    for (int slot = 0; slot < view.getSlotCount(); slot++) {
      if (nowNanos >= quietNanos[slot] && slot != selfSlot && view.isOccupied(slot)) {
        quietSlots.add(slot);
      }
    }
    int answeringCount = view.getMemberCount() - quietSlots.size();
    boolean hasGrown =
        answeringCount * 2 >= minAnsweringCount * 3
            || (answeringCount - minAnsweringCount) * 5 > view.getMemberCount();
    if (minAnsweringRoundCount > 0 && hasGrown) {
      Arrays.fill(consecutiveRoundCounts, 0);
      minAnsweringRoundCount = 0;
    }
    boolean isQuorum = Quorums.remainsQuorum(view, quietSlots);
    // Replies that waited in a paused node's buffer can make a minority look like a narrow quorum.
    if (!isQuorum || answeringCount * 3 < view.getMemberCount() * 2) {
      minAnsweringCount =
          minAnsweringRoundCount > 0 ? Math.min(minAnsweringCount, answeringCount) : answeringCount;
      minAnsweringRoundCount = requiredRoundCount;
    }
    return isQuorum;
  }

  /**
   * Holds an eviction back while other members are within one renewal interval of theirs, so that a
   * split leaves in one view. A paused member answers before it comes that close. The delay is at
   * most one more timeout.
   */
  private boolean isBatchComplete() {
    int minRemainingCount = Integer.MAX_VALUE;
    boolean hasImminentSlot = false;
    for (int slot : quietSlots) {
      int remainingCount = countRemainingRounds(slot);
      minRemainingCount = Math.min(minRemainingCount, remainingCount);
      hasImminentSlot |= remainingCount > 0 && (remainingCount - 1) * roundNanos < renewNanos;
    }
    return minRemainingCount <= (hasImminentSlot ? -requiredRoundCount : 0);
  }

  private int countRemainingRounds(int slot) {
    return Math.min(
        requiredRoundCount - consecutiveRoundCounts[slot],
        2 * requiredRoundCount - quorumRoundCounts[slot]);
  }

  private IntList listHelperSlots(long nowNanos) {
    IntList slots = new IntArrayList();
    for (int slot = 0; slot < view.getSlotCount(); slot++) {
      if (slot != selfSlot && heardNanos[slot] > 0 && nowNanos < quietNanos[slot]) {
        slots.add(slot);
      }
    }
    return slots;
  }
}
