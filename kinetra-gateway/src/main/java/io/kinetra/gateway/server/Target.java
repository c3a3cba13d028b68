package io.kinetra.gateway.server;

import io.kinetra.api.ActorRef;
import io.kinetra.gateway.auth.Caller;
import io.kinetra.gateway.auth.RouteCall;
import io.kinetra.gateway.protocol.Payload;
import io.kinetra.gateway.protocol.Reason;
import io.kinetra.gateway.protocol.RefusedException;
import io.kinetra.gateway.route.Route;
import io.kinetra.gateway.route.RouteTable;

/** An exposed actor that a caller may reach; every request for an actor begins with one. */
record Target<M, R>(String actor, Route<M, R> route, ActorRef<M, R> ref) {
  /** Checks {@code actor}, which is {@code kind/name}, or throws a {@link RefusedException}. */
  static Target<?, ?> resolve(RouteTable routes, Caller caller, String actor) {
    int slashIndex = actor.indexOf('/');
    if (slashIndex < 0) {
      throw new RefusedException(Reason.MALFORMED, "actor must have the form KIND/NAME");
    }
    String kindName = actor.substring(0, slashIndex);
    String name = actor.substring(slashIndex + 1);
    if (!caller.canReach(kindName, actor)
        && !(isOwner(caller, name) && routes.isOwnerOnly(kindName))) {
      throw new RefusedException(Reason.FORBIDDEN, "the token does not name this actor");
    }
    Route<?, ?> route = routes.routesByKind().get(kindName);
    if (route == null) {
      throw new RefusedException(
          Reason.UNKNOWN_KIND, "the application does not expose this actor kind");
    }
    return create(actor, route, name);
  }

  private static boolean isOwner(Caller caller, String name) {
    return caller.role() == Caller.Role.PLAYER && caller.id().equals(name);
  }

  /** Throws a refusal if this actor belongs to another player than {@code caller}. */
  void checkOwner(RouteTable routes, Caller caller) {
    if (caller.role() == Caller.Role.PLAYER
        && !isOwner(caller, ref.getName())
        && routes.isOwnerOnly(route.kind().name())) {
      throw new RefusedException(Reason.FORBIDDEN, "this belongs to another player");
    }
  }

  /** Returns the actor of {@code route} called {@code name}, whoever the caller is. */
  static Target<?, ?> of(Route<?, ?> route, String name) {
    return create(route.kind().name() + "/" + name, route, name);
  }

  /** Returns whether the route's hook must be consulted for {@code caller}. */
  boolean needsAuthorization(Caller caller) {
    return route.authorizer() != null && caller.role() == Caller.Role.PLAYER;
  }

  /** Returns the message of one call, or throws a {@link RefusedException}. */
  M createMessage(Caller caller, String method, Payload body) {
    return route.createMessage(method, new RouteCall(caller, ref.getName()), body);
  }

  /** Returns the value that is written for {@code caller}. */
  Object render(Caller caller, R value) {
    return route.renderer().function().apply(new RouteCall(caller, ref.getName()), value);
  }

  private static <M, R> Target<M, R> create(String actor, Route<M, R> route, String name) {
    try {
      return new Target<>(actor, route, route.kind().getRef(name));
    } catch (IllegalArgumentException e) {
      throw new RefusedException(Reason.MALFORMED, String.valueOf(e.getMessage()));
    }
  }
}
