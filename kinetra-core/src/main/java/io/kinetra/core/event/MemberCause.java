package io.kinetra.core.event;

/** The evidence behind a change in a node's membership table. */
public enum MemberCause {
  /** A view admitted or removed the member. */
  VIEW,
  /** This node's direct and indirect probes went unanswered. */
  PROBE_TIMEOUT,
  /** The suspicion expired and a last direct contact failed. */
  SUSPICION_TIMEOUT,
  /** Another node reported the status by gossip or anti-entropy. */
  GOSSIP,
  /** A datagram from the member itself carried a higher incarnation. */
  DIRECT_CONTACT,
  /** This node refuted an accusation against itself. */
  REFUTATION
}
