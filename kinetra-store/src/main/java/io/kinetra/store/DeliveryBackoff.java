package io.kinetra.store;

import io.kinetra.core.actor.Activation;
import io.kinetra.core.actor.InputSessions;
import io.kinetra.core.actor.StoreClaim;
import io.kinetra.core.codec.StreamStamp;
import io.kinetra.core.random.SeededRandom;
import java.util.concurrent.TimeUnit;

/**
 * The delay before the next round of an {@link OutboxStream}.
 *
 * <p>An exception of {@code onDeliveryFailure} ends the activation, so their count is stored. It is
 * the epoch of a watermark for that message, which release 0.4.0 can read, and which expires.
 */
final class DeliveryBackoff {
  private static final long MIN_RETRY_MILLIS = 10;
  private static final long MAX_RETRY_MILLIS = 1_000;
  private static final long MIN_FAILURE_MILLIS = 500;
  private static final long MAX_FAILURE_MILLIS = 60_000;
  private static final int FAILURES_BEFORE_REPORT = 3;
  private static final int RETENTION_SECONDS = 180;

  /** Its watermark limits the actor to one such exception a second, however many streams fail. */
  private static final long ALL_STREAMS_ID = -1;

  private final Activation<?, ?> activation;
  private final DurableState<?> state;

  DeliveryBackoff(Activation<?, ?> activation, DurableState<?> state) {
    this.activation = activation;
    this.state = state;
  }

  /** Counts the round that has ended, and reports a receiver that keeps failing. */
  long computeRoundDelayMillis(OutboxStream stream) {
    long callbackDelayMillis = stream.isCallbackDelayed ? getCallbackDelayMillis(stream) : 0;
    stream.isCallbackDelayed = false;
    if (stream.failure == null) {
      return Math.max(
          callbackDelayMillis,
          computeBackoff(stream.retryCount++, MIN_RETRY_MILLIS, MAX_RETRY_MILLIS));
    }
    stream.retryCount = 0;
    if (++stream.failureCount >= FAILURES_BEFORE_REPORT && !stream.messages.isEmpty()) {
      StoreClaim.reportFailure(
          activation,
          new IllegalStateException(
              "target="
                  + stream.target
                  + " has failed a durable message "
                  + stream.failureCount
                  + " times, and "
                  + stream.messages.size()
                  + " are kept for it: "
                  + stream.failure));
    }
    stream.failure = null;
    return computeBackoff(stream.failureCount - 1, MIN_FAILURE_MILLIS, MAX_FAILURE_MILLIS);
  }

  /** Returns how long {@code onDeliveryFailure} must still wait for the first message, or 0. */
  long getCallbackDelayMillis(OutboxStream stream) {
    return stream.messages.isEmpty() || !stream.messages.element().isRestored()
        ? 0
        : Math.max(
            getRemainingMillis(computeId(stream), MAX_FAILURE_MILLIS),
            getRemainingMillis(ALL_STREAMS_ID, MAX_RETRY_MILLIS));
  }

  private long getRemainingMillis(long id, long maxMillis) {
    InputSessions.Watermark attempts = state.findWatermark(id);
    if (attempts == null) {
      return 0;
    }
    long ageMillis =
        activation.getWallTime().toEpochMilli()
            - TimeUnit.SECONDS.toMillis(attempts.expirySeconds() - RETENTION_SECONDS);
    long delayMillis = computeBackoff(attempts.epoch(), MIN_FAILURE_MILLIS, maxMillis);
    // A clock that is far behind the previous host's must not add its offset.
    return ageMillis < -maxMillis ? 0 : Math.max(0, delayMillis - ageMillis);
  }

  /**
   * Makes an exception of the running step save one more attempt for the first message. It also
   * saves the step's earlier changes, so a successor must be able to continue from those.
   */
  void prepareCallback(OutboxStream stream, StateWriter writer) {
    long id = computeId(stream);
    addAttempt(id);
    addAttempt(ALL_STREAMS_ID);
    state.markStreamsChanged();
    writer.keepCurrentVersion();
    state.getSessions().removeWatermark(id);
    state.getSessions().removeWatermark(ALL_STREAMS_ID);
  }

  private void addAttempt(long id) {
    InputSessions.Watermark attempts = state.findWatermark(id);
    state.tryAdvanceEpoch(
        new StreamStamp(id, attempts == null ? 1 : attempts.epoch() + 1, RETENTION_SECONDS),
        activation.getWallTime().getEpochSecond());
  }

  private static long computeId(OutboxStream stream) {
    return SeededRandom.deriveSeed(stream.id, stream.getFirstSequence());
  }

  private static long computeBackoff(int attemptCount, long minMillis, long maxMillis) {
    return Math.min(maxMillis, minMillis << Math.min(attemptCount, Integer.SIZE));
  }
}
