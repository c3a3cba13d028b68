package io.kinetra.sim.engine;

import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The only memory that workers share: each worker's clock and inbox, on cache lines of their own.
 */
final class Exchange {
  private static final int CLOCK_STRIDE = 16;
  private static final int INBOX_STRIDE = 32;

  private final int workerCount;
  private final AtomicLongArray clocks;
  private final AtomicReferenceArray<@Nullable Event> inboxes;
  private volatile boolean isAborted;

  Exchange(int workerCount) {
    this.workerCount = workerCount;
    clocks = new AtomicLongArray((workerCount + 2) * CLOCK_STRIDE);
    inboxes = new AtomicReferenceArray<>((workerCount + 2) * INBOX_STRIDE);
  }

  /** Promises that the worker has posted all output of its events before {@code timeNanos}. */
  void publishClock(int workerIndex, long timeNanos) {
    clocks.setRelease((workerIndex + 1) * CLOCK_STRIDE, timeNanos);
  }

  /** Returns the earliest clock of the other workers, and at most {@code limitNanos}. */
  long findEarliestOtherClock(int workerIndex, long limitNanos) {
    long earliestNanos = limitNanos;
    for (int other = 0; other < workerCount; other++) {
      if (other != workerIndex) {
        earliestNanos = Math.min(earliestNanos, clocks.getAcquire((other + 1) * CLOCK_STRIDE));
      }
    }
    return earliestNanos;
  }

  /** Adds a linked list to an inbox. Its position does not matter, because events are sorted. */
  void post(int workerIndex, Event first, Event last) {
    int index = (workerIndex + 1) * INBOX_STRIDE;
    Event previousFirst;
    do {
      previousFirst = inboxes.get(index);
      last.next = previousFirst;
    } while (!inboxes.compareAndSet(index, previousFirst, first));
  }

  /** Empties an inbox and returns its linked list. */
  @Nullable Event takeInbox(int workerIndex) {
    int index = (workerIndex + 1) * INBOX_STRIDE;
    return inboxes.get(index) == null ? null : inboxes.getAndSet(index, null);
  }

  void abort() {
    isAborted = true;
  }

  boolean isAborted() {
    return isAborted;
  }
}
