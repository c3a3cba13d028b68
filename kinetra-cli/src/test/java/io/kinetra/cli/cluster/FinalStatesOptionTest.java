package io.kinetra.cli.cluster;

import static io.kinetra.cli.cluster.ClusterCommandTest.runCommand;
import static io.kinetra.node.EmbeddedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorKind;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.cli.support.ExitStatus;
import io.kinetra.core.config.Config;
import io.kinetra.node.EmbeddedCluster;
import io.kinetra.node.KinetraNode;
import io.kinetra.node.NodeConfig;
import io.kinetra.store.DurableKind;
import io.kinetra.store.JdbcCheckpointStore;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The nodes stop while SQLite takes no write, and start again on a copy of its file. */
@Timeout(180)
class FinalStatesOptionTest {
  private static final int NODE_COUNT = 3;

  /** An open row has the version byte 127. */
  private static final String OPEN_ROW_SQL =
      "SELECT 1 FROM kinetra_checkpoint_v1 WHERE kind = 'maximum' AND instr(state, x'7f') > 0";

  private static final ActorKind<Long, Long> MAXIMUM =
      DurableKind.<Long, Long, Long>of(
              "maximum",
              Codecs.LONG,
              () -> 0L,
              Codecs.LONG,
              Codecs.LONG,
              () ->
                  (context, maximum, reply) -> {
                    context.replicate(Math.max(context.getState(), maximum));
                    reply.send(context.getState());
                  })
          .withReplication()
          .toKind();

  @AutoClose
  private final EmbeddedCluster cluster =
      new EmbeddedCluster(NODE_COUNT, builder -> builder.addKind(MAXIMUM));

  private final List<KinetraNode> nodes = new ArrayList<>();
  @TempDir private Path directory;

  FinalStatesOptionTest() throws Exception {}

  @Test
  void acceptsAMovedFileOnlyWithAPolicyAndKeepsTheStates() throws Exception {
    String target = "--seeds=" + cluster.getAddress(0);
    startNodes("live.db");
    runCommand(ExitStatus.SUCCESS, "cluster", "init", target);
    waitUntil(() -> nodes.stream().allMatch(KinetraNode::isReady));
    raiseState(1);
    try (Connection connection =
            DriverManager.getConnection("jdbc:sqlite:" + directory.resolve("live.db"));
        Statement statement = connection.createStatement()) {
      waitUntil(() -> hasOpenRow(statement));
      statement.execute("PRAGMA busy_timeout = 60000");
      statement.execute("VACUUM INTO '" + directory.resolve("moved.db") + "'");
      statement.execute("BEGIN IMMEDIATE");
      raiseState(2);
      stopNodes();
    }
    startNodes("moved.db");
    waitUntil(() -> nodes.stream().allMatch(node -> node.getStatus().blocker().contains("a copy")));

    assertThat(runCommand(ExitStatus.FAILURE, "store", "accept", target))
        .contains("--final-states=keep", "--final-states=discard");
    runCommand(ExitStatus.SUCCESS, "store", "accept", "--final-states=keep", target);

    assertThat(raiseState(0)).isEqualTo(2);
    stopNodes();
  }

  private static boolean hasOpenRow(Statement statement) throws SQLException {
    try (ResultSet rows = statement.executeQuery(OPEN_ROW_SQL)) {
      return rows.next();
    }
  }

  private void startNodes(String fileName) throws IOException {
    nodes.clear();
    for (int index = 0; index < NODE_COUNT; index++) {
      Path dataDirectory = directory.resolve("node-" + index);
      nodes.add(
          cluster.startNode(
              index,
              builder ->
                  builder
                      .config(Config.DEFAULT.with(NodeConfig.ALL_KEYS, "node.drain_timeout", "3s"))
                      .addApplication(JdbcCheckpointStore.openEmbedded(directory.resolve(fileName)))
                      .dataDirectory(dataDirectory)));
    }
  }

  private void stopNodes() {
    List<CompletableFuture<?>> stops = new ArrayList<>();
    nodes.forEach(node -> stops.add(node.forceDrain().exceptionally(timeout -> null)));
    stops.forEach(CompletableFuture::join);
  }

  /** Returns the confirmed state, which is at least {@code maximum}. */
  private long raiseState(long maximum) throws Exception {
    List<Long> states = new ArrayList<>();
    waitUntil(
        () ->
            nodes.get(0).ask(MAXIMUM.getRef("m"), maximum).get() instanceof Outcome.Ok<Long> ok
                && states.add(ok.value()));
    return states.get(0);
  }
}
