package io.kinetra.core.control.lease;

import io.kinetra.core.control.ControlConfig;
import io.kinetra.core.event.Impairment;
import io.kinetra.core.model.Quorums;
import io.kinetra.core.model.View;
import io.kinetra.core.model.Voters;
import io.kinetra.core.wire.LeaseMessages.Evidence;
import io.kinetra.core.wire.Timestamps;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import org.jspecify.annotations.Nullable;

/**
 * The leader's evidence for evictions. The leader's clock numbers rounds, and in each it polls the
 * members whose renewals are overdue. A member is <em>silent</em> once every member of a quorum has
 * echoed an eviction timeout's worth of rounds that it has missed.
 *
 * <p>Rounds in which the leader was paused, cut off or delayed are echoed by no quorum, and so
 * accuse nobody. A paused member of the quorum echoes its polls late, and they count then. A member
 * whose own echoes are late by the timeout, or that cannot serve, misses rounds like a crashed one.
 *
 * <p>The leader's possible successors hold a copy of its {@link Evidence} and continue the count,
 * so a pause or crash of the leader costs only the rounds until one of them leads.
 */
public final class SilenceDetector {
  private static final int ROUNDS_PER_TIMEOUT = 12;

  /** The rounds just before the two in which a member that takes the role gets the evidence. */
  private static final long RECENT_ROUNDS = 0b11100;

  private final LeaseSender sender;
  private final ControlConfig config;
  private final ContactTable contacts;
  private final PollSender polls;
  private long roundNanos;

  /** The time after a contact from which the next one is overdue. */
  private long overdueNanos;

  /** Members that fail together miss their first round within this many rounds. */
  private long spreadRoundCount;

  private long round;

  /** Bit i is set if this leader polled in the round {@code round - i}. */
  private long polledRounds;

  /** Those of {@link #polledRounds} in which a predecessor polled, and that a quorum echoed. */
  private long inheritedRounds;

  /** The latest round from which a quorum has echoed enough rounds, or 0. */
  private long witnessedRound;

  /** No round before this time counts against any member. */
  private long excusedNanos;

  private boolean hasSilentMembers;
  private IntList longMissingSlots = IntList.of();

  SilenceDetector(LeaseSender sender, ContactTable contacts) {
    this.sender = sender;
    this.contacts = contacts;
    config = sender.context.config();
    polls = new PollSender(sender);
    restartRounds();
  }

