package io.kinetra.sim.fabric;

import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.View;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Lets all data loops read one instance of equal views, and so of their shard tables. Views are
 * immutable, so no loop can tell; the simulator saves a cache miss or two for each datagram.
 */
final class SharedViews {
  private static final int CAPACITY = 32;

  private final List<View> recentViews = new CopyOnWriteArrayList<>();

  /** Returns an earlier instance with the content of {@code view}, or else {@code view}. */
  View intern(View view) {
    for (View candidate : recentViews) {
      if (hasSameContent(candidate, view)) {
        return candidate;
      }
    }
    synchronized (this) {
      if (recentViews.size() == CAPACITY) {
        recentViews.remove(CAPACITY - 1);
      }
      recentViews.add(0, view);
    }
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
        state.deadSlots(),
        state.fullSlots(),
        state.survivors(),
        state.canFork());
  }

  /** Equal ids are not enough: sharing must not hide a bug that gives two views the same id. */
  private static boolean hasSameContent(View left, View right) {
    if (!left.getRef().equals(right.getRef()) || left.getSlotCount() != right.getSlotCount()) {
      return false;
    }
    for (int slot = 0; slot < left.getSlotCount(); slot++) {
      if (!left.getAddress(slot).equals(right.getAddress(slot))
          || left.hasEnded(slot) != right.hasEnded(slot)
          || !left.getEvictedAddress(slot).equals(right.getEvictedAddress(slot))
          || left.getLastGeneration(slot) != right.getLastGeneration(slot)
          || left.getRemovalViewNumber(slot) != right.getRemovalViewNumber(slot)
          || left.getMachineId(slot) != right.getMachineId(slot)
          || !left.getProfile(slot).equals(right.getProfile(slot))
          || left.isDraining(slot) != right.isDraining(slot)) {
        return false;
      }
    }
    return true;
  }
}
