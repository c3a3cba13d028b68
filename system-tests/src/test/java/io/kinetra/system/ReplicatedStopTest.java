package io.kinetra.system;

import static io.kinetra.node.EmbeddedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kinetra.api.ActorKind;
import io.kinetra.api.Codecs;
import io.kinetra.api.FinalStatePolicy;
import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import io.kinetra.core.config.Config;
import io.kinetra.node.EmbeddedCluster;
import io.kinetra.node.FinalStateWriteException;
import io.kinetra.node.KinetraNode;
import io.kinetra.node.NodeConfig;
import io.kinetra.store.DurableKind;
import io.kinetra.store.JdbcCheckpointStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A graceful stop of all nodes keeps the replicated states that PostgreSQL cannot take. */
class ReplicatedStopTest {
  private static final int NODE_COUNT = 3;
  private static final int NAME_COUNT = 20;

  /** An open row has the version byte 127. */
  private static final String OPEN_ROWS_SQL =
      "SELECT count(*) FROM kinetra_checkpoint_v1 WHERE kind = 'maximum'"
          + " AND position('\\x7f'::bytea IN state) > 0";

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

  private volatile boolean isParallel = true;
  private String storeUrl;

  private final CompletableFuture<String> blockedHost = new CompletableFuture<>();
  private final CompletableFuture<Void> handlerRelease = new CompletableFuture<>();

  private final ActorKind<Long, Long> blocker =
      ActorKind.<Long, Long>of(
              "blocker",
              Codecs.LONG,
              Codecs.LONG,
              () ->
                  (context, message, reply) -> {
                    blockedHost.complete(context.getNodeAddress());
                    handlerRelease.join();
                  })
          .withActivationOnDemand();

  @AutoClose private final PostgresServer database = new PostgresServer();

  @AutoClose
  private final EmbeddedCluster cluster =
      new EmbeddedCluster(
          NODE_COUNT,
          2,
          builder ->
              builder
                  .addKind(isParallel ? MAXIMUM.withParallelExecution() : MAXIMUM)
                  .addKind(blocker));

  private final List<KinetraNode> nodes = new ArrayList<>();
  @TempDir private Path directory;

  ReplicatedStopTest() throws Exception {
    storeUrl = database.getUrl();
  }

  private void startNodes(int coreCount) throws IOException {
    nodes.clear();
    for (int index = 0; index < NODE_COUNT; index++) {
      Path dataDirectory = directory.resolve("node-" + index);
      nodes.add(
          cluster.startNode(
              index,
              builder ->
                  builder
                      .config(
                          Config.DEFAULT
                              .with(NodeConfig.ALL_KEYS, "node.drain_timeout", "3s")
                              .with(NodeConfig.ALL_KEYS, "node.cores", Integer.toString(coreCount)))
                      .addApplication(JdbcCheckpointStore.open(storeUrl))
                      .dataDirectory(dataDirectory)));
    }
  }

  private void stopNodes() {
    List<CompletableFuture<?>> stops = new ArrayList<>();
    nodes.forEach(node -> stops.add(node.forceDrain().exceptionally(timeout -> null)));
    stops.forEach(CompletableFuture::join);
  }

  private void waitForStates(long maximum, long expected) throws Exception {
    for (int index = 0; index < NAME_COUNT; index++) {
      String name = "n" + index;
      waitUntil(
          () -> {
            Outcome<Long> outcome = nodes.get(0).ask(MAXIMUM.getRef(name), maximum).get();
            if (outcome instanceof Outcome.Ok<Long> ok) {
              assertThat(ok.value()).as(name).isEqualTo(expected);
            }
            return outcome instanceof Outcome.Ok;
          });
    }
  }

  private void startActors(int coreCount) throws Exception {
    startNodes(coreCount);
    nodes.get(0).initialize();
    waitUntil(
        () ->
            nodes.stream()
                .allMatch(
                    node -> node.isReady() && node.getStatus().members().size() == NODE_COUNT));
    waitForStates(1, 1);
    waitUntil(() -> database.queryNumber(OPEN_ROWS_SQL) == NAME_COUNT);
  }

  @Test
  void writesTheFinalStatesWhileAHandlerKeepsTheLoop() throws Exception {
    startActors(1);
    try {
      var unused = nodes.get(0).ask(blocker.getRef("b"), 0L);
      String host = blockedHost.get();
      KinetraNode node =
          nodes.stream().filter(n -> n.getAddress().toString().equals(host)).findAny().get();

      node.forceDrain().exceptionally(timeout -> null).join();

      assertThat(directory.resolve("node-" + nodes.indexOf(node) + "/final_states")).exists();
    } finally {
      handlerRelease.complete(null);
    }
  }

  private long countFinalStateFiles() {
    return IntStream.range(0, NODE_COUNT)
        .mapToObj(index -> directory.resolve("node-" + index))
        .flatMap(node -> Stream.of(node, node.resolve("core-1")))
        .filter(core -> Files.exists(core.resolve("final_states")))
        .count();
  }

