package io.kinetra.core.control.lifecycle;

import io.kinetra.core.control.Durations;
import io.kinetra.core.model.CopySeparation;
import io.kinetra.core.model.PairChange;
import io.kinetra.core.model.View;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Batches the pair changes that the leader has been asked for, longer where a view costs more. */
final class PairChangeQueue {
  private static final long MIN_BATCH_NANOS = 50 * Durations.MILLISECOND;
  private static final long BATCH_NANOS_PER_MEMBER = Durations.MILLISECOND;

  /** About six datagrams. */
  private static final int MAX_BATCH_SIZE = 600;

  private final Int2ObjectMap<PairChange> changesBySlot = new Int2ObjectLinkedOpenHashMap<>();
  private long dueNanos = Durations.NEVER;
  private boolean hasSelectedAll;

  /** The requests that arrived during the ballot begin a new batch. */
  void enterView(long nowNanos, View view) {
    changesBySlot.values().removeIf(change -> !change.isNeededIn(view));
    if (changesBySlot.isEmpty()) {
      dueNanos = Durations.NEVER;
    } else if (hasSelectedAll) {
      dueNanos = nowNanos + computeBatchNanos(view);
    }
  }

  void add(long nowNanos, View view, @Nullable PairChange change) {
    if (change != null && change.isNeededIn(view)) {
      changesBySlot.put(change.host().slot(), change);
      dueNanos = Math.min(dueNanos, nowNanos + computeBatchNanos(view));
    }
  }

  long getDueNanos() {
    return dueNanos;
  }

  /**
   * Selects none for an eviction, whose failover a larger delta would delay.
   *
   * @param separation if it is not null, no change may weaken it
   */
  List<PairChange> selectChanges(
      IntSet evictedSlots, IntSet leftSlots, @Nullable CopySeparation separation) {
    hasSelectedAll = evictedSlots.isEmpty() && changesBySlot.size() <= MAX_BATCH_SIZE;
    return changesBySlot.values().stream()
        .filter(change -> !leftSlots.contains(change.host().slot()))
        .map(change -> separation == null ? change : separation.selectUnsyncedChange(change))
        .limit(evictedSlots.isEmpty() ? MAX_BATCH_SIZE : 0)
        .toList();
  }

  private static long computeBatchNanos(View view) {
    return MIN_BATCH_NANOS + view.getMemberCount() * BATCH_NANOS_PER_MEMBER;
  }
}
