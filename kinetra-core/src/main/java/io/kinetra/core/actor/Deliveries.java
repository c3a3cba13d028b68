package io.kinetra.core.actor;

import io.kinetra.api.ActorKind;
import io.kinetra.api.Codecs;
import io.kinetra.api.Refusal;
import io.kinetra.api.StartReason;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.data.DataPlane;
import io.kinetra.core.data.MessageType;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.registry.Resolution;
import io.kinetra.core.routing.Envelope;
import io.kinetra.core.routing.Responder;
import org.jspecify.annotations.Nullable;

/** Validates each incoming envelope, and handles, bounces or refuses it. */
final class Deliveries {
  private final ActorRuntime runtime;
  private final DataPlane plane;
  private final Responder responder;
  private long handledCount;

  Deliveries(ActorRuntime runtime, DataPlane plane, Responder responder) {
    this.runtime = runtime;
    this.plane = plane;
    this.responder = responder;
  }

  long getHandledCount() {
    return handledCount;
  }

  void handleEnvelope(MessageType type, int slot, WireReader reader) {
    Envelope envelope = Envelope.read(type, reader);
    Activation<?, ?> activation = runtime.registrar.find(envelope.key());
    boolean isBlocked = responder.isBlocked(slot, envelope.key());
    if (activation != null && activation.isRunning() && !isBlocked) {
      dispatch(activation, slot, envelope, reader);
    } else if (!plane.isLeased()) {
      responder.refuse(slot, envelope, Refusal.UNAVAILABLE);
    } else if (activation != null && activation.isRegistered()) {
      if (!isBlocked && runtime.drain.tryBuffer(slot, envelope, reader)) {
        return;
      }
      int primary = plane.getShards().getPrimary(ShardTable.getShard(envelope.key()));
      responder.bounce(
          slot, envelope, reader, activation.isMigrating() ? primary : plane.getSelfSlot());
    } else {
      handleUnhosted(slot, envelope, reader, isBlocked || activation != null);
    }
  }

  /** Handles a message that moved here with the state of {@code activation}. */
  void handleBuffered(
      Activation<?, ?> activation, int slot, Envelope envelope, WireReader payload) {
    if (activation.isRunning()) {
      activation.noteMailboxMessage(slot, envelope);
      dispatch(activation, slot, envelope, payload);
    } else {
      responder.refuse(slot, envelope, Refusal.UNAVAILABLE);
    }
  }

  /** Handles a name that is not registered here; {@code mustWait} forbids starting it now. */
  private void handleUnhosted(int slot, Envelope envelope, WireReader reader, boolean mustWait) {
    Resolution resolution = runtime.directory.resolve(envelope.key());
    if (resolution.status() == Resolution.Status.ELSEWHERE) {
      responder.bounce(slot, envelope, reader, resolution.slot());
    } else if (resolution.status() == Resolution.Status.UNAVAILABLE) {
      responder.refuse(slot, envelope, Refusal.UNAVAILABLE);
    } else if (mustWait) {
      responder.bounce(slot, envelope, reader, plane.getSelfSlot());
    } else {
      Refusal refusal = tryStart(slot, envelope, reader);
      if (refusal != null) {
        responder.refuse(slot, envelope, refusal);
      }
    }
  }

  /** Starts the actor of a free name and answers; returns null, or why it did not. */
  private @Nullable Refusal tryStart(int slot, Envelope envelope, WireReader reader) {
    ActorKind<?, ?> kind = runtime.catalog.findKind(envelope.key());
    if (kind == null) {
      return Refusal.UNKNOWN_KIND;
    }
    boolean isCreation = envelope.type() == MessageType.CREATE;
    boolean isMessage = envelope.type() == MessageType.TELL || envelope.type() == MessageType.ASK;
    if (envelope.pinnedToken() != 0 || !(isCreation || (isMessage && kind.isActivatedOnDemand()))) {
      return Refusal.NOT_FOUND;
    }
    if (plane.isDraining()) {
      return Refusal.UNAVAILABLE;
    }
    if (runtime.isFull()) {
      return Refusal.OVERLOADED;
    }
    Activation<?, ?> activation = new Activation<>(runtime, kind, envelope.key(), null);
    runtime.registrar.addGranted(activation, runtime.directory.grantLocally(envelope.key()));
    activation.start(isCreation ? StartReason.CREATED : StartReason.ON_DEMAND, null);
    if (!activation.isRunning()) {
      return Refusal.START_FAILED;
    }
    if (isCreation) {
      sendOwner(activation, slot, envelope);
    } else {
      deliver(activation, slot, envelope, reader);
    }
    return null;
  }

  private void dispatch(
      Activation<?, ?> activation, int slot, Envelope envelope, WireReader reader) {
    if (envelope.pinnedToken() != 0 && envelope.pinnedToken() != activation.getFencingToken()) {
      responder.refuse(slot, envelope, Refusal.NOT_FOUND);
      return;
    }
    if (activation.isOvertaken(slot, envelope)) {
      responder.refuse(slot, envelope, Refusal.UNAVAILABLE);
      return;
    }
    switch (envelope.type()) {
      case CREATE -> responder.refuse(slot, envelope, Refusal.ALREADY_EXISTS);
      case LOOKUP -> sendOwner(activation, slot, envelope);
      case WATCH -> {
        if (runtime.subscriptions.tryAdd(envelope.key(), slot, Codecs.LONG.decode(reader))) {
          sendOwner(activation, slot, envelope);
        } else {
          responder.refuse(slot, envelope, Refusal.OVERLOADED);
        }
      }
      default -> deliver(activation, slot, envelope, reader);
    }
  }

  private <M, R> void deliver(
      Activation<M, R> activation, int slot, Envelope envelope, WireReader reader) {
    runtime.refreshLease();
    if (!activation.isRunning()) {
      responder.refuse(slot, envelope, Refusal.UNAVAILABLE);
      return;
    }
    boolean isRequest = envelope.type() == MessageType.ASK;
    if (isRequest && plane.getLinks().isBacklogged(slot)) {
      responder.refuse(slot, envelope, Refusal.OVERLOADED);
      return;
    }
    M message = plane.tryDecode(activation.getKind().messageCodec(), reader);
    if (message == null) {
      responder.refuse(slot, envelope, Refusal.MALFORMED);
      return;
    }
    handledCount++;
    activation.deliver(
        message, new ReplyChannel<>(activation, slot, isRequest ? envelope.id() : 0));
  }

  private void sendOwner(Activation<?, ?> activation, int slot, Envelope envelope) {
    responder.beginReply(envelope.id(), activation.getFencingToken());
    plane.sendMessage(slot);
  }
}
