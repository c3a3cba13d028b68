package io.kinetra.core.model;

/** The relation of a process to its cluster. */
public enum NodePhase {
  /** Not a member: it asks its seeds and its last known members for admission. */
  JOINING,
  /** A member of its latest view. */
  MEMBER,
  /** A member that is moving its actors away or waiting for the view that removes it. */
  DRAINING,
  /** Sealed by a recovery: it votes in no earlier view and waits for the recovered one. */
  RECOVERING,
  /** Unable to serve, because its data loop reports no progress. */
  STUCK,
  /** Removed by a graceful stop; the process may exit. */
  LEFT
}
