package io.kinetra.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.config.Config;
import io.kinetra.core.config.TimeoutConfig;
import io.kinetra.node.EmbeddedCluster;
import io.kinetra.node.KinetraNode;
import io.kinetra.protocol.GatewayFrame;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class PingIntervalTest {
  @Test
  @Timeout(60)
  void announcesHalfOfMaxPauseAndPingsThatOften() throws Exception {
    try (EmbeddedCluster cluster = new EmbeddedCluster(1, new TestApplication())) {
      Config config = Config.DEFAULT.with(TimeoutConfig.MAX_PAUSE, "300ms");
      KinetraNode node = cluster.startAll(builder -> builder.config(config)).get(0);
      while (node.getStatus().maxPauseMillis() != 300) {
        Thread.sleep(10);
      }
      TestBinarySocket socket = new TestBinarySocket(new TestGateway(node, Gateway.builder()));

      socket.send(TestBinarySocket.createHello("ann", 0));

      assertThat(socket.takeFrame(GatewayFrame.Welcome.class).pingMillis()).isEqualTo(150);
      // A ping's id is its time. The periodic ones alone never put three within half a second.
      long[] pingMillis = {-1_000, -1_000, -1_000};
      do {
        System.arraycopy(pingMillis, 1, pingMillis, 0, 2);
        pingMillis[2] = socket.takeFrame(GatewayFrame.Ping.class).pingId();
      } while (pingMillis[2] - pingMillis[0] > 500);
      socket.abort();
    }
  }
}
