package io.kinetra.sim.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.random.SeededRandom;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EventQueueTest {
  private static final class KeyedEvent extends Event {
    final int destination;
    final int source;
    final int counter;

    KeyedEvent(int destination, int source, int counter) {
      super(destination, source, counter);
      this.destination = destination;
      this.source = source;
      this.counter = counter;
    }

    @Override
    protected void fire(long nowNanos) {}
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3})
  void ordersByTimeDestinationSourceAndCounterThroughMovesAndRemovals(long seed) {
    SeededRandom random = new SeededRandom(seed);
    List<KeyedEvent> events = new ArrayList<>();
    for (int i = 0; i < 500; i++) {
      events.add(new KeyedEvent(random.nextInt(4) * 10_000, random.nextInt(4) * 10_000, i));
    }
    TreeSet<KeyedEvent> expected =
        new TreeSet<>(
            Comparator.<KeyedEvent>comparingLong(event -> event.timeNanos)
                .thenComparingInt(event -> event.destination)
                .thenComparingInt(event -> event.source)
                .thenComparingInt(event -> event.counter));
    EventQueue queue = new EventQueue();

    for (int step = 0; step < 20_000; step++) {
      KeyedEvent event = events.get(random.nextInt(events.size()));
      int operation = random.nextInt(5);
      if (operation == 0 && !expected.isEmpty()) {
        assertThat(queue.removeFirst()).isSameAs(expected.pollFirst());
      } else if (operation == 1) {
        expected.remove(event);
        queue.remove(event);
      } else {
        expected.remove(event);
        queue.put(event, random.nextInt(20));
        expected.add(event);
      }
      assertThat(queue.getFirstNanos())
          .isEqualTo(expected.isEmpty() ? Long.MAX_VALUE : expected.first().timeNanos);
    }
  }
}
