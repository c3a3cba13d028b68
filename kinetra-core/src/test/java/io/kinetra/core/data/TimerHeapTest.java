package io.kinetra.core.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.random.SeededRandom;
import java.util.Comparator;
import java.util.PriorityQueue;
import org.junit.jupiter.api.Test;

class TimerHeapTest {
  /** Few distinct deadlines, so that the natural order decides often. */
  private static long getDeadlineNanos(long element) {
    return SeededRandom.mix(element) & 15;
  }

  @Test
  void randomOperationsMatchAPriorityQueue() {
    SeededRandom random = new SeededRandom(1);
    TimerHeap<Long> heap = new TimerHeap<>();
    PriorityQueue<Long> expected =
        new PriorityQueue<>(
            Comparator.<Long>comparingLong(TimerHeapTest::getDeadlineNanos)
                .thenComparing(Comparator.naturalOrder()));
    for (long element = 0; element < 50_000; element++) {
      int operation = random.nextInt(200);
      if (operation == 0) {
        int remainder = random.nextInt(2);
        heap.removeIf(candidate -> candidate % 2 == remainder);
        expected.removeIf(candidate -> candidate % 2 == remainder);
      } else if (operation < 90 && !expected.isEmpty()) {
        assertThat(heap.removeFirst()).isEqualTo(expected.remove());
      } else {
        heap.add(getDeadlineNanos(element), element);
        expected.add(element);
      }
      assertThat(heap.getSize()).isEqualTo(expected.size());
      assertThat(heap.getFirstDeadlineNanos())
          .isEqualTo(expected.isEmpty() ? Long.MAX_VALUE : getDeadlineNanos(expected.element()));
    }
  }
}
