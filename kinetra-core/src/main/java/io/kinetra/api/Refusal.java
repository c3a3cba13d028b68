package io.kinetra.api;

/** The reason why a message was certainly not handled. */
public enum Refusal {
  /** No owner can be reached now: a lease has lapsed, a host is dead or a failover is under way. */
  UNAVAILABLE,
  /** The name has no owner, or the pinned activation has ended. */
  NOT_FOUND,
  /** The name to create has an owner. */
  ALREADY_EXISTS,
  /** A bounded queue or table is full. */
  OVERLOADED,
  /** The encoded message exceeds {@code actor.max_message_size}. */
  TOO_LARGE,
  /** The receiving node has no such actor kind or effect. */
  UNKNOWN_KIND,
  /** The codec could not encode or decode the message. */
  MALFORMED,
  /** The actor's factory or start callback threw an exception. */
  START_FAILED,
  /** The name has harmed its host, so no node starts it for {@code actor.quarantine_duration}. */
  QUARANTINED,
  /**
   * The newest confirmed state of a replicated actor may be gone, and its kind accepts no other.
   */
  STATE_LOST
}
