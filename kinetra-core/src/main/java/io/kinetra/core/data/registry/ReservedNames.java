package io.kinetra.core.data.registry;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.ClusterContext;
import io.kinetra.core.data.ShardedMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The names of a primary's shards for which some member holds a removed host's state. Such a name
 * starts only from the copy with the highest token. A reservation ends with its holder.
 */
final class ReservedNames {
  private final ClusterContext cluster;
  private final ShardedMap<List<Entry>> holdersByName = new ShardedMap<>();

  ReservedNames(ClusterContext cluster) {
    this.cluster = cluster;
  }

  boolean isEmpty() {
    return holdersByName.getCount() == 0;
  }

  boolean isReserved(ActorKey key) {
    return findHolderAbove(key, 0) != null;
  }

  /** Returns a reservation of {@code key} with a higher token than {@code token}, or null. */
  @Nullable Entry findHolderAbove(ActorKey key, long token) {
    List<Entry> holders = isEmpty() ? null : holdersByName.get(key);
    return holders == null
        ? null
        : holders.stream()
            .filter(holder -> holder.token() > token && holder.hasHostIn(cluster.getView()))
            .findFirst()
            .orElse(null);
  }

  void add(ActorKey key, Entry holder) {
    List<Entry> holders = holdersByName.get(key);
    if (holders == null) {
      holders = new ArrayList<>(2);
      holdersByName.put(key, holders);
    }
    if (!holders.contains(holder)) {
      holders.add(holder);
    }
  }

  void remove(ActorKey key, Entry holder) {
    List<Entry> holders = holdersByName.get(key);
    if (holders != null && holders.remove(holder) && removeDepartedHolders(holders)) {
      holdersByName.remove(key);
    }
  }

  int[] listShards() {
    return holdersByName.listShards();
  }

  /** Drops the names of {@code shard} whose holders have left; returns how many it tested. */
  int removeExpired(int shard) {
    return holdersByName.removeIf(shard, this::removeDepartedHolders);
  }

  /** Removes the names of {@code shard}, and returns them. */
  Set<ActorKey> detachShard(int shard) {
    return holdersByName.detachShard(shard).keySet();
  }

  void clear() {
    holdersByName.clear();
  }

  /** Returns whether no holder is left. */
  private boolean removeDepartedHolders(List<Entry> holders) {
    holders.removeIf(holder -> !holder.hasHostIn(cluster.getView()));
    return holders.isEmpty();
  }
}
