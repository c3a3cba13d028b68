package io.kinetra.system;

import static io.kinetra.node.EmbeddedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kinetra.api.ActorKind;
import io.kinetra.api.Application;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Placement;
import io.kinetra.core.actor.ApplicationCatalog;
import io.kinetra.core.model.ViewNumbers;
import io.kinetra.gateway.Gateway;
import io.kinetra.node.EmbeddedCluster;
import io.kinetra.node.KinetraNode;
import io.kinetra.node.process.FreePorts;
import io.kinetra.store.CheckpointStore.WakeUp;
import io.kinetra.store.CheckpointStore.Write;
import io.kinetra.store.CheckpointStore.Writer;
import io.kinetra.store.Checkpoints;
import io.kinetra.store.JdbcCheckpointStore;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The JDBC store as part of real nodes. */
@Execution(ExecutionMode.CONCURRENT)
class StoreOnNodesTest {
  private static final int NAME_COUNT = 20;

  /** Saves the message, and replies with the value that was stored before. */
  private static final ActorKind<Long, Long> REGISTER =
      ActorKind.<Long, Long>of(
              "register",
              Codecs.LONG,
              Codecs.LONG,
              () ->
                  (context, value, reply) -> {
                    Checkpoints<Long> checkpoints = new Checkpoints<>(context, Codecs.LONG);
                    checkpoints.restore(
                        previous ->
                            checkpoints.save(
                                value,
                                isDurable -> reply.send(isDurable ? previous.orElse(0L) : -1)));
                  })
          .withActivationOnDemand();

  @TempDir Path directory;

  private static long exchange(KinetraNode node, int name, long value) throws Exception {
    long[] previous = new long[1];
    waitUntil(
        () -> {
          Outcome<Long> outcome =
              node.ask(REGISTER.getRef("r" + name), value, Duration.ofSeconds(1)).get();
          previous[0] = outcome instanceof Outcome.Ok<Long> ok ? ok.value() : -1;
          return previous[0] >= 0;
        });
    return previous[0];
  }

  private static HttpResponse<String> get(String address, String path) throws Exception {
    return HttpClient.newHttpClient()
        .send(
            HttpRequest.newBuilder(URI.create("http://" + address + path)).build(),
            HttpResponse.BodyHandlers.ofString());
  }

  @Test
  @DisabledIfEnvironmentVariable(named = JdbcCheckpointStore.URL_VARIABLE, matches = ".+")
  void sharesTheDefaultStoreBetweenDirectoriesAndWithAClusterFoundedAnew() throws Exception {
    Application application =
        builder -> {
          JdbcCheckpointStore.openDefault().configure(builder);
          builder.addKind(REGISTER);
        };
    for (int founding = 0; founding < 2; founding++) {
      String dataName = "data-" + founding;
      AtomicInteger index = new AtomicInteger(founding);
      try (EmbeddedCluster cluster = new EmbeddedCluster(3 - founding, application)) {
        List<KinetraNode> nodes =
            cluster.startAll(
                builder ->
                    builder.dataDirectory(
                        directory.resolve("node-" + index.getAndIncrement()).resolve(dataName)));
        waitUntil(() -> nodes.stream().allMatch(node -> node.findServiceProblems().isEmpty()));

        for (int name = 0; name < NAME_COUNT; name++) {
          // An attempt that timed out may have saved the new value already.
          assertThat(exchange(nodes.get(0), name, founding + 1))
              .isBetween((long) founding, founding + 1L);
          assertThat(exchange(nodes.get(1), name, founding + 1)).isEqualTo(founding + 1);
        }
      }
    }
  }

