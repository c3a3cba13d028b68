package io.kinetra.system;

import static io.kinetra.node.EmbeddedCluster.waitUntil;
import static io.kinetra.system.StoreFaultTest.getMetrics;
import static io.kinetra.system.StoreFaultTest.save;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kinetra.store.CheckpointStore.Poll;
import io.kinetra.store.CheckpointStore.WakeUp;
import io.kinetra.store.CheckpointStore.Write;
import io.kinetra.store.CheckpointStore.Writer;
import io.kinetra.store.JdbcCheckpointStore;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The JDBC store with many rows, and with more work than its connections can carry. */
class BusyDatabaseTest {
  private static final int ACTOR_COUNT = 5_000;
  private static final String SLEEPING_SQL =
      "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'";

  private final ExecutorService threads = Executors.newCachedThreadPool();
  private PostgresServer server;
  private JdbcCheckpointStore store;

  @BeforeEach
  void openStore() throws Exception {
    server = new PostgresServer();
    store = JdbcCheckpointStore.open(server.getUrl());
    waitUntil(() -> StoreFaultTest.trySave(store, "wallet", 1));
  }

  @AfterEach
  void closeStore() throws Exception {
    threads.shutdownNow();
    store.close();
    server.close();
  }

  private void saveWakeUps(String prefix, int count, WakeUp wakeUp) throws SQLException {
    store.saveAll(
        IntStream.range(0, count)
            .mapToObj(index -> new Write(new Writer("test", prefix + index, 1), 1, null, wakeUp))
            .toList());
  }

  private List<String> takeWakeUps(long nowMillis, String host, boolean isNew) throws SQLException {
    return store.takeWakeUps(new Poll("test", nowMillis, host, isNew, List.of()));
  }

  private long countRewrittenRows() throws SQLException {
    return server.queryNumber("SELECT count(*) FROM kinetra_wake_up_v1 WHERE wake_millis < 300000");
  }

  /** Makes each write of a name that begins with "slow" hold its locks until it is cancelled. */
  private void delaySlowRows() throws SQLException {
    server.execute(
        "CREATE FUNCTION delay() RETURNS trigger LANGUAGE plpgsql"
            + " AS $$BEGIN PERFORM pg_sleep(60); RETURN NULL; END$$",
        "CREATE TRIGGER delay AFTER INSERT OR UPDATE ON kinetra_checkpoint_v1 FOR EACH ROW"
            + " WHEN (NEW.name LIKE 'slow%') EXECUTE FUNCTION delay()");
  }

  @Test
  void rewritesOneBatchOfAHostThatIsOnlyLate() throws Exception {
    saveWakeUps("a", ACTOR_COUNT, new WakeUp(WakeUp.NEVER, 300_000, "late"));
    takeWakeUps(10_000, "other", false);
    takeWakeUps(10_100, "late", false);
    takeWakeUps(10_200, "other", false);
    assertThat(countRewrittenRows()).isEqualTo(1_024);
  }

  @Test
  void takesAllRowsOfLostHostsWithStatementsOfBoundedSize() throws Exception {
    saveWakeUps("a", ACTOR_COUNT, new WakeUp(WakeUp.NEVER, 300_000, "dead"));
    saveWakeUps("b", ACTOR_COUNT, new WakeUp(WakeUp.NEVER, 300_000, "restarted"));
    server.execute(
        "CREATE TABLE statements (row_count bigint)",
        "CREATE FUNCTION count_rows() RETURNS trigger LANGUAGE plpgsql AS"
            + " $$BEGIN INSERT INTO statements SELECT count(*) FROM updated; RETURN NULL; END$$",
        "CREATE TRIGGER counter AFTER UPDATE ON kinetra_wake_up_v1"
            + " REFERENCING NEW TABLE AS updated EXECUTE FUNCTION count_rows()");
    List<String> names = new ArrayList<>();
    for (int index = 0; index < 12; index++) {
      names.addAll(takeWakeUps(10_000 + index, "restarted", index == 0));
    }
    Set<String> distinctNames = new HashSet<>(names);
    assertThat(distinctNames.size()).isEqualTo(names.size()).isEqualTo(2 * ACTOR_COUNT);
    assertThat(server.queryNumber("SELECT max(row_count) FROM statements")).isEqualTo(1_024);
  }

