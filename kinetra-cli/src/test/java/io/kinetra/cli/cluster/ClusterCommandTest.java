package io.kinetra.cli.cluster;

import static io.kinetra.node.EmbeddedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.kinetra.cli.KinetraCommand;
import io.kinetra.cli.support.ExitStatus;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.node.EmbeddedCluster;
import io.kinetra.node.KinetraNode;
import io.kinetra.node.NodeBuilder;
import io.kinetra.node.NodeStatus;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(180)
class ClusterCommandTest {
  @TempDir Path directory;

  static String runCommand(int expectedStatus, String... arguments) {
    StringWriter out = new StringWriter();
    StringWriter err = new StringWriter();
    int status = KinetraCommand.execute(new PrintWriter(out), new PrintWriter(err), arguments);
    assertThat(status).as("%s%s", out, err).isEqualTo(expectedStatus);
    return (expectedStatus < ExitStatus.BAD_INPUT ? out : err).toString();
  }

  @Test
  void startsDrainsAndStopsProcesses() throws Exception {
    String target = "--dir=" + directory;
    try {
      runCommand(ExitStatus.SUCCESS, "cluster", "up", "--nodes=3", "--base-port=0", target);
      assertThat(runCommand(ExitStatus.BAD_INPUT, "cluster", "up", target))
          .contains("a cluster is running");
      JsonNode members =
          new ObjectMapper()
              .readTree(runCommand(ExitStatus.SUCCESS, "cluster", "status", "--json", target))
              .path("members");
      assertThat(members).hasSize(3);
      String first = members.at("/0/address").asText();
      assertThat(runCommand(ExitStatus.FAILURE, "cluster", "drain", first, "--seeds", first))
          .contains("key file");

      runCommand(ExitStatus.SUCCESS, "cluster", "drain", first, target);
      ProcessHandle second = ProcessHandle.of(members.at("/1/node/pid").asLong()).orElseThrow();
      second.destroy();

      // Without a drain, the view would list the terminated node until its eviction.
      waitUntil(() -> !second.isAlive());
      assertThat(runCommand(ExitStatus.SUCCESS, "cluster", "status", target)).contains("1 members");
    } finally {
      runCommand(ExitStatus.SUCCESS, "cluster", "down", target);
    }
    assertThat(runCommand(ExitStatus.FAILURE, "cluster", "status", target))
        .contains("none of 3 seeds answers");
  }

  @Test
  void continuesTheClusterOfUpWithOtherPortsAndFewerNodes() throws Exception {
    String target = "--dir=" + directory;
    List<JsonNode> reports = new ArrayList<>();
    for (String nodes : List.of("--nodes=2", "--nodes=1")) {
      try {
        runCommand(ExitStatus.SUCCESS, "cluster", "up", nodes, "--base-port=0", target);
        reports.add(
            new ObjectMapper()
                .readTree(runCommand(ExitStatus.SUCCESS, "cluster", "status", "--json", target)));
      } finally {
        runCommand(ExitStatus.SUCCESS, "cluster", "down", target);
      }
    }
    assertThat(reports.get(1).path("cluster_id")).isEqualTo(reports.get(0).path("cluster_id"));
    assertThat(reports.get(1).path("view_number").asInt())
        .isGreaterThan(reports.get(0).path("view_number").asInt());
  }

  @Test
  void foundsAClusterOnceAndRecoversItAfterAMajorityIsGone() throws Exception {
    try (EmbeddedCluster cluster = new EmbeddedCluster(3, builder -> {})) {
      List<KinetraNode> nodes = new ArrayList<>();
      for (int index = 0; index < 3; index++) {
        nodes.add(cluster.startNode(index, builder -> builder));
      }
      KinetraNode survivor = nodes.get(2);
      String target = "--seeds=" + survivor.getAddress().toString();
      assertThat(runCommand(ExitStatus.VIOLATION, "cluster", "status", target))
          .contains("in no cluster");
      runCommand(ExitStatus.SUCCESS, "cluster", "init", target);
      waitUntil(() -> survivor.isReady() && survivor.getStatus().members().size() == 3);
      assertThat(runCommand(ExitStatus.SUCCESS, "cluster", "init", target))
          .contains("already exists");

      nodes.subList(0, 2).forEach(KinetraNode::close);
      waitUntil(() -> !survivor.isLeased());
      waitUntil(() -> !survivor.getStatus().blocker().isEmpty());
      assertThat(runCommand(ExitStatus.VIOLATION, "cluster", "status", target))
          .contains(
              "NOT SERVING",
              "unreachable",
              "do not answer with their data directories",
              "kinetra cluster recover");
      List<String> dead = Stream.of(0, 1).map(cluster::getAddress).toList();
      assertThat(runCommand(ExitStatus.BAD_INPUT, "cluster", "recover", target))
          .contains("--dead=")
          .contains(dead);
      runCommand(ExitStatus.BAD_INPUT, "cluster", "recover", target, "--dead=" + dead.get(0));
      assertThat(survivor.isLeased()).isFalse();
      assertThat(survivor.listMissingMembers()).hasSameElementsAs(dead);

      String option = "--dead=" + String.join(",", dead);
      assertThat(runCommand(ExitStatus.SUCCESS, "cluster", "recover", target, option))
          .contains("Declaring dead", "1 members, serving");
    }
  }

