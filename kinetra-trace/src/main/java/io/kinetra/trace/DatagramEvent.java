package io.kinetra.trace;

/** What happened to a datagram. */
public enum DatagramEvent {
  SENT,
  DELIVERED,
  DROPPED,
  REJECTED
}
