package io.kinetra.gateway.server;

import io.kinetra.gateway.auth.Caller;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** When one connection asks its client for a new token. */
final class RenewalTimer {
  private static final int RENEWAL_DIVISOR = 5;

  /** Null once the client has been asked, or without tokens. */
  private @Nullable Instant renewalTime;

  void scheduleFor(Caller caller) {
    Instant expiry = caller.expiry();
    renewalTime =
        expiry.equals(Instant.MAX)
            ? null
            : expiry
                .minus(Duration.between(Instant.now(), expiry).dividedBy(RENEWAL_DIVISOR))
                .minusNanos(Connection.CHECK_INTERVAL_NANOS);
  }

  /** Returns true once, when the renewal is due. */
  boolean pollExpiry() {
    boolean isDue = renewalTime != null && Instant.now().isAfter(renewalTime);
    renewalTime = isDue ? null : renewalTime;
    return isDue;
  }
}
