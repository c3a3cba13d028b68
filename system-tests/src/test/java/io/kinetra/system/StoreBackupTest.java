package io.kinetra.system;

import static io.kinetra.node.EmbeddedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kinetra.api.Codecs;
import io.kinetra.node.KinetraNode;
import io.kinetra.store.JdbcCheckpointStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The backup and restore procedures of docs/durable-state.md, and stores of earlier releases. */
@Execution(ExecutionMode.CONCURRENT)
class StoreBackupTest {
  /** Release 0.2.0 wrote these for ten wallets and an alarm. They are never regenerated. */
  private static final Path RELEASED = Path.of("src/test/resources/release-0.2.0");

  /** The same, from release 0.3.0. */
  private static final Path RELEASE_030 = Path.of("src/test/resources/release-0.3.0-store");

  private interface Step {
    void run() throws Exception;
  }

  @TempDir Path directory;

  @Test
  void restoresABackupOfPostgres() throws Exception {
    try (PostgresServer postgres = new PostgresServer()) {
      checkProcedure(
          postgres.getUrl(),
          () ->
              postgres.runClient(
                  "pg_dump", "--format=custom", "--table=kinetra_*", "--file=backup.dump"),
          () ->
              postgres.runClient(
                  "pg_restore", "--clean", "--if-exists", "--single-transaction", "backup.dump"));
    }
  }

  @Test
  void restoresABackupOfSqlite() throws Exception {
    Path file = directory.resolve("store.db");
    Path backup = directory.resolve("backup.db");
    checkProcedure(
        "jdbc:sqlite:" + file,
        () -> {
          try (Connection connection = DriverManager.getConnection("jdbc:sqlite:" + file)) {
            connection.createStatement().execute("VACUUM INTO '" + backup + "'");
          }
        },
        () -> {
          Files.deleteIfExists(Path.of(file + "-wal"));
          Files.deleteIfExists(Path.of(file + "-shm"));
          Files.copy(backup, file, StandardCopyOption.REPLACE_EXISTING);
        });
  }

  /** The file keeps its inode, and its epoch is the cluster's. */
  @Test
  void refusesAnSqliteFileThatWasOverwrittenWithABackupWhileNoNodeRan() throws Exception {
    String url = "jdbc:sqlite:" + directory.resolve("store.db");
    Path backup = directory.resolve("backup.db");
    try (WalletNode node = new WalletNode(directory.resolve("data"))) {
      node.start(url).initialize();
      node.spendCoins("a", 1);
      try (Connection connection = DriverManager.getConnection(url)) {
        connection.createStatement().execute("VACUUM INTO '" + backup + "'");
      }
      node.spendCoins("a", 20);
      node.stop();
      Files.write(directory.resolve("store.db"), Files.readAllBytes(backup));
      node.start(url);

      node.waitForRefusal("has lost confirmed saves");
      node.acceptStore();
      assertThat(node.spendCoins("a", 0)).isEqualTo(1);
    }
  }

  /** The other node, which has made the save, stays down. */
  @Test
  void refusesAnSqliteFileThatLacksASaveWhichTheNodeHasOnlySeen() throws Exception {
    String url = "jdbc:sqlite:" + directory.resolve("store.db");
    Path backup = directory.resolve("backup.db");
    Path record = directory.resolve("data/store_writes");
    try (WalletNode node = new WalletNode(directory.resolve("data"))) {
      node.start(url).initialize();
      node.spendCoins("a", 1);
      long otherValue = System.currentTimeMillis() + 60_000;
      try (Connection connection = DriverManager.getConnection(url)) {
        connection.createStatement().execute("VACUUM INTO '" + backup + "'");
        connection
            .createStatement()
            .execute(
                "INSERT INTO kinetra_checkpoint_v1 VALUES ('kinetra.counter', CAST('other:1/0' AS BLOB), 0, "
                    + otherValue
                    + ", NULL)");
      }
      byte[] encodedValue = Codecs.toBytes(Codecs.forType(long[].class), new long[] {otherValue});
      String suffix = HexFormat.of().formatHex(encodedValue, 1, encodedValue.length);
      waitUntil(() -> HexFormat.of().formatHex(Files.readAllBytes(record)).contains(suffix));
      node.stop();
      Files.write(directory.resolve("store.db"), Files.readAllBytes(backup));

      node.start(url);

      node.waitForRefusal("has lost confirmed saves");
      node.acceptStore();
      assertThat(node.spendCoins("a", 1)).isEqualTo(2);
    }
  }

  private void checkProcedure(String url, Step backup, Step restore) throws Exception {
    try (WalletNode node = new WalletNode(directory.resolve("data"))) {
      node.start(url).initialize();
      node.spendCoins("a", 100);
      node.ask(Alarm.KIND.getRef("a"), System.currentTimeMillis() + 4_000);
      backup.run();
      node.spendCoins("a", 20);
      node.stop();

      restore.run();
      acceptStore(node.start(url));

      assertThat(node.spendCoins("a", 1)).isEqualTo(101);
      waitUntil(() -> node.ask(Alarm.KIND.getRef("a"), Long.MAX_VALUE / 2).firedCount() == 1);
    }
  }

  /** The idle connection stands for a node that stops at the same moment. */
  @Test
  void leavesEverySaveInTheSqliteFileItselfAfterAStop() throws Exception {
    Path file = directory.resolve("store.db");
    try (WalletNode node = new WalletNode(directory.resolve("data"));
        JdbcCheckpointStore idle = JdbcCheckpointStore.openEmbedded(file)) {
      idle.getHighestToken();
      node.start("jdbc:sqlite:" + file).initialize();
      node.spendCoins("a", 100);
      node.stop();

      node.start("jdbc:sqlite:" + Files.copy(file, directory.resolve("copy.db")));
      node.waitForRefusal("is a copy");
      node.acceptStore();

      assertThat(node.spendCoins("a", 1)).isEqualTo(101);
    }
  }

