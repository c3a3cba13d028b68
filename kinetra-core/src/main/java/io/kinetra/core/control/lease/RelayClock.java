package io.kinetra.core.control.lease;

import io.kinetra.core.control.ControlConfig;

/**
 * One round trip to a relay, which bounds either clock in terms of the other. The relay's clock
 * read {@code relayNanos} at some moment between the local times {@code sentNanos} and {@code
 * receivedNanos}. Both conversions err towards the past, so a delay can only shorten a lease.
 */
record RelayClock(int generation, long sentNanos, long relayNanos, long receivedNanos) {
  /** Returns a time on the relay's clock that is not later than {@code localNanos}. */
  long convertToRelay(long localNanos, ControlConfig config) {
    return relayNanos + config.getLowerBound(localNanos - receivedNanos);
  }

  /** Returns a local time that is not later than {@code remoteNanos} on the relay's clock. */
  long convertToLocal(long remoteNanos, ControlConfig config) {
    return sentNanos + config.getLowerBound(remoteNanos - relayNanos - ROUNDING_NANOS);
  }

  /** The wire format rounds {@code relayNanos} down by less than this. */
  private static final long ROUNDING_NANOS = 1_024;
}
