package io.kinetra.node;

import java.io.IOException;
import java.util.function.LongSupplier;

/**
 * The announcement that one {@code cluster restart} restarts this node or a peer. Each command
 * reserves its node before it checks that no other is reserved, so of two commands at least one
 * sees the other. A reservation expires, because its command may have been killed.
 */
final class RestartReservation {
  private static final long TIMEOUT_NANOS = AdminCommands.RESERVATION_TIMEOUT.toNanos();

  private final LongSupplier clock;
  private String holderId = "";
  private long startNanos;

  RestartReservation(LongSupplier clock) {
    this.clock = clock;
  }

  synchronized boolean isHeld() {
    return !holderId.isEmpty() && clock.getAsLong() - startNanos < TIMEOUT_NANOS;
  }

  synchronized boolean tryAcquire(String commandId) {
    if (isHeld() && !holderId.equals(commandId)) {
      return false;
    }
    holderId = commandId;
    startNanos = clock.getAsLong();
    return true;
  }

  /** Extends the reservation, which must have been held without a gap since it was acquired. */
  synchronized void renew(String commandId) throws IOException {
    if (!isHeld() || !tryAcquire(commandId)) {
      throw new IOException("the reservation of restart id=" + commandId + " has expired");
    }
  }

  synchronized void release(String commandId) {
    if (holderId.equals(commandId)) {
      holderId = "";
    }
  }
}