  @ParameterizedTest(name = "isRestarted={0}")
  @ValueSource(booleans = {false, true})
  void recoversNothingBesideAQuorumThatOnlyTheCommandReaches(boolean isRestarted) throws Exception {
    try (EmbeddedCluster cluster = new EmbeddedCluster(3, builder -> {})) {
      AtomicBoolean isSplit = new AtomicBoolean();
      NodeAddress seedAddress = NodeAddress.parse(cluster.getAddress(0));
      UnaryOperator<NodeBuilder> seedSetup =
          builder -> dropDatagrams(builder.dataDirectory(directory), destination -> isSplit.get());
      List<KinetraNode> nodes = new ArrayList<>(List.of(cluster.startNode(0, seedSetup)));
      for (int index = 1; index < 3; index++) {
        nodes.add(
            cluster.startNode(
                index,
                builder ->
                    dropDatagrams(
                        builder, destination -> isSplit.get() && destination.equals(seedAddress))));
      }
      nodes.get(0).initialize();
      waitUntil(
          () ->
              nodes.stream()
                  .allMatch(node -> node.isReady() && node.getStatus().members().size() == 3));
      isSplit.set(true);
      if (isRestarted) {
        nodes.get(0).close();
      }
      KinetraNode seed = isRestarted ? cluster.startNode(0, seedSetup) : nodes.get(0);
      waitUntil(() -> seed.getStatus().blocker().contains("kinetra cluster recover"));
      waitUntil(() -> nodes.get(1).isLeased() && nodes.get(1).getStatus().members().size() == 2);

      assertThat(runCommand(ExitStatus.SUCCESS, "cluster", "recover", "--seeds=" + seedAddress))
          .contains("The cluster has a quorum");
      assertThat(seed.isLeased()).isFalse();
    }
  }

  private static NodeBuilder dropDatagrams(NodeBuilder builder, Predicate<NodeAddress> isDropped) {
    return builder.outboundDecorator(
        (channel, next) ->
            (destination, buffer, offset, length) -> {
              if (!isDropped.test(destination)) {
                next.send(destination, buffer, offset, length);
              }
            });
  }

  @Test
  void continuesAStoppedClusterByItselfAndRaisesItsTokensOnRequest() throws Exception {
    try (EmbeddedCluster cluster = new EmbeddedCluster(1, builder -> {})) {
      KinetraNode node = cluster.startAll(builder -> builder.dataDirectory(directory)).get(0);
      NodeStatus before = node.getStatus();
      node.drain().join();
      KinetraNode restarted = cluster.startNode(0, builder -> builder.dataDirectory(directory));
      String target = "--seeds=" + before.address();

      waitUntil(restarted::isReady);

      assertThat(runCommand(ExitStatus.SUCCESS, "cluster", "init", target))
          .contains(before.clusterId());
      assertThat(restarted.getStatus().viewNumber()).isGreaterThan(before.viewNumber());
      runCommand(ExitStatus.BAD_INPUT, "cluster", "recover", target, "--token-floor=-1");
      runCommand(ExitStatus.SUCCESS, "cluster", "recover", target, "--token-floor=" + (1L << 56));
      assertThat(restarted.getStatus().viewNumber()).isGreaterThan(1 << 20);
    }
  }

