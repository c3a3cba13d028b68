package io.kinetra.benchmarks.players;

import io.kinetra.protocol.ClientFrame;
import io.kinetra.protocol.Frame;
import io.kinetra.protocol.FrameInput;
import io.kinetra.protocol.FrameOutput;
import io.kinetra.protocol.GatewayFrame;
import io.netty.channel.Channel;
import java.lang.management.ManagementFactory;
import java.util.concurrent.ThreadLocalRandom;

/** A client of the binary protocol that says hello and answers pings. */
abstract class BinaryClient implements Sockets.Client {
  private static final String PATH = "/v2/websocket";

  private final String token;
  private final byte[] stream = new byte[16];
  private int epoch;
  private long ticket;
  private boolean isReady;

  BinaryClient(String token) {
    this.token = token;
    ThreadLocalRandom.current().nextBytes(stream);
  }

  /** Runs after the first pong of each connection. */
  abstract void handleReady(Channel channel);

  /** Handles any other frame than those of the connection itself. */
  void handleFrame(Channel channel, GatewayFrame frame) {
    throw new IllegalStateException("unexpected frame=" + frame);
  }

  static void sendFrames(Channel channel, ClientFrame... frames) {
    Sockets.sendMessage(channel, FrameOutput.encodeFrames(frames));
  }

  final void connect(Sockets sockets, int port) {
    isReady = false;
    sockets.connect(port, PATH, this);
  }

  @Override
  public final void handleOpen(Channel channel) {
    sendFrames(channel, new ClientFrame.Hello(Frame.VERSION, stream, epoch, token, "", ticket));
  }

  @Override
  public void handleMessage(Channel channel, byte[] message) {
    for (FrameInput input = new FrameInput(message); input.hasFrame(); ) {
      GatewayFrame frame = input.readGatewayFrame();
      if (frame instanceof GatewayFrame.Ping ping) {
        long clientMillis = ManagementFactory.getRuntimeMXBean().getUptime();
        sendFrames(channel, new ClientFrame.Pong(ping.pingId(), clientMillis));
        if (!isReady) {
          isReady = true;
          handleReady(channel);
        }
      } else if (frame instanceof GatewayFrame.Welcome welcome) {
        epoch++;
        ticket = welcome.ticket();
      } else if (frame != null && !(frame instanceof GatewayFrame.Gateways)) {
        handleFrame(channel, frame);
      }
    }
  }
}
