package io.kinetra.api;

/** The cause of an activation. */
public enum StartReason {
  /** {@link ActorSystem#create} was called. */
  CREATED,
  /** A message arrived for a name without an owner, and the kind is activated on demand. */
  ON_DEMAND,
  /**
   * The actor has moved, in a drain or by placement, and {@link Actor#restoreState} has received
   * its state.
   */
  MIGRATED
}
