package io.kinetra.core.control.membership;

import io.kinetra.core.control.Durations;

/**
 * The evidence of a probe across pauses of this process that have lost no ack. It counts pings and
 * elapsed time, because the ages of {@link ProbeTimeline} stand still during a pause.
 */
final class PingRecord {
  /** These pings must stay unanswered for a pause of the member and a round trip. */
  private static final int EARLY_PING_COUNT = 5;

  /** These follow a pause in which the member's buffer may have overflowed. */
  private static final int FINAL_PING_COUNT = 3;

  private final long pauseNanos;
  private final long roundTripNanos;
  private long startNanos = Durations.NEVER;
  private long lastAckDueNanos;
  private int pingCount;
  private int finalPingCount;

  PingRecord(ProbeTimeline timeline, long tickNanos) {
    pauseNanos = timeline.getFinalAttemptsAge() * tickNanos;
    roundTripNanos = timeline.getHoldTickCount() * tickNanos;
  }

  boolean needsPing(long nowNanos) {
    return pingCount < EARLY_PING_COUNT || (finalPingCount < FINAL_PING_COUNT && isFinal(nowNanos));
  }

  void recordPing(long nowNanos) {
    startNanos = Math.min(startNanos, nowNanos);
    if (++pingCount <= EARLY_PING_COUNT) {
      lastAckDueNanos = nowNanos + pauseNanos + roundTripNanos;
    }
    if (isFinal(nowNanos) && ++finalPingCount <= FINAL_PING_COUNT) {
      lastAckDueNanos = Math.max(lastAckDueNanos, nowNanos + roundTripNanos);
    }
  }

  long getStartNanos() {
    return startNanos;
  }

  /** Returns whether all pings are overdue, and the first is at least {@code minAgeNanos} old. */
  boolean hasExpired(long nowNanos, long minAgeNanos) {
    return pingCount >= EARLY_PING_COUNT
        && finalPingCount >= FINAL_PING_COUNT
        && nowNanos >= Math.max(lastAckDueNanos, startNanos + minAgeNanos);
  }

  private boolean isFinal(long nowNanos) {
    return nowNanos - startNanos >= pauseNanos;
  }
}
