package io.kinetra.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.Codecs;
import io.kinetra.node.EmbeddedCluster;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;

/** Every valid player id can open a WebSocket that is connected to the player's own actor. */
@Timeout(90)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class PlayerIdTest {
  private static final Map<String, String> NAMES_BY_PLAYER = new ConcurrentHashMap<>();

  private static final ActorKind<String, String> PROFILE =
      ActorKind.<String, String>of(
              "profile",
              Codecs.STRING,
              Codecs.STRING,
              () ->
                  (context, text, reply) -> NAMES_BY_PLAYER.put(text, context.getSelf().getName()))
          .withActivationOnDemand();

  private final GatewayApplication application =
      new GatewayApplication() {
        @Override
        public void configure(ApplicationBuilder builder) {
          builder.addKind(PROFILE);
        }

        @Override
        public void configureRoutes(Routes routes) {
          routes.expose(PROFILE).sendOnConnect(caller -> caller.id()).connectEachPlayer();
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
  void acceptsAnIdOf100CjkCharacters() throws Exception {
    assertAccepted("語".repeat(100));
  }

  @Test
  void acceptsTheLongestId() throws Exception {
    assertAccepted("語".repeat(255));
  }

  /**
   * A token issuer, and a gateway of an earlier release, take a player's id for its actor's name.
   */
  @Test
  void givesNoPlayerTheActorOfAnother() throws Exception {
    String playerId = "語".repeat(101);
    JsonNode result = gateway.openWebSocket().request("'op':'hello','player':'" + playerId + "'");
    if (result.path("outcome").asText().equals("ok")) {
      EmbeddedCluster.waitUntil(() -> NAMES_BY_PLAYER.containsKey(playerId));
      assertThat(NAMES_BY_PLAYER).containsEntry(playerId, playerId);
    }
  }

  private void assertAccepted(String playerId) throws Exception {
    JsonNode result = gateway.openWebSocket().request("'op':'hello','player':'" + playerId + "'");
    assertThat(result.path("outcome").asText()).as("%s", result).isEqualTo("ok");
    EmbeddedCluster.waitUntil(() -> playerId.equals(NAMES_BY_PLAYER.get(playerId)));
  }
}
