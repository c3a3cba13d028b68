package io.kinetra.sim.engine;

import org.jspecify.annotations.Nullable;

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

  /** Enough events to overlap their cache misses, and few enough to stay in the nearest caches. */
  private static final int PREFETCH_BATCH_SIZE = 48;

  /** With fewer events a step is faster without prefetching, which is then left to idle time. */
  private static final int MIN_DENSE_STEP_EVENT_COUNT = 8;

  final EventQueue queue = new EventQueue();
  private final Outlet outlet;
  private final long lookaheadNanos;
  private long nowNanos;
  private long eventCount;
  private @Nullable Prefetcher prefetcher;
  private boolean wasLastStepDense;

  /** The events before this time have been prefetched, unless they were added later. */
  private long prefetchedUntilNanos;

  /** The interval that holds about {@link #PREFETCH_BATCH_SIZE} events, up to three lookaheads. */
  private long prefetchSpanNanos;

  Partition(Outlet outlet, long lookaheadNanos) {
    this.outlet = outlet;
    this.lookaheadNanos = lookaheadNanos;
    prefetchSpanNanos = lookaheadNanos;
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

  /** Makes the partition pass its events to {@code newPrefetcher} shortly before they fire. */
  public void setPrefetcher(Prefetcher newPrefetcher) {
    prefetcher = newPrefetcher;
  }

  /** Queues an event from {@link #send}; one of the next two methods must follow. */
  void receive(Event event) {
    queue.put(event, event.timeNanos);
    if (prefetcher != null && event.timeNanos < prefetchedUntilNanos) {
      prefetcher.add(event);
    }
  }

  /**
   * Before a step, prefetches the received events that precede others which have been prefetched.
   */
  void prefetchLateEvents() {
    if (prefetcher != null && wasLastStepDense) {
      prefetcher.prefetchAll();
    } else if (prefetcher != null) {
      prefetcher.clear();
    }
  }

  /** Uses idle time to prefetch one batch of the events before {@code limitNanos}. */
  void prefetchAhead(long limitNanos) {
    long firstNanos = queue.getFirstNanos();
    if (prefetcher != null
        && firstNanos < limitNanos
        && prefetchedUntilNanos < Math.min(limitNanos, firstNanos + prefetchSpanNanos)) {
      prefetchNextBatch(prefetcher, limitNanos);
    } else if (prefetcher != null) {
      prefetcher.prefetchAll();
    }
  }

  /** Fires the events before {@code limitNanos}. */
  void runUntil(long limitNanos) {
    long startEventCount = eventCount;
    while (queue.getFirstNanos() < limitNanos) {
      if (prefetcher != null && wasLastStepDense && queue.getFirstNanos() >= prefetchedUntilNanos) {
        prefetchNextBatch(prefetcher, limitNanos);
      }
      Event event = queue.removeFirst();
      nowNanos = event.timeNanos;
      eventCount++;
      event.fire(nowNanos);
    }
    wasLastStepDense = eventCount - startEventCount >= MIN_DENSE_STEP_EVENT_COUNT;
  }

  void advanceClock(long timeNanos) {
    nowNanos = timeNanos;
  }

  long getEventCount() {
    return eventCount;
  }

  private void prefetchNextBatch(Prefetcher target, long limitNanos) {
    long endNanos = Math.min(limitNanos, queue.getFirstNanos() + prefetchSpanNanos);
    int count = queue.addEventsTo(target, prefetchedUntilNanos, endNanos);
    target.prefetchAll();
    prefetchedUntilNanos = endNanos;
    long changeNanos =
        count > PREFETCH_BATCH_SIZE ? -prefetchSpanNanos / 8 : prefetchSpanNanos / 8 + 1;
    prefetchSpanNanos = Math.min(3 * lookaheadNanos, prefetchSpanNanos + changeNanos);
  }
}
