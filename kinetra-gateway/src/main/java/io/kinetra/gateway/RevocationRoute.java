package io.kinetra.gateway;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.kinetra.events.Revocations;
import io.kinetra.gateway.auth.Caller;
import io.kinetra.gateway.auth.RouteCall;
import io.kinetra.gateway.protocol.Reason;
import io.kinetra.gateway.protocol.RefusedException;
import io.kinetra.gateway.route.Route;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;

/** Offers {@link Revocations} to administrators, and to services whose tokens name its kind. */
final class RevocationRoute {
  record DisconnectBody(
      String player,
      Optional<String> message,
      @JsonProperty("ban_seconds") Optional<Integer> banSeconds) {}

  record RevokeGrantBody(String player, Optional<String> actor) {}

  record ForgetGatewayBody(String node) {}

  private RevocationRoute() {}

  static Route<?, ?> build() {
    return new ActorRoute<>(Revocations.REF.kind())
        .addJsonMethod(
            "disconnect",
            DisconnectBody.class,
            (call, body) ->
                checkCall(
                    call,
                    new Revocations.Disconnect(
                        body.player(),
                        body.message().orElse(""),
                        Duration.ofSeconds(body.banSeconds().orElse(0)))))
        .addJsonMethod("lift_ban", Revocations.LiftBan.class, RevocationRoute::checkCall)
        .addJsonMethod(
            "revoke_grant",
            RevokeGrantBody.class,
            (call, body) ->
                checkCall(
                    call, new Revocations.RevokeGrant(body.player(), body.actor().orElse(""))))
        .addJsonMethod(
            "forget_gateway",
            ForgetGatewayBody.class,
            (call, body) -> checkCall(call, Revocations.createForgetGateway(body.node())))
        .renderWith(entries -> Map.of())
        .build();
  }

  /** The wildcard of a service's token does not suffice. */
  private static Revocations.Command checkCall(RouteCall call, Revocations.Command command) {
    Caller caller = call.caller();
    if (caller.role() != Caller.Role.ADMIN
        && !(caller.role() == Caller.Role.SERVICE
            && caller.kinds().contains(Revocations.REF.kind().name()))) {
      throw new RefusedException(
          Reason.FORBIDDEN,
          "this takes an administrator's token, or a service's that names the kind "
              + Revocations.REF.kind().name());
    }
    if (!call.actorName().equals(Revocations.REF.getName())) {
      throw new RefusedException(Reason.NOT_FOUND, "the only actor is " + Revocations.REF);
    }
    return command;
  }
}
