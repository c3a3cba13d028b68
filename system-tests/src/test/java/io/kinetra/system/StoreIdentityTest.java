package io.kinetra.system;

import static io.kinetra.node.EmbeddedCluster.waitUntil;
import static io.kinetra.system.StoreFaultTest.getService;
import static io.kinetra.system.StoreFaultTest.save;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kinetra.api.NodeEnvironment;
import io.kinetra.node.KinetraNode;
import io.kinetra.store.CheckpointStore.Poll;
import io.kinetra.store.CheckpointStore.Transfer;
import io.kinetra.store.CheckpointStore.Writer;
import io.kinetra.store.JdbcCheckpointStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Another store than the cluster's, or an empty one, is refused and never served. */
@Execution(ExecutionMode.CONCURRENT)
class StoreIdentityTest {
  @TempDir Path directory;

  private String getUrl(String fileName) {
    return "jdbc:sqlite:" + directory.resolve(fileName);
  }

  private long createStore(String fileName) throws Exception {
    try (JdbcCheckpointStore store = JdbcCheckpointStore.open(getUrl(fileName))) {
      return store.getStoreId();
    }
  }

  @Test
  void refusesAnotherStoreAfterAFullStopUntilTheOperatorAbandonsTheOldOne() throws Exception {
    long clusterId = createStore("live.db");
    long otherId = createStore("staging.db");
    try (WalletNode node = new WalletNode(directory.resolve("data"))) {
      node.start(getUrl("live.db")).initialize();
      node.spendCoins("a", 100);
      node.stop();

      assertThatThrownBy(() -> node.start(getUrl("staging.db")))
          .hasMessageContaining("has id=" + otherId + ", but the cluster's has id=" + clusterId);
      assertThatThrownBy(() -> node.start(getUrl("missing.db")))
          .hasMessageContainingAll("is empty", "id=" + clusterId, "store_id");
      assertThat(directory.resolve("missing.db")).doesNotExist();

      Files.delete(directory.resolve("data/store_id"));
      node.start(getUrl("staging.db"));
      assertThat(node.spendCoins("a", 1)).isEqualTo(1);
    }
  }

  @Test
  void refusesAnEmptyDatabaseThatFirstAnswersAfterTheRecovery() throws Exception {
    try (PostgresServer empty = new PostgresServer();
        WalletNode node = new WalletNode(directory.resolve("data"))) {
      node.start(getUrl("live.db")).initialize();
      node.spendCoins("a", 100);
      node.stop();
      empty.crash();
      KinetraNode restarted = node.start(empty.getUrl());
      waitUntil(restarted::isReady);
      assertThat(restarted.getServices().get(0).getSharedValues())
          .as("what a joiner's store is compared with")
          .containsValue(Long.toString(createStore("live.db")));

      empty.start();

      assertThatThrownBy(() -> restarted.getTermination().get(1, TimeUnit.MINUTES))
          .hasMessageContainingAll("is empty", "id=" + createStore("live.db"));
      assertThat(countTables(empty)).isZero();
      node.start(getUrl("live.db"));
      assertThat(node.spendCoins("a", 1)).isEqualTo(101);
    }
  }

  /** A probe or an effect of a node that has just refused the database can outlast that node. */
  @Test
  void createsNoTableInAnOperationThatOutlastsItsNode() throws Exception {
    Files.createFile(directory.resolve("empty.db"));
    try (JdbcCheckpointStore store = JdbcCheckpointStore.open(getUrl("empty.db"))) {
      NodeEnvironment node = new NodeEnvironment(null, true, () -> 1, () -> 1L << 40, false);
      getService(store).start(node);
      getService(store).stop(node);

      assertThatThrownBy(store::getHighestToken).hasMessageContaining("is empty");
    }
  }

  @Test
  void failsEveryOperationWhileTheDatabaseHoldsNoStoreOrAnother() throws Exception {
    try (PostgresServer postgres = new PostgresServer();
        JdbcCheckpointStore store = JdbcCheckpointStore.open(postgres.getUrl());
        JdbcCheckpointStore other = JdbcCheckpointStore.open(postgres.getUrl())) {
      save(store, "a", 1);
      String expectedSuffix = ", but the cluster's has id=" + store.getStoreId();

      postgres.execute("ALTER SCHEMA public RENAME TO volume", "CREATE SCHEMA public");
      checkAllOperationsFail(store, "is empty or has no id" + expectedSuffix);
      assertThat(countTables(postgres)).isZero();
      checkAllOperationsFail(store, "has id=" + other.getStoreId() + expectedSuffix);
      assertThat(other.getHighestToken()).isZero();

      postgres.execute("DROP SCHEMA public CASCADE", "ALTER SCHEMA volume RENAME TO public");
      store.takeWakeUps(new Poll("test", 1, "host", true, List.of()));
      waitUntil(() -> getService(store).findProblem() == null);
      assertThat(store.load(new Writer("test", "a", 2)).state()).containsExactly(1);
    }
  }

  @Test
  void confirmsNothingToAFileThatWasDeletedOrReplaced() throws Exception {
    try (JdbcCheckpointStore store = JdbcCheckpointStore.open(getUrl("live.db"))) {
      save(store, "a", 1);

      Files.move(directory.resolve("live.db"), directory.resolve("moved.db"));
      checkAllOperationsFail(store, "is empty");
      createStore("other.db");
      Files.move(directory.resolve("other.db"), directory.resolve("live.db"));
      checkAllOperationsFail(store, "cannot be opened");
    }
  }

  private static long countTables(PostgresServer postgres) throws Exception {
    return postgres.queryNumber("SELECT count(*) FROM pg_tables WHERE schemaname = 'public'");
  }

  private static void checkAllOperationsFail(JdbcCheckpointStore store, String expectedMessage) {
    Writer writer = new Writer("test", "a", 2);
    for (ThrowingCallable operation :
        List.<ThrowingCallable>of(
            () -> store.load(writer),
            () -> save(store, "a", 2),
            () -> store.transferAll(List.of(new Transfer(1, writer))),
            () -> store.takeWakeUps(new Poll("test", 1, "host", true, List.of())),
            store::getHighestToken)) {
      assertThatThrownBy(operation).hasMessageContaining(expectedMessage);
    }
    assertThat(getService(store).findProblem()).isNotNull();
  }
}