  @Test
  @DisabledIfEnvironmentVariable(named = JdbcCheckpointStore.URL_VARIABLE, matches = ".+")
  void takesTheDefaultStoreOfASeedWhenANodeInANewDirectoryFoundsTheCluster() throws Exception {
    Path seedFile =
        Files.createDirectory(directory.resolve("node-1")).resolve("kinetra-checkpoints.db");
    Files.createFile(seedFile);
    AtomicInteger index = new AtomicInteger();
    // The seed starts its store but does not use it yet, so the founder decides alone.
    Application idleStore =
        builder ->
            ApplicationCatalog.of(List.of(JdbcCheckpointStore.openDefault()))
                .getServices()
                .forEach(builder::addService);
    try (EmbeddedCluster cluster = new EmbeddedCluster(2, builder -> {})) {
      KinetraNode founder =
          cluster
              .startAll(
                  builder ->
                      builder
                          .dataDirectory(directory.resolve("node-" + index.get()).resolve("data"))
                          .addApplication(
                              index.getAndIncrement() == 0
                                  ? JdbcCheckpointStore.openDefault()
                                  : idleStore))
              .get(0);

      waitUntil(() -> founder.findServiceProblems().isEmpty());

      assertThat(directory.resolve("node-0/kinetra-checkpoints.db").toRealPath())
          .isEqualTo(seedFile.toRealPath());
    }
  }

  @Test
  @DisabledIfEnvironmentVariable(named = JdbcCheckpointStore.URL_VARIABLE, matches = ".+")
  void isReadyIfTwoApplicationsAddTheDefaultStore() throws Exception {
    try (EmbeddedCluster cluster = new EmbeddedCluster(1, builder -> builder.addKind(REGISTER))) {
      KinetraNode node =
          cluster
              .startAll(
                  builder ->
                      builder
                          .addApplication(JdbcCheckpointStore.openDefault())
                          .addApplication(JdbcCheckpointStore.openDefault())
                          .dataDirectory(directory.resolve("data")))
              .get(0);

      exchange(node, 0, 1);

      assertThat(node.findServiceProblems()).isEmpty();
    }
  }

  @Test
  @DisabledIfEnvironmentVariable(named = JdbcCheckpointStore.URL_VARIABLE, matches = ".+")
  void foundsAClusterAboveTheGenerationsOfAnOldDefaultStore() throws Exception {
    writeClaim(directory.resolve("kinetra-checkpoints.db"), 50_000);
    try (EmbeddedCluster cluster = new EmbeddedCluster(1, JdbcCheckpointStore.openDefault())) {
      KinetraNode node =
          cluster.startNode(0, builder -> builder.dataDirectory(directory.resolve("data")));

      node.initialize();

      waitUntil(node::isLeased);
      assertThat(node.getStatus().generation()).isGreaterThan(50_000);
    }
  }

  @Test
  void foundsAClusterOnlyOnceItsStoreHasReportedTheHighestToken() throws Exception {
    Path volume = Files.createDirectory(directory.resolve("volume"));
    writeClaim(volume.resolve("a.db"), 50_000);
    try (JdbcCheckpointStore store =
            JdbcCheckpointStore.openEmbedded(directory.resolve("mount/a.db"));
        EmbeddedCluster cluster = new EmbeddedCluster(1, store)) {
      KinetraNode node = cluster.startNode(0, builder -> builder);
      node.initialize();
      waitUntil(() -> node.getStatus().blocker().contains("cannot be opened"));

      Files.move(volume, directory.resolve("mount"));

      waitUntil(node::isLeased);
      assertThat(node.getStatus().generation()).isGreaterThan(50_000);
    }
  }

  @Test
  void recoversAboveTheGenerationsOfTheStore() throws Exception {
    try (JdbcCheckpointStore store = JdbcCheckpointStore.openEmbedded(directory.resolve("a.db"));
        EmbeddedCluster cluster = new EmbeddedCluster(2, builder -> builder.addKind(REGISTER))) {
      List<KinetraNode> nodes = cluster.startAll(builder -> builder.addApplication(store));
      exchange(nodes.get(1), 0, 1);
      nodes.get(0).close();
      writeClaim(directory.resolve("a.db"), 50_000);

      nodes.get(1).recover();

      waitUntil(() -> nodes.get(1).getStatus().members().size() == 1);
      assertThat(nodes.get(1).getStatus().generation()).isGreaterThan(50_000);
    }
  }

