package io.kinetra.cli.cluster;

import static io.kinetra.node.EmbeddedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.kinetra.api.Outcome;
import io.kinetra.cli.support.ExitStatus;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.node.KinetraNode;
import io.kinetra.node.process.FreePorts;
import io.kinetra.node.support.Release;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Deploys faulty releases to three processes, while a client deposits to every wallet. */
@Timeout(300)
class BadReleaseTest {
  private static final int WALLET_COUNT = 60;

  @TempDir Path directory;
  private final long[] balances = new long[WALLET_COUNT];
  private final long[] unknownCounts = new long[WALLET_COUNT];
  private final AtomicInteger completeRoundCount = new AtomicInteger();
  private volatile boolean isStopped;

  private String runCommand(int expectedStatus, String commandLine) {
    return ClusterCommandTest.runCommand(
        expectedStatus, ("cluster " + commandLine + " --dir=" + directory).split(" "));
  }

  private Path writeRelease(Class<?> application) throws IOException {
    return WalletReleases.writeRelease(directory, application);
  }

  private JsonNode queryMembers() throws IOException {
    return new ObjectMapper()
        .readTree(runCommand(ExitStatus.SUCCESS, "status --json"))
        .path("members");
  }

  /** Fails if a balance lacks an acknowledged deposit, or includes a refused one. */
  private void depositUntilStopped(KinetraNode client) {
    while (!isStopped) {
      List<CompletableFuture<Outcome<Long>>> outcomes =
          IntStream.range(0, WALLET_COUNT)
              .mapToObj(
                  index ->
                      client.ask(
                          WalletReleases.WALLET.getRef("w" + index),
                          new WalletReleases.Deposit(3, 2)))
              .toList();
      for (long index = 0; index < WALLET_COUNT; index++) {
        var unused = client.ask(WalletReleases.LOBBY.getRef("l" + index), index);
      }
      int okCount = 0;
      for (int index = 0; index < WALLET_COUNT; index++) {
        Outcome<Long> outcome = outcomes.get(index).join();
        if (outcome instanceof Outcome.Ok<Long> ok) {
          assertThat(ok.value() - balances[index] - 1).isBetween(0L, unknownCounts[index]);
          balances[index] = ok.value();
          unknownCounts[index] = 0;
          okCount++;
        } else if (outcome instanceof Outcome.Unknown) {
          unknownCounts[index]++;
        }
      }
      completeRoundCount.addAndGet(okCount / WALLET_COUNT);
      LockSupport.parkNanos(20_000_000);
    }
  }

  private void waitForCompleteRounds(CompletableFuture<Void> load) throws Exception {
    int startCount = completeRoundCount.get();
    waitUntil(() -> load.isDone() || completeRoundCount.get() > startCount + 2);
    assertThat(load).isNotDone();
  }

  private String deployToOneNode(Class<?> application) throws IOException {
    List<String> processIds = queryMembers().findValuesAsText("pid");
    String output = runCommand(ExitStatus.FAILURE, "restart --app=" + writeRelease(application));
    assertThat(output).contains("stopped after 1 node.");
    assertThat(queryMembers().findValuesAsText("pid"))
        .filteredOn(processIds::contains)
        .as("the client and two hosts")
        .hasSize(3);
    return output;
  }

  private void rollBack(String output, CompletableFuture<Void> load) throws Exception {
    String command =
        output.substring(
            output.lastIndexOf("`kinetra ") + "`kinetra ".length(), output.lastIndexOf('`'));
    ClusterCommandTest.runCommand(ExitStatus.SUCCESS, (command + " --watch=1s").split(" "));
    assertThat(queryMembers().findValuesAsText("application_version"))
        .containsExactlyInAnyOrder("Good", "Good", "Good", "");
    waitForCompleteRounds(load);
  }

  private void removeKind(CompletableFuture<Void> load) throws Exception {
    String output = deployToOneNode(WalletReleases.Renamed.class);
    assertThat(output).contains("no longer has durable kind 'wallet'", "--remove-kind wallet");
    rollBack(output, load);
  }

  /** Another member has the new kinds already, as in a rollback. */
  private void assertNamedRestartKeepsKind() throws IOException {
    String renamedOptions = " --watch=0s --app=" + writeRelease(WalletReleases.Renamed.class);
    runCommand(ExitStatus.SUCCESS, "restart 0 --remove-kind=wallet" + renamedOptions);
    assertThat(queryMembers().findValuesAsText("application_version")).contains("Renamed");
    assertThat(runCommand(ExitStatus.FAILURE, "restart 1" + renamedOptions))
        .contains("no longer has durable kind 'wallet'");
  }

  @Test
  void stopsEachAtItsFirstNodeAndLosesNothingInTheRollback() throws Exception {
    try {
      runCommand(
          ExitStatus.SUCCESS,
          "up --base-port=0 --set=zone=z --app=" + writeRelease(WalletReleases.Good.class));
      try (KinetraNode client =
          KinetraNode.builder()
              .bind("127.0.0.1:" + FreePorts.findNodePorts(1).get(0))
              .keyFile(directory.resolve("cluster.key"))
              .seeds(List.of(queryMembers().at("/0/address").asText()))
              .start()) {
        CompletableFuture<Void> load =
            CompletableFuture.runAsync(() -> depositUntilStopped(client));
        waitForCompleteRounds(load);

        String output = deployToOneNode(WalletReleases.Unreadable.class);
        assertThat(output).contains("failed starts", "wallet/w", "unknown currency");
        assertThat(directory.resolve("node-0.log"))
            .content()
            .contains("starts Kinetra " + Release.VERSION)
            .containsPattern("wallet/w.* failed to start: .*unknown currency");
        NodeAddress node =
            NodeAddress.parse(
                output.substring(output.lastIndexOf(' ') + 1, output.lastIndexOf('`')));
        assertThat(
                URI.create(
                        "http://"
                            + node.withPort(node.port() + LocalCluster.GATEWAY_PORT_OFFSET)
                            + "/metrics")
                    .toURL()
                    .openStream())
            .asString(StandardCharsets.UTF_8)
            .containsPattern("kinetra_kind_failed_starts_total.kind=.wallet.. [1-9]");
        rollBack(output, load);

        removeKind(load);

        output = deployToOneNode(WalletReleases.Reordered.class);
        assertThat(output).contains("messages of kind 'wallet'", "'coins'", "'fee'");
        assertThat(runCommand(ExitStatus.SUCCESS, "status"))
            .contains("Refused: ", "'fee'", Release.VERSION);
        rollBack(output, load);

        output = deployToOneNode(WalletReleases.Throwing.class);
        assertThat(output).contains("exceptions", "wallet/w", "no exchange rate");
        rollBack(output, load);

        output =
            runCommand(
                ExitStatus.FAILURE,
                "restart --watch=2s --app=" + writeRelease(WalletReleases.WithoutLobbies.class));
        assertThat(output).contains("stopped after 1 node.", "lobby/l", "NoClassDefFoundError");
        rollBack(output, load);
      }
      runCommand(ExitStatus.SUCCESS, "down");
      assertThat(runCommand(ExitStatus.SUCCESS, "up --base-port=0"))
          .contains("wallet (3)", "z/local-0");
      assertNamedRestartKeepsKind();
    } finally {
      isStopped = true;

      runCommand(ExitStatus.SUCCESS, "down");
    }
  }
}
