package io.kinetra.core.actor;

import io.kinetra.api.Codecs;
import io.kinetra.api.Refusal;
import io.kinetra.api.StartReason;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.data.DataPlane;
import io.kinetra.core.data.MessageType;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.data.registry.Resolution;
import io.kinetra.core.data.routing.Envelope;
import io.kinetra.core.data.routing.Responder;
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
    if (activation != null
        && activation.isRunning()
        && !isBlocked
        && !activation.isHoldingMessages()) {
      dispatch(activation, slot, envelope, reader);
    } else if (!plane.isLeased()) {
      responder.refuse(slot, envelope, Refusal.UNAVAILABLE);
    } else if (activation != null && (activation.isRegistered() || activation.isInTransit())) {
      if (isBlocked || !activation.tryBuffer(plane.getView(), slot, envelope, reader)) {
        int target = activation.getRedirectSlot();
        responder.bounce(slot, envelope, reader, target < 0 ? plane.getSelfSlot() : target);
      }
    } else {
      handleUnhosted(slot, envelope, reader, isBlocked || activation != null);
    }
  }

  /** Handles a name that is not registered here; {@code mustWait} forbids starting it now. */
  private void handleUnhosted(int slot, Envelope envelope, WireReader reader, boolean mustWait) {
    Resolution resolution = runtime.directory.resolve(envelope.key());
    if (envelope.isNameFree()
        && !mustWait
        && !isPrimary(envelope)
        && runtime.canHost(envelope.key())) {
      Refusal refusal = checkStart(envelope);
      refuseIfSet(
          slot,
          envelope,
          refusal != null ? refusal : runtime.arrivals.tryStart(slot, envelope, reader));
    } else if (resolution.status() == Resolution.Status.ELSEWHERE) {
      responder.bounce(slot, envelope, reader, resolution.slot());
    } else if (resolution.status() == Resolution.Status.UNAVAILABLE) {
      responder.refuse(slot, envelope, Refusal.UNAVAILABLE);
    } else if (!runtime.canHost(envelope.key())) {
      delegateStart(slot, envelope, reader, mustWait);
    } else if (mustWait) {
      responder.bounce(slot, envelope, reader, plane.getSelfSlot());
    } else {
      refuseIfSet(slot, envelope, tryStart(slot, envelope, reader));
    }
  }

  private boolean isPrimary(Envelope envelope) {
    return plane.getShards().getPrimary(ShardTable.getShard(envelope.key())) == plane.getSelfSlot();
  }

  private void refuseIfSet(int slot, Envelope envelope, @Nullable Refusal refusal) {
    if (refusal != null) {
      responder.refuse(slot, envelope, refusal);
    }
  }

  /** Handles a free name whose kind this node does not run. */
  private void delegateStart(int slot, Envelope envelope, WireReader reader, boolean mustWait) {
    int host =
        runtime.hosts.selectHost(envelope.key(), candidate -> !plane.isUnresponsive(candidate));
    if (!runtime.hosts.hasHost(envelope.key().getKindId())) {
      responder.refuse(slot, envelope, Refusal.UNKNOWN_KIND);
    } else if (mustWait) {
      responder.bounce(slot, envelope, reader, host);
    } else if (envelope.type() != MessageType.CREATE && !envelope.isActivating()) {
      responder.refuse(slot, envelope, Refusal.NOT_FOUND);
    } else if (host < 0) {
      responder.refuse(slot, envelope, Refusal.UNAVAILABLE);
    } else {
      responder.delegateStart(slot, envelope, reader, host);
    }
  }

  /**
   * Returns null if {@code envelope} may start an actor for its free name here, or else why not.
   */
  private @Nullable Refusal checkStart(Envelope envelope) {
    return envelope.type() == MessageType.CREATE
            || (envelope.isActivating() && runtime.isActivatedOnDemand(envelope.key()))
        ? runtime.checkAdmission(envelope.key())
        : Refusal.NOT_FOUND;
  }

  /**
   * Starts the actor of a free name in an own shard and answers; returns null, or why it did not.
   */
  private @Nullable Refusal tryStart(int slot, Envelope envelope, WireReader reader) {
    Refusal refusal = checkStart(envelope);
    if (refusal != null) {
      return refusal;
    }
    boolean isCreation = envelope.type() == MessageType.CREATE;
    Activation<?, ?> activation = runtime.createActivation(envelope.key(), null);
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

  /** Handles a message for an activation that is running. */
  void dispatch(Activation<?, ?> activation, int slot, Envelope envelope, WireReader reader) {
    if (envelope.pinnedToken() != 0 && envelope.pinnedToken() != activation.getFencingToken()) {
      responder.refuse(slot, envelope, Refusal.NOT_FOUND);
      return;
    }
    if (activation.isOvertaken(plane.getView(), slot, envelope)) {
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
        message,
        new ReplyChannel<>(
            activation, slot, isRequest ? envelope.id() : 0, envelope.timeoutMillis()));
  }

  private void sendOwner(Activation<?, ?> activation, int slot, Envelope envelope) {
    responder.sendOwner(slot, envelope, activation.getFencingToken());
    activation.noteOutput(slot);
  }
}
