package io.kinetra.core.data.migration;

/** How an attempt to move an actor ended. */
public enum MoveResult {
  /** The target has started the actor. */
  MOVED,
  /** The actor still runs here, because it awaited an outcome, owed a reply or is watched. */
  BUSY,
  /** The actor still runs here, because its state is null or too large. */
  IMMOVABLE,
  /**
   * The actor stays here, because a member that the move needs does not answer or its link is full.
   */
  POSTPONED,
  /** No target accepted the actor, which starts here again with its state. */
  REJECTED,
  /** The actor has ended, and has no successor with its state. */
  ENDED
}
