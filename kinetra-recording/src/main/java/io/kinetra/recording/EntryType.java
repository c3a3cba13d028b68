package io.kinetra.recording;

import java.util.List;

/** The kinds of entry. The file stores a type's index, so new types are only ever appended. */
public enum EntryType {
  /** The loop's construction; the payload is the stored hint, then the node's identity. */
  START,
  /** The control loop's object graph, which only the recording build can read. */
  SNAPSHOT,
  /** The view and membership table at the beginning of a segment, which any build can read. */
  BASELINE,
  /** The orderly end of the loop. */
  STOP,
  DATAGRAM,
  POLL,
  COMMAND,

  // The next six and the two after LEFT are the data loop's inputs and outputs in format versions 1
  // and 2, so releases up to 0.3.0 skip their entries. Three of these indexes have a new meaning.
  /** The generation under which the data loop runs from now on. */
  GENERATION,
  /** A release or a grant: the key, the fencing token and the event. */
  REGISTRATION,
  TASK,
  /** A completed move, at its source: the actor, its token, the target, the cause and the pause. */
  MOVE,
  RETURN,
  CALLBACK,

  SEND,
  /** The deadline that a poll left. */
  DEADLINE,
  PUBLISH,
  STORE_HINT,
  LEFT,
  SEND_COMMAND,
  START_EFFECT,
  MEMBER,
  VIEW,
  LEASE,
  ACTOR,
  ROUTE,
  APPLICATION_FAILURE,
  DATAGRAM_REJECTED,
  /** The activations that run at the beginning of a segment, each as in {@link #ACTOR}. */
  RUNNING_ACTORS,
  /** How many messages lately ended at this node, and in how many nanoseconds. */
  REQUEST_COUNT,
  /** A kind, a name, a fencing token, and a player whom that activation has answered. */
  CALLER;

  static final List<EntryType> ALL = List.of(values());
}
