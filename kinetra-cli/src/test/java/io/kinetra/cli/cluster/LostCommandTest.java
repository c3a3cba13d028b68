package io.kinetra.cli.cluster;

import static io.kinetra.cli.cluster.ClusterCommandTest.runCommand;
import static io.kinetra.node.EmbeddedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorKind;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.cli.support.ExitStatus;
import io.kinetra.node.EmbeddedCluster;
import io.kinetra.node.KinetraNode;
import io.kinetra.store.DurableKind;
import io.kinetra.store.JdbcCheckpointStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class LostCommandTest {
  private static final ActorKind<Long, Long> ECHO =
      DurableKind.<Long, Long, Long>of(
              "echo",
              Codecs.LONG,
              () -> 0L,
              Codecs.LONG,
              Codecs.LONG,
              () -> (context, value, reply) -> reply.send(value))
          .withReplication()
          .toKind();

  /** More gateways precede the host than the command would ask in turn. */
  private static final int GATEWAY_COUNT = 3;

  @AutoClose
  private final EmbeddedCluster cluster =
      new EmbeddedCluster(GATEWAY_COUNT + 1, builder -> builder.addKind(ECHO));

  @TempDir private Path directory;

  LostCommandTest() throws Exception {}

  @Test
  void decidesOnAHostAlthoughTheFirstMembersAreGateways() throws Exception {
    List<KinetraNode> nodes = new ArrayList<>();
    for (int index = 0; index <= GATEWAY_COUNT; index++) {
      List<String> roles = List.of(index < GATEWAY_COUNT ? "gateway" : "host");
      nodes.add(
          cluster.startNode(
              index,
              builder ->
                  builder
                      .roles(roles)
                      .addApplication(
                          JdbcCheckpointStore.openEmbedded(directory.resolve("store.db")))));
    }
    String target = "--seeds=" + cluster.getAddress(0);
    runCommand(ExitStatus.SUCCESS, "cluster", "init", target);
    waitUntil(() -> nodes.stream().allMatch(KinetraNode::isReady));
    waitUntil(() -> nodes.get(0).getStatus().members().size() == nodes.size());
    waitUntil(() -> nodes.get(0).ask(ECHO.getRef("other"), 1L).get() instanceof Outcome.Ok<Long>);

    assertThat(runCommand(ExitStatus.FAILURE, "cluster", "lost", "--accept", "echo/e", target))
        .contains("echo/e: unchanged, because it is not lost");
  }
}