  /** Adopts the present timeouts, and discards the rounds of the earlier ones. */
  void restartRounds() {
    round = 0;
    polledRounds = 0;
    inheritedRounds = 0;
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
   * view. Impaired members fail one after another instead, and so wait only for a few rounds.
   */
  public IntList listSilentSlots() {
    IntList silentSlots = hasSilentMembers ? listSlotsMissing(witnessedRound) : IntList.of();
    boolean hasImpaired = silentSlots.intStream().anyMatch(contacts.impairments::containsKey);
    long waitRoundCount = spreadRoundCount + (hasImpaired ? 0 : ROUNDS_PER_TIMEOUT);
    boolean isWaiting =
        !silentSlots.isEmpty()
            && listLongMissingSlots().size() > silentSlots.size()
            && listSlotsMissing(witnessedRound - waitRoundCount).isEmpty();
    return isWaiting ? IntList.of() : silentSlots;
  }

  /** Returns the members that had missed more rounds than a pause explains, as of this round. */
  public IntList getLongMissingSlots() {
    return longMissingSlots;
  }

  /** Returns the members whose renewals have stopped arriving. */
  public IntList listOverdueSlots(long nowNanos) {
    return sender
        .getView()
        .listSlots(
            slot ->
                slot != sender.selfSlot && nowNanos - contacts.arrivalNanos[slot] >= overdueNanos);
  }

  /** Returns whether the member in {@code slot} has been in contact after {@code nanos}. */
  public boolean hasContactAfter(int slot, long nanos) {
    return slot == sender.selfSlot || contacts.arrivalNanos[slot] > nanos;
  }

  /** Returns whether the last report of {@code slot} says that it cannot serve. */
  public boolean isImpaired(int slot) {
    return contacts.impairments.containsKey(slot);
  }

  /** Describes the evidence against {@code slot}, for the log. */
  public String explainSilence(long nowNanos, int slot) {
    if (contacts.impairments.containsKey(slot)) {
      return "it reports that " + contacts.impairments.get(slot).describe();
    }
    return nowNanos - contacts.servingNanos[slot] < config.evictionTimeoutNanos()
        ? "it answers again, but its eviction had already been proposed"
        : "it has answered no direct or relayed poll within view.eviction_timeout";
  }

  /** Records that {@code relaySlot} has delivered a renewal before any other path. */
  void recordRelay(int relaySlot) {
    polls.recordRelay(relaySlot);
  }

  void excuseUntil(long nanos) {
    excusedNanos = Math.max(excusedNanos, nanos);
  }

  /** Discards the verdict of the previous view's quorum; the next round forms one anew. */
  void enterView() {
    witnessedRound = 0;
    hasSilentMembers = false;
    longMissingSlots = IntList.of();
  }

  /** Returns null if no member is overdue. */
  @Nullable Evidence createEvidence(long nowNanos, long echoNanos) {
    IntList slots = listSlotsMissing(round);
    if (slots.isEmpty() || nowNanos / roundNanos != round) {
      return null;
    }
    View view = sender.getView();
    int[] echoCounts = new int[2 * ROUNDS_PER_TIMEOUT];
    long witnessedRounds = 0;
    long oldestMask = getEchoedRounds(view.getVoters().getOldestSlot());
    for (int slot = 0; slot < view.getSlotCount(); slot++) {
      long mask = view.isVoter(slot) ? getEchoedRounds(slot) : 0;
      for (int age = 0; age < echoCounts.length; age++) {
        echoCounts[age] += (int) (mask >>> age & 1);
        witnessedRounds |=
            Quorums.isQuorum(
                    echoCounts[age], (oldestMask >>> age & 1) != 0, view.getVoters().getCount())
                ? 1L << age
                : 0;
      }
    }
    // A contact that this leader never had may have been just before its first round.
    long maxAge =
        Math.max(
            0,
            Long.SIZE - 1 - Long.numberOfLeadingZeros(witnessedRounds) + overdueNanos / roundNanos);
    IntList contactAges = new IntArrayList();
    for (int slot : slots) {
      contactAges.add(
          (int)
              Math.min(
                  Math.min(maxAge, Byte.MAX_VALUE),
                  (nowNanos - contacts.servingNanos[slot]) / roundNanos));
    }
    return new Evidence(view.getRef(), echoNanos, witnessedRounds, slots, contactAges);
  }

  /** Continues from a predecessor's {@code evidence}, unless this member has been leading too. */
  void inherit(Evidence evidence) {
    if ((polledRounds & RECENT_ROUNDS) != 0) {
      return;
    }
    // The predecessor's round may have begun up to one round before this member's.
    inheritedRounds =
        ContactTable.shift(
            evidence.witnessedRounds(), round - evidence.echoNanos() / roundNanos + 1);
    polledRounds = inheritedRounds | 1;
    for (int slot = 0, index = 0; slot < sender.getView().getSlotCount(); slot++) {
      boolean isMissing = index < evidence.slots().size() && evidence.slots().getInt(index) == slot;
      long ageNanos = isMissing ? evidence.contactAges().getInt(index++) * roundNanos : 0;
      contacts.servingNanos[slot] =
          Math.max(contacts.servingNanos[slot], evidence.echoNanos() - ageNanos);
    }
  }

  void poll(long nowNanos) {
    long currentRound = nowNanos / roundNanos;
    if (currentRound > round) {
      polledRounds = ContactTable.shift(polledRounds, currentRound - round) | 1;
      inheritedRounds = ContactTable.shift(inheritedRounds, currentRound - round);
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

  /**
   * Returns the members that have missed every round from {@code firstRound} on. One whose data
   * loop is stuck has timed that itself, under whichever leaders, so it need only miss this round.
   */
  private IntList listSlotsMissing(long firstRound) {
    return sender
        .getView()
        .listSlots(
            slot ->
                slot != sender.selfSlot
                    && isMissing(slot, round)
                    && (isMissing(slot, firstRound)
                        || contacts.impairments.get(slot) == Impairment.DATA_LOOP));
  }

  private boolean isMissing(int slot, long firstRound) {
    return Math.max(excusedNanos, contacts.servingNanos[slot])
        <= firstRound * roundNanos - overdueNanos;
  }

  private IntList listLongMissingSlots() {
    long firstPolledRound = round - (Long.SIZE - 1 - Long.numberOfLeadingZeros(polledRounds));
    long firstRound = round - ROUNDS_PER_TIMEOUT - 1 + spreadRoundCount;
    return firstRound < firstPolledRound ? IntList.of() : listSlotsMissing(firstRound);
  }

  private long getEchoedRounds(int slot) {
    return inheritedRounds
        | (polledRounds & (slot == sender.selfSlot ? -1 : contacts.getEchoedRounds(slot, round)));
  }

  private long findWitnessedRound() {
    if (longMissingSlots.isEmpty()) {
      return 0;
    }
    View view = sender.getView();
    long[] firstRounds = new long[view.getSlotCount()];
    for (int slot = 0; slot < firstRounds.length; slot++) {
      firstRounds[slot] = findFirstRound(getEchoedRounds(slot));
    }
    long quorumRound = Quorums.findQuorumValue(view, firstRounds);
    return config.policy().hasOneHistory()
        ? quorumRound
        : Math.max(
            quorumRound, Quorums.findQuorumValue(view, firstRounds, listSlotsMissing(round)));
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
      }
      // Whoever can be a witness must be a relay too, however late its echoes are.
      long directAgeNanos = (round - contacts.getLastDirectRound(slot) - 1) * roundNanos;
      if (sender.isPeer(slot)
          && directAgeNanos < overdueNanos * (silenceNanos < overdueNanos ? 3 : 1)) {
        relaySlots.add(slot);
      }
    }

    // A bare quorum waits for its last witness, so none is left to renew in its own time.
    Voters voters = sender.getView().getVoters();
    if (!hasSilentMembers && 3 * voters.countAmong(longMissingSlots) > voters.getCount()) {
      overdueSlots = sender.getView().listSlots(sender::isPeer);
    }
    IntList lastChanceSlots = new IntArrayList(longMissingSlots);
    lastChanceSlots.removeAll(contacts.impairments.keySet());
    polls.sendRound(nowNanos, overdueSlots, relayedSlots, lastChanceSlots, relaySlots);
  }
}
