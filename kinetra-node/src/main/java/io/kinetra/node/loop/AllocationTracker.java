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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Counts what the turns of each activation allocate. Any thread may call it. */
final class AllocationTracker {
  private static final int MAX_ACTOR_COUNT = 4_096;

  /**
   * A suspect must allocate this many times more for each input than any other that allocates
   * enough.
   */
  private static final int LEAD_FACTOR = 4;

  private record Total(long byteCount, long inputCount, long uncheckedBytes) {
    Total add(Total other) {
      return new Total(
          byteCount + other.byteCount,
          inputCount + other.inputCount,
          uncheckedBytes + other.uncheckedBytes);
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

  /** Runs {@code turn}, and returns what its activation has allocated since {@link #markCheck}. */
  long runTurn(ActorExecutor executor, Turn turn, long nowNanos) {
    long turnStartBytes = threads.getCurrentThreadAllocatedBytes();
    executor.run(turn, nowNanos);
    long byteCount = threads.getCurrentThreadAllocatedBytes() - turnStartBytes;
    if (byteCount < minTurnBytes) {
      return 0;
    }
    Total total =
        totals.merge(
            turn.getActivation(),
            new Total(byteCount, Math.max(1, turn.handledCount), byteCount),
            Total::add);
    if (totals.size() > MAX_ACTOR_COUNT) {
      removeSmallest();
    }
    return total.uncheckedBytes();
  }

  void markCheck() {
    totals.replaceAll((activation, total) -> new Total(total.byteCount(), total.inputCount(), 0));
  }

  /** Returns what the turns of {@code activation} have allocated. */
  long getAllocatedBytes(Activation<?, ?> activation) {
    Total total = totals.get(activation);
    return total == null ? 0 : total.byteCount();
  }

  /**
   * Returns the activations that have allocated at least half of {@code growthBytes}, by descending
   * allocation for each input.
   */
  List<Activation<?, ?>> listCandidates(long growthBytes) {
    return streamCandidates(growthBytes).<Activation<?, ?>>map(Map.Entry::getKey).toList();
  }

  private Stream<Map.Entry<Activation<?, ?>, Total>> streamCandidates(long growthBytes) {
    return totals.entrySet().stream()
        .filter(entry -> entry.getValue().byteCount() >= growthBytes / 2)
        .sorted(Comparator.comparingLong(entry -> -entry.getValue().getBytesPerInput()));
  }

  /**
   * Returns the one activation that explains {@code growthBytes} of live objects, or null. A busy
   * actor allocates much too, but little for each input. What it allocates may be garbage, so it
   * must also hold half of the growth and {@code minHeldBytes}, unless all other code together has
   * allocated less than that half.
   */
  @Nullable Activation<?, ?> findSuspect(long growthBytes, long minHeldBytes) {
    long allBytes =
        youngBytes
            + readAllocatedBytes().entrySet().stream()
                .mapToLong(
                    entry -> entry.getValue() - startBytesByThread.getOrDefault(entry.getKey(), 0L))
                .filter(byteCount -> byteCount > 0)
                .sum();
    List<Map.Entry<Activation<?, ?>, Total>> candidates =
        streamCandidates(growthBytes)
            .filter(
                entry ->
                    allBytes - entry.getValue().byteCount() < growthBytes / 2
                        || ReachableSize.isHolding(
                            entry.getKey(), Math.max(minHeldBytes, growthBytes / 2)))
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