  @Test
  void continuesWithTheSqliteFileAndTheDataDirectoryOfTheRelease() throws Exception {
    for (String name : List.of("store.db", "data", "data/hint", "data/version")) {
      Files.copy(RELEASED.resolve(name), directory.resolve(name));
    }
    try (WalletNode node = new WalletNode(directory.resolve("data"))) {
      node.start("jdbc:sqlite:" + directory.resolve("store.db")).recover();

      checkReleasedStates(node, 7_581_647_231_632_309_833L);
    }
  }

  @Test
  void continuesWithThePostgresTablesOfTheRelease() throws Exception {
    try (PostgresServer postgres = new PostgresServer();
        WalletNode node = new WalletNode(directory.resolve("data"))) {
      postgres.execute(Files.readString(RELEASED.resolve("store.sql")));
      node.start(postgres.getUrl()).initialize();
      node.waitForRefusal("belongs to another cluster");
      node.acceptStore();

      checkReleasedStates(node, 1_155_422_035_319_494_230L);
    }
  }

  @Test
  void continuesWithTheSqliteFileAndTheDataDirectoryOfRelease030() throws Exception {
    copyDataDirectory("sqlite");
    Path file = Files.copy(RELEASE_030.resolve("sqlite/store.db"), directory.resolve("store.db"));
    try (WalletNode node = new WalletNode(directory.resolve("data"))) {
      node.start("jdbc:sqlite:" + file);

      checkReleasedStates(node, 380_202_969_395_833_136L);
    }
  }

  /** The tables have a marker and a writer's row, and the directory a file of a stopped writer. */
  @Test
  void continuesWithThePostgresTablesAndTheDataDirectoryOfRelease030() throws Exception {
    copyDataDirectory("postgres");
    try (PostgresServer postgres = new PostgresServer();
        WalletNode node = new WalletNode(directory.resolve("data"))) {
      postgres.execute(Files.readString(RELEASE_030.resolve("postgres/store.sql")));
      node.start(postgres.getUrl());

      checkReleasedStates(node, 420_040_139_813_342_351L);
    }
  }

  @Test
  void refusesAStoreThatRelease030HasMarkedUntilItIsAccepted() throws Exception {
    copyDataDirectory("postgres");
    try (PostgresServer postgres = new PostgresServer();
        WalletNode node = new WalletNode(directory.resolve("data"))) {
      postgres.execute(Files.readString(RELEASE_030.resolve("postgres/store.sql")));
      postgres.execute(
          "UPDATE kinetra_checkpoint_v1 SET state = 'rolled back' WHERE kind = 'kinetra.store_id'");
      node.start(postgres.getUrl());
      node.waitForRefusal("has lost confirmed saves");

      node.acceptStore();

      checkReleasedStates(node, 420_040_139_813_342_351L);
      String stateSql = "SELECT count(*) FROM kinetra_checkpoint_v1 WHERE state = 'has epochs'";
      assertThat(postgres.queryNumber(stateSql)).as("what stops release 0.3.0").isOne();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesAFormerPrimaryOfAClusterFromRelease030(boolean isSuccessorListed) throws Exception {
    copyDataDirectory("postgres");
    try (PostgresServer primary = new PostgresServer();
        PostgresServer standby = primary.createStandby("a");
        WalletNode node = new WalletNode(directory.resolve("data"))) {
      primary.execute(Files.readString(RELEASE_030.resolve("postgres/store.sql")));
      primary.execute("DELETE FROM kinetra_host_v1");
      node.start(primary.getUrl());
      node.spendCoins("w0", 1);
      node.stop();
      standby.waitForCommitsOf(primary);
      standby.promote();
      node.start(standby.getUrl());
      node.waitForRefusal("is a promoted standby");
      node.acceptStore();
      assertThat(node.spendCoins("w0", 20)).isEqualTo(121);
      node.stop();

      if (isSuccessorListed) {
        node.deleteRecordOfSaves();
        node.start(standby.getUrl().replace("//", "//" + primary.getAddress() + ","));
        node.waitForRefusal("two writable servers");
        assertThatThrownBy(node::acceptStore).hasMessageContaining("two writable servers");
        primary.crash();
        assertThat(node.spendCoins("w0", 0)).isEqualTo(121);
      } else {
        node.start(primary.getUrl());
        node.waitForRefusal("is a former primary");
      }
    }
  }

  private void copyDataDirectory(String storeType) throws Exception {
    Path target = Files.createDirectory(directory.resolve("data"));
    try (Stream<Path> files = Files.list(RELEASE_030.resolve(storeType).resolve("data"))) {
      for (Path file : files.toList()) {
        Files.copy(file, target.resolve(file.getFileName()));
      }
    }
  }

  private static void acceptStore(KinetraNode node) throws Exception {
    waitUntil(node::isReady);
    node.acceptStore();
  }

  private void checkReleasedStates(WalletNode node, long expectedStoreId) throws Exception {
    for (int index = 0; index < 10; index++) {
      assertThat(node.spendCoins("w" + index, 1)).isEqualTo(101);
    }
    waitUntil(() -> node.ask(Alarm.KIND.getRef("a"), Long.MAX_VALUE / 2).firedCount() == 1);
    node.stop();
    assertThat(directory.resolve("data/store_id")).hasContent(Long.toString(expectedStoreId));
  }
}
