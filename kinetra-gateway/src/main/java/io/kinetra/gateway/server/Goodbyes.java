package io.kinetra.gateway.server;

import io.kinetra.gateway.protocol.Reason;
import io.kinetra.gateway.protocol.Result;
import io.kinetra.protocol.GatewayFrame;

/** Chooses what a client of the binary protocol does after its connection has been refused. */
final class Goodbyes {
  private static final long RATE_LIMIT_DELAY_MILLIS = 1_000;

  private Goodbyes() {}

  static GatewayFrame createGoodbye(Result.Refused cause) {
    Reason reason = cause.reason();
    GatewayFrame.Action action =
        switch (reason) {
          case UNAUTHENTICATED -> GatewayFrame.Action.RECONNECT_WITH_NEW_TOKEN;
          case UNAVAILABLE, OVERLOADED, RATE_LIMITED, INTERNAL_ERROR ->
              GatewayFrame.Action.RECONNECT;
          default -> GatewayFrame.Action.STOP;
        };
    long delayMillis = reason == Reason.RATE_LIMITED ? RATE_LIMIT_DELAY_MILLIS : 0;
    return new GatewayFrame.Goodbye(reason.getStatus(), action, delayMillis, cause.message());
  }
}
