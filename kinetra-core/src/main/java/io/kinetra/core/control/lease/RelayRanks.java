package io.kinetra.core.control.lease;

import io.kinetra.core.control.ControlContext;
import io.kinetra.core.control.Durations;
import io.kinetra.core.control.membership.Membership;
import io.kinetra.core.model.Ranking;
import io.kinetra.core.model.View;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.ints.IntSets;
import java.util.Arrays;

/** The best ranked members that this node has not marked dead, and when each last answered. */
public final class RelayRanks {
  private final Membership membership;
  private final int selfSlot;
  private final long answerTimeoutNanos;
  private View view;
  private int[] slots = new int[0];
  private long[] answerNanos = new long[0];

  /** The last answers that showed a quorum behind the relay. */
  private long[] liveAnswerNanos = new long[0];

  private IntSet rankedDeadSlots = IntSets.EMPTY_SET;

  RelayRanks(ControlContext context, View view, int selfSlot) {
    this.membership = context.membership();
    this.selfSlot = selfSlot;
    this.view = view;
    answerTimeoutNanos = context.config().getRenewNanos() * 9 / 5;
    rank();
  }

  public int size() {
    return slots.length;
  }

  public int getSlot(int rank) {
    return slots[rank];
  }

  /** Returns the best rank that is this node or has lately answered with a quorum behind it. */
  public int findLeaderSlot(long nowNanos) {
    for (int rank = 0; rank < slots.length; rank++) {
      if (slots[rank] == selfSlot || nowNanos - liveAnswerNanos[rank] < answerTimeoutNanos) {
        return slots[rank];
      }
    }
    return slots[0];
  }

  void enterView(View newView) {
    view = newView;
    rank();
  }

  /** Ranks again if members were marked dead or have refuted that. */
  @SuppressWarnings("ReferenceEquality") // The instance is replaced exactly when it changes.
  void refresh() {
    if (membership.getDeadSlots() != rankedDeadSlots) {
      rank();
    }
  }

  boolean isSelfWithin(int rankCount) {
    int rank = findRank(slots, selfSlot);
    return rank >= 0 && rank < rankCount;
  }

  void recordAnswer(long nowNanos, int slot, boolean hasLiveEvidence) {
    int rank = findRank(slots, slot);
    if (rank >= 0) {
      answerNanos[rank] = nowNanos;
      liveAnswerNanos[rank] = hasLiveEvidence ? nowNanos : Durations.DISTANT_PAST;
    }
  }

  /** Returns the number of ranks up to the best that is this node or answered since a time. */
  int countRanksThroughAnswer(long sinceNanos) {
    for (int rank = 0; rank < slots.length; rank++) {
      if (slots[rank] == selfSlot || answerNanos[rank] >= sinceNanos) {
        return rank + 1;
      }
    }
    return 1;
  }

  private void rank() {
    int[] previousSlots = slots;
    slots = Ranking.rankSlots(view, this::isEligible);
    answerNanos = reorder(previousSlots, answerNanos);
    liveAnswerNanos = reorder(previousSlots, liveAnswerNanos);
    rankedDeadSlots = membership.getDeadSlots();
  }

  private long[] reorder(int[] previousSlots, long[] previousNanos) {
    long[] nanos = new long[slots.length];
    Arrays.setAll(
        nanos,
        rank -> {
          int previousRank = findRank(previousSlots, slots[rank]);
          return previousRank < 0 ? Durations.DISTANT_PAST : previousNanos[previousRank];
        });
    return nanos;
  }

  private boolean isEligible(int slot) {
    return slot == selfSlot || !membership.getDeadSlots().contains(slot);
  }

  private static int findRank(int[] rankedSlots, int slot) {
    return IntArrayList.wrap(rankedSlots).indexOf(slot);
  }
}
