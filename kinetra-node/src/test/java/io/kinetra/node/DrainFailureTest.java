package io.kinetra.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Placement;
import io.kinetra.api.Reply;
import io.kinetra.core.config.Config;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class DrainFailureTest {
  private static final ActorKind<String, String> KIND =
      ActorKind.of("archive", Codecs.STRING, Codecs.STRING, Archive::new);

  private static final class Archive implements Actor<String, String> {
    @Override
    public void onMessage(
        ActorContext<String, String> context, String message, Reply<String> reply) {}

    @Override
    public byte[] saveState() {
      return new byte[5 << 20];
    }
  }

  @Test
  void countsTheDrainTimeoutFromTheEndOfAGracePeriod() throws Exception {
    ActorKind<String, String> kind =
        ActorKind.of(
            "match",
            Codecs.STRING,
            Codecs.STRING,
            () ->
                (context, message, reply) -> {
                  context.setDrainGracePeriod(Duration.ofMinutes(5));
                  context.schedule(Duration.ofSeconds(3), context::stop);
                  reply.send(message);
                });
    try (EmbeddedCluster cluster = new EmbeddedCluster(2, builder -> builder.addKind(kind))) {
      List<KinetraNode> nodes =
          cluster.startAll(
              builder -> builder.config(Config.DEFAULT.with(NodeConfig.DRAIN_TIMEOUT, "2s")));
      nodes.get(1).create(kind.getRef("final"), Placement.LOCAL).join();
      long startNanos = System.nanoTime();
      assertThat(nodes.get(1).ask(kind.getRef("final"), "play").join())
          .isInstanceOf(Outcome.Ok.class);

      nodes.get(1).drain().join();

      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isGreaterThan(Duration.ofSeconds(3));
    }
  }

  @Test
  void failsADrainThatLosesAStateAndNamesTheActor() throws Exception {
    try (EmbeddedCluster cluster = new EmbeddedCluster(2, builder -> builder.addKind(KIND))) {
      List<KinetraNode> nodes = cluster.startAll(builder -> builder);
      assertThat(nodes.get(1).create(KIND.getRef("large"), Placement.LOCAL).join())
          .isInstanceOf(Outcome.Ok.class);

      assertThatThrownBy(nodes.get(1).drain()::join)
          .hasCauseInstanceOf(IncompleteDrainException.class)
          .hasMessageContainingAll("1 actor", "archive/large", "actor.max_message_size");
    }
  }
}
