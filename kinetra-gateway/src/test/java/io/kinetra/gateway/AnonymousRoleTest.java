package io.kinetra.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.Codecs;
import io.kinetra.core.config.Config;
import io.kinetra.node.EmbeddedCluster;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A reverse proxy's clients look local, so a node without a key file must not trust them. */
@Timeout(90)
class AnonymousRoleTest {
  private static final ActorKind<String, String> ECHO =
      ActorKind.<String, String>of(
              "echo",
              Codecs.STRING,
              Codecs.STRING,
              () -> (context, text, reply) -> reply.send(text))
          .withActivationOnDemand();

  private final GatewayApplication application =
      new GatewayApplication() {
        @Override
        public void configure(ApplicationBuilder builder) {
          builder.addKind(ECHO);
        }

        @Override
        public void configureRoutes(Routes routes) {
          routes
              .expose(ECHO)
              .addMethod("role", caller -> caller.role().name())
              .authorizeWith(
                  request ->
                      CompletableFuture.completedFuture(!request.getActorName().equals("private")));
        }
      };

  private final EmbeddedCluster cluster;

  AnonymousRoleTest() throws Exception {
    cluster = new EmbeddedCluster(1, application);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void treatsAnAnonymousCallerAsAPlayer() throws Exception {
    TestGateway gateway = startGateway(Config.DEFAULT);

    assertThat(gateway.send("POST /v1/actors/echo/a/role", "").body()).contains("PLAYER");
    assertThat(gateway.send("POST /v1/actors/echo/private/role", "").status()).isEqualTo(403);
    assertThat(gateway.send("PUT /v1/actors/echo/private", "").status()).isEqualTo(403);
    assertThat(gateway.send("PUT /v1/actors/echo/b", "").body()).contains("host");
  }

  @Test
  void grantsTheAdminRoleOnlyByItsSetting() throws Exception {
    TestGateway gateway =
        startGateway(Config.DEFAULT.with(GatewayConfig.ALLOW_ANONYMOUS_ADMIN, "true"));

    assertThat(gateway.send("POST /v1/actors/echo/private/role", "").body()).contains("ADMIN");
  }

  private TestGateway startGateway(Config config) throws Exception {
    return new TestGateway(
        cluster.startAll(builder -> builder).get(0),
        Gateway.builder().addApplication(application).config(config));
  }
}
