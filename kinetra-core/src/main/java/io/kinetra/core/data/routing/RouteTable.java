package io.kinetra.core.data.routing;

import io.kinetra.api.ActorRef;
import io.kinetra.api.Refusal;
import io.kinetra.core.actor.Call;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.model.View;
import io.kinetra.core.wire.Envelope;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the node for each message, and knows where earlier messages may still be in flight.
 *
 * <p>A name without a cached route shares its shard's default route. The names of a kind with an
 * anchor function never do: the first message caches a <em>tentative</em> route, usually to the
 * anchor's host. So their order does not depend on that prediction, which is corrected like any
 * stale route.
 */
final class RouteTable extends DataComponent {
  private static final int LAST_SENT_ID_COUNT = 2_048;

  /** A request with less than this part of its timeout left is refused, lest it end unknown. */
  private static final int MIN_REMAINING_TIMEOUT_DIVISOR = 3;

  /** The same for a member that sheds load, whose answers wait in its queues. */
  private static final int SLOW_REMAINING_TIMEOUT_DIVISOR = 2;

  /** An attempt also needs this many expected round trips, because slow ones vary widely. */
  private static final int ROUND_TRIPS_PER_ATTEMPT = 3;

  /** A request that has used at most this part of its timeout is sent like a new one. */
  private static final int FRESH_TIMEOUT_DIVISOR = 8;

  /** How long after the last drain a redirect may still be due to its moves. */
  private static final long DRAIN_AFTERMATH_NANOS = 5_000_000_000L;

  /** The backoffs of fewer attempts add up to under 130 ms, so they explain no timeout. */
  private static final int MIN_BACKOFF_ATTEMPT_COUNT = 10;

  /** A detour carries its payload there and back, which a congested link cannot afford. */
  private static final int MAX_PROBE_LENGTH = 16 << 10;

  private final RouteCache cache;
  private final DefaultRoutes defaults;
  private final FailoverBudget failoverBudget;

  /**
   * For each shard: slot + 1 of the node that received its last uncached message, negated while
   * that node is being flushed, or 0 if nothing is in flight.
   */
  private final short[] shardTargets = new short[ShardTable.SHARD_COUNT];

  /** For each shard with a negative target, the id of the first flush. */
  private final Int2LongOpenHashMap shardFlushIds = new Int2LongOpenHashMap();

  private final PendingRequests requests;
  private final OutputLog outputs;
  private final AbandonedRoutes abandoned;

  /** Includes the members that drained before this node joined, until they say otherwise. */
  private final IntOpenHashSet leavingSlots = new IntOpenHashSet();

  /** Those of them that have said so. They leave even if a view still cancels their drain. */
  private final IntOpenHashSet announcedSlots = new IntOpenHashSet(0);

  /** For each slot, the id of the last message without a cached route, or 0 once it is flushed. */
  private long[] lastDefaultIds = new long[0];

  /**
   * For each residue of name hashes, the lower bits of the id of its last message. The many
   * messages to this node have the second half, so that they rarely make a redirect await a flush.
   */
  private final int[] lastSentIds = new int[2 * LAST_SENT_ID_COUNT];

  private @Nullable AnchorSource anchors;
  @Nullable Consumer<ActorKey> remoteSendListener;

  private long nextId = 1;

  /** Whether the last selected slot is a new default or tentative route, with nothing in flight. */
  private boolean isRouteUnused;

  /** Until when a drain counts as recent. */
  private long drainEndNanos = Long.MIN_VALUE;

  RouteTable(DataContext context, PendingRequests requests) {
    super(context);
    this.requests = requests;
    cache = new RouteCache(context);
    defaults = new DefaultRoutes(context);
    failoverBudget = new FailoverBudget(context);
    outputs = new OutputLog(context, this, requests);
    abandoned = new AbandonedRoutes(outputs);
  }

