package io.kinetra.core.timer;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Cancellable;
import io.kinetra.core.random.SeededRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TimerQueueTest {
  private final TimerQueue timers = new TimerQueue();
  private long nowNanos = 1;

  @Test
  void runsEachUncancelledTimerOnceAtItsDeadline() {
    SeededRandom random = new SeededRandom(1);
    List<Long> expected = new ArrayList<>();
    List<Long> actual = new ArrayList<>();
    for (int i = 0; i < 5_000; i++) {
      long deadlineNanos = nowNanos + random.nextLong(1L << (20 + random.nextInt(18)));
      Cancellable timer = timers.scheduleAt(deadlineNanos, () -> actual.add(nowNanos));
      if (random.nextInt(3) > 0) {
        timer.cancel();
      } else {
        expected.add(deadlineNanos);
      }
      if (random.nextInt(2) == 0) {
        runNext();
      }
    }
    while (timers.getNextDeadlineNanos(nowNanos) != Long.MAX_VALUE) {
      runNext();
    }

    assertThat(actual).isEqualTo(expected.stream().sorted().toList());
  }

  @Test
  void leavesATimerThatATaskAddsForTheNextCall() {
    List<String> runs = new ArrayList<>();
    timers.scheduleAt(1, () -> timers.scheduleAt(1, () -> runs.add("second")));

    timers.runDue(1);
    assertThat(runs).isEmpty();
    timers.runDue(timers.getNextDeadlineNanos(1));
    assertThat(runs).containsExactly("second");
  }

  private void runNext() {
    long deadlineNanos = timers.getNextDeadlineNanos(nowNanos);
    if (deadlineNanos != Long.MAX_VALUE) {
      nowNanos = deadlineNanos;
      timers.runDue(nowNanos);
    }
  }

  @Test
  void runsManyDueTimersInBatchesAndInOrder() {
    TimerQueue timers = new TimerQueue();
    List<Integer> indexes = IntStream.range(0, 3 * TimerQueue.MAX_BATCH_SIZE).boxed().toList();
    List<Integer> expiredIndexes = new ArrayList<>();
    long deadlineNanos = 60_000_000_000L;
    indexes.forEach(index -> timers.scheduleAt(deadlineNanos, () -> expiredIndexes.add(index)));

    for (int batchCount = 1; batchCount <= 3; batchCount++) {
      assertThat(timers.getNextDeadlineNanos(deadlineNanos)).isEqualTo(deadlineNanos);
      timers.runDue(deadlineNanos);
      assertThat(expiredIndexes).hasSize(batchCount * TimerQueue.MAX_BATCH_SIZE);
    }

    assertThat(expiredIndexes).isEqualTo(indexes);
  }
}
