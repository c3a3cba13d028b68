package io.kinetra.core.data.migration;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.ClusterContext;
import io.kinetra.core.data.routing.Router;

/** Chooses the member to which a migration offers its actor. */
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
  int selectTarget(OutboundMigration migration) {
    ActorKey key = migration.actor.getKey();
    if (hasSameTarget(migration)
        && (migration.isReturn || hosts.canHost(migration.targetSlot, key.getKindId()))
        && isAvailable(migration, migration.targetSlot)) {
      return migration.targetSlot;
    }
    return cluster.isDraining() && migration.rejectingSlots.size() < MAX_TARGET_COUNT
        ? hosts.selectHost(key, slot -> isAvailable(migration, slot))
        : -1;
  }

  private boolean isAvailable(OutboundMigration migration, int slot) {
    return slot != cluster.getSelfSlot()
        && !migration.rejectingSlots.contains(slot)
        && !cluster.isUnresponsive(slot)
        && !router.isLeaving(slot);
  }

  boolean hasSameTarget(OutboundMigration migration) {
    return cluster.getView().getGeneration(migration.targetSlot) == migration.targetGeneration;
  }
}
