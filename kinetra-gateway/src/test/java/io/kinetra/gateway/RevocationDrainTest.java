package io.kinetra.gateway;

import static io.kinetra.node.EmbeddedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Placement;
import io.kinetra.api.Reply;
import io.kinetra.core.config.Config;
import io.kinetra.core.control.ControlConfig;
import io.kinetra.events.Revocations;
import io.kinetra.node.EmbeddedCluster;
import io.kinetra.node.KinetraNode;
import io.kinetra.store.InMemoryCheckpointStore;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Under {@code available}, the only gateway drains, so no other one can report its end. */
@Timeout(120)
class RevocationDrainTest implements GatewayApplication {
  private static final Config CONFIG = Config.DEFAULT.with(ControlConfig.POLICY, "available");
  private static final Revocations.Command REVOCATION = new Revocations.LiftBan("ann");
  private static final ActorKind<String, String> IMMOVABLE =
      ActorKind.of("immovable", Codecs.STRING, Codecs.STRING, ImmovableActor::new);

  private static final class ImmovableActor implements Actor<String, String> {
    @Override
    public void onMessage(
        ActorContext<String, String> context, String message, Reply<String> reply) {}

    @Override
    public byte[] saveState() {
      throw new IllegalStateException("this actor cannot move");
    }
  }

  private final InMemoryCheckpointStore store = new InMemoryCheckpointStore();
  private final EmbeddedCluster cluster = new EmbeddedCluster(2, this);
  private final List<KinetraNode> nodes = cluster.startAll(builder -> builder.config(CONFIG));
  private final TestGateway gateway =
      new TestGateway(nodes.get(1), Gateway.builder().addApplication(this));

  RevocationDrainTest() throws Exception {}

  @Override
  public void configure(ApplicationBuilder builder) {
    store.configure(builder);
    Revocations.configure(builder);
    builder.addKind(IMMOVABLE);
  }

  @Override
  public void configureRoutes(Routes routes) {}

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  private boolean isGatewayReady() throws Exception {
    return gateway.send("GET /health/ready", "").status() == 200;
  }

  private void repeatUntilAnswered(KinetraNode node) throws Exception {
    waitUntil(() -> node.ask(Revocations.REF, REVOCATION).join() instanceof Outcome.Ok);
  }

  @Test
  void answersAfterTheOnlyGatewayHasDrained() throws Exception {
    waitUntil(this::isGatewayReady);

    nodes.get(1).drain().join();

    repeatUntilAnswered(nodes.get(0));
  }

  @Test
  void servesAgainAfterAFailedDrain() throws Exception {
    waitUntil(this::isGatewayReady);
    waitUntil(
        () ->
            nodes.get(1).create(IMMOVABLE.getRef("a"), Placement.LOCAL).join()
                instanceof Outcome.Ok);

    assertThat(nodes.get(1).drain().handle((unused, failure) -> failure).join()).isNotNull();

    waitUntil(this::isGatewayReady);
    repeatUntilAnswered(nodes.get(1));
  }
}
