package io.kinetra.gateway.server;

import io.kinetra.gateway.protocol.Reason;
import io.kinetra.gateway.protocol.Result;
import io.kinetra.protocol.ClientFrame;
import io.kinetra.protocol.FrameInput;
import io.kinetra.protocol.GatewayFrame;
import io.kinetra.protocol.MalformedFrameException;
import io.kinetra.protocol.Status;
import java.nio.charset.StandardCharsets;

/** Chooses what a client of the binary protocol does after its connection has been refused. */
final class Goodbyes {
  private static final long RATE_LIMIT_DELAY_MILLIS = 1_000;

  private Goodbyes() {}

  /** The GOODBYE would refuse them too, but it can wait for longer than the client's timeout. */
  static void refuseRequests(byte[] message, BinaryWriter writer) {
    byte[] body = "this connection ends; try another gateway".getBytes(StandardCharsets.UTF_8);
    try {
      for (FrameInput input = new FrameInput(message); input.hasFrame(); ) {
        if (input.readClientFrame() instanceof ClientFrame.Request request) {
          writer.writeMessage(new GatewayFrame.Result(request.id(), Status.UNAVAILABLE, 0, body));
        }
      }
    } catch (MalformedFrameException e) {
      // The connection is already closing.
    }
  }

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