  private static void writeClaim(Path file, int viewNumber) throws Exception {
    try (JdbcCheckpointStore store = JdbcCheckpointStore.openEmbedded(file)) {
      store.load(new Writer("register", "earlier", ViewNumbers.toLowestToken(viewNumber)));
    }
  }

  @Test
  void reportsAFaultOfTheStoreInReadinessAndMetricsUntilItIsMended() throws Exception {
    Path missingDirectory = directory.resolve("missing");
    try (JdbcCheckpointStore store =
            JdbcCheckpointStore.openEmbedded(missingDirectory.resolve("a.db"));
        EmbeddedCluster cluster = new EmbeddedCluster(1, store)) {
      String address = "127.0.0.1:" + FreePorts.findNodePorts(1).get(0);
      KinetraNode node = cluster.startAll(builder -> builder).get(0);
      Gateway.builder().bind(address).start(node);

      waitUntil(() -> get(address, "/health/ready").body().contains("cannot be opened"));
      assertThat(get(address, "/health/ready").statusCode()).isEqualTo(503);
      assertThat(node.getStatus().isReady()).isFalse();
      assertThat(node.getStatus().blocker()).contains("cannot be opened");
      assertThat(get(address, "/metrics").body())
          .containsPattern("kinetra_store_up 0")
          .containsPattern("kinetra_store_failures_total [1-9]");

      Files.createDirectory(missingDirectory);

      waitUntil(() -> get(address, "/health/ready").statusCode() == 200);
      assertThat(get(address, "/metrics").body()).contains("kinetra_store_up 1");
    }
  }

  @Test
  void admitsNoNodeWithAnotherStore() throws Exception {
    try (JdbcCheckpointStore store = JdbcCheckpointStore.openEmbedded(directory.resolve("a.db"));
        JdbcCheckpointStore other = JdbcCheckpointStore.openEmbedded(directory.resolve("b.db"));
        EmbeddedCluster cluster = new EmbeddedCluster(1, store);
        EmbeddedCluster joiners = new EmbeddedCluster(1, other)) {
      KinetraNode member = cluster.startAll(builder -> builder).get(0);

      KinetraNode joiner =
          joiners.startNode(0, builder -> builder.seeds(List.of(cluster.getAddress(0))));

      waitUntil(
          () -> joiner.getStatus().blocker().contains("checkpoint store is " + other.getStoreId()));
      assertThat(member.getStatus().members()).hasSize(1);
    }
  }

  /** The third node's store first answers after that node has joined. */
  @Test
  void endsANodeWhoseStoreIsNotTheClustersBeforeItSavesAnything() throws Exception {
    AtomicInteger index = new AtomicInteger();
    try (PostgresServer postgres = new PostgresServer();
        JdbcCheckpointStore store = JdbcCheckpointStore.openEmbedded(directory.resolve("a.db"));
        JdbcCheckpointStore other = JdbcCheckpointStore.open(postgres.getUrl());
        EmbeddedCluster cluster = new EmbeddedCluster(3, builder -> builder.addKind(REGISTER))) {
      try (JdbcCheckpointStore creator = JdbcCheckpointStore.open(postgres.getUrl())) {
        creator.getStoreId();
      }
      postgres.crash();
      List<KinetraNode> nodes =
          cluster.startAll(
              builder -> builder.addApplication(index.getAndIncrement() < 2 ? store : other));
      waitUntil(
          () ->
              nodes.get(2).create(REGISTER.getRef("r0"), Placement.LOCAL).get()
                  instanceof Outcome.Ok);
      nodes.get(0).tell(REGISTER.getRef("r0"), 1L).get();

      postgres.start();

      assertThatThrownBy(() -> nodes.get(2).getTermination().get(1, TimeUnit.MINUTES))
          .hasMessageContaining(
              "id=" + other.getStoreId() + ", but the cluster's has id=" + store.getStoreId());
      assertThat(other.getHighestToken()).isZero();
      exchange(nodes.get(0), 0, 2);
    }
  }

