package io.kinetra.core.event;

/** Why an actor moves to another node. Traces store the ordinals, so only append. */
public enum MoveCause {
  /** Its node drains. */
  DRAIN,
  /** Most of its messages go to actors on the target. */
  LOCALITY,
  /** It has asked to be near an actor on the target. */
  AFFINITY,
  /** Its node has more load than the target. */
  LOAD
}
