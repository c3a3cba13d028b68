package io.kinetra.core.data.replica;

/** Tells whether a host's records get no timely ack from any holder, whichever they are. */
final class AckDelayMeter {
  /** A request may wait for two acks, and its reply takes the same path. */
  private static final int TIMEOUT_DIVISOR = 4;

  /** Longer than the burst of acks after a pause. */
  private static final long MIN_LASTING_NANOS = 1_000_000_000;

  /** From this part of the request timeout on, such a request times out. */
  private static final int OUTAGE_DIVISOR = 3;

  /** Half of the 15 s for which S7 lets a name be unreachable; its move needs the rest. */
  private static final long MIN_OUTAGE_NANOS = 7_000_000_000L;

  private static final long NEVER = Long.MAX_VALUE;

  private final long maxAckNanos;
  private final long outageAckNanos;
  private long timelySentNanos = Long.MIN_VALUE;

  // When the first and the last of the late acks for later pieces arrived.
  private long firstLateNanos = NEVER;
  private long lastLateNanos;

  /** The first of the late acks since which all have taken {@link #outageAckNanos}. */
  private long outageStartNanos = NEVER;

  /** When the latest piece whose ack came sooner than that was sent. */
  private long usableSentNanos = Long.MIN_VALUE;

  AckDelayMeter(long requestTimeoutNanos) {
    maxAckNanos = requestTimeoutNanos / TIMEOUT_DIVISOR;
    outageAckNanos = requestTimeoutNanos / OUTAGE_DIVISOR;
  }

  void addAck(long nowNanos, long sentNanos) {
    if (nowNanos - sentNanos < outageAckNanos) {
      usableSentNanos = Math.max(usableSentNanos, sentNanos);
      outageStartNanos = NEVER;
    } else if (sentNanos > usableSentNanos) {
      outageStartNanos = Math.min(outageStartNanos, nowNanos);
    }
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

  /** Returns whether the acks have long been so late that replicated requests time out. */
  boolean isLastingOutage() {
    return outageStartNanos != NEVER && lastLateNanos - outageStartNanos >= MIN_OUTAGE_NANOS;
  }

  boolean isLastinglyLate() {
    return isLate() && lastLateNanos - firstLateNanos >= MIN_LASTING_NANOS;
  }
}
