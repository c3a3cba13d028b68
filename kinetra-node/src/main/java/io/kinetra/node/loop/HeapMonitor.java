package io.kinetra.node.loop;

import io.kinetra.core.actor.Activation;
import io.kinetra.core.actor.ActorExecutor;
import io.kinetra.core.actor.Turn;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.util.Comparator;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Watches the long-lived part of the heap. As it fills, the node first finds an actor that leaks,
 * then starts no further actor, then drains, and exits before the collector takes all of its time.
 */
final class HeapMonitor {
  /**
   * From this share of the long-lived space, garbage included, the allocations of actors are
   * counted while it fills quickly. Counting slows every turn, and garbage may stay for hours.
   */
  private static final double TRACKING_SHARE = 0.5;

  /** From this share, a collection finds out how much of it is live. */
  static final double COLLECTION_SHARE = 0.85;

  /** From this share, restores wait for such a collection, because they can outrun the checks. */
  private static final double RESTORE_SHARE = 0.8;

  // Shares of live objects.
  private static final double LOW_SHARE = 0.75;
  private static final double DRAIN_SHARE = 0.9;
  private static final double EXIT_SHARE = 0.97;

  /**
   * Requested collections take at most one part in this many of the time, unless the space fills.
   */
  private static final int COLLECTION_PAUSE_FACTOR = 50;

  private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final int PREDICTED_WINDOW_COUNT = 6;

  /** The actors count as more numerous once they have grown by one part in this many. */
  private static final int ACTOR_GROWTH_DIVISOR = 16;

  /** Receives the decisions, on the monitoring thread. */
  interface Listener {
    void onHeapLow(boolean isLow);

    void onLeak(Activation<?, ?> activation, Throwable evidence);

    /** The node must leave; it has time to drain if {@code canDrain}. */
    void onHeapExhausted(Throwable failure, boolean canDrain);
  }

  private final Listener listener;
  private final IntSupplier actorCount;
  private volatile @Nullable AllocationTracker tracker;
  private volatile boolean isCollectionRequested;
  private volatile @Nullable MemoryPoolMXBean pool;
  private long trackedSinceBytes;
  private long liveBytes;
  private int measuredActorCount;

  /** What the shares for a drain and an exit refer to. */
  private long capacityBytes;

  private long nextCollectionNanos = System.nanoTime();
  private int lowCollectionCount;
  private long nextWindowNanos = System.nanoTime();

  // The usage at the start of the present window and of the one before.
  private long windowBytes;
  private long previousWindowBytes;

  HeapMonitor(Listener listener, IntSupplier actorCount) {
    this.actorCount = actorCount;
    this.listener = listener;
  }

  void runTurn(ActorExecutor executor, Turn turn, long nowNanos) {
    AllocationTracker current = tracker;
    if (current == null) {
      executor.run(turn, nowNanos);
    } else {
      current.runTurn(executor, turn, nowNanos);
    }
  }

  /** Returns the used long-lived space, or 0 if most of the heap is free. */
  long readLongLivedBytes() {
    return isMostlyFree() ? 0 : getPool().getUsage().getUsed();
  }

  /** The management classes take time and memory to load, and most nodes never need them. */
  private static boolean isMostlyFree() {
    return readHeapBytes() < Runtime.getRuntime().maxMemory() / 4;
  }

  /** Returns the usage of the whole heap, garbage included. */
  static long readHeapBytes() {
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }

  /**
   * Returns whether a young space of fixed size must count as live. While the actors do not become
   * more, it is taken for garbage, so that a steady load causes no full collection.
   */
  private boolean mayOverflow(long maxBytes) {
    return maxBytes < Runtime.getRuntime().maxMemory()
        && actorCount.getAsInt() > measuredActorCount + measuredActorCount / ACTOR_GROWTH_DIVISOR;
  }

  /**
   * Makes the next check collect, unless the space has room for restores; any thread may call it.
   */
  boolean tryRequestCollection() {
    if (isMostlyFree()) {
      return false;
    }
    MemoryUsage usage = getPool().getUsage();
    boolean isNeeded = usage.getUsed() >= RESTORE_SHARE * getMaxBytes(usage);
    if (isNeeded) {
      isCollectionRequested = true;
    }
    return isNeeded;
  }

  private static long getMaxBytes(MemoryUsage usage) {
    return usage.getMax() > 0 ? usage.getMax() : Runtime.getRuntime().maxMemory();
  }

