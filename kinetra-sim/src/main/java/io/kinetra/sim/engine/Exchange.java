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

  private final int partitionCount;
  private final AtomicLongArray clocks;
  private final AtomicIntegerArray locks;
  private final AtomicReferenceArray<@Nullable Event> inboxes;

  Exchange(int partitionCount) {
    this.partitionCount = partitionCount;
    clocks = new AtomicLongArray((partitionCount + 2) * LONG_STRIDE);
    locks = new AtomicIntegerArray((partitionCount + 2) * INT_STRIDE);
    inboxes = new AtomicReferenceArray<>((partitionCount + 2) * INT_STRIDE);
  }

  /** Returns a time before which the partition has fired all events and posted their output. */
  long getClock(int partition) {
    return clocks.getAcquire((partition + 1) * LONG_STRIDE);
  }

  long findEarliestClock() {
    long earliestNanos = Long.MAX_VALUE;
    for (int partition = 0; partition < partitionCount; partition++) {
      earliestNanos = Math.min(earliestNanos, getClock(partition));
    }
    return earliestNanos;
  }

  /**
   * Returns the first partition from {@code start} whose clock is before {@code timeNanos}, or the
   * partition count. It does not branch on each clock, so that the cache misses overlap.
   */
  int findLaggard(int start, long timeNanos) {
    for (int base = start; base < partitionCount; base += Long.SIZE) {
      long laggardBits = 0;
      for (int offset = 0; offset < Math.min(Long.SIZE, partitionCount - base); offset++) {
        laggardBits |= (getClock(base + offset) - timeNanos) >>> (Long.SIZE - 1) << offset;
      }
      if (laggardBits != 0) {
        return base + Long.numberOfTrailingZeros(laggardBits);
      }
    }
    return partitionCount;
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
  void post(int partition, Event first) {
    int index = (partition + 1) * INT_STRIDE;
    // Assuming an empty inbox fetches the cache line once, for writing, instead of twice.
    Event expected = null;
    while (true) {
      first.nextList = expected;
      Event actual = inboxes.compareAndExchange(index, expected, first);
      if (actual == expected) {
        return;
      }
      expected = actual;
    }
  }

  boolean hasInboxEvents(int partition) {
    return inboxes.getAcquire((partition + 1) * INT_STRIDE) != null;
  }

  /** Moves the events in the inbox of {@code partition} to {@code target}. */
  void emptyInbox(int partition, Partition target) {
    Event heads =
        hasInboxEvents(partition) ? inboxes.getAndSet((partition + 1) * INT_STRIDE, null) : null;
    while (heads != null) {
      heads = moveHeads(heads, target);
    }
  }

  /** Takes one event from each list, so that the cache misses overlap; returns the new heads. */
  private static @Nullable Event moveHeads(Event heads, Partition target) {
    Event nextHeads = null;
    Event event = heads;
    while (event != null) {
      Event successor = event.next;
      Event nextList = event.nextList;
      event.next = null;
      event.nextList = null;
      if (successor != null) {
        successor.nextList = nextHeads;
        nextHeads = successor;
      }
      target.receive(event);
      event = nextList;
    }
    return nextHeads;
  }
}
