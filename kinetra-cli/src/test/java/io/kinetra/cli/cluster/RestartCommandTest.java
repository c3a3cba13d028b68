package io.kinetra.cli.cluster;

import static io.kinetra.node.EmbeddedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.kinetra.api.ActorKind;
import io.kinetra.api.Codecs;
import io.kinetra.api.Placement;
import io.kinetra.api.Service;
import io.kinetra.cli.KinetraCommand;
import io.kinetra.cli.node.NodeCommand;
import io.kinetra.cli.support.ExitStatus;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.node.EmbeddedCluster;
import io.kinetra.node.KinetraNode;
import io.kinetra.node.admin.AdminClient;
import io.kinetra.node.process.FreePorts;
import io.kinetra.node.process.JvmLauncher;
import io.kinetra.node.security.KeyRing;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class RestartCommandTest {
  @TempDir Path directory;

  private String runCommand(int expectedStatus, String commandLine) {
    StringWriter output = new StringWriter();
    String[] arguments = ("cluster " + commandLine + " --dir=" + directory).split(" ", -1);
    int status =
        KinetraCommand.execute(new PrintWriter(output), new PrintWriter(output), arguments);
    assertThat(status).as("%s", output).isEqualTo(expectedStatus);
    return output.toString();
  }

  @Test
  void killsFreezesAndRestartsTheNodesOfTheLocalCluster() throws Exception {
    assertThat(runCommand(ExitStatus.BAD_INPUT, "kill 0")).contains("no cluster has been started");
    try {
      runCommand(
          ExitStatus.SUCCESS, "up --nodes=3 --base-port=0 --set=config.node.drain_timeout=50s");
      assertThat(runCommand(ExitStatus.BAD_INPUT, "kill 3")).contains("from 0 to 2");
      runCommand(ExitStatus.SUCCESS, "freeze 1");
      assertThat(runCommand(ExitStatus.FAILURE, "restart 1 --timeout=1s --set=zone=refused"))
          .contains("not restarting");
      assertThat(directory.resolve("node.yaml")).content().doesNotContain("refused");
      runCommand(ExitStatus.SUCCESS, "resume 1");
      runCommand(ExitStatus.SUCCESS, "kill 2");
      assertThat(runCommand(ExitStatus.BAD_INPUT, "freeze 2")).contains("not running");

      assertThat(
              runCommand(
                      ExitStatus.SUCCESS,
                      "restart --set=zone=second --set=config.node.drain_timeout=")
                  .lines()
                  .filter(line -> line.contains("has restarted")))
          .hasSize(3);
      JsonNode members =
          new ObjectMapper()
              .readTree(runCommand(ExitStatus.SUCCESS, "status --json"))
              .path("members");
      assertThat(members)
          .map(member -> member.at("/node/zone").asText())
          .containsExactly("second", "second", "second");
      assertThat(runCommand(ExitStatus.SUCCESS, "status"))
          .contains("Warning: zone second has 3 of 3 members")
          .doesNotContain("Warning: the machine");
      assertThat(directory.resolve("node.yaml")).content().doesNotContain("drain_timeout");

      assertThat(runCommand(ExitStatus.BAD_INPUT, "restart --app=missing.jar"))
          .contains("missing.jar: no such file");
      assertThat(runCommand(ExitStatus.SUCCESS, "status")).contains("3 members");
      assertThat(runCommand(ExitStatus.FAILURE, "restart --app=" + directory))
          .contains("no jar names a class", "To roll back");
      assertThat(runCommand(ExitStatus.SUCCESS, "status")).contains("2 members");
      runCommand(ExitStatus.SUCCESS, "restart 0");
    } finally {
      runCommand(ExitStatus.SUCCESS, "down");
    }
  }

  @Test
  void letsASupervisorRestartANodeButLeavesAnEmbeddedOneRunning() throws Exception {
    try (EmbeddedCluster cluster = new EmbeddedCluster(1, builder -> {});
        JvmLauncher launcher = new JvmLauncher()) {
      KinetraNode embedded = cluster.startAll(builder -> builder).get(0);
      String seed = embedded.getStatus().address();
      String restart = "restart --seeds=" + seed + " ";
      assertThat(runCommand(ExitStatus.FAILURE, restart + seed)).contains("only member");
      String address = "127.0.0.1:" + FreePorts.findNodePorts(1).get(0);
      List<String> arguments =
          List.of(
              "node",
              "--bind=" + address,
              "--seeds=" + seed,
              "--data-directory=" + directory.resolve("data"));
      Callable<Process> starter =
          () ->
              launcher.start(KinetraCommand.class, List.of(), arguments, directory.resolve("log"));
      Process first = starter.call();
      waitUntil(() -> embedded.getStatus().members().size() == 2);

      assertThat(runCommand(ExitStatus.FAILURE, restart + seed)).contains("unknown command");
      CompletableFuture<String> output =
          CompletableFuture.supplyAsync(() -> runCommand(ExitStatus.SUCCESS, restart + address));
      assertThat(first.waitFor()).isEqualTo(75);
      Process second = starter.call();
      assertThat(output.join()).contains(address + " has restarted");
      assertThat(embedded.isReady()).isTrue();

      new AdminClient(KeyRing.LOOPBACK)
          .call(NodeAddress.parse(address), NodeCommand.PREPARE_RESTART, "");
      runCommand(ExitStatus.SUCCESS, "drain --seeds=" + seed + " " + address);
      assertThat(second.waitFor()).isZero();
    }
  }

  @Test
  void stopsAtASupervisedNodeThatIsRefusedAndRollsItBack() throws Exception {
    ActorKind<String, Long> otherLobby =
        ActorKind.of("lobby", Codecs.STRING, Codecs.LONG, () -> (context, message, reply) -> {});
    try (EmbeddedCluster cluster = new EmbeddedCluster(2, builder -> {})) {
      List<KinetraNode> nodes =
          cluster.startAll(
              builder -> builder.addApplication(parts -> parts.addKind(WalletReleases.LOBBY)));
      String restart =
          "restart --watch=200ms --seeds=" + cluster.getAddress(0) + " " + cluster.getAddress(1);
      KinetraNode node = nodes.get(1);

      for (ActorKind<?, Long> kind : List.of(otherLobby, WalletReleases.LOBBY)) {
        boolean isRollback = kind != otherLobby;
        node.addAdminCommand(NodeCommand.PREPARE_RESTART, (argument, response) -> {});
        CompletableFuture<String> output =
            CompletableFuture.supplyAsync(
                () -> runCommand(isRollback ? ExitStatus.SUCCESS : ExitStatus.FAILURE, restart));
        node.getTermination().join();
        node =
            cluster.startNode(1, builder -> builder.addApplication(parts -> parts.addKind(kind)));

        assertThat(output.join())
            .containsPattern(
                isRollback ? "has restarted" : "(?s)kind 'lobby'.*install the previous release");
      }
    }
  }

  @Test
  void drainsOneNodeAtATimeUnderConcurrentCommands() throws Exception {
    try (EmbeddedCluster cluster = new EmbeddedCluster(3, builder -> {})) {
      List<KinetraNode> nodes = cluster.startAll(builder -> builder);
      AtomicInteger downCount = new AtomicInteger();
      List<Integer> downCounts = new CopyOnWriteArrayList<>();
      List<Callable<Object>> tasks = new ArrayList<>();
      for (KinetraNode node : nodes) {
        // The delay widens the gap between a command's check and its drain.
        node.addAdminCommand(
            NodeCommand.PREPARE_RESTART,
            (argument, response) -> {
              downCounts.add(downCount.incrementAndGet());
              Thread.sleep(500);
            });
        String address = node.getAddress().toString();
        tasks.add(
            () ->
                runCommand(
                    ExitStatus.SUCCESS, "restart --watch=0s --seeds=" + address + " " + address));
        tasks.add(
            () -> {
              node.getTermination().join();
              // A command that begins only now must wait too.
              String peer = cluster.getAddress((nodes.indexOf(node) + 1) % nodes.size());
              assertThat(
                      runCommand(
                          ExitStatus.FAILURE,
                          "restart --timeout=100ms --seeds=" + peer + " " + peer))
                  .contains("not restarting");
              downCount.decrementAndGet();
              return cluster.startNode(nodes.indexOf(node), builder -> builder);
            });
      }

      ExecutorService executor = Executors.newCachedThreadPool();
      try {
        List<Future<Object>> results = tasks.stream().map(executor::submit).toList();
        waitUntil(() -> downCounts.size() == 3);
        assertThat(downCounts).containsExactly(1, 1, 1);
        for (Future<Object> result : results) {
          result.get();
        }
      } finally {
        executor.shutdownNow();
      }
    }
  }

  @Test
  void rollsBackANodeThatItsSettingsKeepOutOfTheCluster() throws Exception {
    try (EmbeddedCluster cluster = new EmbeddedCluster(2, builder -> {})) {
      cluster.startAll(builder -> builder).get(1).drain().join();
      KinetraNode node = cluster.startNode(1, builder -> builder.clusterName("other"));
      node.addAdminCommand(NodeCommand.PREPARE_RESTART, (argument, response) -> {});
      String restart =
          "restart --watch=0s --timeout=30s --seeds="
              + cluster.getAddress(0)
              + " "
              + cluster.getAddress(1);

      CompletableFuture<String> output =
          CompletableFuture.supplyAsync(() -> runCommand(ExitStatus.SUCCESS, restart));
      CompletableFuture.anyOf(output, node.getTermination()).join();
      cluster.startNode(1, builder -> builder);

      assertThat(output.join()).contains("has restarted");
    }
  }

  @Test
  void restartsANodeThatJoinsMeanwhileAndNamesASilentSeed() throws Exception {
    try (EmbeddedCluster cluster = new EmbeddedCluster(3, builder -> {});
        ServerSocket pausedNode = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      List<KinetraNode> nodes = cluster.startAll(builder -> builder);
      nodes.get(2).drain().join();
      nodes.forEach(
          node -> node.addAdminCommand(NodeCommand.PREPARE_RESTART, (argument, response) -> {}));
      String silentSeed = "127.0.0.1:" + pausedNode.getLocalPort();
      String restart = "restart --watch=0s --seeds=" + cluster.getAddress(0) + "," + silentSeed;

      CompletableFuture<String> output =
          CompletableFuture.supplyAsync(() -> runCommand(ExitStatus.FAILURE, restart));
      CompletableFuture.anyOf(nodes.get(0).getTermination(), nodes.get(1).getTermination()).join();
      int firstIndex = nodes.get(0).getTermination().isDone() ? 0 : 1;
      KinetraNode joiner = cluster.startNode(2, builder -> builder);
      joiner.addAdminCommand(NodeCommand.PREPARE_RESTART, (argument, response) -> {});
      waitUntil(joiner::isReady);
      cluster.startNode(firstIndex, builder -> builder);
      nodes.get(1 - firstIndex).getTermination().join();
      cluster.startNode(1 - firstIndex, builder -> builder);
      CompletableFuture.anyOf(output, joiner.getTermination()).join();
      cluster.startNode(2, builder -> builder);

      assertThat(output.join())
          .contains(cluster.getAddress(2) + " has restarted", silentSeed + "] do not answer");
    }
  }

  /** As after "No route to host", the connection neither times out nor is refused. */
  @Test
  void namesASeedWhoseConnectionFailsWithoutARefusal() throws Exception {
    try (EmbeddedCluster cluster = new EmbeddedCluster(2, builder -> {})) {
      List<KinetraNode> nodes = cluster.startAll(builder -> builder);
      nodes.forEach(
          node -> node.addAdminCommand(NodeCommand.PREPARE_RESTART, (argument, response) -> {}));
      try (ServerSocket proxy = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
        Thread closer = new Thread(() -> closeConnections(proxy));
        closer.start();
        String seed = "127.0.0.1:" + proxy.getLocalPort();
        String restart = "restart --watch=0s --seeds=" + cluster.getAddress(0) + "," + seed;

        CompletableFuture<String> output =
            CompletableFuture.supplyAsync(() -> runCommand(ExitStatus.FAILURE, restart));
        CompletableFuture.anyOf(nodes.get(0).getTermination(), nodes.get(1).getTermination())
            .join();
        int firstIndex = nodes.get(0).getTermination().isDone() ? 0 : 1;
        cluster.startNode(firstIndex, builder -> builder);
        nodes.get(1 - firstIndex).getTermination().join();
        cluster.startNode(1 - firstIndex, builder -> builder);

        assertThat(output.join()).contains(seed + "] do not answer");
      }
    }
  }

  private static void closeConnections(ServerSocket server) {
    try {
      while (true) {
        server.accept().close();
      }
    } catch (IOException expected) {
      // The test has closed the server.
    }
  }

  @Test
  void refusesTheOnlyHostButDoesNotWaitForAPeerThatHasLeft() throws Exception {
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
    try (EmbeddedCluster cluster = new EmbeddedCluster(3, builder -> builder.addKind(kind))) {
      Iterator<String> roles = List.of("host", "host", "gateway").iterator();
      List<KinetraNode> nodes = cluster.startAll(builder -> builder.roles(List.of(roles.next())));
      for (int index = 0; index < 2; index++) {
        nodes.get(index).create(kind.getRef("m" + index), Placement.LOCAL).join();
      }
      nodes.get(1).ask(kind.getRef("m1"), "PT2S").join();
      var unused = nodes.get(1).drain();

      String address = cluster.getAddress(0);
      assertThat(
              runCommand(
                  ExitStatus.FAILURE, "restart --timeout=30s --seeds=" + address + " " + address))
          .contains("no other member runs its kinds");
    }
  }

  @Test
  void restartsANodeWhoseServiceFailsLikeThatOfItsPeer() throws Exception {
    Service failingService =
        new Service() {
          @Override
          public String findProblem() {
            return "the password is rejected";
          }
        };
    try (EmbeddedCluster cluster = new EmbeddedCluster(2, builder -> {})) {
      KinetraNode node =
          cluster
              .startAll(
                  builder -> builder.addApplication(parts -> parts.addService(failingService)))
              .get(1);
      node.addAdminCommand(NodeCommand.PREPARE_RESTART, (argument, response) -> {});
      String restart =
          "restart --watch=0s --seeds=" + cluster.getAddress(0) + " " + cluster.getAddress(1);

      CompletableFuture<String> output =
          CompletableFuture.supplyAsync(
              () -> runCommand(ExitStatus.SUCCESS, restart + " --timeout=30s"));
      CompletableFuture.anyOf(node.getTermination(), output).join();
      cluster.startNode(1, builder -> builder);

      assertThat(output.join()).contains("has restarted");
      assertThat(runCommand(ExitStatus.FAILURE, restart + " --timeout=1s"))
          .contains("is not ready: the password is rejected");
    }
  }

  @Test
  void refusesSeedsOfTwoClusters() throws Exception {
    try (EmbeddedCluster first = new EmbeddedCluster(1, builder -> {})) {
      first.startAll(builder -> builder);
      try (EmbeddedCluster second = new EmbeddedCluster(1, builder -> {})) {
        second.startAll(builder -> builder);
        for (String command : List.of("restart", "upgrade")) {
          assertThat(
                  runCommand(
                      ExitStatus.FAILURE,
                      command + " --seeds=" + first.getAddress(0) + "," + second.getAddress(0)))
              .contains("there are 2 clusters");
          Path config = Files.writeString(directory.resolve("live.yaml"), "cluster_name: live\n");
          assertThat(
                  runCommand(
                      ExitStatus.FAILURE,
                      command + " --config=" + config + " --seeds=" + first.getAddress(0)))
              .contains("not 'live'");
        }
      }
    }
  }
}
