package io.kinetra.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.config.Config;
import io.kinetra.node.EmbeddedCluster;
import io.kinetra.node.KinetraNode;
import io.kinetra.node.NodeConfig;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(90)
class GatewayCoresTest {
  private static final int CORE_COUNT = 3;
  private static final int MESSAGE_COUNT = 50;

  @Test
  void dividesConnectionsAmongTheCoresAndKeepsTheOrderOfEach() throws Exception {
    try (EmbeddedCluster cluster = new EmbeddedCluster(1, CORE_COUNT, new TestApplication())) {
      Config config = Config.DEFAULT.with(NodeConfig.CORES, "" + CORE_COUNT);
      KinetraNode node =
          cluster
              .startAll(builder -> builder.config(config).gatewayUrl("http://{host}:{port+2}"))
              .get(0);
      TestGateway gateway = new TestGateway(node, Gateway.builder());
      gateway.createRoom("a");

      for (int index = 0; index < CORE_COUNT; index++) {
        TestWebSocket socket = gateway.openWebSocket("'player':'player-" + index + "'");
        socket.request("'op':'watch','actor':'room/a'");
        for (int number = 1; number <= MESSAGE_COUNT; number++) {
          socket.send(
              "{'op':'tell','actor':'room/a','method':'say','body':'"
                  + index
                  + "."
                  + number
                  + "'}");
        }
        // An update may replace earlier ones, so the client sees a subsequence.
        List<Integer> numbers = new ArrayList<>();
        while (!numbers.contains(MESSAGE_COUNT)) {
          String text = socket.takeMessage("update").path("value").asText();
          if (text.startsWith(":" + index + ".")) {
            numbers.add(Integer.parseInt(text.substring(3)));
          }
        }
        assertThat(numbers).isSorted();
      }

      assertThat(gateway.send("GET /metrics", "").body())
          .containsPattern("kinetra_gateway_watched_actors " + CORE_COUNT)
          .containsPattern("kinetra_actors 1\\b");
      assertThat(node.getStatus().cores())
          .extracting(core -> node.getGatewayUrls().findNearest(core.address()).orElseThrow())
          .containsOnly(gateway.getUri("http", "").toString());
      assertThat(node.getGatewayUrls().chooseAlternatives(CORE_COUNT)).isEmpty();
    }
  }
}
