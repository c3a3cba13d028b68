package io.kinetra.core.data;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LoopTimeTest {
  private final LoopTime time = new LoopTime(0);

  @Test
  void shrinksStepsWhileTurnsAreLong() {
    new IncrementalTask(time, () -> 1).start();

    assertThat(countRecordsAfterTurn(100)).isEqualTo(IncrementalTask.STEP_SIZE);
    assertThat(countRecordsAfterTurn(480)).isEqualTo(IncrementalTask.STEP_SIZE / 4);
    assertThat(countRecordsAfterTurn(100)).isEqualTo(IncrementalTask.STEP_SIZE / 4);
    assertThat(countRecordsAfterTurn(10)).isEqualTo(IncrementalTask.STEP_SIZE / 2);
    assertThat(countRecordsAfterTurn(1_000_000)).isPositive();
  }

  private long countRecordsAfterTurn(long turnMillis) {
    long previousCount = time.getStepRecordCount();
    time.observeTurn(turnMillis * 1_000_000);
    time.runDue(0);
    return time.getStepRecordCount() - previousCount;
  }
}
