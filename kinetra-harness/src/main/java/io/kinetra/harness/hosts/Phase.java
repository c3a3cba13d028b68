package io.kinetra.harness.hosts;

/** The steps that all hosts complete before the load starts, in order. */
public enum Phase {
  /** The host has given up. */
  FAILED,
  /** The host has not been heard from. */
  ABSENT,
  /** It shares the run's clock. */
  CONNECTED,
  /** Its node processes are ready to start. */
  LOADED,
  /** Each of its nodes is leased in a view of all nodes. */
  FORMED,
  /** Its nodes have registered their names. */
  REGISTERED
}
