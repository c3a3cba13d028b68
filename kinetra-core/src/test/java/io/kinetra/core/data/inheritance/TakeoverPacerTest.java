package io.kinetra.core.data.inheritance;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TakeoverPacerTest {
  private static final int STATE_LENGTH = 1 << 20;
  private static final long SECOND = 1_000_000_000;

  private boolean needsCollection;
  private final TakeoverPacer pacer = new TakeoverPacer(128L * STATE_LENGTH, () -> needsCollection);

  private int startBatch(long nowNanos) {
    int count = 0;
    while (pacer.tryStartClaim(nowNanos, STATE_LENGTH)) {
      count++;
    }
    return count;
  }

  private void finishClaims(long nowNanos, int count) {
    for (int index = 0; index < count; index++) {
      pacer.finishClaim(nowNanos);
    }
  }

  @Test
  void beginsTheNextBatchOnceTheActorsOfTheLastHaveStarted() {
    assertThat(startBatch(0)).isEqualTo(4);
    finishClaims(SECOND, 3);
    assertThat(startBatch(2 * SECOND)).isZero();
    finishClaims(2 * SECOND, 1);
    assertThat(startBatch(2 * SECOND)).isZero();
    assertThat(startBatch(3 * SECOND)).isEqualTo(4);
  }

  @Test
  void waitsForTheResultOfAHeapCheck() {
    finishClaims(0, startBatch(0));
    needsCollection = true;
    assertThat(startBatch(SECOND)).isZero();
    needsCollection = false;
    assertThat(startBatch(2 * SECOND)).isZero();
    pacer.handleHeapCheck();
    assertThat(startBatch(2 * SECOND)).isEqualTo(4);
  }
}
