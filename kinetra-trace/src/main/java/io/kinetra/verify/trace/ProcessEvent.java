package io.kinetra.verify.trace;

/** A transition of a node's process. */
public enum ProcessEvent {
  START,
  CRASH,
  STOP,
  PAUSE,
  RESUME
}
