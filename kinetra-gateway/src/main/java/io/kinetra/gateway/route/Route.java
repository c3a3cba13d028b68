package io.kinetra.gateway.route;

import io.kinetra.api.ActorKind;
import io.kinetra.events.OnlinePlayers;
import io.kinetra.events.Revocations;
import io.kinetra.gateway.auth.Authorizer;
import io.kinetra.gateway.auth.Caller;
import io.kinetra.gateway.auth.RouteCall;
import io.kinetra.gateway.protocol.Payload;
import io.kinetra.gateway.protocol.Reason;
import io.kinetra.gateway.protocol.RefusedException;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What clients may do with the actors of one kind. */
public record Route<M, R>(
    ActorKind<M, R> kind,
    Map<String, BiFunction<RouteCall, Payload, M>> methods,
    boolean isCreateAllowed,
    boolean isWatchAllowed,
    @Nullable M refreshMessage,
    Renderer<R> renderer,
    @Nullable Authorizer authorizer,
    ConnectionEvents<M> connectionEvents) {

  /**
   * Converts a reply or an update to the value that Jackson writes.
   *
   * @param isPerCaller whether the result depends on the caller, so that clients cannot share it
   */
  public record Renderer<R>(BiFunction<RouteCall, ? super R, ?> function, boolean isPerCaller) {}

  /**
   * The messages that tell an actor of its clients.
   *
   * @param connectsEachPlayer whether a player's WebSocket is connected to the actor named by the
   *     player's id
   */
  public record ConnectionEvents<M>(
      @Nullable Function<Caller, ? extends M> onConnect,
      @Nullable Function<Caller, ? extends M> onDisconnect,
      boolean connectsEachPlayer) {}

  /** Returns whether the kind is Kinetra's own, whose names are fixed. */
  public boolean isBuiltIn() {
    return kind.name().equals(Revocations.REF.kind().name())
        || kind.name().equals(OnlinePlayers.KIND.name());
  }

  /** Returns the message of one call, or throws a {@link RefusedException}. */
  public M createMessage(String methodName, RouteCall call, Payload body) {
    BiFunction<RouteCall, Payload, M> method = methods.get(methodName);
    if (method == null) {
      throw new RefusedException(
          Reason.UNKNOWN_METHOD, "method must be one of " + new TreeSet<>(methods.keySet()));
    }
    try {
      return method.apply(call, body);
    } catch (IllegalArgumentException e) {
      throw new RefusedException(Reason.MALFORMED, String.valueOf(e.getMessage()));
    }
  }
}
