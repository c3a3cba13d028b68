package io.kinetra.core.event;

/** Why a node cannot serve, by its own verdict or the leader's comparison. */
public enum Impairment {
  NONE("it can serve"),
  DATA_LOOP("its data loop makes no progress"),
  PATHS("most of its round trips to other members are lost or late"),
  REACH("it reaches no majority directly, and some member not even through a relay"),
  CONTROL_LOOP("its control loop cannot keep up"),
  LATE_DATA_LOOP("its data loop has made no progress for several seconds"),
  DATA_PATHS(
      "too few members answer on its data port, which is the UDP port after the one in bind; check the firewall");

  private final String description;

  Impairment(String description) {
    this.description = description;
  }

  /** Returns a clause about the node, for logs. */
  public String describe() {
    return description;
  }
}
