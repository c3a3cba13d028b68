package io.kinetra.system;

import static io.kinetra.node.EmbeddedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kinetra.api.Service;
import io.kinetra.core.actor.ApplicationCatalog;
import io.kinetra.store.CheckpointStore.Poll;
import io.kinetra.store.CheckpointStore.WakeUp;
import io.kinetra.store.CheckpointStore.Write;
import io.kinetra.store.CheckpointStore.Writer;
import io.kinetra.store.JdbcCheckpointStore;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The JDBC store against databases that crash, fail over or are set up wrongly. */
class StoreFaultTest {

  private static PostgresServer postgres;

  @BeforeAll
  static void startPostgres() throws Exception {
    postgres = new PostgresServer();
  }

  @AfterAll
  static void stopPostgres() throws Exception {
    postgres.close();
  }

  static boolean save(JdbcCheckpointStore store, String name, int value) throws SQLException {
    return store.save(new Write(new Writer("test", name, 1), value, new byte[] {(byte) value}));
  }

  static boolean trySave(JdbcCheckpointStore store, String name, int value) {
    try {
      return save(store, name, value);
    } catch (SQLException e) {
      return false;
    }
  }

  static Service getService(JdbcCheckpointStore store) {
    return ApplicationCatalog.of(List.of(store)).getServices().get(0);
  }

  static Map<String, Double> getMetrics(JdbcCheckpointStore store) {
    Map<String, Double> values = new TreeMap<>();
    getService(store)
        .collectMetrics(
            new Service.MetricSink() {
              @Override
              public void addCounter(String name, String help, double value) {
                values.put(name, value);
              }

              @Override
              public void addGauge(String name, String help, double value) {
                values.put(name, value);
              }
            });
    return values;
  }

  @Test
  void keepsConfirmedSavesThroughACrashOfAServerThatCommitsAsynchronously() throws Exception {
    postgres.execute(
        "ALTER SYSTEM SET synchronous_commit = off",
        "ALTER SYSTEM SET wal_writer_delay = '10s'",
        "SELECT pg_reload_conf()");
    try (JdbcCheckpointStore store = JdbcCheckpointStore.open(postgres.getUrl())) {
      for (int value = 1; value <= 30; value++) {
        assertThat(save(store, "durable", value)).isTrue();
      }
      store.load(new Writer("test", "claimed", 2));
      postgres.crash();
      assertThatThrownBy(() -> save(store, "other", 1))
          .hasMessage("the checkpoint store does not answer");
      assertThat(getService(store).findProblem()).as("readiness in an outage").isNull();
      assertThat(getMetrics(store))
          .containsEntry("kinetra_store_up", 0.0)
          .containsEntry("kinetra_store_saves_total", 30.0);
      postgres.start();
      waitUntil(() -> trySave(store, "other", 1));

      assertThat(store.load(new Writer("test", "durable", 2)).state()).containsExactly(30);
      assertThat(save(store, "claimed", 1)).isFalse();
    }
  }

  @Test
  void needsNoCreatePrivilegeAndBecomesReadyOnceItMayWrite() throws Exception {
    try (JdbcCheckpointStore creator = JdbcCheckpointStore.open(postgres.getUrl())) {
      creator.getHighestToken();
    }
    postgres.execute(
        "REVOKE CREATE ON SCHEMA public FROM PUBLIC",
        "CREATE USER game",
        "GRANT SELECT ON kinetra_checkpoint_v1 TO game");
    try (JdbcCheckpointStore store =
        JdbcCheckpointStore.open(postgres.getUrl().replace("user=kinetra", "user=game"))) {
      assertThatThrownBy(store::getHighestToken).hasMessage("the checkpoint store denies access");
      assertThat(getService(store).findProblem()).contains("denies access");

      postgres.execute("GRANT INSERT, UPDATE ON kinetra_checkpoint_v1 TO game");

      waitUntil(() -> getService(store).findProblem() == null);
      assertThat(save(store, "granted", 1)).isTrue();
    }
  }

  @Test
  void postponesAFullPollOfRunningActorsInOneStatement() throws Exception {
    try (PostgresServer server = new PostgresServer();
        JdbcCheckpointStore store = JdbcCheckpointStore.open(server.getUrl())) {
      WakeUp wakeUp = new WakeUp(WakeUp.NEVER, 0, "host");
      store.saveAll(
          IntStream.range(0, 256)
              .mapToObj(index -> new Write(new Writer("test", "n" + index, 1), 1, null, wakeUp))
              .toList());
      List<Poll.Running> actors =
          store.takeWakeUps(new Poll("test", 1_000, "host", true, List.of())).stream()
              .map(name -> new Poll.Running(name, 3_000, "host", 1))
              .toList();
      server.execute(
          "CREATE SEQUENCE updates",
          "CREATE FUNCTION count_update() RETURNS trigger LANGUAGE plpgsql"
              + " AS $$BEGIN PERFORM nextval('updates'); RETURN NULL; END$$",
          "CREATE TRIGGER counter AFTER UPDATE ON kinetra_wake_up_v1 EXECUTE FUNCTION count_update()");

      assertThat(store.takeWakeUps(new Poll("test", 4_000, "host", false, actors))).isEmpty();

      assertThat(actors).hasSize(256);
      assertThat(server.queryNumber("SELECT last_value FROM updates"))
          .as("the statements that postpone and take wake-ups")
          .isEqualTo(2);
    }
  }