  @Test
  void usesOneStoreDirectlyAndThroughAPoolerAndWakesActorsByItsClock() throws Exception {
    AtomicInteger index = new AtomicInteger();
    try (PostgresServer postgres = new PostgresServer();
        PgBouncer pooler = new PgBouncer(postgres);
        JdbcCheckpointStore direct = JdbcCheckpointStore.open(postgres.getUrl());
        JdbcCheckpointStore pooled = JdbcCheckpointStore.open(pooler.getUrl());
        EmbeddedCluster cluster =
            new EmbeddedCluster(2, builder -> builder.addKind(Alarm.KIND).addKind(Wallet.KIND))) {
      long storedToken = 5_000_000L << 36;
      long dueMillis = System.currentTimeMillis() + 600_000;
      direct.save(
          new Write(
              new Writer("alarm", "a", storedToken),
              1,
              null,
              new WakeUp(dueMillis, dueMillis, "")));
      KinetraNode node =
          cluster
              .startAll(
                  builder ->
                      index.getAndIncrement() == 0
                          ? builder.addApplication(direct)
                          : builder
                              .addApplication(pooled)
                              .wallClock(() -> System.currentTimeMillis() + 3_600_000))
              .get(0);

      waitUntil(() -> buyInAllWallets(node).stream().allMatch(Outcome.Ok.class::isInstance));
      Thread.sleep(2_000);

      assertThat(
              postgres.queryNumber(
                  "SELECT min(fencing_token) FROM kinetra_checkpoint_v1 WHERE kind = 'wallet'"))
          .isGreaterThan(storedToken);
      assertThat(postgres.queryNumber("SELECT wake_millis FROM kinetra_wake_up_v1"))
          .isEqualTo(dueMillis);
    }
  }

  @Test
  void servesAllOtherActorsWhileTwoRowsAreLocked() throws Exception {
    try (PostgresServer postgres = new PostgresServer();
        JdbcCheckpointStore store = JdbcCheckpointStore.open(postgres.getUrl());
        EmbeddedCluster cluster = new EmbeddedCluster(1, builder -> builder.addKind(Wallet.KIND));
        Connection other = DriverManager.getConnection(postgres.getUrl())) {
      KinetraNode node = cluster.startAll(builder -> builder.addApplication(store)).get(0);
      waitUntil(() -> buyInAllWallets(node).stream().allMatch(Outcome.Ok.class::isInstance));
      other.setAutoCommit(false);
      other
          .createStatement()
          .execute(
              "SELECT * FROM kinetra_checkpoint_v1 WHERE name IN ('player-7', 'player-200') FOR UPDATE");

      for (String expected : List.of(Outcome.Unknown.STORE_FAILURE_PREFIX, "UNAVAILABLE")) {
        List<Outcome<Long>> outcomes = buyInAllWallets(node);
        assertThat(
                IntStream.range(0, 300)
                    .filter(wallet -> !(outcomes.get(wallet) instanceof Outcome.Ok)))
            .containsExactly(7, 200);
        assertThat(outcomes.get(7).toString()).contains(expected, "locks this actor's row");
      }

      other.rollback();
      waitUntil(() -> buyInAllWallets(node).stream().allMatch(Outcome.Ok.class::isInstance));
    }
  }

  private static List<Outcome<Long>> buyInAllWallets(KinetraNode node) {
    List<CompletableFuture<Outcome<Long>>> calls =
        IntStream.range(0, 300)
            .mapToObj(
                wallet ->
                    node.ask(PurchaseLoad.getRef(wallet), new Wallet.Buy(UUID.randomUUID(), 1)))
            .toList();
    return calls.stream().map(CompletableFuture::join).toList();
  }
}
