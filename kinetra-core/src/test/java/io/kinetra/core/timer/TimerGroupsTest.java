package io.kinetra.core.timer;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Cancellable;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TimerGroupsTest {
  private final TimerQueue queue = new TimerQueue();
  private final TimerGroups groups = new TimerGroups(queue);
  private final List<Integer> expiredIds = new ArrayList<>();

  private Cancellable schedule(long deadlineNanos, int id) {
    return groups.scheduleAt(deadlineNanos, () -> expiredIds.add(id));
  }

  @Test
  void runsEachUncancelledTaskOnceInOrder() {
    List<Cancellable> timers =
        IntStream.range(0, 200).mapToObj(id -> schedule(id < 150 ? 10 : 20, id)).toList();
    timers.subList(0, 100).forEach(Cancellable::cancel);
    timers.get(99).cancel();

    queue.runDue(10);
    assertThat(expiredIds).isEqualTo(IntStream.range(100, 150).boxed().toList());

    queue.runDue(20);
    assertThat(expiredIds).isEqualTo(IntStream.range(100, 200).boxed().toList());
  }

  @Test
  void addsNoTaskToAGroupThatWasCancelledOrHasRun() {
    schedule(10, 1).cancel();
    assertThat(queue.getNextDeadlineNanos(0)).isGreaterThan(10);

    schedule(10, 2);
    queue.runDue(10);
    schedule(10, 3);
    queue.runDue(10);

    assertThat(expiredIds).containsExactly(2, 3);
  }
}
