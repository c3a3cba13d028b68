package io.kinetra.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.config.Config;
import io.kinetra.core.data.DataConfig;
import io.kinetra.node.EmbeddedCluster;
import io.kinetra.node.KinetraNode;
import io.kinetra.protocol.ClientFrame;
import io.kinetra.protocol.GatewayFrame;
import io.kinetra.protocol.Status;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** How a gateway ends its WebSockets without a fault. */
@Timeout(90)
class DrainCloseTest {
  private static final int ROOM_COUNT = 40;
  private static final Config CONFIG = Config.DEFAULT.with(DataConfig.MAX_PENDING_REQUESTS, "8");

  private final EmbeddedCluster cluster = new EmbeddedCluster(3, new TestApplication());
  private final List<KinetraNode> nodes = cluster.startAll(builder -> builder.config(CONFIG));
  private final TestGateway gateway = new TestGateway(nodes.get(1), Gateway.builder());
  private final TestBinarySocket socket = TestBinarySocket.open(gateway, "ann", 0);

  DrainCloseTest() throws Exception {}

  @AfterEach
  void closeCluster() {
    socket.abort();
    cluster.close();
  }

  @Test
  void confirmsTellsToMoreActorsThanItsNodeCanLookUpAtOnce() throws Exception {
    TestGateway host = new TestGateway(nodes.get(0), Gateway.builder());
    for (int index = 0; index < ROOM_COUNT; index++) {
      host.createRoom("r" + index);
      socket.request(ClientFrame.Operation.TELL, "room/r" + index, "name", "");
    }

    socket.send(new ClientFrame.Leave());

    socket.expectGoodbye(Status.UNAVAILABLE, GatewayFrame.Action.RECONNECT);
    assertThat(socket.getSkippedFrames()).doesNotContain(new GatewayFrame.Unconfirmed());
  }

  /** A write to a closed socket makes some platforms discard the unread GOODBYE. */
  @Test
  void keepsTheSocketOfAStalledClientOpenForThreeSeconds() throws Exception {
    long startNanos = System.nanoTime();
    var unused = nodes.get(1).drain();
    nodes.get(1).getTermination().join();

    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThanOrEqualTo(Duration.ofSeconds(3));
  }
}
