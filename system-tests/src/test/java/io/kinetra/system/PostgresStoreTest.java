package io.kinetra.system;

import static io.kinetra.node.EmbeddedCluster.waitUntil;
import static io.kinetra.system.StoreFaultTest.getMetrics;
import static io.kinetra.system.StoreFaultTest.save;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.zaxxer.hikari.HikariDataSource;
import io.kinetra.api.PartialBatchException;
import io.kinetra.node.process.JvmLauncher;
import io.kinetra.store.CheckpointStore.Poll;
import io.kinetra.store.CheckpointStore.WakeUp;
import io.kinetra.store.CheckpointStore.Write;
import io.kinetra.store.CheckpointStore.Writer;
import io.kinetra.store.JdbcCheckpointStore;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URL;
import java.net.URLClassLoader;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import javax.sql.DataSource;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The JDBC store behind a pooler, without its standby, and beside other clients' locks. */
@Execution(ExecutionMode.CONCURRENT)
class PostgresStoreTest {
  private static final String WAITING_SQL =
      " FROM pg_stat_activity WHERE wait_event = 'SyncRep' OR wait_event_type = 'Lock'";

  @AutoClose("shutdownNow")
  private final ExecutorService executor = Executors.newCachedThreadPool();

  @AutoClose private final PostgresServer postgres = new PostgresServer();
  @AutoClose private final PgBouncer pooler = new PgBouncer(postgres);

  PostgresStoreTest() throws Exception {}

  private interface Client {
    void run(int index) throws Exception;
  }

  private void runClients(int count, Client client) throws Exception {
    List<Future<?>> futures = new ArrayList<>();
    for (int index : IntStream.range(0, count).toArray()) {
      futures.add(
          executor.submit(
              () -> {
                client.run(index);
                return null;
              }));
    }
    for (Future<?> future : futures) {
      future.get();
    }
  }

  /** Returns a pool with default settings and its own copy of the driver, as an application's. */
  private static HikariDataSource openOwnPool(String url) throws Exception {
    String className = "org.postgresql.ds.PGSimpleDataSource";
    URL jar = Class.forName(className).getProtectionDomain().getCodeSource().getLocation();
    Class<?> type =
        new URLClassLoader(new URL[] {jar}, ClassLoader.getPlatformClassLoader())
            .loadClass(className);
    DataSource dataSource = (DataSource) type.getConstructor().newInstance();
    type.getMethod("setUrl", String.class).invoke(dataSource, url);
    HikariDataSource pool = new HikariDataSource();
    pool.setDataSource(dataSource);
    pool.setMaximumPoolSize(2);
    return pool;
  }

  private Connection beginTransaction(String sql) throws SQLException {
    Connection connection = DriverManager.getConnection(postgres.getUrl());
    connection.setAutoCommit(false);
    connection.createStatement().execute(sql);
    return connection;
  }

  /** The driver names a statement on its fifth execution. */
  private static void saveUntilNamed(JdbcCheckpointStore store) throws SQLException {
    for (int count = 0; count < 12; count++) {
      save(store, "a", 1);
    }
  }

  private static List<Write> createWrites(int count, int sequence) {
    return IntStream.range(0, count)
        .mapToObj(
            index ->
                new Write(
                    new Writer("test", "n" + index, 1),
                    sequence,
                    new byte[] {(byte) sequence},
                    new WakeUp(1, 1, "")))
        .toList();
  }

