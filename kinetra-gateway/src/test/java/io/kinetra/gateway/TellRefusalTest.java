package io.kinetra.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.node.EmbeddedCluster;
import io.kinetra.node.KinetraNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class TellRefusalTest {
  @Test
  void reportsWhyTheNodeRefusedAOneWayMessage() throws Exception {
    try (EmbeddedCluster cluster = new EmbeddedCluster(1, new TestApplication())) {
      KinetraNode node = cluster.startAll(builder -> builder).get(0);
      TestGateway gateway = new TestGateway(node, Gateway.builder());
      gateway.createRoom("a");
      TestWebSocket socket = gateway.openWebSocket("'player':'ann'");

      // The node accepts a message that must wait for the registry or a route.
      EmbeddedCluster.waitUntil(
          () ->
              socket
                  .request("'op':'tell','actor':'room/none','method':'name'")
                  .path("reason")
                  .asText()
                  .equals("not_found"));
      assertThat(
              socket
                  .request(
                      "'op':'tell','actor':'room/a','method':'post','body':{'text':'x','repeatCount':5000000}")
                  .path("reason")
                  .asText())
          .isEqualTo("too_large");
      assertThat(
              socket
                  .request("'op':'tell','actor':'room/a','method':'name'")
                  .path("outcome")
                  .asText())
          .isEqualTo("ok");
    }
  }
}
