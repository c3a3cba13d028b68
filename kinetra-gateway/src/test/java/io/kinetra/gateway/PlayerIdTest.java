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
  private final Map<String, String> namesByPlayer = new ConcurrentHashMap<>();

  private final ActorKind<String, String> profileKind =
      ActorKind.<String, String>of(
              "profile",
              Codecs.STRING,
              Codecs.STRING,
              () -> (context, text, reply) -> namesByPlayer.put(text, context.getSelf().getName()))
          .withActivationOnDemand();

  private final GatewayApplication application =
      new GatewayApplication() {
        @Override
        public void configure(ApplicationBuilder builder) {
          builder.addKind(profileKind);
        }

        @Override
        public void configureRoutes(Routes routes) {
          routes.expose(profileKind).sendOnConnect(caller -> caller.id()).connectEachPlayer();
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
    assertThat(connectPlayer("語".repeat(85))).isEqualTo("語".repeat(85));
  }

  @Test
  void acceptsAnIdOf100CjkCharacters() throws Exception {
    assertThat(connectPlayer("語".repeat(100)))
        .isEqualTo(
            "~player-sha256-4abd02af5179e32b524846314f6ddef7cd8b3fa3b7922059c8eb06bb36aecd0b");
  }

  @Test
  void givesNoPlayerTheActorOfAnother() throws Exception {
    String name = connectPlayer("語".repeat(101));

    assertThat(connectPlayer("語".repeat(102))).isNotEqualTo(name);
    assertThat(connectPlayer(name)).isNotEqualTo(name);
  }

  /** Returns the name of the actor that gets the connect message. */
  private String connectPlayer(String playerId) throws Exception {
    JsonNode result = gateway.openWebSocket().request("'op':'hello','player':'" + playerId + "'");
    assertThat(result.path("outcome").asText()).as("%s", result).isEqualTo("ok");
    EmbeddedCluster.waitUntil(() -> namesByPlayer.containsKey(playerId));
    return namesByPlayer.get(playerId);
  }
}
