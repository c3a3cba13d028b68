package io.kinetra.node.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

class BatchPolicyTest {
  private static final long MAX_INTERVAL_NANOS = 1_000_000;
  private static final long DURATION_NANOS = 10_000_000_000L;

  @Test
  void batchesSteadyTrafficAndShortensTheIntervalUnderHeavyTraffic() {
    assertThat(computeMeanInterval(interval -> 250_000)).isBetween(950_000.0, 1_000_000.0);
    assertThat(computeMeanInterval(interval -> 10_000)).isBetween(240_000.0, 250_000.0);
  }

  @Test
  void leavesLightTrafficAlone() {
    assertThat(computeMeanInterval(interval -> 1_000_000)).isZero();
  }

  @Test
  void stopsBatchingForCallersThatWaitForEachReply() {
    assertThat(computeMeanInterval(interval -> (50_000 + interval) / 4)).isLessThan(10_000);
  }

  /** Returns the time-weighted interval for datagrams whose gap depends on the current interval. */
  private static double computeMeanInterval(LongUnaryOperator gapByInterval) {
    BatchPolicy policy = new BatchPolicy(MAX_INTERVAL_NANOS);
    double weightedSum = 0;
    long nowNanos = 0;
    while (nowNanos < DURATION_NANOS) {
      policy.addDatagram(150);
      long intervalNanos = policy.updateInterval(nowNanos);
      long gapNanos = gapByInterval.applyAsLong(intervalNanos);
      weightedSum += (double) intervalNanos * gapNanos;
      nowNanos += gapNanos;
    }
    return weightedSum / nowNanos;
  }
}
