package io.kinetra.trace;

/** A boundary of the interval that a scenario's {@code duration} describes. */
public enum RunPhase {
  /** The cluster has formed, the actors are registered and the load begins. */
  MEASUREMENT_START,
  /** The load ends; requests that are still open complete afterwards. */
  MEASUREMENT_END
}
