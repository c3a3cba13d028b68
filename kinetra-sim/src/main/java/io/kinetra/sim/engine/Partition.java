package io.kinetra.sim.engine;

/**
 * A virtual clock and its pending events. During {@link Scheduler#runUntil} only this partition's
 * own events may call it; between runs the scheduler's caller may.
 */
public final class Partition {
  /** Carries an event to the queue of a partition. */
  @FunctionalInterface
  interface Outlet {
    void send(int partitionIndex, Event event, long timeNanos);
  }

  final EventQueue queue = new EventQueue();
  private final Outlet outlet;
  private final long lookaheadNanos;
  private long nowNanos;
  private long eventCount;

  Partition(Outlet outlet, long lookaheadNanos) {
    this.outlet = outlet;
    this.lookaheadNanos = lookaheadNanos;
  }

  public long getNowNanos() {
    return nowNanos;
  }

  /** Schedules {@code event} in this partition, replacing its previous time if it is pending. */
  public void schedule(Event event, long timeNanos) {
    if (timeNanos < nowNanos) {
      throw new IllegalArgumentException(
          "timeNanos=" + timeNanos + " must be >= nowNanos=" + nowNanos);
    }
    queue.put(event, timeNanos);
  }

  /** Removes {@code event} if it is pending in this partition. */
  public void cancel(Event event) {
    queue.remove(event);
  }

  /** Passes a new event to any partition; it must lie at least one lookahead in the future. */
  public void send(int partitionIndex, Event event, long timeNanos) {
    if (timeNanos - nowNanos < lookaheadNanos) {
      throw new IllegalArgumentException(
          "timeNanos="
              + timeNanos
              + " must be at least lookaheadNanos="
              + lookaheadNanos
              + " after nowNanos="
              + nowNanos);
    }
    outlet.send(partitionIndex, event, timeNanos);
  }

  /** Queues an event from {@link #send}. */
  void receive(Event event) {
    queue.put(event, event.timeNanos);
  }

  /** Fires the events before {@code limitNanos}. */
  void runUntil(long limitNanos) {
    while (queue.getFirstNanos() < limitNanos) {
      Event event = queue.removeFirst();
      nowNanos = event.timeNanos;
      eventCount++;
      event.fire(nowNanos);
    }
  }

  void advanceClock(long timeNanos) {
    nowNanos = timeNanos;
  }

  long getEventCount() {
    return eventCount;
  }
}
