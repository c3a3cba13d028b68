package io.kinetra.cli.cluster;

import static io.kinetra.node.EmbeddedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Placement;
import io.kinetra.cli.KinetraCommand;
import io.kinetra.node.EmbeddedCluster;
import io.kinetra.node.KinetraNode;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(90)
class TopCommandTest {
  private static final ActorKind<Long, Long> SLEEPER =
      ActorKind.<Long, Long>of(
          "sleeper",
          Codecs.LONG,
          Codecs.LONG,
          () ->
              (context, nanos, reply) -> {
                LockSupport.parkNanos(nanos);
                reply.send(nanos);
              });

  private static String runTop(KinetraNode node, String option) {
    StringWriter out = new StringWriter();
    String[] arguments = {"cluster", "top", "--seeds=" + node.getAddress(), option};
    assertThat(KinetraCommand.execute(new PrintWriter(out), new PrintWriter(out), arguments))
        .as("%s", out)
        .isZero();
    return out.toString();
  }

  @Test
  void listsTheHottestActorOfAnyNodeFirst() throws Exception {
    try (EmbeddedCluster cluster = new EmbeddedCluster(2, builder -> builder.addKind(SLEEPER))) {
      List<KinetraNode> nodes = cluster.startAll(builder -> builder);
      ActorRef<Long, Long> cold = SLEEPER.getRef("cold");
      ActorRef<Long, Long> hot = SLEEPER.getRef("hot\u001b[2J");
      waitUntil(() -> nodes.get(0).create(cold, Placement.LOCAL).join() instanceof Outcome.Ok);
      waitUntil(() -> nodes.get(1).create(hot, Placement.LOCAL).join() instanceof Outcome.Ok);
      for (int i = 0; i < 20; i++) {
        nodes.get(0).ask(cold, 0L).join();
        nodes.get(0).ask(hot, 50_000_000L).join();
      }

      assertThat(runTop(nodes.get(0), "--count=1"))
          .contains(nodes.get(1).getAddress() + "  sleeper/hot")
          .doesNotContain("cold", "\u001b");
      assertThat(new ObjectMapper().readTree(runTop(nodes.get(0), "--json")).path("actors"))
          .map(actor -> actor.path("name").asText())
          .containsExactly(hot.getName(), "cold");
    }
  }
}
