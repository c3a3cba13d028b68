package io.kinetra.core.data.routing;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataConfig;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.link.AckBarrier;
import org.jspecify.annotations.Nullable;

/**
 * A bounded map from names to hosts, in two halves: a full recent half replaces the older one. A
 * route names its host's generation, so it is invalid as soon as the view lacks that generation.
 */
final class RouteCache extends DataComponent {
  private static final int SLOT_BITS = 16;

  /** Marks a route that no member has named, so its member may not host the name. */
  private static final int TENTATIVE = 1 << (SLOT_BITS - 1);

  /**
   * A half grows past its capacity for this long, so that evicted routes rarely have anything in
   * flight.
   */
  private static final long MIN_HALF_AGE_NANOS = RouteChanges.ONE_WAY_FLUSH_TIMEOUT_NANOS;

  private static final int MAX_EXCESS_COUNT = 65_536;

  private final int halfCapacity;
  private RouteMap recent = new RouteMap();
  private RouteMap older = new RouteMap();
  private long recentSinceId;
  private long recentSinceNanos;
  private long forgottenBeforeId;

  /** Follows the last message on any route of the older half. */
  private AckBarrier olderBarrier = () -> true;

  /** Follows the last message on any evicted route; null once it is complete. */
  private @Nullable AckBarrier evictedBarrier;

  private boolean isLastFoundTentative;

  RouteCache(DataContext context) {
    super(context);
    halfCapacity = config.get(DataConfig.ROUTE_CACHE_SIZE) / 2;
  }

  /** Returns the cached slot or -1; {@code nextId} is the id of the message that will use it. */
  int findSlot(ActorKey key, long nextId) {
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
    int slot = (int) route & (TENTATIVE - 1);
    isLastFoundTentative = (route & TENTATIVE) != 0;
    if (cluster.getView().getGeneration(slot) != route >>> SLOT_BITS) {
      recent.removeLong(key);
      return -1;
    }
    return slot;
  }

  /** Returns whether the route that {@link #findSlot} has just returned is tentative. */
  boolean isLastFoundTentative() {
    return isLastFoundTentative;
  }

  int prefetchRoute(long keyHash) {
    return recent.prefetchEntry(keyHash);
  }

  void put(ActorKey key, int slot, boolean isTentative, long nextId) {
    long route = (long) cluster.getView().getGeneration(slot) << SLOT_BITS | slot;
    putRoute(key, isTentative ? route | TENTATIVE : route, nextId);
    older.removeLong(key); // The half with the previous route may just have become the older one.
  }

  void remove(ActorKey key) {
    recent.removeLong(key);
    older.removeLong(key);
  }

  /** Returns whether the message with {@code id} may have used a route that was since evicted. */
  boolean mayHaveForgotten(long id) {
    return id < forgottenBeforeId;
  }

  /** Returns whether a message on a route that was since evicted may not have arrived yet. */
  boolean hasEvictedMessages() {
    if (evictedBarrier != null && evictedBarrier.isComplete()) {
      evictedBarrier = null;
    }
    return evictedBarrier != null;
  }

  private void putRoute(ActorKey key, long route, long nextId) {
    boolean isOldEnough = time.getNowNanos() - recentSinceNanos >= MIN_HALF_AGE_NANOS;
    if (recent.size() >= halfCapacity + (isOldEnough ? 0 : MAX_EXCESS_COUNT)) {
      recentSinceNanos = time.getNowNanos();
      forgottenBeforeId = recentSinceId;
      recentSinceId = nextId;
      evictedBarrier = olderBarrier;
      olderBarrier = links.createBarrier(/* isUrgent= */ false);
      older = recent;
      recent = new RouteMap();
    }
    recent.put(key, route);
  }
}
