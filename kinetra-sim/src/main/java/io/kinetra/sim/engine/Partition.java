package io.kinetra.sim.engine;

/**
 * A virtual clock and its pending events. During {@link Scheduler#runUntil} only this partition's
 * own events may call it; between runs the scheduler's caller may.
 */
public final class Partition {
  final EventQueue queue = new EventQueue();
  private final Worker worker;
  private final long lookaheadNanos;
  private long nowNanos;
  private long eventCount;

  Partition(Worker worker, long lookaheadNanos) {
    this.worker = worker;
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
    worker.send(partitionIndex, event, timeNanos);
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
