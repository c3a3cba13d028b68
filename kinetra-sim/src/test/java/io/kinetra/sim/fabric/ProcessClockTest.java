package io.kinetra.sim.fabric;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.random.SeededRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProcessClockTest {
  @ParameterizedTest(name = "driftPpm={0}")
  @ValueSource(ints = {-500_000, -50, 0, 50, 500_000})
  void deadlineMapsToTheFirstRunTimeThatReachesIt(int driftPpm) {
    ProcessClock clock = new ProcessClock(1_000, 1L << 49, driftPpm);
    SeededRandom random = new SeededRandom(driftPpm);
    for (int i = 0; i < 1_000; i++) {
      long deadlineNanos = (1L << 49) + random.nextLong(86_400_000_000_000L);

      long runNanos = clock.toRunNanos(deadlineNanos);

      assertThat(clock.toLocalNanos(runNanos)).isGreaterThanOrEqualTo(deadlineNanos);
      assertThat(clock.toLocalNanos(runNanos - 1)).isLessThan(deadlineNanos);
    }
  }

  @Test
  void driftChangesTheRateWithoutAStep() {
    ProcessClock clock = new ProcessClock(0, 5, 0);

    clock.setDrift(1_000_000, 250_000);

    assertThat(clock.toLocalNanos(1_000_000)).isEqualTo(1_000_005);
    assertThat(clock.toLocalNanos(2_000_000)).isEqualTo(2_250_005);
  }
}