  /**
   * Returns {@link Envelope#OVERTAKING} if the next message for {@code key} needs it, or else 0.
   */
  int getFlags(ActorKey key) {
    return abandoned.containsShardOf(key) || cache.hasEvictedMessages() ? Envelope.OVERTAKING : 0;
  }

  void setAnchorSource(AnchorSource source) {
    anchors = source;
  }

  OutputLog getOutputs() {
    return outputs;
  }

  AbandonedRoutes getAbandoned() {
    return abandoned;
  }

  /** Returns the id that the next envelope or flush will get. */
  long peekId() {
    return nextId;
  }

  long getNextId() {
    return nextId;
  }

  long allocateId() {
    return nextId++;
  }

  /** Returns true only if no later message to the name of {@code envelope} went to {@code slot}. */
  boolean isLastSent(int slot, Envelope envelope) {
    return lastSentIds[getNameIndex(slot, envelope.key())] == (int) envelope.id();
  }

  void noteSent(int slot, ActorKey key, long id) {
    lastSentIds[getNameIndex(slot, key)] = (int) id;
    if (remoteSendListener != null && slot != cluster.getSelfSlot()) {
      remoteSendListener.accept(key);
    }
  }

  private int getNameIndex(int slot, ActorKey key) {
    return (key.hashCode() & (LAST_SENT_ID_COUNT - 1))
        + (slot == cluster.getSelfSlot() ? LAST_SENT_ID_COUNT : 0);
  }

  /** Forgets the members that {@code previous} had and the current view lacks. */
  void handleView(ShardTable previous) {
    lastDefaultIds = Arrays.copyOf(lastDefaultIds, cluster.getView().getSlotCount());
    for (int slot = 0; slot < lastDefaultIds.length; slot++) {
      if (!cluster.getShards().hasSameMember(slot, previous)) {
        lastDefaultIds[slot] = 0; // A successor has none of its predecessor's messages.
      }
    }
    defaults.handleView();
    failoverBudget.handleView(previous);
    View view = cluster.getView();
    if (!view.listSlots(view::isDraining).isEmpty()) {
      drainEndNanos = Long.MAX_VALUE;
    } else if (drainEndNanos == Long.MAX_VALUE) {
      drainEndNanos = time.getNowNanos() + DRAIN_AFTERMATH_NANOS;
    }
    announcedSlots.removeIf((int slot) -> !cluster.getShards().hasSameMember(slot, previous));
    leavingSlots.removeIf(
        (int slot) ->
            !cluster.getShards().hasSameMember(slot, previous)
                || (previous.getView().isDraining(slot)
                    && !view.isDraining(slot)
                    && !announcedSlots.contains(slot)));
    for (int slot = 0;
        previous.getView().getMemberCount() == 0 && slot < view.getSlotCount();
        slot++) {
      if (view.isOccupied(slot) && view.isDraining(slot)) {
        leavingSlots.add(slot);
      }
    }
  }

  void setLeaving(int slot, boolean isLeaving) {
    if (isLeaving) {
      leavingSlots.add(slot);
      announcedSlots.add(slot);
    } else {
      leavingSlots.remove(slot);
    }
  }

  /**
   * Returns the slot for the next message, or {@code ~slot} of a node that must be flushed first.
   */
  int selectSlot(ActorKey key, long id, boolean isCreation, int callerFlags) {
    isRouteUnused = false;
    int cached = cache.findSlot(key, id);
    if (cached >= 0) {
      return mustReplaceRoute(key, cached) ? ~cached : cached;
    }
    if (hasAnchorFunction(key)) {
      return addTentativeRoute(key, isCreation, (callerFlags & Envelope.NEAR_CALLER) != 0);
    }
    int shard = ShardTable.getShard(key);
    int target = defaults.selectSlot(shard);
    int previous = Math.abs(shardTargets[shard]) - 1;
    if (previous != target
        && cluster.getView().isOccupied(previous)
        && lastDefaultIds[previous] != 0) {
      if (!cluster.isUnresponsive(previous)
          || outputs.hasOneWayMessage(previous, key)
          || getBounceDeadlineNanos(previous, key) > time.getNowNanos()) {
        if (shardTargets[shard] > 0) {
          shardTargets[shard] = (short) -shardTargets[shard];
          shardFlushIds.put(shard, id);
        }
        return ~previous;
      }
      abandoned.add(previous, shard, null, nextId);
    }
    isRouteUnused = shardTargets[shard] == 0;
    shardTargets[shard] = (short) (target + 1);
    lastDefaultIds[target] = id;
    return target;
  }

