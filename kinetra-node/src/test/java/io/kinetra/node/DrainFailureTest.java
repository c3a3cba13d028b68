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
import io.kinetra.api.StopReason;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.config.Config;
import io.kinetra.core.event.ActorEvent;
import io.kinetra.node.admin.AdminClient;
import io.kinetra.node.security.KeyRing;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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
      return new byte[257 << 20];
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
  void namesAnImmovableActorAndEndsItOnlyInAForcedDrain() throws Exception {
    try (EmbeddedCluster cluster = new EmbeddedCluster(2, builder -> builder.addKind(KIND))) {
      List<KinetraNode> nodes = cluster.startAll(builder -> builder);
      assertThat(nodes.get(1).create(KIND.getRef("large"), Placement.LOCAL).join())
          .isInstanceOf(Outcome.Ok.class);

      assertThatThrownBy(nodes.get(1).drain()::join)
          .hasCauseInstanceOf(DrainFailedException.class)
          .hasMessageContainingAll("keeps running", "archive/large", "exceeds 268435456");
      nodes.get(1).awaitReady(Duration.ofSeconds(10));
      assertThat(nodes.get(0).lookup(KIND.getRef("large")).join()).isInstanceOf(Outcome.Ok.class);

      assertThatThrownBy(nodes.get(1).forceDrain()::join)
          .hasCauseInstanceOf(IncompleteDrainException.class)
          .hasMessageContainingAll("1 actor", "archive/large", "exceeds 268435456");
    }
  }

  @Test
  void failsADrainDuringWhichAnActorLosesItsName() {
    CompletableFuture<Void> result = new CompletableFuture<>();
    DrainMonitor monitor = new DrainMonitor(result, Duration.ofMinutes(1).toNanos());
    for (String name : List.of("before", "during")) {
      ActorKey key = KIND.getRef(name).key();
      monitor.onActor(0, KIND.name(), key, 1, 1, ActorEvent.STARTED, null);
      monitor.onActor(0, KIND.name(), key, 1, 1, ActorEvent.LOST, StopReason.LOST);
      var unused = monitor.start(/* isForced= */ true, () -> {});
    }

    monitor.handleLeft();

    assertThatThrownBy(result::join)
        .hasMessageContainingAll("1 actor", "archive/during", "evicted");
  }

  @Test
  void sendsHeartbeatsToTheDrainCommandDuringAGracePeriod() throws Exception {
    ActorKind<String, String> kind =
        ActorKind.of(
            "match",
            Codecs.STRING,
            Codecs.STRING,
            () ->
                (context, period, reply) -> {
                  context.setDrainGracePeriod(Duration.parse(period));
                  reply.send(period);
                });
    try (EmbeddedCluster cluster = new EmbeddedCluster(2, builder -> builder.addKind(kind))) {
      KinetraNode node = cluster.startAll(builder -> builder).get(1);
      node.create(kind.getRef("final"), Placement.LOCAL).join();
      node.ask(kind.getRef("final"), "PT3S").join();

      assertThat(new AdminClient(KeyRing.LOOPBACK).call(node.getAddress(), AdminCommands.DRAIN, ""))
          .startsWith("\n");
    }
  }

  @Test
  void failsADrainThatEndsWithAnActorOnTheNode() {
    CompletableFuture<Void> result = new CompletableFuture<>();
    DrainMonitor monitor = new DrainMonitor(result, Duration.ofMinutes(1).toNanos());
    monitor.onActor(0, KIND.name(), KIND.getRef("left").key(), 1, 1, ActorEvent.STARTED, null);

    monitor.handleLeft();

    assertThatThrownBy(result::join).hasMessageContaining("1 actors left");
  }
}
