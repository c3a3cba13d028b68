package io.kinetra.trace;

/** A transition of a node's process. */
public enum ProcessEvent {
  START,
  CRASH,
  STOP,
  PAUSE,
  RESUME
}
