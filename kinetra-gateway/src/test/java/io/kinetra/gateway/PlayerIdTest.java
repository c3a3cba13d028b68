package io.kinetra.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.Codecs;
import io.kinetra.node.EmbeddedCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Every valid player id can open a WebSocket that is connected to the player's own actor. */
@Timeout(90)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class PlayerIdTest {
  private static final ActorKind<String, String> PROFILE =
      ActorKind.<String, String>of(
              "profile",
              Codecs.STRING,
              Codecs.STRING,
              () -> (context, text, reply) -> reply.send(text))
          .withActivationOnDemand();

  private final GatewayApplication application =
      new GatewayApplication() {
        @Override
        public void configure(ApplicationBuilder builder) {
          builder.addKind(PROFILE);
        }

        @Override
        public void configureRoutes(Routes routes) {
          routes.expose(PROFILE).sendOnConnect(caller -> "connected").connectEachPlayer();
        }
      };

  private final EmbeddedCluster cluster = new EmbeddedCluster(1, application);
  private final TestGateway gateway;

  PlayerIdTest() throws Exception {
    gateway =
        new TestGateway(
            cluster.startAll(builder -> builder).get(0),
            Gateway.builder().addApplication(application));
  }

  @AfterAll
  void closeCluster() {
    cluster.close();
  }

  @Test
  void acceptsAnIdOf255Bytes() throws Exception {
    assertAccepted("語".repeat(85));
  }

  @Test
  @ExpectedToFail(
      value = "F73: a player id has up to 255 characters, but an actor name only 255 bytes",
      withExceptions = AssertionError.class)
  void acceptsAnIdOf100CjkCharacters() throws Exception {
    assertAccepted("語".repeat(100));
  }

  private void assertAccepted(String playerId) throws Exception {
    JsonNode result = gateway.openWebSocket().request("'op':'hello','player':'" + playerId + "'");
    assertThat(result.path("outcome").asText()).as("%s", result).isEqualTo("ok");
  }
}
