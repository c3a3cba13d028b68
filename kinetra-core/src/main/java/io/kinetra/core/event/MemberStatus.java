package io.kinetra.core.event;

/** The status of one incarnation in a node's membership table. */
public enum MemberStatus {
  ALIVE,
  SUSPECT,
  DEAD,
  LEFT
}