  /** Returns whether the route to {@code slot}, which the cache has just returned, must change. */
  private boolean mustReplaceRoute(ActorKey key, int slot) {
    return isLeaving(slot)
        || (cache.isLastFoundTentative()
            && cluster.isUnresponsive(slot)
            && slot != defaults.selectSlot(ShardTable.getShard(key)));
  }

  private boolean hasAnchorFunction(ActorKey key) {
    return anchors != null && anchors.hasAnchorFunction(key);
  }

  private int addTentativeRoute(ActorKey key, boolean isCreation, boolean isNearCaller) {
    // The name of a creation is probably free, which only its primary can tell.
    int slot = isCreation ? -1 : predictHost(key, isNearCaller);
    if (slot >= 0
        && !isLeaving(slot)
        && (slot == cluster.getSelfSlot() || !defaults.isBehind(slot))) {
      events.onRoute(time.getNowNanos(), key, cluster.getView().getAddress(slot));
    } else {
      slot = defaults.selectSlot(ShardTable.getShard(key));
    }
    cache.put(key, slot, /* isTentative= */ true, nextId);
    isRouteUnused = true;
    return slot;
  }

  /** Returns the member that probably hosts {@code key}, or -1. */
  private int predictHost(ActorKey key, boolean isNearCaller) {
    AnchorSource source = Objects.requireNonNull(anchors);
    if (source.hasActor(key)) {
      return cluster.getSelfSlot();
    }
    ActorRef<?, ?> root = source.findAnchor(key);
    if (root == null || source.hasActor(root.key())) {
      // After a failover, the host of the anchor claims the name without asking its primary.
      return root != null && isNearCaller ? cluster.getSelfSlot() : -1;
    }
    int slot = cache.findSlot(root.key(), nextId);
    slot = slot >= 0 ? slot : defaults.getDefaultHost(ShardTable.getShard(root.key()));
    return slot != cluster.getSelfSlot()
            && cluster.getView().getProfile(slot).canHost(key.getKindId())
        ? slot
        : -1;
  }

  /** Like {@link #selectSlot}, but returns -1 unless the previous message took the same route. */
  int findSettledSlot(ActorKey key) {
    int slot = cache.findSlot(key, nextId);
    if (slot >= 0) {
      return mustReplaceRoute(key, slot) ? -1 : slot;
    }
    int shard = ShardTable.getShard(key);
    slot = shardTargets[shard] - 1;
    if (slot != defaults.selectSlot(shard) || hasAnchorFunction(key)) {
      return -1;
    }
    lastDefaultIds[slot] = nextId;
    return isLeaving(slot) ? -1 : slot;
  }

  /**
   * Returns until when to wait for the stalled member in {@code slot} to return the requests for
   * the shard of {@code key}. They are refused if later messages go around it, and a member whose
   * loop is blocked for up to a second returns them in time for another attempt.
   */
  long getBounceDeadlineNanos(int slot, ActorKey key) {
    Call<?> request = cluster.isMarkedDead(slot) ? null : requests.findLast(slot, key);
    return request == null
        ? Long.MIN_VALUE
        : request.deadlineNanos - request.timeoutNanos + getBounceWaitNanos(request.timeoutNanos);
  }

  /** Returns the part of {@code timeoutNanos} for which a request waits for a stalled member. */
  static long getBounceWaitNanos(long timeoutNanos) {
    return timeoutNanos / 5 * 3;
  }

