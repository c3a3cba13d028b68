package io.kinetra.sim.fabric;

import io.kinetra.core.cluster.ClusterState;
import io.kinetra.core.view.View;
import java.util.ArrayDeque;

/**
 * Lets the data loops of one partition read one instance of equal views. Views are immutable, so no
 * loop can tell; the simulator saves a cache miss or two for each datagram.
 */
final class SharedViews {
  private static final int CAPACITY = 8;

  private final ArrayDeque<View> recentViews = new ArrayDeque<>();

  /** Returns an earlier instance with the content of {@code view}, or else {@code view}. */
  View intern(View view) {
    for (View candidate : recentViews) {
      if (hasSameContent(candidate, view)) {
        return candidate;
      }
    }
    if (recentViews.size() == CAPACITY) {
      recentViews.removeLast();
    }
    recentViews.addFirst(view);
    return view;
  }

  static ClusterState replaceView(ClusterState state, View view) {
    return new ClusterState(
        state.clusterId(),
        view,
        state.selfSlot(),
        state.generation(),
        state.refutation(),
        state.leaseExpiryNanos(),
        state.settledViewNumber(),
        state.fenceNanos(),
        state.evictionViewNumber(),
        state.deadRefutations(),
        state.deadSlots());
  }

  /** Equal ids are not enough: sharing must not hide a bug that gives two views the same id. */
  private static boolean hasSameContent(View left, View right) {
    if (!left.getRef().equals(right.getRef()) || left.getSlotCount() != right.getSlotCount()) {
      return false;
    }
    for (int slot = 0; slot < left.getSlotCount(); slot++) {
      if (left.getAddress(slot) != right.getAddress(slot)
          || left.getEvictedAddress(slot) != right.getEvictedAddress(slot)
          || left.getLastGeneration(slot) != right.getLastGeneration(slot)
          || left.getRemovalViewNumber(slot) != right.getRemovalViewNumber(slot)
          || left.getMachineId(slot) != right.getMachineId(slot)
          || left.isDraining(slot) != right.isDraining(slot)) {
        return false;
      }
    }
    return true;
  }
}
