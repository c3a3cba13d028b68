package io.kinetra.scenario;

/** A state that a scenario causes on purpose. Its run is judged on the recovery from that state. */
public enum Expectation {
  /** No quorum is connected, or most calls fail, for most of the run. */
  OUTAGE,
  /** The load exceeds what the cluster can handle while the faults last. */
  OVERLOAD
}
