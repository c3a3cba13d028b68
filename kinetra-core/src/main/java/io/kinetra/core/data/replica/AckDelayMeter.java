package io.kinetra.core.data.replica;

import org.jspecify.annotations.Nullable;

/** Tells whether a host's records get no timely ack from any holder, whichever they are. */
final class AckDelayMeter {
  /** A request may wait for two acks, and its reply takes the same path. */
  private static final int TIMEOUT_DIVISOR = 4;

  /** Longer than the burst of acks after a pause. */
  private static final long MIN_LASTING_NANOS = 1_000_000_000;

  /** From this part of the request timeout on, such a request times out. */
  private static final int OUTAGE_DIVISOR = 3;

  private static final long NEVER = Long.MAX_VALUE;

  private final long maxAckNanos;
  private final long outageAckNanos;
  private long timelySentNanos = Long.MIN_VALUE;

  // When the first and the last of the late acks for later pieces arrived.
  private long firstLateNanos = NEVER;
  private long lastLateNanos;

  /** When the first piece or probe was sent since which all have taken {@link #outageAckNanos}. */
  private long outageStartNanos = NEVER;

  private long lastRoundTripNanos;

  /** When the latest piece whose ack came sooner than that was sent. */
  private long usableSentNanos = Long.MIN_VALUE;

  AckDelayMeter(long requestTimeoutNanos) {
    maxAckNanos = requestTimeoutNanos / TIMEOUT_DIVISOR;
    outageAckNanos = requestTimeoutNanos / OUTAGE_DIVISOR;
  }

  /** Adds the round trip of a piece, or of a probe that keeps an outage measured without pieces. */
  void addRoundTrip(long nowNanos, long sentNanos) {
    long roundTripNanos = nowNanos - sentNanos;
    if (roundTripNanos < outageAckNanos) {
      usableSentNanos = Math.max(usableSentNanos, sentNanos);
      outageStartNanos = NEVER;
    } else if (sentNanos > usableSentNanos) {
      outageStartNanos = Math.min(outageStartNanos, sentNanos);
      lastRoundTripNanos = roundTripNanos;
    }
  }

  void addAck(long nowNanos, long sentNanos) {
    addRoundTrip(nowNanos, sentNanos);
    if (nowNanos - sentNanos <= maxAckNanos) {
      timelySentNanos = Math.max(timelySentNanos, sentNanos);
      firstLateNanos = NEVER;
    } else if (sentNanos > timelySentNanos) {
      firstLateNanos = Math.min(firstLateNanos, nowNanos);
      lastLateNanos = nowNanos;
    }
  }

  boolean isLate() {
    return firstLateNanos != NEVER;
  }

  /** Returns whether a holder with the same delay would have noticed it by {@code timeNanos}. */
  boolean wasLateAt(long timeNanos) {
    return firstLateNanos != NEVER && firstLateNanos + MIN_LASTING_NANOS / 2 <= timeNanos;
  }

  /** Returns the present outage, in which replicated requests time out, or null. */
  CopySender.@Nullable Outage findOutage() {
    return outageStartNanos == NEVER
        ? null
        : new CopySender.Outage(outageStartNanos, lastRoundTripNanos);
  }

  /** Returns whether a host with this round trip is too slow to take a delayed host's actors. */
  boolean isNearlyLate(long roundTripNanos) {
    return roundTripNanos > maxAckNanos / 2;
  }

  boolean isLastinglyLate() {
    return isLate() && lastLateNanos - firstLateNanos >= MIN_LASTING_NANOS;
  }
}
