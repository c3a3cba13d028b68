package io.kinetra.core.wire;

/**
 * One actor's side of the question whether it or its peer on another node should move. Rates are in
 * messages per second.
 *
 * @param pairRate what it sends to the peer
 * @param otherRemoteRate what it exchanges with other actors on the peer's node
 * @param localRate what it exchanges with actors on its own node
 * @param totalRate what it exchanges with anybody
 */
public record PairRates(
    boolean canMove, float pairRate, float otherRemoteRate, float localRate, float totalRate) {}
