package io.kinetra.api;

/** The cause of the end of an activation. */
public enum StopReason {
  /** The actor called {@link ActorContext#stop}. */
  FINISHED,
  /** The actor's state moves to another node, in a drain or by placement. */
  MIGRATED,
  /** The name or its checkpoint has, or may have had, another owner. No output leaves any more. */
  LOST,
  /** A callback threw an exception. */
  FAILED,
  /** The node drains, and the actor has no movable state or no other node can take it. */
  SHUTDOWN
}
