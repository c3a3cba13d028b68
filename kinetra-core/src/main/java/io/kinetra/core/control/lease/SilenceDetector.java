package io.kinetra.core.control.lease;

import io.kinetra.core.control.ControlConfig;
import io.kinetra.core.model.Quorums;
import io.kinetra.core.model.View;
import io.kinetra.core.wire.Timestamps;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;

/**
 * The leader's evidence for evictions. The leader's clock numbers rounds, and in each it polls the
 * members whose renewals are overdue. A member is <em>silent</em> once every member of a quorum has
 * echoed an eviction timeout's worth of rounds that it has missed.
 *
 * <p>Rounds in which the leader was paused, cut off or delayed are echoed by no quorum, and so
 * accuse nobody. A paused member of the quorum echoes its polls late, and they count then. A member
 * whose own echoes are late by the timeout, or that cannot serve, misses rounds like a crashed one.
 */
public final class SilenceDetector {
  private static final int ROUNDS_PER_TIMEOUT = 12;

  private final LeaseSender sender;
  private final ControlConfig config;
  private final ContactTable contacts;
  private final PollSender polls;
  private final long roundNanos;

  /** The time after a contact from which the next one is overdue. */
  private final long overdueNanos;

  /** Members that fail together miss their first round within this many rounds. */
  private final long spreadRoundCount;

  private long round;

  /** Bit i is set if this leader polled in the round {@code round - i}. */
  private long polledRounds;

  /** The latest round from which a quorum has echoed enough rounds, or 0. */
  private long witnessedRound;

  private boolean hasSilentMembers;
  private IntList longMissingSlots = IntList.of();

  SilenceDetector(LeaseSender sender, ContactTable contacts) {
    this.sender = sender;
    this.contacts = contacts;
    config = sender.context.config();
    polls = new PollSender(sender);
    roundNanos = getRoundNanos(config);
    overdueNanos = config.getRenewNanos() * 7 / 5;
    spreadRoundCount = Math.min(config.getRenewNanos() / roundNanos + 1, ROUNDS_PER_TIMEOUT / 4);
  }

  static long getRoundNanos(ControlConfig config) {
    return Timestamps.roundDown(config.evictionTimeoutNanos() / ROUNDS_PER_TIMEOUT);
  }

  /**
   * Returns the members to evict now, in ascending order. An eviction waits, for about one more
   * timeout at most, for members that are about to be silent too, so that a split leaves in one
   * view.
   */
  public IntList listSilentSlots() {
    IntList silentSlots = hasSilentMembers ? listSlotsMissing(witnessedRound) : IntList.of();
    boolean isWaiting =
        !silentSlots.isEmpty()
            && listLongMissingSlots().size() > silentSlots.size()
            && listSlotsMissing(witnessedRound - ROUNDS_PER_TIMEOUT - spreadRoundCount).isEmpty();
    return isWaiting ? IntList.of() : silentSlots;
  }

  /** Returns the members that had missed more rounds than a pause explains, as of this round. */
  public IntList getLongMissingSlots() {
    return longMissingSlots;
  }

  /** Returns the number of members whose renewals have stopped arriving. */
  public int countOverdueMembers(long nowNanos) {
    int count = 0;
    for (int slot = 0; slot < sender.getView().getSlotCount(); slot++) {
      count +=
          sender.isPeer(slot) && nowNanos - contacts.arrivalNanos[slot] >= overdueNanos ? 1 : 0;
    }
    return count;
  }

  /** Returns when the member in {@code slot} was last in contact and able to serve, or 0. */
  public long getContactNanos(int slot) {
    return Math.min(contacts.servingNanos[slot], contacts.arrivalNanos[slot]);
  }

  /** Records that {@code relaySlot} has delivered a renewal before any other path. */
  void recordRelay(int relaySlot) {
    polls.recordRelay(relaySlot);
  }

  /** Discards the verdict of the previous view's quorum; the next round forms one anew. */
  void enterView() {
    witnessedRound = 0;
    hasSilentMembers = false;
    longMissingSlots = IntList.of();
  }

