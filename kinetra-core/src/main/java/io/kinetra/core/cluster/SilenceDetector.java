package io.kinetra.core.cluster;

import io.kinetra.core.control.Broadcast;
import io.kinetra.core.control.ControlContext;
import io.kinetra.core.control.Durations;
import io.kinetra.core.control.LeaseMessages.Poll;
import io.kinetra.core.control.LeaseMessages.PollRequest;
import io.kinetra.core.view.Quorums;
import io.kinetra.core.view.View;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;

/**
 * The leader's own evidence for evictions. Every member votes at the leader, so members that fail
 * together go quiet within one renewal interval. The leader then polls each in rounds, directly and
 * through three helpers. Silence is measured in rounds, which a pause of the leader does not
 * advance, and only while the leader keeps hearing a quorum, so its own isolation accuses nobody.
 */
final class SilenceDetector {
  private static final int HELPER_COUNT = 3;
  private static final int MAX_SLOTS_PER_REQUEST = 64;
  private static final long MAX_ROUND_NANOS = 200 * Durations.MILLISECOND;

  private final ControlContext context;
  private final int selfSlot;
  private final Broadcast directPolls;
  private final long renewNanos;
  private final long roundNanos;
  private final int requiredRoundCount;
  private View view = View.EMPTY;
  private long[] heardNanos = new long[0];

  /** When the polls of each slot begin, unless it is heard first. */
  private long[] quietNanos = new long[0];

  /** Unanswered rounds since the leader last lacked a quorum. */
  private int[] consecutiveRoundCounts = new int[0];

  /** All unanswered rounds. They count half, so that an intermittent quorum also evicts. */
  private int[] totalRoundCounts = new int[0];

  private IntList quietSlots = new IntArrayList();
  private long quorumNanos;
  private long quorumAdvanceNanos = Durations.DISTANT_PAST;
  private int stalledRoundCount;
  private boolean isEvictionDue;
  private long nextRoundNanos;

  SilenceDetector(long nowNanos, ControlContext context, View view, int selfSlot) {
    this.context = context;
    this.selfSlot = selfSlot;
    directPolls = new Broadcast(context.messenger());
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

  /** Returns whether a quorum has lately chosen this node as its relay: the pre-vote. */
  boolean hasRecentQuorum(long nowNanos) {
    return quorumNanos > 0 && nowNanos - quorumNanos < 6 * renewNanos;
  }

  /** Returns whether this node has run for three renewal intervals without hearing a quorum. */
  boolean isIsolated() {
    return stalledRoundCount * roundNanos >= renewNanos * 3 / 2;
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

  int countQuietMembers() {
    return quietSlots.size();
  }

  /** Polls the silent members once more, outside the counted rounds. */
  void repeatPolls(long nowNanos) {
    sendPolls(nowNanos, listSilentSlots());
  }

  void poll(long nowNanos) {
    if (nowNanos >= nextRoundNanos) {
      nextRoundNanos = nowNanos + roundNanos;
      runRound(nowNanos);
    }
    directPolls.poll(nowNanos);
  }

  long getNextDeadlineNanos() {
    return Math.min(nextRoundNanos, directPolls.getNextDeadlineNanos());
  }

  private void installView(View newView, long firstQuietNanos) {
    int slotCount = newView.getSlotCount();
    heardNanos = Arrays.copyOf(heardNanos, slotCount);
    quietNanos = Arrays.copyOf(quietNanos, slotCount);
    consecutiveRoundCounts = Arrays.copyOf(consecutiveRoundCounts, slotCount);
    totalRoundCounts = Arrays.copyOf(totalRoundCounts, slotCount);
    for (int slot = 0; slot < slotCount; slot++) {
      if (newView.getGeneration(slot) != view.getGeneration(slot)) {
        heardNanos[slot] = 0;
        resetSlot(slot, firstQuietNanos);
      }
    }
    view = newView;
    quietSlots.removeIf(slot -> totalRoundCounts[slot] == 0);
    isEvictionDue = false;
  }

  private void resetSlot(int slot, long newQuietNanos) {
    quietNanos[slot] = newQuietNanos;
    consecutiveRoundCounts[slot] = 0;
    totalRoundCounts[slot] = 0;
  }

  private void runRound(long nowNanos) {
    boolean wasIsolated = isIsolated();
    boolean hasQuorum = updateQuorum(nowNanos);
    if (!hasQuorum) {
      Arrays.fill(consecutiveRoundCounts, 0);
    } else if (wasIsolated && context.config().isAvailable()) {
      // Rounds that were counted without a quorum must not evict anyone from a side that has one.
      Arrays.fill(totalRoundCounts, 0);
    }
    quietSlots = new IntArrayList();
    for (int slot = 0; slot < view.getSlotCount(); slot++) {
      if (nowNanos >= quietNanos[slot] && slot != selfSlot && view.isOccupied(slot)) {
        quietSlots.add(slot);
      }
    }
    isEvictionDue = false;
    if (hasQuorum || context.config().isAvailable()) {
      for (int slot : quietSlots) {
        consecutiveRoundCounts[slot] += hasQuorum ? 1 : 0;
        totalRoundCounts[slot]++;
      }
      isEvictionDue = isBatchComplete();
      sendPolls(nowNanos, quietSlots);
    }
  }

  /** Returns whether the time since which a quorum has been heard is still advancing. */
  private boolean updateQuorum(long nowNanos) {
    heardNanos[selfSlot] = nowNanos;
    long latestNanos = Quorums.findQuorumNanos(view, heardNanos);
    if (latestNanos > quorumNanos) {
      quorumNanos = latestNanos;
      quorumAdvanceNanos = nowNanos;
    }
    boolean hasQuorum = nowNanos - quorumAdvanceNanos < renewNanos * 3 / 2;
    stalledRoundCount = hasQuorum ? 0 : stalledRoundCount + 1;
    return hasQuorum;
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
        2 * requiredRoundCount - totalRoundCounts[slot]);
  }

  private void sendPolls(long nowNanos, IntList slots) {
    if (slots.isEmpty()) {
      return;
    }
    LongList addresses = new LongArrayList(slots.size());
    slots.forEach(slot -> addresses.add(view.getAddress(slot)));
    directPolls.start(new Poll(view.getRef(), context.selfAddress()), addresses, 1);
    directPolls.poll(nowNanos);
    IntList helperSlots = listHelperSlots(nowNanos);
    for (int from = 0; from < slots.size(); from += MAX_SLOTS_PER_REQUEST) {
      IntList part = slots.subList(from, Math.min(slots.size(), from + MAX_SLOTS_PER_REQUEST));
      for (int i = 0; i < Math.min(HELPER_COUNT, helperSlots.size()); i++) {
        int helperSlot = helperSlots.getInt(context.random().nextInt(helperSlots.size()));
        context.send(view.getAddress(helperSlot), new PollRequest(view.getRef(), part));
      }
    }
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
