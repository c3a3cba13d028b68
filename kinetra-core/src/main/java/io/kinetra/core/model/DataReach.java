package io.kinetra.core.model;

/** The voters with which a member's data port has direct round trips. The ordinal is the code. */
public enum DataReach {
  /** A test is under way, the data loop makes no progress, or the wire version is below 6. */
  UNKNOWN,
  QUORUM,
  /** Some on other machines, but no quorum. */
  MINORITY,
  /** None on another machine. */
  NONE;

  public boolean isFailing() {
    return this == MINORITY || this == NONE;
  }
}
