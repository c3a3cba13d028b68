package io.kinetra.harness.hosts;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ClockEstimateTest {
  private static final long MILLISECOND = 1_000_000;

  @Test
  void boundsADriftThatLongAsymmetricRoundTripsHide() {
    ClockEstimate clock = new ClockEstimate();
    for (int i = 0; i < ClockEstimate.SAMPLE_COUNT; i++) {
      clock.addSample(0, 2 * MILLISECOND, MILLISECOND, 0);
    }

    // The other clock is now 25 ms ahead; a request takes 1 ms, and its reply 15 ms.
    for (int i = 0; i < ClockEstimate.WINDOW_SAMPLE_COUNT; i++) {
      clock.addSample(0, 16 * MILLISECOND, 26 * MILLISECOND, 0);
    }

    assertThat(clock.getErrorNanos()).isBetween(25 * MILLISECOND, 30 * MILLISECOND);
  }
}
