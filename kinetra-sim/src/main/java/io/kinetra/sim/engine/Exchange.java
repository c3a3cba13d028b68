package io.kinetra.sim.engine;

import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** Each partition's clock, lock and inbox, on cache lines of their own. */
final class Exchange {
  /** 128 bytes, because processors fetch cache lines in pairs. */
  private static final int LONG_STRIDE = 16;

  private static final int INT_STRIDE = 32;

  private final AtomicLongArray clocks;
  private final AtomicIntegerArray locks;
  private final AtomicReferenceArray<@Nullable Event> inboxes;

  Exchange(int partitionCount) {
    clocks = new AtomicLongArray((partitionCount + 2) * LONG_STRIDE);
    locks = new AtomicIntegerArray((partitionCount + 2) * INT_STRIDE);
    inboxes = new AtomicReferenceArray<>((partitionCount + 2) * INT_STRIDE);
  }

  /** Returns a time before which the partition has fired all events and posted their output. */
  long getClock(int partition) {
    return clocks.getAcquire((partition + 1) * LONG_STRIDE);
  }

  void publishClock(int partition, long timeNanos) {
    clocks.setRelease((partition + 1) * LONG_STRIDE, timeNanos);
  }

  boolean tryLock(int partition) {
    int index = (partition + 1) * INT_STRIDE;
    return locks.getAcquire(index) == 0 && locks.compareAndSet(index, 0, 1);
  }

  void unlock(int partition) {
    locks.setRelease((partition + 1) * INT_STRIDE, 0);
  }

  /** Adds a linked list to an inbox. Its position does not matter, because events are sorted. */
  void post(int partition, Event first, Event last) {
    int index = (partition + 1) * INT_STRIDE;
    // Assuming an empty inbox fetches the cache line once, for writing, instead of twice.
    Event expected = null;
    while (true) {
      last.next = expected;
      Event actual = inboxes.compareAndExchange(index, expected, first);
      if (actual == expected) {
        return;
      }
      expected = actual;
    }
  }

  /** Empties an inbox and returns its linked list. */
  @Nullable Event takeInbox(int partition) {
    int index = (partition + 1) * INT_STRIDE;
    return inboxes.get(index) == null ? null : inboxes.getAndSet(index, null);
  }
}
