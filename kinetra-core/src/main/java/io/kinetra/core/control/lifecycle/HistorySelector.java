package io.kinetra.core.control.lifecycle;

import io.kinetra.core.control.ControlContext;
import io.kinetra.core.control.consensus.Learner;
import io.kinetra.core.control.recovery.ClusterMemory;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.View;
import io.kinetra.core.model.ViewHistory;
import io.kinetra.core.model.ViewRef;
import io.kinetra.core.wire.JoinMessages.ViewNotice;
import java.util.Comparator;

/**
 * Decides, under {@code exclusive}, whether a notice ends a membership. After a recovery beside
 * running members there are two histories, and the later view wins.
 */
final class HistorySelector {
  private static final Comparator<ViewRef> VIEW_ORDER =
      Comparator.comparingInt(ViewRef::number).thenComparingLong(ViewRef::id);

  private final ClusterMemory memory;
  private final ViewHistory history;
  private final Learner learner;
  private final int generation;

  HistorySelector(
      ControlContext context, ClusterMemory memory, ViewHistory history, Learner learner) {
    this.memory = memory;
    this.history = history;
    this.learner = learner;
    View view = history.getView();
    generation = view.getGeneration(view.findSlot(context.selfAddress()));
  }

  /** Returns whether this member must join the view of {@code notice}. */
  boolean mustYield(long nowNanos, NodeAddress source, ViewNotice notice) {
    learner.noteNewerView(nowNanos, source, notice.view().number());
    if (notice.containsReceiver(generation)) {
      return false;
    }
    int order = VIEW_ORDER.compare(notice.view(), history.getView().getRef());
    if (order < 0 && notice.hasQuorum()) {
      // A notice has no cluster name. The reply has, and is answered with one if that is equal.
      memory.sendDiscoveryRequest(source);
    }
    return order > 0;
  }
}