  void poll(long nowNanos) {
    long currentRound = nowNanos / roundNanos;
    if (currentRound > round) {
      polledRounds = ContactTable.shift(polledRounds, currentRound - round) | 1;
      round = currentRound;
      longMissingSlots = listLongMissingSlots();
      // Evidence outlasts a pause of the leader, but not the time in which a member proves healthy.
      boolean isRecent = round - witnessedRound <= 3 * ROUNDS_PER_TIMEOUT;
      witnessedRound = Math.max(findWitnessedRound(), isRecent ? witnessedRound : 0);
      hasSilentMembers = !listSlotsMissing(witnessedRound).isEmpty();
      sendPolls(nowNanos);
    }
    polls.poll(nowNanos);
  }

  long getNextDeadlineNanos() {
    return Math.min((round + 1) * roundNanos, polls.getNextDeadlineNanos());
  }

  /** Returns the members that have missed every round from {@code firstRound} on. */
  private IntList listSlotsMissing(long firstRound) {
    IntList slots = new IntArrayList();
    long limitNanos = firstRound * roundNanos - overdueNanos;
    for (int slot = 0; limitNanos > 0 && slot < sender.getView().getSlotCount(); slot++) {
      if (contacts.servingNanos[slot] <= limitNanos && sender.isPeer(slot)) {
        slots.add(slot);
      }
    }
    return slots;
  }

  private IntList listLongMissingSlots() {
    long firstPolledRound = round - (Long.SIZE - 1 - Long.numberOfLeadingZeros(polledRounds));
    long firstRound = round - ROUNDS_PER_TIMEOUT - 1 + spreadRoundCount;
    return firstRound < firstPolledRound ? IntList.of() : listSlotsMissing(firstRound);
  }

  private long findWitnessedRound() {
    if (longMissingSlots.isEmpty()) {
      return 0;
    }
    View view = sender.getView();
    long[] firstRounds = new long[view.getSlotCount()];
    for (int slot = 0; slot < firstRounds.length; slot++) {
      long mask =
          polledRounds & (slot == sender.selfSlot ? -1 : contacts.getEchoedRounds(slot, round));
      firstRounds[slot] = findFirstRound(mask);
    }
    IntList absentSlots = config.getSplitPolicy().listAbsentSlots(view, listSlotsMissing(round));
    return Quorums.findQuorumValue(view, firstRounds, absentSlots);
  }

  /**
   * Returns the latest round from which the echoed rounds in {@code mask} span a full timeout, or
   * 0. Half a timeout without an echo ends the search: a healthy member can run for that long
   * between two pauses, and may have been unreachable then.
   */
  private long findFirstRound(long mask) {
    long remaining = mask;
    for (int i = 0; i < ROUNDS_PER_TIMEOUT && remaining != 0; i++) {
      int index = Long.numberOfTrailingZeros(remaining);
      remaining &= remaining - 1;
      if (Long.numberOfTrailingZeros(remaining) - index > ROUNDS_PER_TIMEOUT / 2) {
        return 0;
      }
    }
    return remaining == 0 ? 0 : round - Long.numberOfTrailingZeros(remaining);
  }

  /** A member's first poll is direct, later ones use relays too, and the last ones many. */
  private void sendPolls(long nowNanos) {
    IntList overdueSlots = new IntArrayList();
    IntList relayedSlots = new IntArrayList();
    IntList relaySlots = new IntArrayList();
    for (int slot = 0; slot < sender.getView().getSlotCount(); slot++) {
      long silenceNanos = nowNanos - contacts.arrivalNanos[slot];
      if (sender.isPeer(slot) && silenceNanos >= overdueNanos) {
        overdueSlots.add(slot);
        if (silenceNanos >= overdueNanos + roundNanos && (polledRounds & 2) != 0) {
          relayedSlots.add(slot);
        }
      } else if (sender.isPeer(slot) && nowNanos - contacts.directNanos[slot] < overdueNanos * 3) {
        relaySlots.add(slot);
      }
    }

    polls.sendRound(nowNanos, overdueSlots, relayedSlots, longMissingSlots, relaySlots);
  }
}
