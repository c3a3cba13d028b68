package io.kinetra.node.loop;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.util.List;
import java.util.Objects;

/**
 * The part of the heap that long-lived objects can fill. It is the only pool with a usage
 * threshold. If several have one, as under generational Shenandoah and ZGC, the boundary between
 * the generations moves, and it is the whole heap.
 */
final class LongLivedSpace {
  /** The largest part of the heap that is taken for allocated since a collection. */
  private static final int MAX_NEW_DIVISOR = 16;

  /** The management classes take time and memory to load, and most nodes never need them. */
  private static final class Pools {
    static final List<MemoryPoolMXBean> ALL =
        ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> pool.getType() == MemoryType.HEAP)
            .toList();
    static final List<MemoryPoolMXBean> WITH_THRESHOLD =
        ALL.stream().filter(MemoryPoolMXBean::isUsageThresholdSupported).toList();
  }

  private LongLivedSpace() {}

  /** Returns the usage, garbage included. */
  static long readUsedBytes() {
    return Pools.WITH_THRESHOLD.size() == 1
        ? Pools.WITH_THRESHOLD.get(0).getUsage().getUsed()
        : HeapMonitor.readHeapBytes();
  }

  /**
   * Returns the usage of the whole heap at the end of the collection that has just run, without
   * what other threads have allocated since. A pool that it has not updated is bounded by the
   * present usage.
   */
  static long readCollectedHeapBytes() {
    long collectedBytes =
        Pools.ALL.stream()
            .map(MemoryPoolMXBean::getCollectionUsage)
            .filter(Objects::nonNull)
            .mapToLong(MemoryUsage::getUsed)
            .sum();
    long usedBytes = HeapMonitor.readHeapBytes();
    long minBytes = usedBytes - Runtime.getRuntime().maxMemory() / MAX_NEW_DIVISOR;
    return Math.max(minBytes, Math.min(collectedBytes, usedBytes));
  }

  static long readMaxBytes() {
    long maxBytes =
        Pools.WITH_THRESHOLD.size() == 1 ? Pools.WITH_THRESHOLD.get(0).getUsage().getMax() : -1;
    return maxBytes > 0 ? maxBytes : Runtime.getRuntime().maxMemory();
  }
}
