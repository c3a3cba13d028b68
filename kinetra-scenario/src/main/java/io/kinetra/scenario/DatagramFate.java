package io.kinetra.scenario;

/** What the active network conditions do to one datagram, in increasing order of precedence. */
public enum DatagramFate {
  DELIVERED,
  /** Delivered twice. */
  DUPLICATED,
  /** Delivered with altered bytes, which the receiver's authentication rejects. */
  CORRUPTED,
  LOST,
  PARTITIONED
}
