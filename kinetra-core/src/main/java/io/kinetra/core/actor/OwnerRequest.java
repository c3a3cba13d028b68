package io.kinetra.core.actor;

import io.kinetra.api.ActorRef;
import io.kinetra.api.Outcome;
import io.kinetra.api.Owner;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.data.DataPlane;
import io.kinetra.core.data.MessageType;
import io.kinetra.core.data.routing.Request;
import java.util.function.Consumer;

/** A creation, lookup or watch, whose answer is the identity of the activation that gave it. */
final class OwnerRequest extends Request<Owner> {
  private final DataPlane plane;

  OwnerRequest(
      ActorRuntime runtime,
      MessageType type,
      ActorRef<?, ?> target,
      Consumer<Outcome<Owner>> callback) {
    super(type, target, runtime.requestTimeoutNanos, callback);
    plane = runtime.plane;
  }

  static Outcome<Owner> createOutcome(Owner owner) {
    return new Outcome.Ok<>(owner, owner.host(), owner.fencingToken());
  }

  @Override
  protected Outcome<Owner> decodeReply(
      int hostSlot, int hostRefutation, long token, WireReader payload) {
    return createOutcome(plane.createOwner(hostSlot, hostRefutation, token));
  }
}
