package io.kinetra.api;

/** The cause of the end of an activation. */
public enum StopReason {
  /** The actor called {@link ActorContext#stop}. */
  FINISHED,
  /** The node drains, and the actor's state moves to another node. */
  MIGRATED,
  /** The name has, or may have had, another owner. */
  LOST,
  /** A callback threw an exception. */
  FAILED,
  /** The node drains, and the actor has no movable state or no other node can take it. */
  SHUTDOWN
}
