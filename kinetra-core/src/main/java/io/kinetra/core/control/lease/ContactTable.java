package io.kinetra.core.control.lease;

import io.kinetra.core.control.ControlConfig;
import io.kinetra.core.event.Impairment;
import io.kinetra.core.model.View;
import io.kinetra.core.wire.LeaseMessages.Renewal;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.Arrays;

/**
 * What the renewals that an issuer has received prove, by slot. Every time here is one on the
 * issuer's clock that the member has echoed, so a delayed datagram proves only an old contact. An
 * entry lasts as long as its generation; 0 means never.
 */
final class ContactTable {
  /** The end of the last contact in which both directions were direct. */
  long[] directNanos = new long[0];

  /** When a renewal last arrived late, or through a relay before any other path. */
  long[] badPathNanos = new long[0];

  /** The end of the last contact, on any path, that entitles the member to a lease. */
  long[] servingNanos = new long[0];

  /** The start of the last lease that the member was issued. */
  long[] leaseStartNanos = new long[0];

  /** The same whether or not it can serve; members are polled from a while after it. */
  long[] arrivalNanos = new long[0];

  /** The members whose last report says that they cannot serve. */
  final Int2ObjectLinkedOpenHashMap<Impairment> impairments = new Int2ObjectLinkedOpenHashMap<>(0);

  private final ControlConfig config;
  private long roundNanos;
  private long[] echoNanos = new long[0];

  /** Bit i is set if the member echoed the round {@code maskRounds[slot] - i}. */
  private long[] roundMasks = new long[0];

  private long[] maskRounds = new long[0];
  private View view = View.EMPTY;

  ContactTable(ControlConfig config, View view) {
    this.config = config;
    roundNanos = SilenceDetector.getRoundNanos(config);
    enterView(0, view);
  }

  /** Adopts the present length of a round, and discards the echoes of the earlier ones. */
  void restartRounds() {
    roundNanos = SilenceDetector.getRoundNanos(config);
    Arrays.fill(roundMasks, 0);
    Arrays.fill(maskRounds, 0);
  }

  /** Starts entries for the new members, which count as in contact at {@code admissionNanos}. */
  void enterView(long admissionNanos, View next) {
    int slotCount = next.getSlotCount();
    directNanos = Arrays.copyOf(directNanos, slotCount);
    badPathNanos = Arrays.copyOf(badPathNanos, slotCount);
    servingNanos = Arrays.copyOf(servingNanos, slotCount);
    leaseStartNanos = Arrays.copyOf(leaseStartNanos, slotCount);
    arrivalNanos = Arrays.copyOf(arrivalNanos, slotCount);
    echoNanos = Arrays.copyOf(echoNanos, slotCount);
    roundMasks = Arrays.copyOf(roundMasks, slotCount);
    maskRounds = Arrays.copyOf(maskRounds, slotCount);
    for (int slot = 0; slot < slotCount; slot++) {
      if (next.getGeneration(slot) != view.getGeneration(slot)) {
        directNanos[slot] = 0;
        // A joiner first downloads its view.
        servingNanos[slot] = admissionNanos == 0 ? 0 : admissionNanos + getDownloadNanos();
        leaseStartNanos[slot] = 0;
        arrivalNanos[slot] = admissionNanos;
        echoNanos[slot] = 0;
        roundMasks[slot] = 0;
        impairments.remove(slot);
      }
    }
    view = next;
  }

  /** A joiner's requests are not repeated faster under a shorter eviction timeout. */
  private long getDownloadNanos() {
    return 2 * config.getRenewNanos()
        + config.getTimeouts().getSlowEvictionNanos()
        - config.evictionTimeoutNanos();
  }

  /** Returns the time until which {@code renewal} proves a contact, or 0. */
  long getContactNanos(long nowNanos, Renewal renewal) {
    long heldNanos = Math.min(renewal.heldNanos(), config.getRenewNanos());
    return renewal.echoNanos() == 0 ? 0 : Math.min(nowNanos, renewal.echoNanos() + heldNanos);
  }

  /** Records a renewal, and returns whether it echoes a new time. */
  boolean recordRenewal(long nowNanos, int slot, Renewal renewal, boolean isServing) {
    boolean isNew = renewal.echoNanos() > echoNanos[slot] && renewal.echoNanos() <= nowNanos;
    // The delay of a good path must not add to a pause. A longer one is bypassed through relays.
    long contactNanos =
        Math.min(
            nowNanos,
            getContactNanos(nowNanos, renewal)
                + (isNew ? config.getMaxRoundTripNanos() : getRepeatedEchoCreditNanos()));
    servingNanos[slot] = Math.max(servingNanos[slot], isServing ? contactNanos : 0);
    if (isNew) {
      echoNanos[slot] = renewal.echoNanos();
      arrivalNanos[slot] = Math.max(arrivalNanos[slot], contactNanos);
    }
    return isNew;
  }

  /**
   * When both directions of a path become slow, a member repeats its last echo for the second half
   * of that round trip.
   */
  private long getRepeatedEchoCreditNanos() {
    return config.getTimeouts().isShortened() ? config.getMaxRoundTripNanos() / 2 : 0;
  }

  /** Records a direct round trip. An echo covers one renewal interval, when the next is due. */
  void recordDirectContact(long nowNanos, int slot, Renewal renewal) {
    long echoedNanos = renewal.echoNanos();
    if (echoedNanos == 0 || echoedNanos > nowNanos) {
      return;
    }
    long contactNanos = getContactNanos(nowNanos, renewal);
    if (config.separatesSides(nowNanos - contactNanos)) {
      badPathNanos[slot] = nowNanos;
    } else {
      directNanos[slot] = Math.max(directNanos[slot], contactNanos);
    }
    long round = nowNanos / roundNanos;
    long endRound = Math.min(nowNanos, echoedNanos + config.getRenewNanos()) / roundNanos;
    long coveredRounds =
        shift(-1, round - endRound) & ~shift(-1, round - echoedNanos / roundNanos + 1);
    roundMasks[slot] = getEchoedRounds(slot, round) | coveredRounds;
    maskRounds[slot] = round;
  }

  /** Returns the number of voters whose time in {@code nanosBySlot} is recent. */
  int countRecentVoters(long nowNanos, long[] nanosBySlot) {
    long limitNanos = Math.max(0, nowNanos - config.getLeaderTimeoutNanos());
    return view.listSlots(slot -> view.isVoter(slot) && nanosBySlot[slot] > limitNanos).size();
  }

  /** Returns a mask whose bit i is set if {@code slot} has echoed the round {@code round - i}. */
  long getEchoedRounds(int slot, long round) {
    return shift(roundMasks[slot], round - maskRounds[slot]);
  }

  long getLastDirectRound(int slot) {
    return maskRounds[slot];
  }

  /** Shifts {@code mask} left; unlike the operator, it does not wrap {@code bitCount} around. */
  static long shift(long mask, long bitCount) {
    return bitCount >= Long.SIZE ? 0 : mask << bitCount;
  }
}