  /** Runs on one thread, several times a second. */
  void checkHeap() {
    if (isCollectionRequested) {
      isCollectionRequested = false;
      collect(getMaxBytes(getPool().getUsage()));
      return;
    }
    if (tracker == null && isMostlyFree()) {
      return;
    }
    MemoryUsage usage = getPool().getUsage();
    long maxBytes = getMaxBytes(usage);
    long usedBytes = mayOverflow(maxBytes) ? readHeapBytes() : usage.getUsed();

    boolean isFillingSoon = predictUsedBytes(usedBytes) >= COLLECTION_SHARE * maxBytes;
    if ((usedBytes < TRACKING_SHARE * maxBytes || !isFillingSoon) && lowCollectionCount == 0) {
      tracker = null;
      return;
    }
    boolean isGrowing = usedBytes > liveBytes + (maxBytes - liveBytes) / 3;
    if (tracker == null) {
      restartTracking(usage.getUsed(), readHeapBytes() - usage.getUsed());
    } else if ((usedBytes >= COLLECTION_SHARE * maxBytes && isGrowing)
        || (lowCollectionCount > 0 && System.nanoTime() - nextCollectionNanos >= 0)) {
      collect(maxBytes);
    }
  }

  /** Returns the usage that the growth of the last one or two windows would reach in a few more. */
  private long predictUsedBytes(long usedBytes) {
    if (System.nanoTime() - nextWindowNanos >= 0) {
      nextWindowNanos = System.nanoTime() + WINDOW_NANOS;
      previousWindowBytes = windowBytes;
      windowBytes = usedBytes;
    }
    return usedBytes + PREDICTED_WINDOW_COUNT * Math.max(0, usedBytes - previousWindowBytes);
  }

  private void collect(long maxBytes) {
    long startNanos = System.nanoTime();
    System.gc();
    long endNanos = System.nanoTime();
    nextCollectionNanos =
        endNanos
            + Math.max(
                TimeUnit.SECONDS.toNanos(1), COLLECTION_PAUSE_FACTOR * (endNanos - startNanos));
    // A full collection leaves live objects that did not fit in the young space.
    liveBytes = readHeapBytes();
    measuredActorCount = actorCount.getAsInt();
    lowCollectionCount = liveBytes >= LOW_SHARE * maxBytes ? lowCollectionCount + 1 : 0;
    if (lowCollectionCount <= 1) {
      // One promotion can pass every limit. The young space then holds the excess, and the node
      // leaves only if refusing does not end the growth.
      capacityBytes =
          Math.max(
              maxBytes,
              Math.min((long) (liveBytes / COLLECTION_SHARE), Runtime.getRuntime().maxMemory()));
    }
    double share = (double) liveBytes / capacityBytes;
    listener.onHeapLow(lowCollectionCount > 0);
    String summary =
        "live objects take "
            + (liveBytes >> 20)
            + " of the "
            + (capacityBytes >> 20)
            + " MiB that the heap has for them";
    long growthBytes = liveBytes - trackedSinceBytes;
    Activation<?, ?> suspect =
        tracker == null || lowCollectionCount == 0 || growthBytes < maxBytes / 32
            ? null
            : tracker.findSuspect(growthBytes);
    if (suspect != null) {
      listener.onLeak(
          suspect,
          new IllegalStateException(
              "actor "
                  + suspect
                  + " has allocated most of the last "
                  + (growthBytes >> 20)
                  + " MiB, and "
                  + summary));
    } else if (share >= DRAIN_SHARE && lowCollectionCount > 1) {
      listener.onHeapExhausted(new IllegalStateException(summary), share < EXIT_SHARE);
    }
    if (suspect != null || lowCollectionCount == 0) {
      restartTracking(liveBytes, 0);
    }
  }

  private void restartTracking(long usedBytes, long youngBytes) {
    tracker = new AllocationTracker(youngBytes);
    trackedSinceBytes = usedBytes;
  }

  /** Returns the pool of long-lived objects, which is the one with a usage threshold. */
  private MemoryPoolMXBean getPool() {
    if (pool == null) {
      pool =
          ManagementFactory.getMemoryPoolMXBeans().stream()
              .filter(candidate -> candidate.getType() == MemoryType.HEAP)
              .max(Comparator.comparing(MemoryPoolMXBean::isUsageThresholdSupported))
              .orElseThrow();
    }
    return pool;
  }
}
