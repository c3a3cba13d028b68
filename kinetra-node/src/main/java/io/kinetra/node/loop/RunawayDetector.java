package io.kinetra.node.loop;

import java.lang.management.ManagementFactory;

/** Recognizes one handler that is filling the heap, before it returns or the heap is exhausted. */
final class RunawayDetector {
  /** The growth, as a part of the heap, from which a handler is a suspect. */
  private static final int GROWTH_DIVISOR = 16;

  private final Thread thread;
  private long firstAllocatedBytes = -1;
  private long firstLongLivedBytes;

  RunawayDetector(Thread thread) {
    this.thread = thread;
  }

  /** Returns whether the thread's allocations since the first call explain a large growth. */
  boolean isFillingHeap(long longLivedBytes) {
    long allocatedBytes =
        ((com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean())
            .getThreadAllocatedBytes(thread.getId());
    if (firstAllocatedBytes < 0) {
      firstAllocatedBytes = allocatedBytes;
      firstLongLivedBytes = longLivedBytes;
    }
    firstLongLivedBytes = Math.min(firstLongLivedBytes, longLivedBytes);
    return Math.min(allocatedBytes - firstAllocatedBytes, longLivedBytes - firstLongLivedBytes)
        > Runtime.getRuntime().maxMemory() / GROWTH_DIVISOR;
  }
}
