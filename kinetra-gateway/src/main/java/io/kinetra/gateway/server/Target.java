package io.kinetra.gateway.server;

import io.kinetra.api.ActorRef;
import io.kinetra.gateway.ActorRoute;
import io.kinetra.gateway.Routes;
import io.kinetra.gateway.auth.Caller;
import io.kinetra.gateway.protocol.Reason;
import io.kinetra.gateway.protocol.RefusedException;

/** An exposed actor that a caller may reach; every request for an actor begins with one. */
record Target<M, R>(String actor, ActorRoute<M, R> route, ActorRef<M, R> ref) {
  /** Checks {@code actor}, which is {@code kind/name}, or throws a {@link RefusedException}. */
  static Target<?, ?> authorize(Routes routes, Caller caller, String actor) {
    int slashIndex = actor.indexOf('/');
    if (slashIndex < 0) {
      throw new RefusedException(Reason.MALFORMED, "actor must have the form KIND/NAME");
    }
    String kindName = actor.substring(0, slashIndex);
    if (!caller.canReach(kindName, actor)) {
      throw new RefusedException(Reason.FORBIDDEN, "the token does not name this actor");
    }
    ActorRoute<?, ?> route = routes.findRoute(kindName);
    if (route == null) {
      throw new RefusedException(
          Reason.UNKNOWN_KIND, "the application does not expose this actor kind");
    }
    return create(actor, route, actor.substring(slashIndex + 1));
  }

  private static <M, R> Target<M, R> create(String actor, ActorRoute<M, R> route, String name) {
    try {
      return new Target<>(actor, route, route.getKind().getRef(name));
    } catch (IllegalArgumentException e) {
      throw new RefusedException(Reason.MALFORMED, String.valueOf(e.getMessage()));
    }
  }
}
