package io.kinetra.sim.engine;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Collects the events that one partition sends in a step, as one linked list per destination. */
final class Outbox implements Partition.Outlet {
  private final Exchange exchange;
  private final @Nullable Event[] heads;
  private final IntArrayList destinations = new IntArrayList();

  Outbox(Exchange exchange, int partitionCount) {
    this.exchange = exchange;
    heads = new Event[partitionCount];
  }

  @Override
  public void send(int partitionIndex, Event event, long timeNanos) {
    event.timeNanos = timeNanos;
    event.next = heads[partitionIndex];
    heads[partitionIndex] = event;
    if (event.next == null) {
      destinations.add(partitionIndex);
    }
  }

  /** Moves the collected events to the inboxes of their destinations. */
  void post() {
    for (int i = 0; i < destinations.size(); i++) {
      int destination = destinations.getInt(i);
      exchange.post(destination, Objects.requireNonNull(heads[destination]));
      heads[destination] = null;
    }
    destinations.clear();
  }
}
