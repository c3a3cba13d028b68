package io.kinetra.core.routing;

import io.kinetra.core.data.DataPlane;
import io.kinetra.core.data.MessageType;
import io.kinetra.core.link.AckFence;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;

/**
 * Completes when everything that this node submitted before the barrier has been handled or
 * refused. A link acknowledgement is not enough, because the message may bounce. So each round
 * exchanges {@code SYNC} with the peers that got a one-way message or have not answered a request,
 * and another round follows if an old message was sent again.
 */
public final class SendBarrier {
  /** Thirty nodes that drain together must not overflow the queue of their machine's link. */
  private static final int BURST_PEER_COUNT = 32;

  private static final long BURST_INTERVAL_NANOS = 2_000_000;

  private final DataPlane plane;
  private final RouteTable routes;
  private final Detours detours;
  private final PendingRequests requests;
  private final boolean isLeaving;
  private final long boundId;
  private final AckFence replyFence;

  /** The generations, by slot, that have yet to answer the current round. */
  private final Int2IntOpenHashMap awaited = new Int2IntOpenHashMap();

  private final IntArrayFIFOQueue unsentSlots = new IntArrayFIFOQueue();
  private long nextBurstNanos;
  private long roundId;
  private boolean needsRound;

  /** Starts a barrier; messages with ids below {@code sinceId} are covered by an earlier one. */
  SendBarrier(
      DataPlane plane,
      RouteTable routes,
      Detours detours,
      PendingRequests requests,
      long sinceId,
      boolean isLeaving) {
    this.plane = plane;
    this.routes = routes;
    this.detours = detours;
    this.requests = requests;
    this.isLeaving = isLeaving;
    boundId = routes.peekId();
    replyFence = plane.getLinks().createFence();
    startRound(isLeaving ? 0 : sinceId);
  }

  /** Returns whether the barrier is complete, and starts another round if one is needed. */
  public boolean pollCompletion() {
    sendBurstIfDue();
    if (!awaited.isEmpty() || detours.holdsMessageBefore(boundId)) {
      return false;
    }
    if (needsRound) {
      startRound(roundId);
    }
    return awaited.isEmpty() && replyFence.isComplete();
  }

  long getBoundId() {
    return boundId;
  }

  void handleResend(long firstId) {
    needsRound |= firstId < boundId;
  }

  void handleSynced(int slot, long id) {
    if (id == roundId) {
      awaited.remove(slot);
    }
  }

  void handleView() {
    awaited
        .int2IntEntrySet()
        .removeIf(peer -> plane.getView().getGeneration(peer.getIntKey()) != peer.getIntValue());
  }

  /** Selects the peers that may still return a message with an id of at least {@code sinceId}. */
  private void startRound(long sinceId) {
    needsRound = false;
    roundId = routes.allocateId();
    unsentSlots.clear();
    for (int slot = 0; slot < plane.getView().getSlotCount(); slot++) {
      if (routes.getLastOneWayId(slot) >= sinceId) {
        addPeer(slot);
      }
    }
    requests.findAll(request -> request.id >= sinceId).forEach(request -> addPeer(request.slot));
    sendBurstIfDue();
  }

  private void addPeer(int slot) {
    if (plane.getView().isOccupied(slot) && !awaited.containsKey(slot)) {
      awaited.put(slot, plane.getView().getGeneration(slot));
      unsentSlots.enqueue(slot);
    }
  }

  private void sendBurstIfDue() {
    if (unsentSlots.isEmpty() || plane.getNowNanos() < nextBurstNanos) {
      return;
    }
    nextBurstNanos = plane.getNowNanos() + BURST_INTERVAL_NANOS;
    plane.beginMessage(MessageType.SYNC).writeVarLong(roundId).writeBoolean(isLeaving);
    for (int count = 0; count < BURST_PEER_COUNT && !unsentSlots.isEmpty(); count++) {
      int slot = unsentSlots.dequeueInt();
      if (awaited.containsKey(slot)) {
        plane.sendMessage(slot);
      }
    }
  }
}