  @Test
  void staysUnreadyWhileOnlyPollsFail() throws Exception {
    try (PostgresServer server = new PostgresServer();
        JdbcCheckpointStore store = JdbcCheckpointStore.open(server.getUrl())) {
      Poll poll = new Poll("test", 1, "", false, List.of());
      save(store, "a", 1);
      server.execute("ALTER TABLE kinetra_wake_up_v1 RENAME TO absent");

      assertThatThrownBy(() -> store.takeWakeUps(poll)).hasMessageContaining("no such");
      save(store, "a", 2);
      assertThat(getService(store).findProblem()).contains("no such");

      server.execute("ALTER TABLE absent RENAME TO kinetra_wake_up_v1");
      store.takeWakeUps(poll);
      assertThat(getService(store).findProblem()).isNull();
    }
  }

  @Test
  void connectsAgainAlthoughEachLoginOutlastsThePoolsTimeout() throws Exception {
    try (PostgresServer server = new PostgresServer();
        JdbcCheckpointStore store = JdbcCheckpointStore.open(server.getUrl())) {
      server.execute("ALTER SYSTEM SET pre_auth_delay = 3", "SELECT pg_reload_conf()");

      waitUntil(() -> trySave(store, "a", 1));
    }
  }

  /** The driver alone would wait for the first host's answer for as long as these timeouts say. */
  @Test
  void passesOverAListedHostThatAcceptsConnectionsAndHangs() throws Exception {
    try (ServerSocket hung = new ServerSocket(0, 50, InetAddress.getByName("127.0.0.1"));
        PostgresServer server = new PostgresServer();
        JdbcCheckpointStore store =
            JdbcCheckpointStore.open(
                server.getUrl().replace("//", "//127.0.0.1:" + hung.getLocalPort() + ",")
                    + "&socketTimeout=100&sslResponseTimeout=100000")) {
      waitUntil(() -> trySave(store, "a", 1));
    }
  }

  @Test
  void reportsAWrongDatabaseName() {
    try (JdbcCheckpointStore store =
        JdbcCheckpointStore.open(postgres.getUrl().replace("/postgres?", "/missing?"))) {
      assertThatThrownBy(() -> save(store, "a", 1)).hasMessageContaining("no such database");
      assertThat(getService(store).findProblem()).contains("no such database");
      assertThat(getMetrics(store).get("kinetra_store_failures_total")).isPositive();
    }
  }

  @Test
  void reportsAFileThatCannotBeCreated(@TempDir Path directory) {
    try (JdbcCheckpointStore store =
        JdbcCheckpointStore.openEmbedded(directory.resolve("missing/a.db"))) {
      assertThatThrownBy(() -> save(store, "a", 1)).hasMessageContaining("cannot be opened");
      assertThat(getService(store).findProblem()).contains("cannot be opened");
    }
  }

  @Test
  void createsFilesThatOnlyTheirOwnerCanRead(@TempDir Path directory) throws Exception {
    try (JdbcCheckpointStore store =
        JdbcCheckpointStore.open("jdbc:sqlite:" + directory.resolve("a.db"))) {
      save(store, "a", 1);

      for (String name : List.of("a.db", "a.db-wal", "a.db-shm")) {
        assertThat(Files.getPosixFilePermissions(directory.resolve(name)))
            .isEqualTo(PosixFilePermissions.fromString("rw-------"));
      }
    }
  }

  @Test
  void followsThePrimaryOfAUrlWithTwoHosts() throws Exception {
    try (PostgresServer primary = new PostgresServer();
        PostgresServer standby = new PostgresServer(primary);
        JdbcCheckpointStore store =
            JdbcCheckpointStore.open(
                primary.getUrl().replace("//", "//" + standby.getAddress() + ","))) {
      primary.execute(
          "ALTER SYSTEM SET synchronous_standby_names = '*'", "SELECT pg_reload_conf()");
      assertThat(save(store, "a", 1)).isTrue();

      primary.crash();
      primary.start();
      waitUntil(() -> trySave(store, "a", 2));
      primary.crash();
      standby.promote();

      waitUntil(() -> trySave(store, "b", 1));
      assertThat(store.load(new Writer("test", "a", 2)).state()).containsExactly(2);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "jdbc:other://127.0.0.1/?password=secret",
        "jdbc:postgresql://game:secret@127.0.0.1/game",
        "jdbc:postgresql://game:secret?@127.0.0.1/game",
        "jdbc:postgresql://127.0.0.1:port/game?password=secret",
        "jdbc:postgresql://127.0.0.1?password=secret",
        "jdbc:postgresql://127.0.0.1/game&password=secret",
        "jdbc:postgresql://127.0.0.1/game?user=game;password=secret",
        "jdbc:postgresql://127.0.0.1/game?password=%secret"
      })
  void refusesAMalformedUrlWithoutRepeatingIt(String url) {
    assertThatThrownBy(() -> JdbcCheckpointStore.open(url))
        .hasMessageContaining("jdbc:postgresql:")
        .hasMessageNotContaining("secret")
        .hasNoCause();
  }
}
