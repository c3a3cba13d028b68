package io.kinetra.core.data.registry;

import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.link.AckBarrier;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.core.model.ViewCompletion;
import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectSortedMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;

/**
 * Reports a view complete when its primaries have acknowledged this node's transfers. If some are
 * late, it reports the view complete for the others.
 */
final class CompletionReporter extends DataComponent {
  private static final long PARTIAL_REPORT_INTERVAL_NANOS = 250_000_000;

  /** Limits the size of a renewal. */
  private static final int MAX_REPORTED_SLOT_COUNT = 256;

  private final BitSet addedSlots = new BitSet();
  private final Int2ObjectSortedMap<AckBarrier> barriers = new Int2ObjectAVLTreeMap<>();
  private int viewNumber;
  private long deadlineNanos = Long.MAX_VALUE;

  CompletionReporter(DataContext context) {
    super(context);
  }

  void addPrimary(int slot) {
    addedSlots.set(slot);
  }

  /** Begins to wait for acknowledgements; every transfer of the current view has been sent. */
  void createBarriers(long nowNanos) {
    if (viewNumber != cluster.getView().getNumber()) {
      viewNumber = cluster.getView().getNumber();
      addedSlots.stream()
          .forEach(slot -> barriers.put(slot, links.createBarrier(slot, /* isUrgent= */ true)));
      addedSlots.clear();
      deadlineNanos = Math.min(deadlineNanos, nowNanos + PARTIAL_REPORT_INTERVAL_NANOS);
    }
  }

  void poll(long nowNanos) {
    while (!barriers.isEmpty() && barriers.get(barriers.firstIntKey()).isComplete()) {
      barriers.remove(barriers.firstIntKey());
    }
    if (deadlineNanos != Long.MAX_VALUE && (barriers.isEmpty() || nowNanos >= deadlineNanos)) {
      barriers.values().removeIf(AckBarrier::isComplete);
      deadlineNanos =
          barriers.isEmpty() ? Long.MAX_VALUE : nowNanos + PARTIAL_REPORT_INTERVAL_NANOS;
      if (barriers.size() <= MAX_REPORTED_SLOT_COUNT) {
        ViewCompletion completion =
            new ViewCompletion(viewNumber, new IntArrayList(barriers.keySet()));
        output.sendCommand(
            new ControlCommand.CompleteView(cluster.getState().generation(), completion));
      }
    }
  }

  long getNextDeadlineNanos() {
    return deadlineNanos;
  }
}
