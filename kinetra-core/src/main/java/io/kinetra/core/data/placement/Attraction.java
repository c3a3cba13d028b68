package io.kinetra.core.data.placement;

import io.kinetra.core.wire.PairRates;

/** The rule that decides which actor of a pair moves to the other. */
final class Attraction {
  /** An actor moves only for at least this share of its traffic, which random traffic lacks. */
  private static final float MIN_SHARE = 0.2f;

  /** A move must gain clearly more than it loses, or sampling noise could undo it. */
  private static final float MIN_GAIN_FACTOR = 1.5f;

  /** Totals within this factor count as equal. */
  private static final float TIE_FACTOR = 1.5f;

  private Attraction() {}

  /**
   * Returns whether {@code actor} should move to {@code peer}. If both would gain, the one with
   * less traffic moves, so that the two hosts do not exchange them; {@code winsTie} is false on one
   * side.
   */
  static boolean shouldMove(PairRates actor, PairRates peer, boolean winsTie) {
    if (!gainsByMoving(actor, peer)) {
      return false;
    }
    boolean isTie =
        actor.totalRate() <= peer.totalRate() * TIE_FACTOR
            && peer.totalRate() <= actor.totalRate() * TIE_FACTOR;
    return !gainsByMoving(peer, actor) || (isTie ? winsTie : actor.totalRate() < peer.totalRate());
  }

  private static boolean gainsByMoving(PairRates actor, PairRates peer) {
    float mutualRate = actor.pairRate() + peer.pairRate();
    return actor.canMove()
        && mutualRate >= MIN_SHARE * actor.totalRate()
        && mutualRate + actor.otherRemoteRate() > MIN_GAIN_FACTOR * actor.localRate();
  }
}
