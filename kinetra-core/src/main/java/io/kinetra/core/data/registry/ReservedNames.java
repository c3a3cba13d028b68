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
 * starts only from the copy with the highest token and rank. A reservation ends with its holder.
 */
final class ReservedNames {
  private record Holder(Entry entry, long rank) {
    boolean isAbove(long token, long otherRank) {
      return entry.token() != token ? entry.token() > token : rank > otherRank;
    }
  }

  private final ClusterContext cluster;
  private final ShardedMap<List<Holder>> holdersByName = new ShardedMap<>();

  ReservedNames(ClusterContext cluster) {
    this.cluster = cluster;
  }

  boolean isEmpty() {
    return holdersByName.getCount() == 0;
  }

  boolean isReserved(ActorKey key) {
    return findHolderAbove(key, 0, 0) != null;
  }

  /**
   * Returns the highest reservation of {@code key} above {@code token} and {@code rank}, or null.
   */
  @Nullable Entry findHolderAbove(ActorKey key, long token, long rank) {
    List<Holder> holders = isEmpty() ? null : holdersByName.get(key);
    return holders == null
        ? null
        : holders.stream()
            .filter(holder -> holder.isAbove(token, rank))
            .filter(holder -> holder.entry().hasHostIn(cluster.getView()))
            .reduce(
                (first, next) -> next.isAbove(first.entry().token(), first.rank()) ? next : first)
            .map(Holder::entry)
            .orElse(null);
  }

  void add(ActorKey key, Entry entry, long rank) {
    Holder holder = new Holder(entry, rank);
    List<Holder> holders = holdersByName.get(key);
    if (holders == null) {
      holders = new ArrayList<>(2);
      holdersByName.put(key, holders);
    }
    if (!holders.contains(holder)) {
      holders.add(holder);
    }
  }

  void remove(ActorKey key, Entry entry) {
    removeAbove(key, entry, Long.MIN_VALUE);
  }

  void removeAbove(ActorKey key, Entry entry, long maxRank) {
    List<Holder> holders = holdersByName.get(key);
    if (holders != null
        && holders.removeIf(holder -> holder.entry().equals(entry) && holder.rank() > maxRank)
        && removeDepartedHolders(holders)) {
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
  private boolean removeDepartedHolders(List<Holder> holders) {
    holders.removeIf(holder -> !holder.entry().hasHostIn(cluster.getView()));
    return holders.isEmpty();
  }
}
