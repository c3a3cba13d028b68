package io.kinetra.node.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

class BatchPolicyTest {
  private static final long MAX_INTERVAL_NANOS = 1_000_000;
  private static final long DURATION_NANOS = 10_000_000_000L;

  @Test
  void batchesSteadyTrafficForTheWholeInterval() {
    assertThat(computeMeanInterval(interval -> 250_000)).isBetween(950_000.0, 1_000_000.0);
    assertThat(computeMeanInterval(interval -> 10_000)).isBetween(950_000.0, 1_000_000.0);
  }

  @Test
  void leavesTheBudgetRoomForTheLoopsOwnWork() {
    assertThat(computeMeanInterval(interval -> 10_000, 0.5, false)).isBetween(480_000.0, 500_000.0);
  }

  @Test
  void shortensTheIntervalUnderHeavyTrafficThroughRoutersOrBackups() {
    assertThat(computeMeanInterval(interval -> 10_000, 0, true)).isBetween(240_000.0, 250_000.0);
  }

  @Test
  void shortensTheIntervalIfItCostsCallersAThirdOfTheirThroughput() {
    assertThat(computeMeanInterval(interval -> interval > 250_000 ? 15_000 : 10_000))
        .isBetween(240_000.0, 310_000.0);
  }

  @Test
  void leavesLightTrafficAlone() {
    assertThat(computeMeanInterval(interval -> 1_000_000)).isZero();
  }

  @Test
  void stopsBatchingForCallersThatWaitForEachReply() {
    assertThat(computeMeanInterval(interval -> (50_000 + interval) / 4)).isLessThan(10_000);
  }

  @Test
  void batchesRandomArrivalsWhoseTimersAddWakeUps() {
    assertThat(computeBatchedShare(nowNanos -> 800, 1_200)).isGreaterThan(0.95);
    assertThat(computeBatchedShare(nowNanos -> 800, 0)).isLessThan(0.1);
  }

  @Test
  void leavesTimersWithFewDatagramsAlone() {
    assertThat(computeBatchedShare(nowNanos -> 100, 9_000)).isZero();
  }

  @Test
  void resumesBatchingSoonAfterTheTrafficFalls() {
    assertThat(
            computeBatchedShare(
                nowNanos -> nowNanos % 500_000_000 < 100_000_000 ? 20_000 : 3_000, 0))
        .isGreaterThan(0.8);
  }

  @Test
  void batchesABusyLoopWithoutInterruptionAndForLongerWhereNodesOutnumberCores() {
    BatchPolicy policy = new BatchPolicy(MAX_INTERVAL_NANOS);
    policy.setNodesPerCore(4);
    for (long nowNanos = 0; nowNanos < DURATION_NANOS; nowNanos += 250_000) {
      policy.addDatagram(512);
      long intervalNanos = policy.updateInterval(nowNanos, 0);
      if (nowNanos > 100_000_000) {
        assertThat(intervalNanos).isBetween(1_900_000L, 2_100_000L);
      }
    }
  }

  /** Returns the share of the time with batching, for Poisson events with rates per second. */
  private static double computeBatchedShare(LongUnaryOperator datagramRateByTime, int timerRate) {
    BatchPolicy policy = new BatchPolicy(MAX_INTERVAL_NANOS);
    Random random = new Random(1);
    long batchedNanos = 0;
    long nowNanos = 0;
    while (nowNanos < DURATION_NANOS) {
      long eventRate = datagramRateByTime.applyAsLong(nowNanos) + timerRate;
      if (random.nextLong(eventRate) >= timerRate) {
        policy.addDatagram(150);
      }
      long gapNanos = (long) (random.nextExponential() * 1e9 / eventRate);
      batchedNanos += policy.updateInterval(nowNanos, 0) > 0 ? gapNanos : 0;
      nowNanos += gapNanos;
    }
    return (double) batchedNanos / nowNanos;
  }

  /** Returns the time-weighted interval for datagrams whose gap depends on the current interval. */
  private static double computeMeanInterval(LongUnaryOperator gapByInterval) {
    return computeMeanInterval(gapByInterval, 0, /* hasDetours= */ false);
  }

  private static double computeMeanInterval(
      LongUnaryOperator gapByInterval, double busyShare, boolean hasDetours) {
    BatchPolicy policy = new BatchPolicy(MAX_INTERVAL_NANOS);
    AtomicLong messageCount = new AtomicLong();
    policy.setTrafficSource(
        () -> new BatchPolicy.Traffic(messageCount.get(), hasDetours ? messageCount.get() : 0));
    double weightedSum = 0;
    long nowNanos = 0;
    long gapNanos = 0;
    while (nowNanos < DURATION_NANOS) {
      policy.addDatagram(150);
      messageCount.incrementAndGet();
      long intervalNanos = policy.updateInterval(nowNanos, (long) (busyShare * gapNanos));
      gapNanos = gapByInterval.applyAsLong(intervalNanos);
      weightedSum += (double) intervalNanos * gapNanos;
      nowNanos += gapNanos;
    }
    return weightedSum / nowNanos;
  }
}
