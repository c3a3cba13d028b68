package io.kinetra.core.event;

/** A transition in the life of an activation. */
public enum ActorEvent {
  STARTED,
  SUSPENDED,
  RESUMED,
  LOST,
  STOPPED
}
