package io.kinetra.core.data.ledger;

/**
 * The phase of a {@link Replica}.
 *
 * <p>Transitions: LOADING to SERVING or LOST; LOST to SERVING on the first change; SERVING to
 * MOVING; LOADING or SERVING to FENCED; any to CLOSED, once the activation has ended.
 */
enum Phase {
  LOADING,
  LOST,
  SERVING,
  MOVING,
  FENCED,
  CLOSED
}
