package io.kinetra.core.config;

/**
 * How long a durable actor lets requests wait for its store. Both end before the default deadline,
 * so that the caller gets a refusal instead of an unknown outcome.
 *
 * @param requestNanos the value of {@code actor.request_timeout}
 */
public record StoreTimeouts(long requestNanos) {
  /** Below the default {@code actor.max_mailbox_delay}, whose refusal would not name the store. */
  private static final long MAX_RESTORE_NANOS = 900_000_000;

  public StoreTimeouts {
    if (requestNanos <= 0) {
      throw new IllegalArgumentException("requestNanos=" + requestNanos + " must be > 0");
    }
  }

  /** Returns the wait for the restore; a request that it releases still has time for a write. */
  public long getRestoreNanos() {
    return Math.min(requestNanos * 9 / 20, MAX_RESTORE_NANOS);
  }

  /** Returns the wait for a write or a check of the claim. */
  public long getWriteNanos() {
    return requestNanos * 3 / 4;
  }
}
