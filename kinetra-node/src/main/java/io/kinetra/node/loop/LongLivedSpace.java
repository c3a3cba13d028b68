package io.kinetra.node.loop;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.util.List;

/**
 * The part of the heap that long-lived objects can fill. It is the only pool with a usage
 * threshold. If several have one, as under generational Shenandoah and ZGC, the boundary between
 * the generations moves, and it is the whole heap.
 */
final class LongLivedSpace {
  /** The management classes take time and memory to load, and most nodes never need them. */
  private static final class Pools {
    static final List<MemoryPoolMXBean> WITH_THRESHOLD =
        ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> pool.getType() == MemoryType.HEAP && pool.isUsageThresholdSupported())
            .toList();
  }

  private LongLivedSpace() {}

  /** Returns the usage, garbage included. */
  static long readUsedBytes() {
    return Pools.WITH_THRESHOLD.size() == 1
        ? Pools.WITH_THRESHOLD.get(0).getUsage().getUsed()
        : HeapMonitor.readHeapBytes();
  }

  static long readMaxBytes() {
    long maxBytes =
        Pools.WITH_THRESHOLD.size() == 1 ? Pools.WITH_THRESHOLD.get(0).getUsage().getMax() : -1;
    return maxBytes > 0 ? maxBytes : Runtime.getRuntime().maxMemory();
  }
}
