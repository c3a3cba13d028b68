package io.kinetra.sim.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.random.SeededRandom;
import org.junit.jupiter.api.Test;

class WorkerCountTunerTest {
  private static final int RUN_COUNT = 5_000;
  private static final long EVENT_COUNT = 20_000;

  private final SeededRandom random = new SeededRandom(1);

  @Test
  void countFollowsTheFreeCores() {
    WorkerCountTuner tuner = new WorkerCountTuner(25);

    assertThat(computeMeanCount(tuner, 32)).isGreaterThan(23);
    assertThat(computeMeanCount(tuner, 9)).isBetween(8.0, 11.0);
    assertThat(computeMeanCount(tuner, 32)).isGreaterThan(22);
  }

  @Test
  void countFallsToOneOnOneCore() {
    assertThat(computeMeanCount(new WorkerCountTuner(2), 1)).isLessThan(1.2);
  }

  /** Models runs with 20% noise, in which each thread beyond {@code coreCount} adds a stall. */
  private double computeMeanCount(WorkerCountTuner tuner, int coreCount) {
    double sum = 0;
    for (int run = 0; run < RUN_COUNT; run++) {
      int count = tuner.getWorkerCount();
      double nanosPerEvent =
          8_000.0 / Math.min(count, coreCount) + 2_000 * Math.max(0, count - coreCount);
      tuner.addRun(
          (long) (EVENT_COUNT * nanosPerEvent * (1 + random.nextDouble() / 5)), EVENT_COUNT);
      sum += count;
    }
    return sum / RUN_COUNT;
  }
}
