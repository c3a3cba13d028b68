package io.kinetra.scenario;

/** The data directory that a restarted process finds. */
public enum DiskState {
  INTACT,
  EMPTY,
  /** A copy from earlier in the run. */
  STALE
}
