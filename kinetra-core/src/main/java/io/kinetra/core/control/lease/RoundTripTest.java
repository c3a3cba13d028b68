package io.kinetra.core.control.lease;

import io.kinetra.core.config.Timeouts;
import io.kinetra.core.control.ControlConfig;
import io.kinetra.core.control.Durations;
import io.kinetra.core.model.PauseSetting;

/**
 * Tests whether a member's round trip to its leader exceeds half of a shortened {@code
 * cluster.max_pause}. A lease is two round trips old when it arrives, so it then outlasts no pause.
 *
 * <p>A pause makes many acks late at once, so only one ack counts in each renewal interval.
 */
final class RoundTripTest {
  private static final int MAX_LATE_COUNT = 3;

  private final ControlConfig config;
  private long sampleNanos = Durations.DISTANT_PAST;
  private int lateCount;
  private boolean isSlow;

  RoundTripTest(ControlConfig config) {
    this.config = config;
  }

  boolean isSlow() {
    return isSlow;
  }

  void recordRoundTrip(long nowNanos, long roundTripNanos, PauseSetting setting) {
    if (nowNanos - sampleNanos < config.getRenewNanos() * 3 / 4) {
      return;
    }
    sampleNanos = nowNanos;
    long pauseNanos = setting.getEffectivePauseNanos();
    // No lease helps a member on a much longer path, which must find a relay or be evicted.
    boolean isLate =
        pauseNanos < Timeouts.DEFAULT_MAX_PAUSE_NANOS
            && roundTripNanos > pauseNanos / 2
            && roundTripNanos <= 2 * config.getMaxRoundTripNanos();
    lateCount = Math.max(0, Math.min(MAX_LATE_COUNT, lateCount + (isLate ? 1 : -1)));
    isSlow = lateCount == MAX_LATE_COUNT || (isSlow && lateCount > 0);
  }
}
