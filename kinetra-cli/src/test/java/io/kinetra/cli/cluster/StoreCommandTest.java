package io.kinetra.cli.cluster;

import static io.kinetra.cli.cluster.ClusterCommandTest.runCommand;
import static io.kinetra.node.EmbeddedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kinetra.cli.support.ExitStatus;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.node.EmbeddedCluster;
import io.kinetra.node.KinetraNode;
import io.kinetra.node.NodeBuilder;
import io.kinetra.node.admin.AdminClient;
import io.kinetra.node.security.KeyRing;
import io.kinetra.store.JdbcCheckpointStore;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class StoreCommandTest {
  @TempDir Path directory;

  private KinetraNode startNode(EmbeddedCluster cluster, int index, String fileName)
      throws Exception {
    return cluster.startNode(
        index,
        builder ->
            builder.addApplication(JdbcCheckpointStore.openEmbedded(directory.resolve(fileName))));
  }

  private static void waitForRefusal(KinetraNode node, String reason) throws Exception {
    waitUntil(() -> node.getStatus().blocker().contains(reason));
  }

  @Test
  void acceptsACopyOnlyOnceNoMemberUsesTheOriginal() throws Exception {
    try (EmbeddedCluster cluster = new EmbeddedCluster(2, builder -> {})) {
      String target = "--seeds=" + cluster.getAddress(0) + "," + cluster.getAddress(1);
      List<KinetraNode> nodes = new ArrayList<>();
      nodes.add(startNode(cluster, 0, "live.db"));
      nodes.add(startNode(cluster, 1, "live.db"));
      runCommand(ExitStatus.SUCCESS, "cluster", "init", target);
      assertThat(runCommand(ExitStatus.SUCCESS, "store", "accept", target))
          .contains("nothing to accept");
      copyStore();

      for (int index = 0; index < 2; index++) {
        nodes.get(index).drain().join();
        nodes.set(index, startNode(cluster, index, "copy.db"));
        waitForRefusal(nodes.get(index), "is a copy");
        if (index == 0) {
          assertThat(runCommand(ExitStatus.FAILURE, "store", "accept", target))
              .contains(cluster.getAddress(1) + " still saves to the cluster's store");
          checkRefusalBesideUser(cluster);
        }
      }

      assertThat(runCommand(ExitStatus.SUCCESS, "store", "accept", target))
          .contains("Accepted, although the checkpoint store is a copy", "whose host fails");
      waitUntil(() -> nodes.stream().allMatch(node -> node.getStatus().isReady()));
    }
  }

  /** Node 0 refuses a copy, and node 1 uses the original. */
  private static void checkRefusalBesideUser(EmbeddedCluster cluster) throws Exception {
    assertThat(
            runCommand(
                ExitStatus.VIOLATION, "cluster", "status", "--seeds=" + cluster.getAddress(1)))
        .contains("is a copy");
    NodeAddress unreachable;
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      unreachable = NodeAddress.parse("127.0.0.1:" + socket.getLocalPort());
    }
    List<NodeAddress> members = List.of(NodeAddress.parse(cluster.getAddress(0)), unreachable);
    StoreAcceptance acceptance =
        new StoreAcceptance(new ClusterClient(new AdminClient(KeyRing.LOOPBACK), members), members);
    assertThatThrownBy(() -> acceptance.acceptStore(null, new PrintWriter(Writer.nullWriter())))
        .hasMessageContaining("cannot ask " + unreachable);
  }

  @Test
  void recoversOnACopyWithTheOption() throws Exception {
    try (EmbeddedCluster cluster = new EmbeddedCluster(2, builder -> {})) {
      Function<String, UnaryOperator<NodeBuilder>> survivor =
          fileName ->
              builder ->
                  builder
                      .addApplication(JdbcCheckpointStore.openEmbedded(directory.resolve(fileName)))
                      .dataDirectory(directory.resolve("data"));
      String target = "--seeds=" + cluster.getAddress(0);
      List<KinetraNode> nodes =
          List.of(
              cluster.startNode(0, survivor.apply("live.db")), startNode(cluster, 1, "live.db"));
      runCommand(ExitStatus.SUCCESS, "cluster", "init", target);
      waitUntil(() -> nodes.stream().allMatch(node -> node.getStatus().isReady()));
      copyStore();
      nodes.forEach(KinetraNode::abort);
      KinetraNode node = cluster.startNode(0, survivor.apply("copy.db"));

      String dead = "--dead=" + cluster.getAddress(1);
      assertThat(
              runCommand(ExitStatus.SUCCESS, "cluster", "recover", dead, "--accept-store", target))
          .contains("Accepted, although the checkpoint store is a copy");

      waitUntil(() -> node.getStatus().isReady());
    }
  }

  @Test
  void startsALocalClusterOnACopyOnlyWithTheOption() throws Exception {
    String target = "--dir=" + directory;
    String app =
        "--app="
            + WalletReleases.writeRelease(directory, DiscardNewComponentsTest.OldRelease.class);
    Path file = directory.resolve("kinetra-checkpoints.db");
    try {
      runCommand(ExitStatus.SUCCESS, "cluster", "up", "--nodes=1", "--base-port=0", app, target);
      runCommand(ExitStatus.SUCCESS, "cluster", "down", target);
      Files.move(
          Files.copy(file, directory.resolve("copy.db")),
          file,
          StandardCopyOption.REPLACE_EXISTING);

      assertThat(
              runCommand(
                  ExitStatus.FAILURE, "cluster", "up", "--nodes=1", "--base-port=0", app, target))
          .contains("is a copy", "the option --accept-store");
      assertThat(
              runCommand(
                  ExitStatus.SUCCESS,
                  "cluster",
                  "up",
                  "--accept-store",
                  "--nodes=1",
                  "--base-port=0",
                  app,
                  target))
          .contains("Accepted, although the checkpoint store is a copy");
    } finally {
      runCommand(ExitStatus.SUCCESS, "cluster", "down", target);
    }
  }

  private void copyStore() throws Exception {
    try (Connection connection =
        DriverManager.getConnection("jdbc:sqlite:" + directory.resolve("live.db"))) {
      connection.createStatement().execute("VACUUM INTO '" + directory.resolve("copy.db") + "'");
    }
  }

  @Test
  void foundsAClusterOnAnothersStoreOnlyWithTheOption() throws Exception {
    try (EmbeddedCluster blue = new EmbeddedCluster(1, builder -> {});
        EmbeddedCluster green = new EmbeddedCluster(1, builder -> {})) {
      startNode(blue, 0, "live.db");
      startNode(green, 0, "live.db");
      String blueTarget = "--seeds=" + blue.getAddress(0);
      String greenTarget = "--seeds=" + green.getAddress(0);
      runCommand(ExitStatus.SUCCESS, "cluster", "init", blueTarget);

      assertThat(runCommand(ExitStatus.FAILURE, "cluster", "init", greenTarget))
          .contains("belongs to another cluster");
      runCommand(ExitStatus.SUCCESS, "cluster", "init", "--accept-store", greenTarget);

      assertThat(runCommand(ExitStatus.SUCCESS, "store", "accept", blueTarget))
          .contains(
              "Accepted, although the checkpoint store belongs to another cluster",
              "still answers reads");
    }
  }
}
