package io.kinetra.system;

import static io.kinetra.node.EmbeddedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Application;
import io.kinetra.api.Outcome;
import io.kinetra.store.CheckpointStore;
import io.kinetra.store.JdbcCheckpointStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A store serves one cluster. */
@Execution(ExecutionMode.CONCURRENT)
class StoreOwnershipTest {
  private static final String OTHER_CLUSTER = "belongs to another cluster";

  @TempDir Path directory;

  private String getSqliteUrl() {
    return "jdbc:sqlite:" + directory.resolve("store.db");
  }

  private void checkTakeover(String url) throws Exception {
    try (WalletNode blue = new WalletNode(directory.resolve("blue"));
        WalletNode green = new WalletNode(directory.resolve("green"))) {
      blue.start(url).initialize();
      blue.spendCoins("a", 1);

      green.start(url).initialize();
      green.waitForRefusal(OTHER_CLUSTER);
      assertThat(blue.spendCoins("a", 1)).isEqualTo(2);

      green.acceptStore();
      assertThat(green.spendCoins("a", 1)).isEqualTo(3);
      assertThat(blue.requestPurchase("a", Long.MAX_VALUE).get())
          .as("a read of the replaced state")
          .isNotInstanceOf(Outcome.Ok.class);
      blue.waitForRefusal(OTHER_CLUSTER);
      green.stop();
      blue.stop();
      blue.start(url);
      blue.waitForRefusal(OTHER_CLUSTER);
    }
  }

  @Test
  void foundsNoClusterOnAnothersPostgresUntilThatIsConfirmed() throws Exception {
    try (PostgresServer postgres = new PostgresServer()) {
      checkTakeover(postgres.getUrl());
    }
  }

  @Test
  void foundsNoClusterOnTheSqliteFileOfARunningOneUntilThatIsConfirmed() throws Exception {
    checkTakeover(getSqliteUrl());
  }

  @Test
  void foundsAClusterOnAnSqliteFileThatNoNodeUses() throws Exception {
    for (int run = 1; run <= 2; run++) {
      try (WalletNode node = new WalletNode(directory.resolve("data-" + run))) {
        node.start(getSqliteUrl()).initialize();

        assertThat(node.spendCoins("a", 1)).isEqualTo(run);
      }
    }
  }

  @Test
  void checksTheDatabaseBehindAnApplicationsWrapper() throws Exception {
    try (WalletNode node = new WalletNode(directory.resolve("data"))) {
      try (JdbcCheckpointStore store = JdbcCheckpointStore.open(getSqliteUrl())) {
        node.start(wrapStore(store)).initialize();
        node.spendCoins("a", 1);
        node.stop();
      }
      Path copy = Files.copy(directory.resolve("store.db"), directory.resolve("copy.db"));

      try (JdbcCheckpointStore store = JdbcCheckpointStore.openEmbedded(copy)) {
        node.start(wrapStore(store));

        node.waitForRefusal("is a copy");
      }
    }
  }

  @Test
  void beginsAnEpochWithEachRecovery() throws Exception {
    try (PostgresServer postgres = new PostgresServer();
        WalletNode node = new WalletNode(directory.resolve("data"))) {
      String sql = "SELECT sequence FROM kinetra_checkpoint_v1 WHERE kind = 'kinetra.store_epoch'";
      node.start(postgres.getUrl()).initialize();
      node.spendCoins("a", 1);
      long firstId = postgres.queryNumber(sql);
      node.crash();

      node.start(postgres.getUrl());

      waitUntil(() -> postgres.queryNumber(sql) != firstId);
      assertThat(node.spendCoins("a", 1)).isEqualTo(2);
    }
  }

  private static Application wrapStore(CheckpointStore store) {
    return new CheckpointStore() {
      @Override
      public Loaded load(Writer writer) throws Exception {
        return store.load(writer);
      }

      @Override
      public boolean save(Write write) throws Exception {
        return store.save(write);
      }

      @Override
      public List<Boolean> transferAll(List<Transfer> transfers) throws Exception {
        return store.transferAll(transfers);
      }
    };
  }
}
