package io.kinetra.core.data.replica;

/** Tells whether a host's records get no timely ack from any holder, whichever they are. */
final class AckDelayMeter {
  /** A request may wait for two acks, and its reply takes the same path. */
  private static final int TIMEOUT_DIVISOR = 4;

  /** Longer than the burst of acks after a pause. */
  private static final long MIN_LASTING_NANOS = 1_000_000_000;

  private static final long NEVER = Long.MAX_VALUE;

  private final long maxAckNanos;
  private long timelySentNanos = Long.MIN_VALUE;

  // When the first and the last of the late acks for later pieces arrived.
  private long firstLateNanos = NEVER;
  private long lastLateNanos;

  AckDelayMeter(long requestTimeoutNanos) {
    maxAckNanos = requestTimeoutNanos / TIMEOUT_DIVISOR;
  }

  void addAck(long nowNanos, long sentNanos) {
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

  /** Returns whether the acks were already late at {@code timeNanos}, and have been since. */
  boolean wasLateAt(long timeNanos) {
    return firstLateNanos <= timeNanos;
  }

  boolean isLastinglyLate() {
    return isLate() && lastLateNanos - firstLateNanos >= MIN_LASTING_NANOS;
  }
}
