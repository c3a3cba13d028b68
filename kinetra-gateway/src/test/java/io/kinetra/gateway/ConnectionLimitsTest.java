package io.kinetra.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.config.Config;
import io.kinetra.node.EmbeddedCluster;
import io.kinetra.protocol.ClientFrame;
import io.kinetra.protocol.Frame;
import io.kinetra.protocol.GatewayFrame;
import io.kinetra.protocol.Status;
import java.util.Arrays;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The limits on a player's connections and frames spare a client that keeps to the protocol. */
@Timeout(90)
class ConnectionLimitsTest {
  private static final Config CONFIG =
      Config.DEFAULT
          .with(GatewayConfig.MAX_CONNECTIONS_PER_PLAYER, "1")
          .with(GatewayConfig.PLAYER_REQUEST_RATE, "20000");

  private final EmbeddedCluster cluster = new EmbeddedCluster(1, new TestApplication());
  private final TestGateway gateway =
      new TestGateway(
          cluster.startAll(builder -> builder).get(0), Gateway.builder().config(CONFIG));

  ConnectionLimitsTest() throws Exception {
    gateway.createRoom("a");
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void givesTheSlotOfAnAbandonedConnectionToItsClient() throws Exception {
    TestBinarySocket abandoned = TestBinarySocket.open(gateway, "ann", 0);
    TestBinarySocket withLostWelcome = TestBinarySocket.open(gateway, "ann", 1);
    abandoned.expectGoodbye(Status.SUPERSEDED, GatewayFrame.Action.STOP);
    TestBinarySocket latest = TestBinarySocket.open(gateway, "ann", 1);
    withLostWelcome.expectGoodbye(Status.RATE_LIMITED, GatewayFrame.Action.RECONNECT);

    byte[] otherStream = new byte[16];
    Arrays.fill(otherStream, (byte) 1);
    for (ClientFrame hello :
        new ClientFrame[] {
          TestBinarySocket.createHello("ann", 0),
          new ClientFrame.Hello(Frame.VERSION, otherStream, 5, "", "ann", 0)
        }) {
      TestBinarySocket refused = new TestBinarySocket(gateway);
      refused.send(hello);
      refused.expectGoodbye(Status.RATE_LIMITED, GatewayFrame.Action.RECONNECT);
    }
    assertThat(latest.call("room/a", "name", "").status()).isEqualTo(Status.OK);
  }

  @Test
  void givesThatSlotToAClientOfTheJsonProtocol() throws Exception {
    TestWebSocket abandoned = gateway.openWebSocket("'player':'ann','stream':'s','epoch':0");

    gateway.openWebSocket("'player':'ann','stream':'s','epoch':1");

    assertThat(abandoned.takeMessage().path("reason").asText()).isEqualTo("superseded");
  }

  @Test
  void countsTheFramesOfNewChannelsAgainstTheRequestRate() throws Exception {
    TestBinarySocket socket = TestBinarySocket.open(gateway, "ann", 0);
    ClientFrame[] frames = new ClientFrame[2_000];
    for (int index = 0; index < frames.length; index += 2) {
      frames[index] =
          index % 4 == 0
              ? new ClientFrame.Begin(index + 1, "room/a", new byte[0], 1, 1)
              : new ClientFrame.Watch(index + 1, "room/a", 0, 0);
      frames[index + 1] = new ClientFrame.Close(index + 1);
    }

    socket.send(frames);
    socket.send(new ClientFrame.Leave());

    socket.expectGoodbye(Status.UNAVAILABLE, GatewayFrame.Action.RECONNECT);
  }
}
