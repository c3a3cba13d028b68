package io.kinetra.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Reply;
import io.kinetra.api.StartReason;
import io.kinetra.core.transport.Channel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class NodeReadinessTest {
  private static final ActorKind<String, String> ECHO =
      ActorKind.<String, String>of(
              "echo",
              Codecs.STRING,
              Codecs.STRING,
              () ->
                  new Actor<>() {
                    @Override
                    public void onStart(ActorContext<String, String> context, StartReason reason) {
                      if (context.getSelf().getName().startsWith("bad")) {
                        throw new IllegalStateException("unreadable");
                      }
                    }

                    @Override
                    public void onMessage(
                        ActorContext<String, String> context, String message, Reply<String> reply) {
                      reply.send(message);
                    }
                  })
          .withActivationOnDemand();

  @TempDir Path directory;

  @Test
  void answersItsFirstCallAfterARestartOfTheWholeCluster() throws Exception {
    try (EmbeddedCluster cluster = new EmbeddedCluster(1, builder -> builder.addKind(ECHO))) {
      cluster.startAll(builder -> builder.dataDirectory(directory)).get(0).close();

      KinetraNode node = cluster.startNode(0, builder -> builder.dataDirectory(directory));
      node.awaitReady(Duration.ofSeconds(60));

      assertThat(node.ask(ECHO.getRef("a"), "x").join()).isInstanceOf(Outcome.Ok.class);
    }
  }

  @Test
  void hasAProblemWhenMostNamesFailToStartButNotWhenOneIsRetried() throws Exception {
    try (EmbeddedCluster cluster = new EmbeddedCluster(1, builder -> builder.addKind(ECHO))) {
      KinetraNode node = cluster.startAll(builder -> builder).get(0);
      node.ask(ECHO.getRef("good"), "").join();
      EmbeddedCluster.waitUntil(
          () -> {
            node.ask(ECHO.getRef("bad-0"), "").join();
            return node.getStatus().failures().failedStartCount() >= 10;
          });
      assertThat(node.findServiceProblems()).isEmpty();

      node.ask(ECHO.getRef("bad-1"), "").join();
      node.ask(ECHO.getRef("bad-2"), "").join();

      assertThat(node.findServiceProblems()).singleElement().asString().contains("echo");
      assertThat(node.getStatus().failures().lastFailedStart())
          .contains("echo/bad-2", "unreadable");
    }
  }

  @Test
  void isNotReadyWhileItsDataPortIsBlocked() throws Exception {
    AtomicBoolean isBlocked = new AtomicBoolean();
    try (EmbeddedCluster cluster = new EmbeddedCluster(3, builder -> builder.addKind(ECHO))) {
      List<KinetraNode> nodes = new ArrayList<>();
      for (int index = 0; index < 3; index++) {
        nodes.add(
            cluster.startNode(
                index,
                builder ->
                    builder.outboundDecorator(
                        (channel, next) ->
                            (destination, buffer, offset, length) -> {
                              if (channel == Channel.CONTROL || !isBlocked.get()) {
                                next.send(destination, buffer, offset, length);
                              }
                            })));
      }
      nodes.get(0).initialize();
      EmbeddedCluster.waitUntil(() -> nodes.stream().allMatch(KinetraNode::isReady));

      isBlocked.set(true);
      EmbeddedCluster.waitUntil(
          () ->
              nodes.stream()
                  .anyMatch(
                      member ->
                          member.getStatus().isLeased()
                              && !member.isReady()
                              && member.getStatus().isLeased()));

      isBlocked.set(false);
      EmbeddedCluster.waitUntil(() -> nodes.stream().allMatch(KinetraNode::isReady));
    }
  }
}