  /** Returns whether the next message for {@code key} would go to {@code slot}, which is behind. */
  boolean isRoutedTo(ActorKey key, int slot) {
    int cached = cache.findSlot(key, nextId);
    return cached >= 0 && !(cache.isLastFoundTentative() && cluster.isUnresponsive(cached))
        ? slot == cached
        : slot == defaults.selectSlot(ShardTable.getShard(key));
  }

  /** Queues a new message for {@code slot} if the link admits it. */
  boolean trySend(int slot, Envelope envelope) {
    return sender.trySendRequest(slot, envelope)
        || (failoverBudget.tryTakePriority(slot, envelope, anchors)
            && sender.trySendWithPriority(slot, envelope));
  }

  /**
   * Returns why {@code slot} did not admit a request. A stall may be mere slowness if it is short,
   * or if the member has just reported overload.
   */
  Refusal explainRefusal(int slot) {
    return cluster.isMarkedDead(slot) || (links.hasLastingStall(slot) && !cluster.isShedding(slot))
        ? Refusal.UNAVAILABLE
        : Refusal.OVERLOADED;
  }

  /**
   * Notes that {@code slot} did not admit {@code message}; returns whether it has another route.
   */
  boolean tryDivert(Envelope message, int slot, boolean isNewRequest) {
    ActorKey key = message.key();
    boolean isUnused = isNewRequest && isRouteUnused;
    if (isUnused && hasAnchorFunction(key)) {
      cache.remove(key);
    } else if (isUnused) {
      shardTargets[ShardTable.getShard(key)] = 0;
    }
    defaults.noteRefusal(
        slot,
        isNewRequest && defaults.isProbeDue(slot) && (isUnused || tryDropIdleRoute(message, slot)));
    // The next attempt would predict this node again, whatever the shard's default route is.
    boolean isPredictedHere = slot == cluster.getSelfSlot() && hasAnchorFunction(key);
    return !isPredictedHere && !isRoutedTo(key, slot);
  }

  /**
   * Drops the route of {@code request} to {@code slot}, which the actor may have left, unless a
   * message for its shard is outstanding there. A flush would only lengthen the queue of that
   * member.
   */
  private boolean tryDropIdleRoute(Envelope request, int slot) {
    ActorKey key = request.key();
    if (slot == cluster.getSelfSlot()
        || request.payload().length > MAX_PROBE_LENGTH
        || requests.mayBeInFlight(slot, key)
        || outputs.hasOneWayMessage(slot, key)) {
      return false;
    }
    int shard = ShardTable.getShard(key);
    cache.remove(key);
    if (shardTargets[shard] == slot + 1) {
      shardTargets[shard] = 0;
    }
    return true;
  }

  /**
   * Returns how much of its timeout {@code request} needs for an attempt at {@code slot}. Only a
   * move must not cause {@code unknown}. The same margin for a caller's first redirect would refuse
   * every first call on a slow network.
   */
  long getMinRemainingNanos(Call<?> request, int slot, int oldSlot, int attempt) {
    int divisor =
        cluster.isShedding(slot) ? SLOW_REMAINING_TIMEOUT_DIVISOR : MIN_REMAINING_TIMEOUT_DIVISOR;
    boolean mayFollowMove =
        attempt > 1
            || time.getNowNanos() < drainEndNanos
            || oldSlot != cluster.getPrimary(request.getTarget().key());
    long neededNanos =
        mayFollowMove && request.type != Call.Type.LOOKUP
            ? ROUND_TRIPS_PER_ATTEMPT * cluster.getRoundTrips().estimateNanos(slot)
            : 0;
    return Math.max(
        request.timeoutNanos / divisor,
        Math.min(neededNanos, request.timeoutNanos - request.timeoutNanos / FRESH_TIMEOUT_DIVISOR));
  }

