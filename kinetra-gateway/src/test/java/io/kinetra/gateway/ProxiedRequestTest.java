package io.kinetra.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.node.EmbeddedCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A node with neither a cluster key nor tokens, behind a proxy that adds no header. */
@Timeout(60)
class ProxiedRequestTest {
  @Test
  @ExpectedToFail(
      value = "a node without a cluster key implies gateway.development_mode",
      withExceptions = AssertionError.class)
  void letsNoClientNameItsPlayerByDefault() throws Exception {
    try (EmbeddedCluster cluster = new EmbeddedCluster(1, new TestApplication())) {
      TestGateway gateway =
          new TestGateway(cluster.startAll(builder -> builder).get(0), Gateway.builder());
      gateway.createRoom("a");

      assertThat(gateway.send("POST /v1/actors/room/a/name", "", "Kinetra-Player", "ann").status())
          .isIn(401, 403);
    }
  }
}
