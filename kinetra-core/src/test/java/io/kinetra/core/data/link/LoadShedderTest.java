package io.kinetra.core.data.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.random.SeededRandom;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LoadShedderTest {
  private static final long MILLISECOND = 1_000_000;

  private final LoadShedder shedder = new LoadShedder();
  private long nowNanos;

  @BeforeEach
  void measureBaseRtt() {
    addSamples(1, index -> 2);
  }

  @Test
  void admitsEverythingWhileAMinorityOfRoundTripsIsDelayed() {
    addSamples(1_000, index -> index % 16 < 7 ? 2_000 : 40);
    assertThat(countAdmissions()).isEqualTo(96);
  }

  @Test
  void refusesAGrowingShareWhileAQueueStands() {
    addSamples(25, index -> 200);
    assertThat(countAdmissions()).isBetween(45, 51);
    addSamples(100, index -> 200);
    assertThat(countAdmissions()).isBetween(12, 15);
  }

  @Test
  void recoversWhenTheQueueDrains() {
    addSamples(100, index -> 200);
    addSamples(28, index -> 2);
    assertThat(countAdmissions()).isEqualTo(96);
  }

  @Test
  void recoversWithoutSamples() {
    addSamples(100, index -> 200);
    nowNanos += 14_000 * MILLISECOND;
    assertThat(countAdmissions()).isEqualTo(96);
  }

  @Test
  void acceptsALongerPathAfterFiveSeconds() {
    addSamples(300, index -> 200);
    assertThat(countAdmissions()).isEqualTo(96);
  }

  /** Adds one sample every 20 ms. */
  private void addSamples(int count, IntUnaryOperator rttMillisByIndex) {
    for (int index = 0; index < count; index++) {
      nowNanos += 20 * MILLISECOND;
      shedder.addRttSample(
          nowNanos, StreamHeader.toTicks(rttMillisByIndex.applyAsInt(index) * MILLISECOND));
    }
  }

  private int countAdmissions() {
    return (int) IntStream.range(0, 96).filter(index -> shedder.tryAdmit(nowNanos)).count();
  }

  @Test
  void stopsRefusingOnAPathWhoseJitterExceedsTheTarget() {
    LoadShedder jittered = new LoadShedder();
    SeededRandom random = new SeededRandom(1);
    jittered.addRttSample(1, StreamHeader.toTicks(1_000_000));
    for (long timeNanos = 0; timeNanos < 120_000_000_000L; timeNanos += 100_000_000) {
      jittered.addRttSample(
          timeNanos,
          StreamHeader.toTicks(
              1_150_000_000 + random.nextLong(1_061_000_000) + random.nextLong(1_061_000_000)));
      assertThat(jittered.tryAdmit(timeNanos) || timeNanos < 20_000_000_000L)
          .as("admitted at timeNanos=%d", timeNanos)
          .isTrue();
    }
  }
}
