package io.kinetra.core.data.routing;

import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.ClusterContext;
import io.kinetra.core.data.DataSender;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.wire.DataMessageType;
import io.kinetra.core.wire.Envelope;
import io.kinetra.core.wire.RoutingMessages;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;

/** The receiver's side of routing: it answers, refuses and bounces envelopes. */
public final class Responder {
  private final ClusterContext cluster;
  private final DataSender sender;

  /**
   * For each caller, the names that bounce until it flushes, so that no message overtakes, with the
   * id of their last bounce.
   */
  private final Int2ObjectOpenHashMap<Object2LongOpenHashMap<ActorKey>> blockedNames =
      new Int2ObjectOpenHashMap<>();

  private final Int2LongOpenHashMap barrierIds = new Int2LongOpenHashMap(0);
  private final PendingRequests requests;
  private final Forwarder forwarder;
  private final DeadLetters deadLetters;

  Responder(
      ClusterContext cluster,
      DataSender sender,
      PendingRequests requests,
      Forwarder forwarder,
      DeadLetters deadLetters) {
    this.deadLetters = deadLetters;
    this.forwarder = forwarder;
    this.requests = requests;
    this.cluster = cluster;
    this.sender = sender;
  }

  public boolean isBlocked(int slot, ActorKey key) {
    if (blockedNames.isEmpty()) {
      return false;
    }
    Object2LongOpenHashMap<ActorKey> names = blockedNames.get(slot);
    return names != null && names.containsKey(key);
  }

  /** Sends the reply of the activation with {@code token}, unless the link is backlogged. */
  public void reply(int slot, long id, long token, byte[] payload) {
    if (sender.canDeliverDirectly(slot)) {
      requests.handleReply(id, slot, cluster.getState().refutation(), token, payload);
    } else if (!sender.getLinks().isBacklogged(slot)) {
      sendReply(slot, id, token, payload);
    }
  }

  private void sendReply(int slot, long id, long token, byte[] payload) {
    sender.send(slot, new RoutingMessages.Reply(id, token, payload));
  }

  /** Answers a creation, lookup or watch with the token of the activation on this node. */
  public void sendOwner(int slot, Envelope envelope, long token) {
    sendReply(slot, envelope.id(), token, Router.NO_PAYLOAD);
  }

  public void refuse(int slot, Envelope envelope, Refusal refusal) {
    reject(slot, envelope, new Outcome.Refused<>(refusal));
  }

  /** Ends a request as refused or as failed; a refused one-way message is dropped. */
  public void reject(int slot, Envelope envelope, Outcome<?> outcome) {
    if (envelope.type() == DataMessageType.TELL) {
      if (outcome instanceof Outcome.Refused<?> refused) {
        deadLetters.drop(envelope.key(), envelope.payload(), refused);
      }
    } else if (outcome instanceof Outcome.Refused<?> refused) {
      sender.send(
          slot, new RoutingMessages.Refused(envelope.id(), refused.reason(), refused.detail()));
    } else {
      sender.send(
          slot, new RoutingMessages.Failed(envelope.id(), ((Outcome.Unknown<?>) outcome).cause()));
    }
  }

  /**
   * Returns whether a message that has waited in a mailbox may still bounce. After a flush or a
   * barrier its caller takes it as handled, and may have sent later ones on another route.
   */
  public boolean canBounceLate(int slot, Envelope envelope) {
    return envelope.id() > barrierIds.get(slot);
  }

  /** Notes the id of a flush or a barrier from {@code slot}. */
  void noteBarrier(int slot, long id) {
    barrierIds.put(slot, Math.max(id, barrierIds.get(slot)));
  }

  /** Forwards a message to {@code hostSlot} if it allows that, and otherwise bounces it. */
  public void redirect(int slot, Envelope envelope, int hostSlot) {
    if (!envelope.hasFlag(Envelope.FORWARDABLE)
        || isBlocked(slot, envelope.key())
        || !forwarder.tryForward(slot, envelope, hostSlot)) {
      bounce(slot, envelope, hostSlot);
    }
  }

  /** Returns an unhandled message to its caller, naming {@code suggestedSlot} or -1. */
  public void bounce(int slot, Envelope envelope, int suggestedSlot) {
    sendBounce(slot, envelope.withFlags(envelope.flags() & Envelope.FORWARDED), suggestedSlot);
  }

  /** Returns a message for a free name to its caller, to start the actor on {@code hostSlot}. */
  public void delegateStart(int slot, Envelope envelope, int hostSlot) {
    sendBounce(
        slot,
        envelope.withFlags((envelope.flags() & Envelope.FORWARDED) | Envelope.NAME_FREE),
        hostSlot);
  }

  private void sendBounce(int slot, Envelope envelope, int suggestedSlot) {
    if (sender.getLinks().isBacklogged(slot)) {
      refuse(slot, envelope, Refusal.OVERLOADED);
      return;
    }
    blockedNames
        .computeIfAbsent(slot, unused -> new Object2LongOpenHashMap<>(2))
        .mergeLong(envelope.key(), envelope.id(), Math::max);
    sender.send(
        slot,
        new RoutingMessages.Bounce(
            suggestedSlot,
            cluster.getView().getGeneration(suggestedSlot),
            forwarder.hasForward(slot, envelope.key()),
            envelope));
  }

  void handleFlush(int slot, RoutingMessages.Flush flush) {
    long flushId = flush.id();
    ActorKey key = flush.key();

    Object2LongOpenHashMap<ActorKey> names = blockedNames.get(slot);
    if (names != null && names.getLong(key) <= flushId) {
      names.removeLong(key);
      if (names.isEmpty()) {
        blockedNames.remove(slot);
      }
    }
    if (flush.expectsAnswer()) {
      noteBarrier(slot, flushId);
      forwarder.sendFlushed(slot, new RoutingMessages.Flushed(flushId, key));
    }
  }

  void handleView(ShardTable previous) {
    barrierIds.keySet().removeIf((int slot) -> !cluster.getShards().hasSameMember(slot, previous));
    blockedNames
        .keySet()
        .removeIf((int slot) -> !cluster.getShards().hasSameMember(slot, previous));
  }
}
