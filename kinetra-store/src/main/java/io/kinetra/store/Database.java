package io.kinetra.store;

import com.zaxxer.hikari.HikariDataSource;
import io.kinetra.api.NodeEnvironment;
import io.kinetra.api.Service;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLTransientConnectionException;
import java.util.List;
import java.util.Map;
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
  private static final String SHARED_ID_NAME = "the id of the checkpoint store";
  private static final long PROBE_INTERVAL_MILLIS = 1_000;

  /** Work on one connection. */
  interface Operation<T> {
    T run(SqlDialect dialect, Connection connection) throws SQLException;
  }

  final StoreMonitor monitor = new StoreMonitor();

  final StoreVerifier verifier = new StoreVerifier();

  /** See {@link StoreServer#locationHash}. */
  final long locationHash;

  final ListedServers listedServers;
  private final StandaloneGuard standalone = new StandaloneGuard(this);
  private final ConnectionPools.Opener opener;
  private final boolean ownsPool;
  private final boolean opensBeforeJoin;
  private final AtomicBoolean isProbeScheduled = new AtomicBoolean();

  /** Whether an operation has failed since the latest probe began. */
  private final AtomicBoolean hasFailed = new AtomicBoolean();

  private final List<NodeEnvironment> nodes = new CopyOnWriteArrayList<>();
  private @Nullable DataSource dataSource;

  /** Null until the pool is open, and for an application's pool, whose other users are unknown. */
  private volatile @Nullable ConnectionScheduler scheduler;

  private volatile boolean isClosed;

  /** A node asks its store for the id at its start, but never a store that another has replaced. */
  private volatile boolean isUsed;

  /** Whether the last of the nodes has stopped, so that no probe may open the database again. */
  private volatile boolean isStopped;

  Database(
      ConnectionPools.Opener opener,
      @Nullable String url,
      boolean ownsPool,
      boolean opensBeforeJoin) {
    locationHash = url == null ? 0 : ConnectionPools.hashLocation(url);
    listedServers = url == null ? ListedServers.NONE : ConnectionPools.listServers(url);
    this.opensBeforeJoin = opensBeforeJoin;
    this.opener = opener;
    this.ownsPool = ownsPool;
  }

  private <T> T execute(Operation<T> operation) throws SQLException {
    return execute(/* isBulk= */ false, operation);
  }

  private <T> T execute(boolean isBulk, Operation<T> operation) throws SQLException {
    if (SimulatedStoreScope.isActive()) {
      throw new SQLException(
          "a simulated node cannot use a JdbcCheckpointStore; use an InMemoryCheckpointStore");
    }
    long startNanos = System.nanoTime();
    try {
      T result = executeInTurn(isBulk, operation);
      monitor.recordSuccess(System.nanoTime() - startNanos);
      return result;
    } catch (EpochEndedException ended) {
      throw ended;
    } catch (Exception cause) {
      StoreFailure failure = StoreFailure.classify(cause);
      monitor.recordFailure(failure);
      hasFailed.set(true);
      scheduleProbe();
      throw failure;
    }
  }

  /** Runs {@code operation} on the cluster's store, and in its epoch if a node has started it. */
  <T> T executeForCluster(Operation<T> operation) throws SQLException {
    return executeForCluster(/* isBulk= */ false, operation);
  }

  /** See {@link ConnectionScheduler} for {@code isBulk}. */
  <T> T executeForCluster(boolean isBulk, Operation<T> operation) throws SQLException {
    JdbcEpochTable table = EpochGuard.findTable(this);
    isUsed = true;
    updateClusterStoreId();
    return execute(
        isBulk,
        table == null
            ? (dialect, connection) -> standalone.runOperation(dialect, connection, operation)
            : (dialect, connection) -> table.runOperation(connection, operation));
  }

  /** Runs {@code operation} on any database with the id of the cluster's store. */
  <T> T executeWithoutEpoch(Operation<T> operation) throws SQLException {
    isUsed = true;
    updateClusterStoreId();
    return execute(operation);
  }

  /** Returns the pool if it is open, and this store has opened an SQLite file itself. */
  synchronized @Nullable SqlitePool findSqlitePool() {
    return dataSource instanceof SqlitePool pool ? pool : null;
  }

  /** Returns the id of this database, which is 0 if it is empty and the cluster has a store. */
  long getStoreId() throws SQLException {
    isUsed = true;
    if (!opensBeforeJoin && nodes.stream().allMatch(node -> node.clusterId().getAsLong() == 0)) {
      throw new SQLException("the default store is chosen when a node has joined a cluster");
    }
    updateClusterStoreId();
    try {
      return readVerifiedId();
    } catch (StoreFailure failure) {
      if (failure.getCause() instanceof StoreMismatchException mismatch) {
        return mismatch.actualId;
      }
      throw failure;
    }
  }

  private long readVerifiedId() throws SQLException {
    long storeId = verifier.getVerifiedId();
    return storeId == 0 ? execute((dialect, connection) -> verifier.getVerifiedId()) : storeId;
  }

  private void updateClusterStoreId() {
    for (NodeEnvironment node : nodes) {
      long storeId = node.storeId().getAsLong();
      if (storeId != 0) {
        verifier.setClusterStoreId(storeId);
      }
    }
  }

  @Override
  public synchronized void start(NodeEnvironment environment) {
    if (nodes.isEmpty()) {
      verifier.setFormerClusterStoreId(environment.storeId().getAsLong());
    }
    nodes.add(environment);
    isStopped = false;
  }

  @Override
  public synchronized void stop(NodeEnvironment environment) {
    nodes.remove(environment);
    if (nodes.isEmpty()) {
      isStopped = true;
      verifier.setFormerClusterStoreId(environment.storeId().getAsLong());
      verifier.setClusterStoreId(0);
      closePool();
    }
  }

  @Override
  public Map<String, String> getSharedValues() {
    try {
      return opensBeforeJoin ? Map.of(SHARED_ID_NAME, Long.toString(readVerifiedId())) : Map.of();
    } catch (SQLException alreadyRecorded) {
      // The expected id keeps out a node with another store while this database is down.
      long expectedId = verifier.getExpectedId();
      return expectedId == 0 ? Map.of() : Map.of(SHARED_ID_NAME, Long.toString(expectedId));
    }
  }

  @Override
  public @Nullable String findProblem() {
    return isUsed ? monitor.findProblem() : null;
  }

  @Override
  public void collectMetrics(MetricSink sink) {
    if (isUsed) {
      monitor.collectMetrics(sink);
    }
  }

  @Override
  public void close() {
    try {
      if (standalone.hasRows() && !isClosed) {
        executeOnPool((dialect, connection) -> standalone.deleteRows(connection));
      }
    } catch (IOException | SQLException unavailable) {
      // The rows stay, as after a crash.
    }
    synchronized (this) {
      isClosed = true;
      closePool();
    }
  }

  private void closePool() {
    if (dataSource instanceof SqlitePool pool) {
      pool.checkpointLog();
    }
    if (ownsPool && dataSource instanceof HikariDataSource pool) {
      pool.close();
    }
    dataSource = null;
  }

  private <T> T executeInTurn(boolean isBulk, Operation<T> operation)
      throws IOException, SQLException {
    ConnectionScheduler turns = scheduler;
    if (turns == null) {
      return executeOnPool(operation);
    }
    turns.acquire(isBulk);
    boolean isSuccess = false;
    try {
      T result = executeOnPool(operation);
      isSuccess = true;
      return result;
    } catch (SQLException failure) {
      throw StoreFailure.isTimeout(failure) && turns.isProgressing()
          ? StoreFailure.createBusy(failure)
          : failure;
    } finally {
      turns.release(isBulk, isSuccess);
    }
  }

  private <T> T executeOnPool(Operation<T> operation) throws IOException, SQLException {
    try {
      DataSource source = getDataSource();
      checkFile(source);
      try (Connection connection = getConnection(source)) {
        T result = executeOn(connection, operation);
        checkFile(source);
        return result;
      }
    } catch (NoSuchFileException missing) {
      if (verifier.getExistingId() == 0) {
        throw missing;
      }
      throw new StoreMismatchException(0, verifier.getExistingId(), missing);
    }
  }

  private static void checkFile(DataSource source) throws IOException {
    if (source instanceof SqlitePool pool) {
      pool.checkFile();
    }
  }

  private Connection getConnection(DataSource source) throws SQLException {
    try {
      return source.getConnection();
    } catch (SQLTransientConnectionException timeout) {
      // Without a cause no login has failed, and a slow one may be under way.
      if (timeout.getCause() != null) {
        discardIfEmpty(source);
      }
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

  private synchronized DataSource getDataSource() throws IOException {
    if (isClosed) {
      throw new IllegalStateException("the store is closed");
    }
    dataSource = dataSource == null ? opener.openPool(verifier.getExistingId() == 0) : dataSource;
    if (scheduler == null && ownsPool && dataSource instanceof HikariDataSource pool) {
      scheduler = new ConnectionScheduler(pool);
    }
    return dataSource;
  }

  private <T> T executeOn(Connection connection, Operation<T> operation) throws SQLException {
    boolean wasAutoCommit = connection.getAutoCommit();
    try {
      connection.setAutoCommit(true);
      return verifier.runOperation(connection, operation);
    } catch (SQLException failure) {
      if (StoreFailure.isFromStandby(failure)) {
        connection.abort(Runnable::run);
      }
      throw failure;
    } finally {
      if (!wasAutoCommit) {
        disableAutoCommit(connection);
      }
    }
  }

  /** Not every pool resets the mode, and the application's rollbacks depend on it. */
  private static void disableAutoCommit(Connection connection) {
    try {
      connection.setAutoCommit(false);
    } catch (SQLException closed) {
      // The operation's own result counts, and a closed connection serves nobody else.
    }
  }

  private void scheduleProbe() {
    if (!isClosed && !isStopped && isProbeScheduled.compareAndSet(false, true)) {
      CompletableFuture.delayedExecutor(
              PROBE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS, Database::startDaemon)
          .execute(this::runProbe);
    }
  }

  static void startDaemon(Runnable task) {
    Thread thread = new Thread(task, "kinetra-store-recovery");
    thread.setDaemon(true);
    thread.start();
  }

  private void runProbe() {
    try {
      if (!isClosed && !isStopped && hasFailed.getAndSet(false)) {
        Operation<?> probe = (prepared, connection) -> prepared.saveAll(connection, List.of());
        execute(
            (dialect, connection) ->
                standalone.isRefusing()
                    ? standalone.runOperation(dialect, connection, probe)
                    : probe.run(dialect, connection));
      }
    } catch (SQLException alreadyRecorded) {
      hasFailed.set(true);
    }
    isProbeScheduled.set(false);
    if (hasFailed.get()) {
      scheduleProbe();
    }
  }
}
