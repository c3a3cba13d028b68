package io.kinetra.gateway.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.Codecs;
import io.kinetra.api.Effect;
import io.kinetra.api.Reply;
import io.kinetra.api.StartReason;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.node.AdminCommands;
import io.kinetra.node.EmbeddedCluster;
import io.kinetra.node.KinetraNode;
import io.kinetra.node.admin.AdminClient;
import io.kinetra.node.security.KeyRing;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class NodeHistogramsTest {
  private static final long DELAY_MILLIS = 80;
  private static final String BOUND_BELOW_DELAY = "0.033554432";
  private static final int NAME_COUNT = 30;
  private static final Effect<Long, Long> SAVE =
      new Effect<>("kinetra.checkpoint.save", Codecs.LONG, Codecs.LONG);
  private static final ActorKind<Long, Long> KIND =
      ActorKind.of("a\"b", Codecs.LONG, Codecs.LONG, Sleeper::new).withActivationOnDemand();

  /** A message of {@code millis} delays its handler, a message, a tick and a save by that much. */
  private static final class Sleeper implements Actor<Long, Long> {
    @Override
    public void onStart(ActorContext<Long, Long> context, StartReason reason) {
      context.scheduleAtFixedRate(Duration.ofMillis(20), (skippedCount, latenessNanos) -> {});
    }

    @Override
    public void onMessage(ActorContext<Long, Long> context, Long millis, Reply<Long> reply) {
      if (millis > 0) {
        context.tell(context.getSelf(), 0L);
      }
      context.runEffect(SAVE, sleep(millis), outcome -> reply.send(millis));
    }

    @Override
    public byte[] saveState() {
      return new byte[0];
    }
  }

  private static long sleep(long millis) {
    return CompletableFuture.supplyAsync(
            () -> millis, CompletableFuture.delayedExecutor(millis, TimeUnit.MILLISECONDS))
        .join();
  }

  private static String scrape(KinetraNode node) {
    return new GatewayMetrics().scrape(node.getStatus(), List.of());
  }

  private static double readSample(String text, String pattern) {
    Matcher sample = Pattern.compile("(?m)^kinetra_" + pattern + " (\\S+)$").matcher(text);
    assertThat(sample.find()).as("%s in %s", pattern, text).isTrue();
    return Double.parseDouble(sample.group(1));
  }

  @Test
  void countsEachDelayAboveALowerBoundAndEachMove() throws Exception {
    try (EmbeddedCluster cluster =
        new EmbeddedCluster(
            2, builder -> builder.addKind(KIND).addEffect(SAVE, NodeHistogramsTest::sleep))) {
      KinetraNode node =
          cluster.startNode(0, builder -> builder.seeds(List.of(cluster.getAddress(0))));
      node.initialize();
      node.awaitReady(Duration.ofSeconds(60));
      IntStream.range(0, NAME_COUNT)
          .forEach(index -> node.ask(KIND.getRef("n" + index), 0L).join());
      Stream.generate(() -> node.ask(KIND.getRef("n0"), DELAY_MILLIS))
          .limit(3)
          .toList()
          .forEach(CompletableFuture::join);

      String text = scrape(node);
      assertThat(readSample(text, "request_latency_seconds_count")).isEqualTo(NAME_COUNT + 3);
      for (String name :
          List.of(
              "request_latency",
              "handler_time",
              "mailbox_delay",
              "tick_lateness",
              "save_latency")) {
        assertThat(readSample(text, name + "_seconds_sum.*"))
            .as(name)
            .isGreaterThan(Double.parseDouble(BOUND_BELOW_DELAY));
        assertThat(readSample(text, name + "_seconds_bucket.*" + BOUND_BELOW_DELAY + ".*"))
            .as(name)
            .isPositive()
            .isLessThan(readSample(text, name + "_seconds_count.*"));
      }
      cluster.startNode(1, builder -> builder).awaitReady(Duration.ofSeconds(60));
      EmbeddedCluster.waitUntil(
          () -> tryMoveCanaries(cluster) && readSample(scrape(node), "move_pause_seconds_sum") > 0);
    }
  }

  private static boolean tryMoveCanaries(EmbeddedCluster cluster) {
    try {
      new AdminClient(KeyRing.LOOPBACK)
          .call(
              NodeAddress.parse(cluster.getAddress(0)),
              AdminCommands.MOVE_CANARIES,
              cluster.getAddress(1));
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
