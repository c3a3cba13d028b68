package io.kinetra.core.control.lifecycle;

import io.kinetra.core.control.ControlContext;
import io.kinetra.core.control.Durations;
import io.kinetra.core.control.consensus.Learner;
import io.kinetra.core.control.lease.Lease;
import io.kinetra.core.control.recovery.ClusterMemory;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.StoreIds;
import io.kinetra.core.model.View;
import io.kinetra.core.model.ViewHistory;
import io.kinetra.core.model.ViewRef;
import io.kinetra.core.wire.JoinMessages.ViewNotice;
import java.util.Comparator;

/**
 * Decides, under {@code exclusive}, whether a notice ends a membership. After a recovery beside
 * running members there are two histories, and the later view wins. Of two recoveries by operators,
 * only the last to take the store over can use it, so that one wins for as long as it has a quorum.
 */
final class HistorySelector {
  private static final Comparator<ViewRef> VIEW_ORDER =
      Comparator.comparingInt(ViewRef::number).thenComparingLong(ViewRef::id);

  /** Longer than a takeover of a store that answers, and the view that records it. */
  private static final long TAKEOVER_TIMEOUT_NANOS = 3 * Durations.SECOND;

  /** A request is answered with another notice, for as long as its sender's view is the later. */
  private static final long REQUEST_INTERVAL_NANOS = 100 * Durations.MILLISECOND;

  private final ClusterMemory memory;
  private final ViewHistory history;
  private final Learner learner;
  private final Lease lease;
  private final int generation;
  private long takeoverDeadlineNanos = Durations.NEVER;
  private long nextRequestNanos = Durations.DISTANT_PAST;
  private boolean hasYieldedToOtherRecovery;

  HistorySelector(
      ControlContext context,
      ClusterMemory memory,
      ViewHistory history,
      Lease lease,
      Learner learner) {
    this.lease = lease;
    this.memory = memory;
    this.history = history;
    this.learner = learner;
    View view = history.getView();
    generation = view.getGeneration(view.findSlot(context.selfAddress()));
  }

  /** Returns whether this member must join the view of {@code notice}. */
  boolean mustYield(long nowNanos, NodeAddress source, ViewNotice notice, long storeEpochNumber) {
    if (memory.getStore().getRecoveryEpoch() > 0 && notice.subjectGeneration() != generation) {
      long ownNumber = history.getView().getStoreEpoch().number();
      if (isTakeoverPending(nowNanos)) {
        return false;
      } else if (storeEpochNumber > ownNumber && notice.hasQuorum()) {
        hasYieldedToOtherRecovery = true;
        return true;
      } else if (storeEpochNumber < ownNumber && !lease.hasLostQuorum(nowNanos)) {
        if (nowNanos >= nextRequestNanos) {
          nextRequestNanos = nowNanos + REQUEST_INTERVAL_NANOS;
          memory.sendDiscoveryRequest(source);
        }
        return false;
      }
    }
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

  boolean hasYieldedToOtherRecovery() {
    return hasYieldedToOtherRecovery;
  }

  /** A recovery that yielded between its takeover and the view that records it would fence both. */
  private boolean isTakeoverPending(long nowNanos) {
    if (history.getView().getStoreId() != StoreIds.FLOOR_REQUIRED) {
      return false;
    }
    takeoverDeadlineNanos = Math.min(takeoverDeadlineNanos, nowNanos + TAKEOVER_TIMEOUT_NANOS);
    return nowNanos < takeoverDeadlineNanos;
  }
}
