package io.kinetra.api;

import java.time.Duration;

/**
 * When {@link ActorSystem#retry} repeats a call: after a refusal as {@code UNAVAILABLE} or {@code
 * OVERLOADED}. The delays double, and each is shortened at random by up to half.
 *
 * @param timeout no attempt begins later than this after the first
 * @param isIdempotent whether it also repeats a call that got no answer, which is safe for {@link
 *     ActorSystem#askOnce} and for reads
 */
public record RetryPolicy(
    Duration timeout, Duration firstDelay, Duration maxDelay, boolean isIdempotent) {
  /** Repeats refusals for 15 s, which covers a failover. */
  public static final RetryPolicy REFUSALS =
      new RetryPolicy(Duration.ofSeconds(15), Duration.ofMillis(20), Duration.ofSeconds(1), false);

  /** Like {@link #REFUSALS}, for a call that may be handled twice. */
  public static final RetryPolicy IDEMPOTENT =
      new RetryPolicy(REFUSALS.timeout, REFUSALS.firstDelay, REFUSALS.maxDelay, true);

  /** Validates the times. */
  public RetryPolicy {
    if (firstDelay.compareTo(Duration.ofMillis(1)) < 0
        || maxDelay.compareTo(firstDelay) < 0
        || timeout.isNegative()
        || timeout.toDays() > 365
        || maxDelay.toDays() > 365) {
      throw new IllegalArgumentException(
          "expected 1 ms <= firstDelay="
              + firstDelay
              + " <= maxDelay="
              + maxDelay
              + " <= 365 days, and 0 <= timeout="
              + timeout
              + " <= 365 days");
    }
  }

  public RetryPolicy withTimeout(Duration duration) {
    return new RetryPolicy(duration, firstDelay, maxDelay, isIdempotent);
  }

  boolean allowsRetry(Outcome<?> outcome) {
    if (outcome instanceof Outcome.Refused<?> refused) {
      return refused.reason() == Refusal.UNAVAILABLE || refused.reason() == Refusal.OVERLOADED;
    }
    return isIdempotent
        && outcome instanceof Outcome.Unknown<?> unknown
        && (!unknown.isFailure()
            || unknown.cause().startsWith(Outcome.Unknown.STORE_FAILURE_PREFIX));
  }
}
