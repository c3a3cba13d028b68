package io.kinetra.core.event;

/**
 * The steps by which a name passes from one activation to the next. Each causes the next, which
 * orders a stop and a start on different machines without their clocks.
 */
public enum RegistrationEvent {
  /** The host releases the name, or offers it to another host. */
  RELEASE_SENT,
  /** The primary has the release, or the other host has the offer. */
  RELEASE_RECEIVED,
  /** The primary issues a new fencing token. */
  GRANTED
}
