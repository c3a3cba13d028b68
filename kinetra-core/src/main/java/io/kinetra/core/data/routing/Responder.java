package io.kinetra.core.data.routing;

import io.kinetra.api.Refusal;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.data.DataPlane;
import io.kinetra.core.data.MessageType;
import io.kinetra.core.data.ShardTable;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;

/** The receiver's side of routing: it answers, refuses and bounces envelopes. */
public final class Responder {
  private final DataPlane plane;

  /**
   * For each caller, the names that bounce until it flushes, so that no message overtakes, with the
   * id of their last bounce.
   */
  private final Int2ObjectOpenHashMap<Object2LongOpenHashMap<ActorKey>> blockedNames =
      new Int2ObjectOpenHashMap<>();

  public Responder(DataPlane plane) {
    this.plane = plane;
  }

  public boolean isBlocked(int slot, ActorKey key) {
    if (blockedNames.isEmpty()) {
      return false;
    }
    Object2LongOpenHashMap<ActorKey> names = blockedNames.get(slot);
    return names != null && names.containsKey(key);
  }

  /** Starts a reply; the caller appends any payload and sends the message. */
  public void beginReply(long id, long token) {
    plane.beginMessage(MessageType.REPLY).writeVarLong(id).writeVarLong(token);
  }

  /** Answers a creation, lookup or watch with the token of the activation on this node. */
  public void sendOwner(int slot, Envelope envelope, long token) {
    beginReply(envelope.id(), token);
    plane.sendMessage(slot);
  }

  public void refuse(int slot, Envelope envelope, Refusal refusal) {
    if (envelope.type() != MessageType.TELL) {
      plane
          .beginMessage(MessageType.REFUSED)
          .writeVarLong(envelope.id())
          .writeByte(PendingRequests.encodeRefusal(refusal));
      plane.sendMessage(slot);
    }
  }

  /** Tells the caller that request {@code id} was delivered and will get no reply. */
  public void reportFailure(int slot, long id) {
    plane.beginMessage(MessageType.FAILED).writeVarLong(id);
    plane.sendMessage(slot);
  }

  /** Returns an unhandled message to its caller, naming {@code suggestedSlot} or -1. */
  public void bounce(int slot, Envelope envelope, WireReader payload, int suggestedSlot) {
    sendBounce(slot, envelope.withNameFree(false), payload, suggestedSlot);
  }

  /** Returns a message for a free name to its caller, to start the actor on {@code hostSlot}. */
  public void delegateStart(int slot, Envelope envelope, WireReader payload, int hostSlot) {
    sendBounce(slot, envelope.withNameFree(true), payload, hostSlot);
  }

  private void sendBounce(int slot, Envelope envelope, WireReader payload, int suggestedSlot) {
    if (plane.getLinks().isBacklogged(slot)) {
      refuse(slot, envelope, Refusal.OVERLOADED);
      return;
    }
    blockedNames
        .computeIfAbsent(slot, unused -> new Object2LongOpenHashMap<>(2))
        .put(envelope.key(), envelope.id());
    WireWriter writer =
        plane
            .beginMessage(MessageType.BOUNCE)
            .writeVarLong(suggestedSlot + 1L)
            .writeVarLong(plane.getView().getGeneration(suggestedSlot))
            .writeByte(envelope.type().getCode());
    envelope.write(writer);
    writer.writeRawBytes(payload.getBuffer(), payload.getPosition(), payload.getRemaining());
    plane.sendMessage(slot);
  }

  public void handleFlush(int slot, WireReader reader) {
    long flushId = reader.readVarLong();
    ActorKey key = ActorKey.read(reader);
    Object2LongOpenHashMap<ActorKey> names = blockedNames.get(slot);
    if (names != null && names.getLong(key) <= flushId) {
      names.removeLong(key);
      if (names.isEmpty()) {
        blockedNames.remove(slot);
      }
    }
    if (reader.readBoolean()) {
      key.write(plane.beginMessage(MessageType.FLUSHED).writeVarLong(flushId));
      plane.sendMessage(slot);
    }
  }

  public void handleView(ShardTable previous) {
    blockedNames.keySet().removeIf((int slot) -> !plane.getShards().hasSameMember(slot, previous));
  }
}
