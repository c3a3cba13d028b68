package io.kinetra.core.data.migration;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.ClusterContext;
import io.kinetra.core.data.routing.Router;

/** Chooses the member to which a departure offers its actor. */
final class TargetSelector {
  private static final int MAX_TARGET_COUNT = 8;

  private final ClusterContext cluster;
  private final HostSelector hosts;
  private final Router router;

  TargetSelector(ClusterContext cluster, HostSelector hosts, Router router) {
    this.cluster = cluster;
    this.hosts = hosts;
    this.router = router;
  }

  /** Returns the member to offer the actor to, or -1. */
  int selectTarget(Departure departure) {
    ActorKey key = departure.actor.getKey();
    if (hasSameTarget(departure)
        && (departure.isReturn || hosts.canHost(departure.targetSlot, key.getKindId()))
        && isAvailable(departure, departure.targetSlot)) {
      return departure.targetSlot;
    }
    return cluster.isDraining() && departure.rejectingSlots.size() < MAX_TARGET_COUNT
        ? hosts.selectHost(key, slot -> isAvailable(departure, slot))
        : -1;
  }

  private boolean isAvailable(Departure departure, int slot) {
    return slot != cluster.getSelfSlot()
        && !departure.rejectingSlots.contains(slot)
        && !cluster.isUnresponsive(slot)
        && !router.isLeaving(slot);
  }

  boolean hasSameTarget(Departure departure) {
    return cluster.getView().getGeneration(departure.targetSlot) == departure.targetGeneration;
  }
}
