package io.kinetra.core.data.registry;

import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.link.AckFence;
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

  private final BitSet unfencedSlots = new BitSet();
  private final Int2ObjectSortedMap<AckFence> fences = new Int2ObjectAVLTreeMap<>();
  private int viewNumber;
  private long deadlineNanos = Long.MAX_VALUE;

  CompletionReporter(DataContext context) {
    super(context);
  }

  void addPrimary(int slot) {
    unfencedSlots.set(slot);
  }

  /** Begins to wait for acknowledgements; every transfer of the current view has been sent. */
  void fenceView(long nowNanos) {
    if (viewNumber != cluster.getView().getNumber()) {
      viewNumber = cluster.getView().getNumber();
      unfencedSlots.stream()
          .forEach(slot -> fences.put(slot, links.createFence(slot, /* isUrgent= */ true)));
      unfencedSlots.clear();
      deadlineNanos = Math.min(deadlineNanos, nowNanos + PARTIAL_REPORT_INTERVAL_NANOS);
    }
  }

  void poll(long nowNanos) {
    while (!fences.isEmpty() && fences.get(fences.firstIntKey()).isComplete()) {
      fences.remove(fences.firstIntKey());
    }
    if (deadlineNanos != Long.MAX_VALUE && (fences.isEmpty() || nowNanos >= deadlineNanos)) {
      fences.values().removeIf(AckFence::isComplete);
      deadlineNanos = fences.isEmpty() ? Long.MAX_VALUE : nowNanos + PARTIAL_REPORT_INTERVAL_NANOS;
      if (fences.size() <= MAX_REPORTED_SLOT_COUNT) {
        ViewCompletion completion =
            new ViewCompletion(viewNumber, new IntArrayList(fences.keySet()));
        output.sendCommand(
            new ControlCommand.CompleteView(cluster.getState().generation(), completion));
      }
    }
  }

  long getNextDeadlineNanos() {
    return deadlineNanos;
  }
}
