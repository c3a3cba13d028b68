package io.kinetra.core.routing;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.view.View;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;

/**
 * A bounded map from names to hosts, in two halves: a full recent half replaces the older one. A
 * route names its host's generation, so it is invalid as soon as the view lacks that generation.
 */
final class RouteCache {
  private static final int SLOT_BITS = 16;

  private final int halfCapacity;
  private Object2LongOpenHashMap<ActorKey> recent = new Object2LongOpenHashMap<>();
  private Object2LongOpenHashMap<ActorKey> older = new Object2LongOpenHashMap<>();
  private long recentSinceId;
  private long forgottenBeforeId;

  RouteCache(int capacity) {
    halfCapacity = capacity / 2;
  }

  /** Returns the cached slot or -1; {@code nextId} is the id of the message that will use it. */
  int findSlot(ActorKey key, View view, long nextId) {
    if (recent.isEmpty() && older.isEmpty()) {
      return -1;
    }
    long route = recent.getLong(key);
    if (route == 0) {
      route = older.removeLong(key);
      if (route == 0) {
        return -1;
      }
      putRoute(key, route, nextId);
    }
    int slot = (int) route & ((1 << SLOT_BITS) - 1);
    if (view.getGeneration(slot) != route >>> SLOT_BITS) {
      recent.removeLong(key);
      return -1;
    }
    return slot;
  }

  void put(ActorKey key, int slot, View view, long nextId) {
    older.removeLong(key);
    putRoute(key, (long) view.getGeneration(slot) << SLOT_BITS | slot, nextId);
  }

  void remove(ActorKey key) {
    recent.removeLong(key);
    older.removeLong(key);
  }

  /** Returns whether the message with {@code id} may have used a route that was since evicted. */
  boolean mayHaveForgotten(long id) {
    return id < forgottenBeforeId;
  }

  private void putRoute(ActorKey key, long route, long nextId) {
    if (recent.size() >= halfCapacity) {
      forgottenBeforeId = recentSinceId;
      recentSinceId = nextId;
      older = recent;
      recent = new Object2LongOpenHashMap<>();
    }
    recent.put(key, route);
  }
}
