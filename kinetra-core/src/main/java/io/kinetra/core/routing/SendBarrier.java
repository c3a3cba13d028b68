package io.kinetra.core.routing;

import io.kinetra.core.data.DataPlane;
import io.kinetra.core.data.MessageType;
import io.kinetra.core.link.AckFence;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;

/**
 * Completes when everything that this node submitted before the barrier has been handled or
 * refused. A link acknowledgement is not enough, because the message may bounce. So each round
 * exchanges {@code SYNC} with the peers concerned, and another round follows if an old message was
 * sent again.
 */
public final class SendBarrier {
  private final DataPlane plane;
  private final RouteTable routes;
  private final Detours detours;
  private final boolean isLeaving;
  private final long boundId;
  private final AckFence replyFence;

  /** The generations, by slot, that have yet to answer the current round. */
  private final Int2IntOpenHashMap awaited = new Int2IntOpenHashMap();

  private long roundId;
  private boolean needsRound;

  /** Starts a barrier; messages with ids below {@code sinceId} are covered by an earlier one. */
  SendBarrier(
      DataPlane plane, RouteTable routes, Detours detours, long sinceId, boolean isLeaving) {
    this.plane = plane;
    this.routes = routes;
    this.detours = detours;
    this.isLeaving = isLeaving;
    boundId = routes.peekId();
    replyFence = plane.getLinks().createFence();
    startRound(isLeaving ? 0 : sinceId);
  }

  /** Returns whether the barrier is complete, and starts another round if one is needed. */
  public boolean pollCompletion() {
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

  private void startRound(long sinceId) {
    needsRound = false;
    roundId = routes.allocateId();
    plane.beginMessage(MessageType.SYNC).writeVarLong(roundId).writeBoolean(isLeaving);
    for (int slot = 0; slot < plane.getView().getSlotCount(); slot++) {
      if (plane.getView().isOccupied(slot) && routes.getLastSentId(slot) >= sinceId) {
        awaited.put(slot, plane.getView().getGeneration(slot));
        plane.sendMessage(slot);
      }
    }
  }
}