  /** Each client starts with another statement, so a name would denote different ones. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsEveryConfirmedSaveBehindATransactionPooler(boolean usesOwnPool) throws Exception {
    runClients(
        4,
        client -> {
          try (HikariDataSource pool = usesOwnPool ? openOwnPool(pooler.getUrl()) : null;
              JdbcCheckpointStore store =
                  usesOwnPool
                      ? new JdbcCheckpointStore(pool)
                      : JdbcCheckpointStore.open(pooler.getUrl())) {
            byte[] expected = null;
            for (int step = client; step < 100; step++) {
              Writer writer = new Writer("test", "client-" + client, step + 1);
              if (step % 2 == 0) {
                expected = new byte[] {(byte) step};
                assertThat(store.save(new Write(writer, 1, expected))).isTrue();
              } else {
                assertThat(store.load(writer).state()).as("step=%d", step).isEqualTo(expected);
              }
            }
          }
        });
  }

  @Test
  void stopsNamingStatementsWhenAPoolerReplacesTheDirectConnection() throws Exception {
    try (HikariDataSource pool = openOwnPool(postgres.getUrl());
        JdbcCheckpointStore store = new JdbcCheckpointStore(pool)) {
      assertThat(saveAndCountNames(store, pool, "direct")).isPositive();

      // A direct connection that the pool is still opening would escape the eviction.
      waitUntil(
          () -> pool.getHikariPoolMXBean().getTotalConnections() == pool.getMaximumPoolSize());
      DataSource source = pool.getDataSource();
      source.getClass().getMethod("setUrl", String.class).invoke(source, pooler.getUrl());
      pool.getHikariPoolMXBean().softEvictConnections();

      assertThat(saveAndCountNames(store, pool, "pooled")).isZero();
    }
  }

  private static int saveAndCountNames(JdbcCheckpointStore store, DataSource pool, String name)
      throws SQLException {
    for (int value = 1; value <= 20; value++) {
      assertThat(save(store, name, value)).isTrue();
    }
    try (Connection connection = pool.getConnection();
        ResultSet rows =
            connection
                .createStatement()
                .executeQuery("SELECT count(*) FROM pg_prepared_statements")) {
      rows.next();
      return rows.getInt(1);
    }
  }

  /** The pool's own backoff would make one attempt after 5.1 s, and the next after 10.1 s. */
  @Test
  void triesToConnectEveryTwoSecondsThroughALongOutage() throws Exception {
    try (ServerSocket server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
        JdbcCheckpointStore store =
            JdbcCheckpointStore.open(
                "jdbc:postgresql://127.0.0.1:" + server.getLocalPort() + "/test")) {
      executor.submit(
          () -> {
            while (!server.isClosed()) {
              catchThrowableOfType(SQLException.class, () -> save(store, "a", 1));
            }
          });
      server.accept().close();
      long startNanos = System.nanoTime();
      for (long lastNanos = startNanos;
          lastNanos - startNanos < 8_000_000_000L;
          lastNanos = System.nanoTime()) {
        server.accept().close();
        assertThat(System.nanoTime() - lastNanos).isLessThan(3_500_000_000L);
      }
    }
  }

