package io.kinetra.core.data.registry;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TransferGovernorTest {
  private final TransferGovernor governor = new TransferGovernor();
  private long nowNanos;
  private long sentCount;
  private long timeoutCount;

  private double runSecond(long latenessNanos, int timeoutsPerHundred) {
    for (int interval = 0; interval < 10; interval++) {
      nowNanos += 100_000_000;
      sentCount += 100;
      timeoutCount += timeoutsPerHundred;
      governor.update(nowNanos, latenessNanos, sentCount, timeoutCount);
    }
    return governor.getFactor();
  }

  @Test
  void exceedsTheConfiguredRateOnlyWithoutLatenessAndTimeouts() {
    assertThat(runSecond(0, 5)).isEqualTo(1);
    assertThat(runSecond(0, 0)).isEqualTo(TransferGovernor.MAX_FACTOR);
    assertThat(runSecond(80_000_000, 0)).isEqualTo(1);
  }

  @Test
  void slowsDownForTimeoutsOnlyInTheFirstSeconds() {
    assertThat(runSecond(0, 40)).isEqualTo(TransferGovernor.MIN_FACTOR);
    runSecond(0, 40);
    assertThat(runSecond(0, 40)).isEqualTo(1);
  }
}
