package io.kinetra.core.data.migration;

/** The states of a {@link Drain}; {@link #canBecome} is its transition table. */
enum DrainState {
  /** No drain has been requested, or the last one has failed. */
  IDLE,
  /** It waits for a lease in a view that marks the node as draining. */
  AWAITING_VIEW,
  /** It visits all actors once, to connect each with its anchor. */
  PLANNING,
  /** It visits all actors repeatedly, and starts the moves that are due. */
  MOVING,
  /** No actor is left, and it waits for effects and last writes. */
  FLUSHING,
  /** It has told its peers to stop sending, and can no longer be cancelled. */
  LEAVING,
  /** It has asked for its removal from the view. */
  LEFT,
  /** A commanded drain has failed, and visits all actors to let them run as before. */
  CANCELLING;

  /** The end of a generation, and a request during CANCELLING, lead back to AWAITING_VIEW. */
  boolean canBecome(DrainState next) {
    return switch (this) {
      case IDLE, LEFT -> next == AWAITING_VIEW;
      case AWAITING_VIEW -> next == PLANNING || next == CANCELLING;
      case PLANNING -> next == MOVING || next == CANCELLING || next == AWAITING_VIEW;
      case MOVING -> next == FLUSHING || next == CANCELLING || next == AWAITING_VIEW;
      case FLUSHING ->
          next == LEAVING || next == MOVING || next == CANCELLING || next == AWAITING_VIEW;
      case LEAVING -> next == LEFT || next == AWAITING_VIEW;
      case CANCELLING -> next == IDLE || next == AWAITING_VIEW;
    };
  }
}
