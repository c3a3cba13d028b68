package io.kinetra.core.data;

import io.kinetra.core.codec.ActorKey;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A map by name with one hash table for each shard. No operation reads more than one shard, not
 * even a rehash, and a whole shard is detached in constant time.
 */
public final class ShardedMap<V> {
  private final Int2ObjectOpenHashMap<Map<ActorKey, V>> tables = new Int2ObjectOpenHashMap<>(0);
  private int count;

  public int getCount() {
    return count;
  }

  public @Nullable V get(ActorKey key) {
    Map<ActorKey, V> table = tables.get(ShardTable.getShard(key));
    return table == null ? null : table.get(key);
  }

  /** Returns the value that {@code value} replaces, or null. */
  public @Nullable V put(ActorKey key, V value) {
    int shard = ShardTable.getShard(key);
    Map<ActorKey, V> table = tables.get(shard);
    if (table == null) {
      table = new Object2ObjectOpenHashMap<>(1);
      tables.put(shard, table);
    }
    V replaced = table.put(key, value);
    count += replaced == null ? 1 : 0;
    return replaced;
  }

  /** Returns the removed value, or null. */
  public @Nullable V remove(ActorKey key) {
    int shard = ShardTable.getShard(key);
    Map<ActorKey, V> table = tables.get(shard);
    V removed = table == null ? null : table.remove(key);
    count -= removed == null ? 0 : 1;
    if (table != null && table.isEmpty()) {
      tables.remove(shard);
    }
    return removed;
  }

  /** Removes {@code key} if it has {@code value}; returns whether it had. */
  public boolean remove(ActorKey key, V value) {
    return value.equals(get(key)) && remove(key) != null;
  }

  /** Returns the shards that have entries. */
  public int[] listShards() {
    return tables.keySet().toIntArray();
  }

  /**
   * Returns each key that is present throughout the iteration once. The map may change meanwhile,
   * so a returned key can be absent.
   */
  public Iterator<ActorKey> iterateKeys() {
    int[] shards = listShards();
    return new Iterator<>() {
      private Iterator<ActorKey> keys = Collections.emptyIterator();
      private int nextIndex;

      @Override
      public boolean hasNext() {
        while (!keys.hasNext() && nextIndex < shards.length) {
          keys =
              List.copyOf(tables.getOrDefault(shards[nextIndex++], Collections.emptyMap()).keySet())
                  .iterator();
        }
        return keys.hasNext();
      }

      @Override
      public ActorKey next() {
        boolean unused = hasNext();
        return keys.next();
      }
    };
  }

  /** Returns the entries of {@code shard}, which the caller must not change. */
  public Map<ActorKey, V> getShardEntries(int shard) {
    return tables.getOrDefault(shard, Collections.emptyMap());
  }

  /** Removes the entries of {@code shard}, and returns them. */
  public Map<ActorKey, V> detachShard(int shard) {
    Map<ActorKey, V> table = tables.remove(shard);
    count -= table == null ? 0 : table.size();
    return table == null ? Collections.emptyMap() : table;
  }

  /** Removes the values of {@code shard} that pass {@code filter}; returns how many it tested. */
  public int removeIf(int shard, Predicate<V> filter) {
    Map<ActorKey, V> table = detachShard(shard);
    int testedCount = table.size();
    if (testedCount > 0) {
      table.values().removeIf(filter);
    }
    if (!table.isEmpty()) {
      tables.put(shard, table);
      count += table.size();
    }
    return testedCount;
  }

  public void clear() {
    tables.clear();
    tables.trim();
    count = 0;
  }
}