  @Test
  void failsWhenItsSeedsBelongToTwoClusters() throws Exception {
    try (EmbeddedCluster first = new EmbeddedCluster(1, builder -> builder.setVersion("1.4.2"))) {
      String firstAddress =
          first.startAll(builder -> builder.clusterName("eu")).get(0).getStatus().address();
      try (EmbeddedCluster second = new EmbeddedCluster(1, builder -> {})) {
        String secondAddress = second.startAll(builder -> builder).get(0).getStatus().address();
        String target = "--seeds=" + firstAddress + "," + secondAddress;

        assertThat(runCommand(ExitStatus.VIOLATION, "cluster", "status", target))
            .contains("there are 2 clusters", "(eu) at " + firstAddress, secondAddress);
        assertThat(runCommand(ExitStatus.FAILURE, "cluster", "init", target))
            .contains("2 clusters");
      }
      assertThat(runCommand(ExitStatus.SUCCESS, "cluster", "status", "--seeds=" + firstAddress))
          .containsPattern("1\\.4\\.2 +6-7 +host")
          .contains("Warning: the machine of " + firstAddress + " has 1 of 1 members");
    }
  }

  @Test
  void changesMaxPauseOnARunningCluster() throws Exception {
    try (EmbeddedCluster cluster = new EmbeddedCluster(1, builder -> {})) {
      String target =
          "--seeds=" + cluster.startAll(builder -> builder).get(0).getStatus().address();

      assertThat(runCommand(ExitStatus.SUCCESS, "cluster", "set-max-pause", "1s", target))
          .contains("is 1000ms");
      assertThat(runCommand(ExitStatus.SUCCESS, "cluster", "status", target))
          .contains("cluster.max_pause: 1000ms");
      assertThat(runCommand(ExitStatus.BAD_INPUT, "cluster", "set-max-pause", "100ms", target))
          .contains("between 250ms and 2s");
      assertThat(runCommand(ExitStatus.BAD_INPUT, "cluster", "set-max-pause", "3s", target))
          .contains("between 250ms and 2s");
    }
  }

  @Test
  void exitsWithARestartableStatusWhileItsPortOrDirectoryIsInUse() throws Exception {
    try (EmbeddedCluster cluster = new EmbeddedCluster(1, builder -> {})) {
      String address =
          cluster.startNode(0, builder -> builder.dataDirectory(directory)).getStatus().address();
      for (Path path : List.of(directory.resolve("other"), directory)) {
        assertThat(
                runCommand(
                    ExitStatus.FAILURE,
                    "node",
                    "--bind=" + address,
                    "--seeds=" + address,
                    "--data-directory=" + path))
            .contains("in use");
      }
    }
  }

  @Test
  void explainsWhyANodeCannotStart() {
    assertThat(runCommand(ExitStatus.BAD_INPUT, "node")).contains("seeds must list");
    assertThat(
            runCommand(
                ExitStatus.BAD_INPUT,
                "cluster",
                "up",
                "--nodes=1",
                "--base-port=0",
                "--dir=" + directory,
                "--app=missing.jar"))
        .contains("missing.jar: no such file");
  }

  @Test
  void rotatesAKeyFileOnlyInOrder() {
    String file = directory.resolve("key").toString();
    String oldKey =
        runCommand(ExitStatus.SUCCESS, "key", "generate", file)
            .replaceAll("(?s).*\\[(.*)].*", "$1");
    runCommand(ExitStatus.BAD_INPUT, "key", "generate", file);
    runCommand(ExitStatus.BAD_INPUT, "key", "retire", file);
    assertThat(runCommand(ExitStatus.SUCCESS, "key", "add", file)).contains("sends with " + oldKey);
    runCommand(ExitStatus.BAD_INPUT, "key", "retire", file);
    assertThat(runCommand(ExitStatus.SUCCESS, "key", "promote", file))
        .contains(", " + oldKey + "]");
    assertThat(runCommand(ExitStatus.BAD_INPUT, "key", "promote", file))
        .contains("already promoted");
    assertThat(runCommand(ExitStatus.SUCCESS, "key", "retire", file)).doesNotContain(oldKey);
  }

  @Test
  void failsToStopGracefullyWithoutAQuorum() {
    String target = "--dir=" + directory;
    try {
      runCommand(
          ExitStatus.SUCCESS,
          "cluster",
          "up",
          "--nodes=3",
          "--base-port=0",
          "--set=config.node.drain_timeout=1s",
          target);
      runCommand(ExitStatus.SUCCESS, "cluster", "kill", "--silent", "0", target);
      runCommand(ExitStatus.SUCCESS, "cluster", "kill", "--silent", "1", target);

      assertThat(runCommand(ExitStatus.FAILURE, "cluster", "down", target))
          .contains("node 2", "node.drain_timeout=1000ms");
    } finally {
      runCommand(ExitStatus.SUCCESS, "cluster", "down", target);
    }
  }
}
