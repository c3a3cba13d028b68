package io.kinetra.gateway.server;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WakeUpPolicyTest {
  private static final long MILLISECOND = 1_000_000;

  private final WakeUpPolicy policy = new WakeUpPolicy(3 * MILLISECOND, /* nowNanos= */ 0);
  private long nowNanos;

  /** Runs for about a second, and returns the last delay. */
  private long runBatches(int itemsPerSecond, long busyNanos) {
    long delayNanos = 0;
    for (long endNanos = nowNanos + 1_000 * MILLISECOND; nowNanos < endNanos; ) {
      policy.addItems((int) (itemsPerSecond * (busyNanos + delayNanos) / (1_000 * MILLISECOND)));
      nowNanos += busyNanos;
      delayNanos = policy.finishBatch(nowNanos);
      nowNanos += delayNanos;
    }
    return delayNanos;
  }

  @Test
  void delaysOnlyWhileManyItemsFlow() {
    assertThat(runBatches(/* itemsPerSecond= */ 4_000, MILLISECOND)).isZero();
    assertThat(runBatches(/* itemsPerSecond= */ 6_000, MILLISECOND)).isEqualTo(2 * MILLISECOND);
    assertThat(runBatches(/* itemsPerSecond= */ 4_000, MILLISECOND)).isZero();
  }

  @Test
  void addsNoDelayToABatchThatHasTakenTheInterval() {
    assertThat(runBatches(/* itemsPerSecond= */ 100_000, 4 * MILLISECOND)).isZero();
  }
}
