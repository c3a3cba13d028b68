package io.kinetra.benchmarks.players;

import io.kinetra.protocol.ClientFrame;
import io.kinetra.protocol.GatewayFrame;
import io.kinetra.protocol.Status;
import io.netty.channel.Channel;

/** A client that sends numbered inputs to one actor, and expects each to be applied. */
abstract class InputClient extends BinaryClient {
  private static final long CHANNEL = 1;

  final String actor;
  private long sentSequence;
  private long confirmedSequence;

  InputClient(String token, String actor) {
    super(token);
    this.actor = actor;
  }

  /** Runs once inputs may be sent. */
  abstract void handleSession(Channel channel);

  @Override
  final void handleReady(Channel channel) {
    sendFrames(channel, new ClientFrame.Begin(CHANNEL, actor, new byte[0], 1, 1));
  }

  @Override
  void handleFrame(Channel channel, GatewayFrame frame) {
    if (frame instanceof GatewayFrame.Session) {
      handleSession(channel);
    } else if (frame instanceof GatewayFrame.Outcome outcome && outcome.status() == Status.OK) {
      confirmedSequence = outcome.sequence();
    } else {
      super.handleFrame(channel, frame);
    }
  }

  final void sendInput(Channel channel, String method, byte[] body) {
    long distance = sentSequence++ - confirmedSequence;
    sendFrames(
        channel,
        new ClientFrame.Input(
            CHANNEL, sentSequence, distance, false, ClientFrame.Input.NO_EXPIRY, method, body));
  }
}
