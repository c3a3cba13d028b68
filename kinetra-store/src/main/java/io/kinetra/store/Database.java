package io.kinetra.store;

import com.zaxxer.hikari.HikariDataSource;
import io.kinetra.api.NodeEnvironment;
import io.kinetra.api.Service;
import java.security.SecureRandom;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLTransientConnectionException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/**
 * The connections of a {@link JdbcCheckpointStore}. It opens them on first use, reports each result
 * to the monitor, and probes a failing database, so that readiness returns without any traffic.
 */
final class Database implements Service, AutoCloseable {
  private static final long PROBE_INTERVAL_MILLIS = 1_000;
  private static final String INSERT_ID_SQL =
      SqlDialect.INSERT_SQL + "VALUES ('kinetra.store_id', ?, 0, ?, NULL) ON CONFLICT DO NOTHING";
  private static final String READ_ID_SQL =
      "SELECT sequence FROM kinetra_checkpoint_v1 WHERE kind = 'kinetra.store_id'";

  /** Work on one connection. */
  interface Operation<T> {
    T run(SqlDialect dialect, Connection connection) throws SQLException;
  }

  final StoreMonitor monitor = new StoreMonitor();

  private final Callable<DataSource> opener;
  private final boolean ownsPool;
  private final boolean opensBeforeJoin;
  private final AtomicBoolean isProbeScheduled = new AtomicBoolean();
  private final List<NodeEnvironment> nodes = new CopyOnWriteArrayList<>();
  private @Nullable DataSource dataSource;
  private volatile @Nullable SqlDialect dialect;
  private volatile boolean isClosed;
  private volatile long storeId;

  Database(Callable<DataSource> opener, boolean ownsPool, boolean opensBeforeJoin) {
    this.opensBeforeJoin = opensBeforeJoin;
    this.opener = opener;
    this.ownsPool = ownsPool;
  }

  <T> T execute(Operation<T> operation) throws SQLException {
    if (SimulatedStoreScope.isActive()) {
      throw new SQLException(
          "a simulated node cannot use a JdbcCheckpointStore; use an InMemoryCheckpointStore");
    }
    long startNanos = System.nanoTime();
    try (Connection connection = getConnection()) {
      T result = executeOn(connection, operation);
      monitor.recordSuccess(System.nanoTime() - startNanos);
      return result;
    } catch (Exception cause) {
      StoreFailure failure = StoreFailure.classify(cause);
      monitor.recordFailure(failure);
      scheduleProbe();
      throw failure;
    }
  }

  /** Like {@link #execute}, unless the other members of the cluster use another store. */
  <T> T executeForCluster(Operation<T> operation) throws SQLException {
    for (NodeEnvironment node : nodes) {
      long clusterStoreId = node.storeId().getAsLong();
      if (clusterStoreId != 0 && clusterStoreId != getStoreId()) {
        throw StoreFailure.createMismatch();
      }
    }
    return execute(operation);
  }

  /** The first node that finds no id stores a random one, in a row of a kind that no actor has. */
  long getStoreId() throws SQLException {
    if (storeId == 0) {
      long candidate = new SecureRandom().nextLong(1L << 32, Long.MAX_VALUE);
      storeId =
          execute(
              (prepared, connection) -> {
                prepared.executeDurably(connection, INSERT_ID_SQL, new byte[0], candidate);
                return prepared.queryNumber(connection, READ_ID_SQL);
              });
    }
    return storeId;
  }

  @Override
  public void start(NodeEnvironment environment) {
    nodes.add(environment);
  }

  @Override
  public Map<String, String> getSharedValues() {
    try {
      return opensBeforeJoin
          ? Map.of("the id of the checkpoint store", Long.toString(getStoreId()))
          : Map.of();
    } catch (SQLException alreadyRecorded) {
      return Map.of(); // The node compares the id with the view's once the store answers.
    }
  }

  @Override
  public @Nullable String findProblem() {
    return monitor.findProblem();
  }

  @Override
  public void collectMetrics(MetricSink sink) {
    monitor.collectMetrics(sink);
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    if (ownsPool && dataSource instanceof HikariDataSource pool) {
      pool.close();
    }
  }

  private Connection getConnection() throws Exception {
    DataSource source = getDataSource();
    try {
      return source.getConnection();
    } catch (SQLTransientConnectionException timeout) {
      discardIfEmpty(source);
      throw timeout;
    }
  }

  /** Only a new pool restarts HikariCP's backoff, which otherwise grows to 5 s in an outage. */
  private synchronized void discardIfEmpty(DataSource source) {
    if (ownsPool
        && source.equals(dataSource)
        && source instanceof HikariDataSource pool
        && pool.getHikariPoolMXBean().getTotalConnections() == 0) {
      dataSource = null;
      startDaemon(pool::close);
    }
  }

  private synchronized DataSource getDataSource() throws Exception {
    if (isClosed) {
      throw new IllegalStateException("the store is closed");
    }
    dataSource = dataSource == null ? opener.call() : dataSource;
    return dataSource;
  }

  private <T> T executeOn(Connection connection, Operation<T> operation) throws SQLException {
    try {
      connection.setAutoCommit(true);
      SqlDialect prepared = dialect;
      if (prepared == null) {
        boolean isSqlite = connection.getMetaData().getDatabaseProductName().equals("SQLite");
        prepared = isSqlite ? new SqliteDialect() : new PostgresDialect(connection);
        prepared.prepareTables(connection);
        // An empty batch fails as a full one does if the user may not write.
        prepared.saveAll(connection, List.of());
        dialect = prepared;
      }
      return operation.run(prepared, connection);
    } catch (SQLException failure) {
      if (StoreFailure.isFromStandby(failure)) {
        connection.abort(Runnable::run);
      }
      throw failure;
    }
  }

  private void scheduleProbe() {
    if (!isClosed && isProbeScheduled.compareAndSet(false, true)) {
      CompletableFuture.delayedExecutor(
              PROBE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS, Database::startDaemon)
          .execute(this::runProbe);
    }
  }

  private static void startDaemon(Runnable task) {
    Thread thread = new Thread(task, "kinetra-store-recovery");
    thread.setDaemon(true);
    thread.start();
  }

  private void runProbe() {
    boolean hasFailed = false;
    try {
      if (!isClosed) {
        execute((prepared, connection) -> prepared.saveAll(connection, List.of()));
      }
    } catch (SQLException alreadyRecorded) {
      hasFailed = true;
    }
    isProbeScheduled.set(false);
    if (hasFailed) {
      scheduleProbe();
    }
  }
}
