package io.kinetra.core.timer;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.random.SeededRandom;
import java.util.Comparator;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class DeadlineHeapTest {
  private static final int ID_COUNT = 200;

  /** There are few distinct deadlines, so that the order of the ids decides often. */
  @Test
  void randomOperationsMatchASortedSet() {
    SeededRandom random = new SeededRandom(1);
    DeadlineHeap heap = new DeadlineHeap(Integer::compare);
    heap.ensureIdCount(ID_COUNT);
    long[] deadlines = new long[ID_COUNT];
    TreeSet<Integer> expected =
        new TreeSet<>(
            Comparator.<Integer>comparingLong(id -> deadlines[id])
                .thenComparing(Comparator.naturalOrder()));
    for (int step = 0; step < 50_000; step++) {
      int operation = random.nextInt(10);
      int id = random.nextInt(ID_COUNT);
      if (operation < 2 && !expected.isEmpty()) {
        assertThat(heap.removeFirstId()).isEqualTo(expected.pollFirst());
      } else {
        expected.remove(id);
        deadlines[id] = operation < 4 ? DeadlineHeap.NEVER : random.nextInt(16);
        heap.setDeadline(id, deadlines[id]);
        if (operation >= 4) {
          expected.add(id);
        }
      }
      assertThat(heap.getFirstDeadlineNanos())
          .isEqualTo(expected.isEmpty() ? DeadlineHeap.NEVER : deadlines[expected.first()]);
    }
  }
}