  @Test
  void createsItsTablesOnManyNodesAtOnceWithoutAFailure() throws Exception {
    CyclicBarrier barrier = new CyclicBarrier(8);
    for (int round = 0; round < 5; round++) {
      postgres.execute("CREATE SCHEMA s" + round);
      String url = postgres.getUrl() + "&currentSchema=s" + round;
      runClients(
          barrier.getParties(),
          client -> {
            try (JdbcCheckpointStore store = JdbcCheckpointStore.open(url)) {
              barrier.await();
              assertThat(store.save(createWrites(8, 1).get(client))).isTrue();
            }
          });
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void confirmsNothingAndLeavesNoServerProcessWaitingWithoutTheStandby(boolean usesPooler)
      throws Exception {
    postgres.execute("ALTER ROLE kinetra SET client_min_messages = error");
    try (HikariDataSource pool = openOwnPool(pooler.getUrl());
        JdbcCheckpointStore store =
            usesPooler
                ? new JdbcCheckpointStore(pool)
                : JdbcCheckpointStore.open(postgres.getUrl())) {
      saveUntilNamed(store);
      postgres.execute(
          "ALTER SYSTEM SET synchronous_standby_names = 'absent'",
          "SELECT pg_reload_conf()",
          "CHECKPOINT",
          "CHECKPOINT");

      Future<Boolean> cancelled = executor.submit(() -> save(store, "a", 2));
      waitUntil(
          () -> postgres.queryNumber("SELECT count(pg_cancel_backend(pid))" + WAITING_SQL) > 0);
      assertThatThrownBy(cancelled::get).hasMessageContaining("no synchronous standby");
      assertThatThrownBy(() -> store.load(new Writer("test", "a", 2)))
          .hasMessageContaining("no synchronous standby");

      assertThat(postgres.queryNumber("SELECT count(*)" + WAITING_SQL)).isZero();
      assertThat(store.getHighestToken()).isEqualTo(2);
      assertThat(getMetrics(store)).containsEntry("kinetra_store_up", 0.0);
      postgres.execute("ALTER SYSTEM RESET synchronous_standby_names", "SELECT pg_reload_conf()");
      assertThat(save(store, "b", 1)).isTrue();
      assertThat(getMetrics(store)).containsEntry("kinetra_store_up", 1.0);
    }
  }

  @Test
  void failsOnlyTheRowsThatAnotherClientHasLocked() throws Exception {
    try (JdbcCheckpointStore store = JdbcCheckpointStore.open(pooler.getUrl())) {
      store.saveAll(createWrites(300, 1));
      try (Connection other =
          beginTransaction(
              "SELECT * FROM kinetra_checkpoint_v1 WHERE name = 'n7' FOR UPDATE;"
                  + "SELECT * FROM kinetra_wake_up_v1 WHERE name = 'n200' FOR SHARE;"
                  + "INSERT INTO kinetra_checkpoint_v1 VALUES ('test', 'n300', 0, 0, NULL)")) {
        List<?> results =
            catchThrowableOfType(
                    PartialBatchException.class, () -> store.saveAll(createWrites(301, 2)))
                .getResults();

        assertThat(
                IntStream.range(0, 301).filter(index -> !Boolean.TRUE.equals(results.get(index))))
            .containsExactly(7, 200, 300);
        assertThat(
                postgres.queryNumber(
                    "SELECT count(*) FROM kinetra_checkpoint_v1 WHERE sequence = 2"))
            .isEqualTo(298);
        assertThatThrownBy(() -> store.load(new Writer("test", "n7", 2)))
            .hasMessageContaining("locks this actor's row");
        assertThat(postgres.queryNumber("SELECT count(*)" + WAITING_SQL)).isZero();
        assertThat(getMetrics(store))
            .containsEntry("kinetra_store_up", 1.0)
            .containsEntry("kinetra_store_locked_rows_total", 4.0);
        other.rollback();
      }
      assertThat(store.saveAll(createWrites(301, 3))).containsOnly(true);
    }
  }

  @Test
  void wakesALockedRowInTheFirstPollOfItsHost() throws Exception {
    try (JdbcCheckpointStore store = JdbcCheckpointStore.open(postgres.getUrl())) {
      WakeUp wakeUp = new WakeUp(WakeUp.NEVER, 300_000, "host");
      for (String name : List.of("free", "locked")) {
        store.save(new Write(new Writer("test", name, 1), 1, new byte[1], wakeUp));
      }
      try (Connection unused =
          beginTransaction("SELECT * FROM kinetra_wake_up_v1 WHERE name = 'locked' FOR UPDATE")) {
        assertThat(store.takeWakeUps(new Poll("test", 1_000, "host", true, List.of())))
            .containsExactlyInAnyOrder("free", "locked");
      }
    }
  }

  /** The paused WAL writer stands for a crash within its delay. */
  @Test
  void keepsTheWakeUpsOfTheFirstPollOfAHostThroughACrash() throws Exception {
    try (JdbcCheckpointStore store = JdbcCheckpointStore.open(postgres.getUrl())) {
      WakeUp wakeUp = new WakeUp(WakeUp.NEVER, 300_000, "host");
      store.save(new Write(new Writer("test", "a", 1), 1, new byte[1], wakeUp));
      long pid =
          postgres.queryNumber("SELECT pid FROM pg_stat_activity WHERE backend_type = 'walwriter'");
      JvmLauncher.sendSignal(pid, "STOP");
      try {
        assertThat(store.takeWakeUps(new Poll("test", 1_000, "host", true, List.of())))
            .containsExactly("a");
      } finally {
        postgres.crash();
      }
    }
    postgres.start();

    assertThat(postgres.queryNumber("SELECT wake_millis FROM kinetra_wake_up_v1"))
        .isLessThan(300_000);
  }

  @Test
  void leavesNoServerProcessWaitingForALockedTable() throws Exception {
    try (JdbcCheckpointStore store = JdbcCheckpointStore.open(postgres.getUrl())) {
      saveUntilNamed(store);
      try (Connection unused = beginTransaction("LOCK kinetra_checkpoint_v1")) {
        assertThatThrownBy(() -> save(store, "a", 2))
            .cause()
            .hasMessageContaining("statement timeout");
        long endMicros = postgres.queryNumber("SELECT " + toMicros("now()"));

        // The store's periodic probe may have begun a wait of its own, which must end likewise.
        String earliestSql =
            "SELECT " + toMicros("coalesce(min(query_start), now())") + WAITING_SQL;
        waitUntil(() -> postgres.queryNumber(earliestSql) > endMicros);
      }
    }
  }

  private static String toMicros(String timeSql) {
    return "(extract(epoch FROM " + timeSql + ") * 1000000)::bigint";
  }

  @Test
  void leavesAutoCommitOffInAPoolThatDoesNotResetIt() throws Exception {
    try (Connection connection = beginTransaction("SELECT 1")) {
      connection.commit();
      Connection unclosable =
          createProxy(
              Connection.class,
              (proxy, method, arguments) ->
                  method.getName().equals("close") ? null : method.invoke(connection, arguments));
      DataSource pool = createProxy(DataSource.class, (proxy, method, arguments) -> unclosable);
      try (JdbcCheckpointStore store = new JdbcCheckpointStore(pool)) {
        assertThat(save(store, "a", 1)).isTrue();
      }

      assertThat(connection.getAutoCommit()).isFalse();
    }
  }

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(
        Proxy.newProxyInstance(
            PostgresStoreTest.class.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
