package io.kinetra.core.data;

import java.util.List;

/**
 * The first byte of every link message. Layouts name the fields that follow; numbers are varints.
 * Appending a constant keeps the wire format; reordering does not.
 */
public enum MessageType {
  /** An envelope, then its payload. */
  TELL,
  /** An envelope that expects a {@link #REPLY} with a payload. */
  ASK,
  /** An envelope without a payload. */
  CREATE,
  /** An envelope without a payload. */
  LOOKUP,
  /** An envelope whose payload is the watch id. */
  WATCH,
  /** Id, token, payload. */
  REPLY,
  /** Id, refusal, detail. */
  REFUSED,
  /** Id, cause: the actor threw an exception, or its reply could not be sent. */
  FAILED,
  /** Suggested slot plus one, its generation, the whole envelope that was not handled. */
  BOUNCE,
  /**
   * Id, key, whether to answer: stop bouncing this name, unless a message above this id bounced.
   */
  FLUSH,
  /** Id, key: every earlier bounce precedes this message. */
  FLUSHED,
  /** Id, whether the sender is about to leave. */
  SYNC,
  /** Id: every earlier bounce precedes this message. */
  SYNCED,
  /** Watch id, token, sequence, payload. */
  UPDATE,
  /** Watch id. */
  TERMINATED,
  /** Watch id. */
  UNWATCH,
  /** The target's answer, key. */
  MIGRATED,
  /** Key, strike count, remaining milliseconds. */
  QUARANTINE,
  /** View, key, token (0 unless reclaiming), view of the eviction, optional predecessor. */
  CLAIM,
  /** View, key, token, view of the claim. */
  GRANT,
  /** View, key, token of the loser, view of the claim, owner's slot plus one, owner's token. */
  DENY,
  /** View, key, token: to a new primary. */
  PUBLISH,
  /** View, key, token: to the primary. */
  RELEASE,
  /** View, key, token: to the backup. */
  HINT,
  /** View, key, token: to the backup. */
  UNHINT,
  /** View, then grant history segments. */
  HAND_OFF,
  /** View, key, token, optional length-prefixed state, buffered messages. */
  MIGRATE,
  /** View, shard, id of the view that moved it, 32-bit hashes of names: to a new primary. */
  TAKEN_NAMES;

  public static final List<MessageType> VALUES = List.of(values());

  /** Returns whether the message is an envelope addressed to a name. */
  public boolean isEnvelope() {
    return compareTo(WATCH) <= 0;
  }

  /** Returns whether the sender's view number follows, which the receiver must install first. */
  public boolean isViewStamped() {
    return compareTo(CLAIM) >= 0;
  }

  /** Returns this type's first byte. */
  @SuppressWarnings("EnumOrdinal") // The declaration order is the wire format.
  public int getCode() {
    return ordinal();
  }
}