  @Test
  void deletesTheFinalStatesOnceTheStoreHasThem() throws Exception {
    startActors(2);
    database.crash();
    waitForStates(2, 2);
    stopNodes();
    assertThat(countFinalStateFiles()).isPositive();
    database.start();

    startNodes(2);

    waitUntil(() -> countFinalStateFiles() == 0);
    assertThat(database.queryNumber(OPEN_ROWS_SQL)).isZero();
    waitForStates(0, 2);
  }

  @Test
  void failsAStopThatCannotWriteItsFinalStates() throws Exception {
    startActors(1);
    database.crash();
    for (int index = 0; index < NODE_COUNT; index++) {
      Files.createDirectories(directory.resolve("node-" + index + "/final_states.tmp/obstacle"));
    }

    stopNodes();

    assertThat(nodes)
        .map(node -> node.getTermination().handle((result, failure) -> failure.getCause()).join())
        .hasAtLeastOneElementOfType(FinalStateWriteException.class);
  }

  @Test
  void usesNoFinalStateOnARestoredDatabase() throws Exception {
    startActors(1);
    String backup = takeBackup();
    database.crash();
    waitForStates(2, 2);
    stopNodes();
    database.start();

    assertLossesAfterRestore(backup);
  }

  @Test
  void usesNoFinalStateOnADatabaseThatIsRestoredAfterARefusal() throws Exception {
    startActors(1);
    String backup = takeBackup();
    restoreBackup(backup);
    waitUntil(() -> nodes.stream().allMatch(ReplicatedStopTest::isStoreRefused));
    waitForStates(2, 2);
    stopNodes();

    assertLossesAfterRestore(backup);
  }

  @Test
  void usesTheFinalStatesOnAPromotedStandby() throws Exception {
    try (PostgresServer standby = new PostgresServer(database)) {
      startActors(1);
      standby.waitForCommitsOf(database);
      database.crash();
      waitForStates(2, 2);
      stopNodes();
      standby.promote();
      storeUrl = standby.getUrl();
      startNodes(1);

      waitUntil(() -> tryAcceptStore(FinalStatePolicy.KEEP));

      waitForStates(0, 2);
      stopNodes();
    }
  }

  /** Two cores, so that the first one also answers for the files of the second. */
  @Test
  void usesTheFinalStatesOnAMovedDatabaseOnlyWithAPolicy() throws Exception {
    startActors(2);
    String backup = takeBackup();
    database.crash();
    waitForStates(2, 2);
    stopNodes();
    database.start();
    restoreBackup(backup);
    startNodes(2);
    waitUntil(() -> nodes.stream().allMatch(ReplicatedStopTest::isStoreRefused));

    assertThatThrownBy(nodes.get(0)::acceptStore).hasMessageContaining("FinalStatePolicy");
    waitUntil(() -> tryAcceptStore(FinalStatePolicy.KEEP));

    waitForStates(0, 2);
    stopNodes();
  }

  private static boolean isStoreRefused(KinetraNode node) {
    return node.findServiceProblems().toString().contains("store accept");
  }

  private String takeBackup() throws Exception {
    String backup = database.getDirectory().resolve("backup.dump").toString();
    database.runClient("pg_dump", "--format=custom", "--table=kinetra_*", "--file=" + backup);
    return backup;
  }

  private void restoreBackup(String backup) throws Exception {
    database.runClient("pg_restore", "--clean", "--if-exists", "--single-transaction", backup);
  }

  private void assertLossesAfterRestore(String backup) throws Exception {
    restoreBackup(backup);
    startNodes(1);

    waitUntil(() -> tryAcceptStore(FinalStatePolicy.DISCARD));

    for (int index = 0; index < NAME_COUNT; index++) {
      String name = "n" + index;
      waitUntil(
          () -> {
            Outcome<Long> outcome = nodes.get(0).ask(MAXIMUM.getRef(name), 0L).get();
            assertThat(outcome).as(name).isNotInstanceOf(Outcome.Ok.class);
            return outcome instanceof Outcome.Refused<Long> refused
                && refused.reason() == Refusal.STATE_LOST;
          });
    }
  }

  private boolean tryAcceptStore(FinalStatePolicy policy) {
    try {
      nodes.get(0).acceptStore(policy);
      return true;
    } catch (IOException notJoined) {
      return false;
    }
  }

  @ParameterizedTest
  @CsvSource({"1, true", "2, false"})
  void completesTheRowsFromTheDataDirectoriesOfAllFormerCores(
      int nextCoreCount, boolean isNextKindParallel) throws Exception {
    startActors(2);
    database.crash();
    waitForStates(2, 2);

    stopNodes();
    database.start();
    isParallel = isNextKindParallel;
    startNodes(nextCoreCount);

    waitForStates(0, 2);
    stopNodes();
    for (int index = 0; index < NODE_COUNT; index++) {
      assertThat(directory.resolve("node-" + index).resolve("final_states")).doesNotExist();
      assertThat(directory.resolve("node-" + index).resolve("core-1/final_states")).doesNotExist();
    }
  }
}
