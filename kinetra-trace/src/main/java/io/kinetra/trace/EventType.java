package io.kinetra.trace;

/** The kinds of trace records. The ordinal is the stored type code, so new types go last. */
public enum EventType {
  PROCESS,
  FAULT,
  MEMBER,
  VIEW,
  LEASE,
  ACTOR,
  LOOKUP,
  HANDLED,
  REQUEST,
  DATAGRAM,
  /** A boundary of the measured interval. */
  PHASE,
  /** The start or end of a network or node impairment: the checkers' ground truth. */
  CONDITION,
  /** The round trip of an acknowledged probe. */
  PROBE,
  /** A change in a node's route cache. */
  ROUTE,
  /** An interval in which events of a node are missing. */
  GAP,
  /** A remark about a node, such as an application failure or a replay divergence. */
  NOTE,
  /** A defect that ended or spoiled the run, such as an exception from a loop. */
  FAILURE,
  /** The end of a one-way message at its sender. It is stored as a {@link #REQUEST}. */
  TELL,
  /** A step in the life of a workload actor's state; see {@link StateChange}. */
  STATE,
  /** The counters and histograms of one second of a node's load; see {@link LoadSample}. */
  LOAD,
  /** A violation that a handler or a caller found by itself; see {@link LocalViolation}. */
  VIOLATION,
  /** A player's first answer from an activation; see {@link ActorCaller}. */
  CALLER,
  /** One re-executed input of an activation; see {@link ActorStep}. */
  STEP,
  /** A recorded exception from application code; see {@link ActorException}. */
  EXCEPTION,
  /** The outcome of a move to another node; see {@link ActorMove}. */
  MOVE,
  /** The start or end of a traced one-way message; see {@link OneWayStep}. */
  ONE_WAY,
  /** One second's untraced one-way messages and moves, as a sample of {@link LedgerCounters}. */
  LEDGER,
  /** The data loop begins to run under another generation. */
  GENERATION,
  /** A release or a grant of a name; see {@link RegistrationStep}. */
  REGISTRATION,
  /** The start or the failure of a drain; see {@link DrainStep}. */
  DRAIN,
  /** A start, a loss or a received output of a replicated workload actor. */
  REPLICA,
  /** The pairs that the preceding view has changed; see {@link PairRecord}. */
  PAIRS
}
