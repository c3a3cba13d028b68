package io.kinetra.core.data.migration;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.ClusterContext;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.model.View;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.function.IntPredicate;

/**
 * Finds the members that can take an actor: those that run its kind and do not drain. The cores of
 * a process drain together, even if views mark them one by one.
 */
public final class HostSelector {
  /** Kind ids come from the network, so the cache is bounded. */
  private static final int MAX_CACHED_KIND_COUNT = 1_024;

  private final ClusterContext cluster;
  private final Int2ObjectOpenHashMap<int[]> slotsByKindId = new Int2ObjectOpenHashMap<>();
  private final Int2ObjectOpenHashMap<Boolean> unknownByKindId = new Int2ObjectOpenHashMap<>(0);
  private ShardTable cachedShards = ShardTable.EMPTY;

  public HostSelector(ClusterContext cluster) {
    this.cluster = cluster;
  }

  /** Returns whether the member in {@code slot} can take an actor of the kind {@code kindId}. */
  public boolean canHost(int slot, int kindId) {
    View view = cluster.getView();
    return view.isOccupied(slot)
        && !view.isDraining(slot)
        && view.getProfile(slot).canHost(kindId)
        && !(cluster.isDraining() && view.isSameProcess(slot, cluster.getSelfSlot()));
  }

  public boolean hasHost(int kindId) {
    return getHosts(kindId).length > 0;
  }

  /**
   * Returns whether the members show that no application has the kind. They do not while one that
   * runs it drains, or while every host is gone.
   */
  public boolean isUnknownKind(int kindId) {
    return !hasHost(kindId) && unknownByKindId.computeIfAbsent(kindId, this::computeIsUnknown);
  }

  private boolean computeIsUnknown(int kindId) {
    View view = cluster.getView();
    return view.listSlots(slot -> view.getProfile(slot).canHost(kindId)).isEmpty()
        && !view.listSlots(slot -> view.getProfile(slot).canVote()).isEmpty();
  }

  boolean isEveryMemberDraining() {
    return cluster.getView().isDraining(cluster.getShards().getPrimary(0));
  }

  /**
   * Returns the name's primary if it qualifies, and otherwise a member that the name's hash
   * selects, or -1 if none passes {@code filter}.
   */
  public int selectHost(ActorKey key, IntPredicate filter) {
    int primary = cluster.getPrimary(key);
    if (canHost(primary, key.getKindId()) && filter.test(primary)) {
      return primary;
    }
    int[] hosts = getHosts(key.getKindId());
    for (int i = 0; i < hosts.length; i++) {
      int slot = hosts[Math.floorMod((key.getHash() >>> 1) + i, hosts.length)];
      if (filter.test(slot)) {
        return slot;
      }
    }
    return -1;
  }

  private void refreshCache() {
    if (!cachedShards.equals(cluster.getShards()) || slotsByKindId.size() > MAX_CACHED_KIND_COUNT) {
      cachedShards = cluster.getShards();
      slotsByKindId.clear();
      unknownByKindId.clear();
    }
  }

  private int[] getHosts(int kindId) {
    refreshCache();
    return slotsByKindId.computeIfAbsent(
        kindId, unused -> cluster.getView().listSlots(slot -> canHost(slot, kindId)).toIntArray());
  }
}
