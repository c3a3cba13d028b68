package io.kinetra.core.data.routing;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.ClusterContext;
import io.kinetra.core.data.DataSender;
import io.kinetra.core.data.LoopTime;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.data.link.AckFence;
import io.kinetra.core.model.View;
import io.kinetra.core.wire.DataMessage;
import io.kinetra.core.wire.Envelope;
import io.kinetra.core.wire.RoutingMessages;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Passes a request on to the host of its name, which answers the caller directly. That takes three
 * messages in three hops, where a redirect takes five in four.
 *
 * <p>For each caller and shard, one forward at most is unacknowledged. A later message is returned
 * instead, and the caller's flush is answered only once the forward has reached its host. So
 * nothing overtakes it, unless the caller gives up on this node; see {@link AbandonedRoutes}.
 */
final class Forwarder {
  private static final long ROTATION_NANOS = 50_000_000;
  private static final int MAX_RECENT_COUNT = 65_536;
  private static final long DEPARTURE_NANOS = 3_000_000_000L;
  private static final int NO_SLOT = -1;

  /** An answer that waits for forwards to be acknowledged. */
  private record Deferred(AckFence fence, int slot, int generation, DataMessage answer) {}

  private final ClusterContext cluster;
  private final LoopTime time;
  private final DataSender sender;
  private final List<Deferred> deferred = new ArrayList<>();

  /** The host of each forward since the last rotation, by caller and shard. */
  private Int2IntOpenHashMap recent = createMap();

  /** The forwards before it, which {@link #olderFence} covers. */
  private Int2IntOpenHashMap older = createMap();

  /** The names whose actors are about to move, with the end of that state, oldest first. */
  private final Object2LongLinkedOpenHashMap<ActorKey> departureEnds =
      new Object2LongLinkedOpenHashMap<>(0);

  private @Nullable AckFence olderFence;
  private long rotationNanos = Long.MIN_VALUE;
  private long forwardCount;

  Forwarder(ClusterContext cluster, LoopTime time, DataSender sender) {
    this.cluster = cluster;
    this.time = time;
    this.sender = sender;
  }

  long getForwardCount() {
    return forwardCount;
  }

  /** Forwards the request of the member in {@code slot} to {@code hostSlot}, if that is safe. */
  boolean tryForward(int slot, Envelope envelope, int hostSlot) {
    View view = cluster.getView();
    boolean isSafe =
        view.isOccupied(hostSlot)
            && hostSlot != cluster.getSelfSlot()
            && !view.isDraining(hostSlot)
            && !cluster.isUnresponsive(hostSlot)
            // The host may not know a caller whose admission has not settled.
            && view.getGeneration(slot) <= cluster.getState().settledViewNumber()
            && !hasForward(slot, envelope.key())
            && !isDeparting(envelope.key())
            && recent.size() < MAX_RECENT_COUNT
            && sender.getLinks().hasCapacity(hostSlot, envelope.payload().length);
    if (isSafe) {
      forwardCount++;
      recent.put(getIndex(slot, envelope.key()), hostSlot);
      int flags = (envelope.flags() & Envelope.OVERTAKING) | Envelope.FORWARDED;
      sender.send(
          hostSlot,
          new RoutingMessages.Forward(slot, view.getGeneration(slot), envelope.withFlags(flags)));
    }
    return isSafe;
  }

  /** Returns whether a request of this caller for the shard of {@code key} may be on its way. */
  boolean hasForward(int slot, ActorKey key) {
    return findHost(slot, key) != NO_SLOT;
  }

  /**
   * Stops forwarding for a name for a few seconds. A forward that missed its actor would have to be
   * refused if its caller has sent more since.
   */
  void handleDeparting(ActorKey key) {
    departureEnds.putAndMoveToLast(key, time.getNowNanos() + DEPARTURE_NANOS);
    removeEndedDepartures();
  }

  /** Answers a flush once the caller's forward for the shard of its name has arrived. */
  void sendFlushed(int slot, RoutingMessages.Flushed answer) {
    int hostSlot = findHost(slot, answer.key());
    if (hostSlot == NO_SLOT) {
      sender.send(slot, answer);
    } else {
      defer(sender.getLinks().createFence(hostSlot), slot, answer);
    }
  }

  /** Sends {@code answer} once every forward has arrived. */
  void sendAfterAll(int slot, DataMessage answer) {
    if (recent.isEmpty() && older.isEmpty()) {
      sender.send(slot, answer);
    } else {
      defer(sender.getLinks().createPassiveFence(), slot, answer);
    }
  }

  void handleGenerationEnd() {
    deferred.clear();
    recent = createMap();
    older = createMap();
    olderFence = null;
  }

  /** Sends the answers that are due. An acknowledgement wakes the loop, so this needs no timer. */
  void poll() {
    if (!deferred.isEmpty()) {
      deferred.removeIf(this::trySend);
    }
    if (olderFence != null && olderFence.isComplete()) {
      olderFence = null;
      older.clear();
    }
    if (olderFence == null && !recent.isEmpty() && time.getNowNanos() >= rotationNanos) {
      rotationNanos = time.getNowNanos() + ROTATION_NANOS;
      Int2IntOpenHashMap empty = older;
      older = recent;
      recent = empty;
      olderFence = sender.getLinks().createPassiveFence();
    }
  }

  private boolean isDeparting(ActorKey key) {
    removeEndedDepartures();
    return !departureEnds.isEmpty() && departureEnds.containsKey(key);
  }

  private void removeEndedDepartures() {
    while (!departureEnds.isEmpty()
        && departureEnds.getLong(departureEnds.firstKey()) <= time.getNowNanos()) {
      departureEnds.removeFirstLong();
    }
  }

  private void defer(AckFence fence, int slot, DataMessage answer) {
    deferred.add(new Deferred(fence, slot, cluster.getView().getGeneration(slot), answer));
  }

  private boolean trySend(Deferred waiting) {
    boolean isDue = waiting.fence().isComplete();
    if (isDue && cluster.getView().getGeneration(waiting.slot()) == waiting.generation()) {
      sender.send(waiting.slot(), waiting.answer());
    }
    return isDue;
  }

  private int findHost(int slot, ActorKey key) {
    if (recent.isEmpty() && older.isEmpty()) {
      return NO_SLOT;
    }
    int index = getIndex(slot, key);
    return Math.max(recent.get(index), older.get(index));
  }

  private static int getIndex(int slot, ActorKey key) {
    return slot * ShardTable.SHARD_COUNT + ShardTable.getShard(key);
  }

  private static Int2IntOpenHashMap createMap() {
    Int2IntOpenHashMap map = new Int2IntOpenHashMap(0);
    map.defaultReturnValue(NO_SLOT);
    return map;
  }
}
