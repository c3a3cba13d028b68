package io.kinetra.node;

import static io.kinetra.node.EmbeddedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorKind;
import io.kinetra.api.Codecs;
import io.kinetra.api.Placement;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(90)
class DrainAfterRecoveryTest {
  private static final ActorKind<String, String> KIND =
      ActorKind.of(
          "echo",
          Codecs.STRING,
          Codecs.STRING,
          () -> (context, message, reply) -> reply.send(message));

  /** The suspended actors stop only when the recovery's fence has passed. */
  @Test
  void reportsNoLossThatAnEarlierRecoveryHasCaused() throws Exception {
    try (EmbeddedCluster cluster = new EmbeddedCluster(3, builder -> builder.addKind(KIND))) {
      List<KinetraNode> nodes = cluster.startAll(builder -> builder);
      KinetraNode survivor = nodes.get(0);
      survivor.create(KIND.getRef("suspended"), Placement.LOCAL).join();
      int generation = survivor.getStatus().generation();
      nodes.subList(1, 3).forEach(KinetraNode::close);
      waitUntil(() -> !survivor.isLeased());
      survivor.recover(survivor.listMissingMembers(), 0);
      waitUntil(() -> survivor.getStatus().generation() > generation);

      assertThat(survivor.drain()).succeedsWithin(Duration.ofSeconds(40));
    }
  }
}