  @Test
  void takesADueReminderAheadOfTheRowsOfALostHost() throws Exception {
    saveWakeUps("a", ACTOR_COUNT, new WakeUp(WakeUp.NEVER, 0, "dead"));
    saveWakeUps("reminder", 1, new WakeUp(9_000, 9_000, ""));
    assertThat(takeWakeUps(10_000, "other", false).contains("reminder0")).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writesOnlyTheWakeUpsThatChange(boolean isSqlite, @TempDir Path directory) throws Exception {
    String url = isSqlite ? "jdbc:sqlite:" + directory.resolve("store.db") : server.getUrl();
    store.close();
    store = JdbcCheckpointStore.open(url);
    WakeUp none = new WakeUp(WakeUp.NEVER, WakeUp.NEVER, "");
    WakeUp due = new WakeUp(5, 5, "");
    saveWakeUps("cleared", 2, due);
    saveWakeUps("cleared", 1, none);
    saveWakeUps("plain", 3, none);
    store.saveAll(
        List.of(
            new Write(new Writer("test", "cleared1", 1), 2, null, none),
            new Write(new Writer("test", "plain0", 1), 2, null, none),
            new Write(new Writer("test", "plain1", 1), 2, null, null),
            new Write(new Writer("test", "kept", 1), 2, null, due)));
    assertThat(store.save(new Write(new Writer("test", "kept", 0), 3, null, none))).isFalse();

    assertThat(takeWakeUps(10_000, "", false)).containsExactly("kept");
    try (Connection connection = DriverManager.getConnection(url);
        ResultSet rows =
            connection.createStatement().executeQuery("SELECT count(*) FROM kinetra_wake_up_v1")) {
      assertThat(rows.next() ? rows.getLong(1) : 0)
          .as("the names that have had a wake-up")
          .isEqualTo(3);
    }
  }

  /**
   * The earlier write has timed out for its actor, and commits during the statement of the stop.
   */
  @ParameterizedTest(name = "hasRow={0}, isBatchMixed={1}")
  @CsvSource({"true, false", "true, true", "false, false"})
  void clearsAWakeUpThatCommitsAfterTheStatementHasBegun(boolean hasRow, boolean isBatchMixed)
      throws Exception {
    Writer writer = new Writer("test", "stopped", 1);
    WakeUp none = new WakeUp(WakeUp.NEVER, WakeUp.NEVER, "");
    WakeUp due = new WakeUp(5, 5, "");
    if (hasRow) {
      store.load(writer);
    }
    server.execute(
        "CREATE TABLE resumed ()",
        "CREATE FUNCTION delay() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN"
            + " WHILE NOT EXISTS (SELECT FROM resumed) LOOP PERFORM pg_sleep(0.05); END LOOP;"
            + " RETURN NEW; END$$",
        "CREATE TRIGGER delay BEFORE INSERT ON kinetra_checkpoint_v1 FOR EACH ROW"
            + " WHEN (NEW.name = 'stopped' AND NEW.state = 'x') EXECUTE FUNCTION delay()");
    try (JdbcCheckpointStore earlier = JdbcCheckpointStore.open(server.getUrl())) {
      waitUntil(() -> StoreFaultTest.trySave(earlier, "other", 1));
      List<Write> batch =
          List.of(
              new Write(writer, 2, new byte[] {'x'}, none),
              new Write(new Writer("other", "a", 1), 1, null, isBatchMixed ? due : none));
      var stop = threads.submit(() -> store.saveAll(batch));
      waitUntil(() -> server.queryNumber(SLEEPING_SQL) == 1);

      assertThat(earlier.save(new Write(writer, 1, null, due))).isTrue();
      server.execute("INSERT INTO resumed DEFAULT VALUES");

      assertThat(stop.get()).containsOnly(true);
    }
    assertThat(takeWakeUps(10_000, "", false)).isEmpty();
  }

  @Test
  void keepsConnectionsForSavesWhileStartsWait() throws Exception {
    delaySlowRows();
    for (int batch = 0; batch < 6; batch++) {
      String prefix = "slow" + batch + "-";
      List<Writer> writers =
          IntStream.range(0, 100).mapToObj(index -> new Writer("test", prefix + index, 1)).toList();
      var unused = threads.submit(() -> store.loadAll(writers));
    }
    waitUntil(() -> server.queryNumber(SLEEPING_SQL) >= 2);
    for (int value = 2; value < 20; value++) {
      assertThat(save(store, "wallet", value)).isTrue();
    }
    assertThat(server.queryNumber(SLEEPING_SQL)).isLessThanOrEqualTo(2);
  }

  @Test
  void blamesNoOtherClientForTheLockOfANodesSlowStatement() throws Exception {
    save(store, "slow", 1);
    delaySlowRows();
    try (JdbcCheckpointStore other = JdbcCheckpointStore.open(server.getUrl())) {
      var unused = threads.submit(() -> save(other, "slow", 2));
      waitUntil(() -> server.queryNumber(SLEEPING_SQL) == 1);
      assertThatThrownBy(() -> save(store, "slow", 3)).hasMessage("the checkpoint store is busy");
    }
    assertThat(getMetrics(store))
        .containsEntry("kinetra_store_up", 1.0)
        .containsEntry("kinetra_store_locked_rows_total", 0.0);
  }
}
