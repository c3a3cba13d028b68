package io.kinetra.node.loop;

import io.kinetra.core.actor.Activation;
import io.kinetra.core.actor.ActorExecutor;
import io.kinetra.core.actor.Turn;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Counts what the turns of each activation allocate. Any thread may call it. */
final class AllocationTracker {
  private static final int MAX_ACTOR_COUNT = 4_096;

  /**
   * A suspect must allocate this many times more for each input than any other that allocates
   * enough.
   */
  private static final int LEAD_FACTOR = 4;

  private record Total(long byteCount, long inputCount) {
    Total add(Total other) {
      return new Total(byteCount + other.byteCount, inputCount + other.inputCount);
    }

    long getBytesPerInput() {
      return byteCount / inputCount;
    }
  }

  private final com.sun.management.ThreadMXBean threads =
      (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
  private final Map<Activation<?, ?>, Total> totals = new ConcurrentHashMap<>();

  /** Turns that allocate less are not counted; it rises until the table has room. */
  private volatile long minTurnBytes = 256;

  private final Map<Long, Long> startBytesByThread = readAllocatedBytes();

  /** The usage of the young space at the start, whose promotion looks like growth. */
  private final long youngBytes;

  AllocationTracker(long youngBytes) {
    this.youngBytes = youngBytes;
  }

  void runTurn(ActorExecutor executor, Turn turn, long nowNanos) {
    long turnStartBytes = threads.getCurrentThreadAllocatedBytes();
    executor.run(turn, nowNanos);
    long byteCount = threads.getCurrentThreadAllocatedBytes() - turnStartBytes;
    if (byteCount >= minTurnBytes) {
      totals.merge(
          turn.getActivation(), new Total(byteCount, Math.max(1, turn.handledCount)), Total::add);
      if (totals.size() > MAX_ACTOR_COUNT) {
        removeSmallest();
      }
    }
  }

  /**
   * Returns the one activation that explains {@code growthBytes} of live objects, or null. A busy
   * actor allocates much too, but little for each input. What it allocates may be garbage, so it
   * must also hold half of the growth, unless all other code together has allocated less than that.
   */
  @Nullable Activation<?, ?> findSuspect(long growthBytes) {
    long allBytes =
        youngBytes
            + readAllocatedBytes().entrySet().stream()
                .mapToLong(
                    entry -> entry.getValue() - startBytesByThread.getOrDefault(entry.getKey(), 0L))
                .filter(byteCount -> byteCount > 0)
                .sum();
    List<Map.Entry<Activation<?, ?>, Total>> candidates =
        totals.entrySet().stream()
            .filter(entry -> entry.getValue().byteCount() >= growthBytes / 2)
            .sorted(Comparator.comparingLong(entry -> -entry.getValue().getBytesPerInput()))
            .filter(
                entry ->
                    allBytes - entry.getValue().byteCount() < growthBytes / 2
                        || ReachableSize.isHolding(entry.getKey(), growthBytes / 2))
            .limit(2)
            .toList();
    boolean isClear =
        candidates.size() == 1
            || (candidates.size() == 2
                && candidates.get(0).getValue().getBytesPerInput()
                    >= LEAD_FACTOR * candidates.get(1).getValue().getBytesPerInput());
    return isClear ? candidates.get(0).getKey() : null;
  }

  private Map<Long, Long> readAllocatedBytes() {
    return Arrays.stream(threads.getAllThreadIds())
        .boxed()
        .collect(Collectors.toMap(id -> id, id -> threads.getThreadAllocatedBytes(id)));
  }

  private synchronized void removeSmallest() {
    if (totals.size() > MAX_ACTOR_COUNT) {
      long[] sizes = totals.values().stream().mapToLong(Total::byteCount).sorted().toArray();
      long medianBytes = sizes[sizes.length / 2];
      totals.values().removeIf(total -> total.byteCount() <= medianBytes);
      minTurnBytes += minTurnBytes / 2;
    }
  }
}
