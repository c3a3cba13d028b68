package io.kinetra.core.event;

/** The reason why a received datagram was discarded. */
public enum RejectReason {
  MALFORMED,
  UNAUTHENTICATED,
  REPLAYED,
  INCOMPATIBLE_VERSION,
  FOREIGN_CLUSTER,
  /** The sender's generation is not in the receiver's view. */
  NOT_A_MEMBER,
  /** The receiver has marked the sender's incarnation dead. */
  DEAD_INCARNATION,
  /** The datagram is addressed to another generation of the receiver. */
  WRONG_GENERATION,
  /** The receiver holds no lease. */
  NOT_LEASED
}