  /**
   * Returns the reason for a request that has used up its timeout in {@code attemptCount} attempts,
   * and last waited for {@code slot}. Any member returns it while a slow primary has yet to grant
   * {@code key}; otherwise many attempts mean that the name has no host.
   */
  Refusal explainDelay(ActorKey key, int slot, int attemptCount) {
    if (!cluster.isLeased() || !cluster.getView().isOccupied(slot) || isLeaving(slot)) {
      return Refusal.UNAVAILABLE;
    }
    if (attemptCount < MIN_BACKOFF_ATTEMPT_COUNT || defaults.isBehind(slot)) {
      return explainRefusal(slot);
    }
    int primary = cluster.getPrimary(key);
    return defaults.isBehind(primary) ? explainRefusal(primary) : Refusal.UNAVAILABLE;
  }

  int prefetchRoute(long keyHash) {
    int shard = ShardTable.getShard(keyHash);
    return cluster.getShards().getPrimary(shard)
        + shardTargets[shard]
        + cache.prefetchRoute(keyHash);
  }

  /** Returns the member to which messages for {@code key} may be in flight, or -1. */
  int findLastSlot(ActorKey key) {
    int cached = cache.findSlot(key, nextId);
    return cached >= 0 || hasAnchorFunction(key)
        ? cached
        : Math.abs(shardTargets[ShardTable.getShard(key)]) - 1;
  }

  /** Notes that all that was sent to {@code slot} before {@code flushId} is handled or bounced. */
  void handleFlushed(ActorKey key, int slot, long flushId) {
    int shard = ShardTable.getShard(key);
    if (shardTargets[shard] == -(slot + 1) && flushId >= shardFlushIds.get(shard)) {
      shardTargets[shard] = 0;
      shardFlushIds.remove(shard);
    }
    if (flushId > lastDefaultIds[slot]) {
      lastDefaultIds[slot] = 0;
    }
  }

  /**
   * Sets the route of a name that has no message in flight, and returns its slot.
   *
   * @param suggestedSlot the slot that the last bounce named, or -1
   * @param bouncerSlot the node that sent that bounce
   */
  int reroute(ActorKey key, int suggestedSlot, int bouncerSlot) {
    int shard = ShardTable.getShard(key);
    int primary = cluster.getShards().getPrimary(shard);
    defaults.noteBounce(shard, suggestedSlot, bouncerSlot);
    int defaultSlot = defaults.selectSlot(shard);
    int slot = suggestedSlot;
    if (slot < 0 || isLeaving(slot)) {
      // A backup without a hint implies that the primary hosts the name, if any node does.
      slot = defaultSlot == bouncerSlot ? primary : defaultSlot;
    }
    if (hasAnchorFunction(key)) {
      cache.put(key, slot, /* isTentative= */ slot == defaultSlot, nextId);
    } else if (slot == defaultSlot
        && (shardTargets[shard] == 0 || shardTargets[shard] == slot + 1)) {
      shardTargets[shard] = (short) (slot + 1);
      lastDefaultIds[slot] = nextId;
      cache.remove(key);
    } else {
      cache.put(key, slot, /* isTentative= */ false, nextId);
    }
    if (slot != bouncerSlot) {
      events.onRoute(time.getNowNanos(), key, cluster.getView().getAddress(slot));
    }
    return slot;
  }

  /** Stops waiting for {@code slot}: later messages for {@code key} may overtake those to it. */
  void abandon(int slot, ActorKey key) {
    abandoned.add(slot, ShardTable.getShard(key), key, nextId);
  }

  /** Returns whether a later message may have overtaken message {@code id} to {@code slot}. */
  boolean mayBeOvertaken(int slot, ActorKey key, long id) {
    return abandoned.contains(slot, key, id) || cache.mayHaveForgotten(id);
  }

  /** Returns whether a message to {@code slot} might arrive after that member's last exchange. */
  boolean isLeaving(int slot) {
    return !leavingSlots.isEmpty() && leavingSlots.contains(slot);
  }
}
