package io.kinetra.core.data.routing;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.ClusterContext;
import io.kinetra.core.data.DataSender;
import io.kinetra.core.data.LoopTime;
import io.kinetra.core.data.link.AckFence;
import io.kinetra.core.wire.Envelope;
import io.kinetra.core.wire.RoutingMessages;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Completes when the covered messages that this node submitted before the barrier have been handled
 * or refused. A link acknowledgement is not enough, because the message may bounce. So each round
 * exchanges {@code SYNC} with the peers that may still return one, and another round follows with
 * the peers to which one was sent again.
 */
public final class SendBarrier {
  /** Thirty nodes that drain together must not overflow the queue of their machine's link. */
  private static final int BURST_PEER_COUNT = 32;

  private static final long BURST_INTERVAL_NANOS = 2_000_000;

  private final ClusterContext cluster;
  private final LoopTime time;
  private final DataSender sender;
  private final RouteTable routes;
  private final RouteChanges routeChanges;
  private final boolean isLeaving;
  private final long boundId;

  /** The targets of the covered messages, or null for all. */
  private final @Nullable Set<ActorKey> names;

  private final AckFence replyFence;

  /** The generations, by slot, that have yet to answer the current round. */
  private final Int2IntOpenHashMap awaited = new Int2IntOpenHashMap(0);

  private final IntOpenHashSet nextRoundSlots = new IntOpenHashSet(0);
  private final IntArrayFIFOQueue unsentSlots = new IntArrayFIFOQueue();
  private long nextBurstNanos = Long.MIN_VALUE;
  private long roundId;
  private boolean isComplete;

  /** Creates a barrier, to which the caller adds the peers of the first round. */
  SendBarrier(
      ClusterContext cluster,
      LoopTime time,
      DataSender sender,
      RouteTable routes,
      RouteChanges routeChanges,
      @Nullable Set<ActorKey> names,
      boolean isLeaving) {
    this.cluster = cluster;
    this.time = time;
    this.sender = sender;
    this.routes = routes;
    this.routeChanges = routeChanges;
    this.names = names;
    this.isLeaving = isLeaving;
    boundId = routes.peekId();
    replyFence = names == null ? sender.createFence() : () -> true;
  }

  /** Returns whether the barrier is complete, and starts another round if one is needed. */
  public boolean pollCompletion() {
    if (!isComplete) {
      if (awaited.isEmpty() && !nextRoundSlots.isEmpty()) {
        startRound();
      }
      sendBurstIfDue();
      isComplete =
          awaited.isEmpty()
              && !routeChanges.holdsMessageBefore(boundId, names)
              && replyFence.isComplete()
              // An evicted peer can accept late output until its lease has expired.
              && time.getNowNanos() >= cluster.getState().fenceNanos();
    }
    return isComplete;
  }

  boolean isComplete() {
    return isComplete;
  }

  /** Returns the id below which every message of the node is covered, or 0. */
  long getCoveredId() {
    return names == null ? boundId : 0;
  }

  void addPeer(int slot) {
    nextRoundSlots.add(slot);
  }

  void handleResend(Envelope envelope, int slot) {
    if (envelope.firstId() < boundId && (names == null || names.contains(envelope.key()))) {
      addPeer(slot);
    }
  }

  void handleSynced(int slot, long id) {
    if (id == roundId) {
      awaited.remove(slot);
    }
  }

  void handleView() {
    awaited
        .int2IntEntrySet()
        .removeIf(peer -> cluster.getView().getGeneration(peer.getIntKey()) != peer.getIntValue());
  }

  private void startRound() {
    roundId = routes.allocateId();
    unsentSlots.clear();
    nextRoundSlots.forEach(
        (int slot) -> {
          if (cluster.getView().isOccupied(slot)) {
            awaited.put(slot, cluster.getView().getGeneration(slot));
            unsentSlots.enqueue(slot);
          }
        });
    nextRoundSlots.clear();
  }

  private void sendBurstIfDue() {
    if (unsentSlots.isEmpty() || time.getNowNanos() < nextBurstNanos) {
      return;
    }

    for (int count = 0; count < BURST_PEER_COUNT && !unsentSlots.isEmpty(); count++) {
      int slot = unsentSlots.dequeueInt();
      if (awaited.containsKey(slot)) {
        sender.send(
            slot, new RoutingMessages.Sync(roundId, isLeaving, /* awaitsForwards= */ false));
      }
    }
    if (!unsentSlots.isEmpty()) {
      nextBurstNanos = time.getNowNanos() + BURST_INTERVAL_NANOS;
    }
  }
}
