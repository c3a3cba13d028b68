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
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/**
 * The connections of a {@link JdbcCheckpointStore}. It opens them on first use, reports each result
 * to the monitor, and probes a failing database, so that readiness returns without any traffic. An
 * idle process probes too, which renews its {@link WriterRegistration}.
 */
final class Database implements Service, AutoCloseable {
  private static final String SHARED_ID_NAME = "the id of the checkpoint store";
  private static final long PROBE_INTERVAL_MILLIS = 1_000;

  /** After this long without a result, a marker would only join the operations that wait. */
  private static final long STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final long DEREGISTRATION_TIMEOUT_MILLIS = 2_000;

  /** Work on one connection. */
  interface Operation<T> {
    T run(SqlDialect dialect, Connection connection) throws SQLException;
  }

  final StoreMonitor monitor = new StoreMonitor();

  final StoreVerifier verifier = new StoreVerifier();
  private final ConnectionPools.Opener opener;
  private final boolean ownsPool;
  private final boolean opensBeforeJoin;
  private final AtomicBoolean isProbeScheduled = new AtomicBoolean();

  /** Whether an operation has failed since the latest probe began. */
  private final AtomicBoolean hasFailed = new AtomicBoolean();

  private final AtomicInteger runningCount = new AtomicInteger();
  private final List<NodeEnvironment> nodes = new CopyOnWriteArrayList<>();
  private @Nullable DataSource dataSource;
  private volatile long lastSuccessNanos;
  private volatile boolean isClosed;

  /** A node asks its store for the id at its start, but never a store that another has replaced. */
  private volatile boolean isUsed;

  /** Whether the last of the nodes has stopped, so that no probe may open the database again. */
  private volatile boolean isStopped;

  Database(ConnectionPools.Opener opener, boolean ownsPool, boolean opensBeforeJoin) {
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
    runningCount.incrementAndGet();
    try {
      T result = executeOnPool(operation);
      lastSuccessNanos = System.nanoTime();
      monitor.recordSuccess(lastSuccessNanos - startNanos);
      if (verifier.registration.isActive()) {
        scheduleProbe();
      }
      return result;
    } catch (Exception cause) {
      StoreFailure failure = StoreFailure.classify(cause);
      monitor.recordFailure(failure);
      // The former server is gone and this one has the node's saves, so a rolling restart goes on.
      if (StoreFailure.UNVERIFIED_STATE.equals(failure.getSQLState())
          && verifier.registration.stoppedWriters.hasVerifiedEntry) {
        monitor.recordAnswer();
      }
      hasFailed.set(true);
      scheduleProbe();
      throw failure;
    } finally {
      runningCount.decrementAndGet();
    }
  }

  /** Like {@link #execute}, unless the other members of the cluster use another store. */
  <T> T executeForCluster(Operation<T> operation) throws SQLException {
    isUsed = true;
    updateClusterStoreId();
    return execute(operation);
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
    nodes.add(environment);
    isStopped = false;
    verifier.registration.stoppedWriters.directory = environment.dataDirectory();
  }

  @Override
  public synchronized void stop(NodeEnvironment environment) {
    nodes.remove(environment);
    if (nodes.isEmpty()) {
      isStopped = true;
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
  public synchronized void close() {
    isClosed = true;
    closePool();
  }

  /** If the database is down, the next process of this node removes the row. */
  private boolean tryRemoveRegistration(DataSource source) {
    FutureTask<Boolean> removal =
        new FutureTask<>(
            () -> {
              try (Connection connection = source.getConnection()) {
                return executeOn(
                    connection,
                    (dialect, verified) -> {
                      verifier.registration.removeRow(dialect, verified);
                      verifier.confirmedSaves.marker.removeRows(dialect, verified);
                      return true;
                    });
              }
            });
    startDaemon(removal);
    try {
      return removal.get(DEREGISTRATION_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException e) {
      removal.cancel(true);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    return false;
  }

  private void closePool() {
    WriterRegistration registration = verifier.registration;
    // An outage may have discarded the pool.
    if (registration.isActive() && (dataSource == null || !tryRemoveRegistration(dataSource))) {
      registration.stoppedWriters.addEntry(verifier.confirmedSaves.createEntry(registration.name));
    }
    registration.stoppedWriters.directory = null;
    if (dataSource instanceof SqlitePool pool) {
      pool.checkpointLog();
    }
    if (ownsPool && dataSource instanceof HikariDataSource pool) {
      pool.close();
    }
    dataSource = null;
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
      if (verifier.getExpectedId() == 0) {
        throw missing;
      }
      throw new StoreMismatchException(0, verifier.getExpectedId(), missing);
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

  private synchronized DataSource getDataSource() throws IOException {
    if (isClosed) {
      throw new IllegalStateException("the store is closed");
    }
    dataSource = dataSource == null ? opener.openPool(verifier.getExpectedId() == 0) : dataSource;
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

  private static void startDaemon(Runnable task) {
    Thread thread = new Thread(task, "kinetra-store-recovery");
    thread.setDaemon(true);
    thread.start();
  }

  private void runProbe() {
    boolean isIdle = runningCount.get() == 0 && verifier.registration.isRenewalDue();
    try {
      if (!isClosed && !isStopped && (hasFailed.getAndSet(false) || isIdle)) {
        execute((prepared, connection) -> prepared.saveAll(connection, List.of()));
      }
      writeMarkerIfDue();
    } catch (SQLException alreadyRecorded) {
      hasFailed.set(true);
    }
    isProbeScheduled.set(false);
    if (hasFailed.get() || verifier.registration.isActive()) {
      scheduleProbe();
    }
  }

  private void writeMarkerIfDue() throws SQLException {
    SaveMarker marker = verifier.confirmedSaves.marker;
    long saveCount = verifier.confirmedSaves.getConfirmedCount();
    boolean isStalled =
        runningCount.get() > 0 && System.nanoTime() - lastSuccessNanos > STALL_NANOS;
    if (!isClosed
        && !isStopped
        && !isStalled
        && verifier.registration.isActive()
        && saveCount > marker.confirmedCount) {
      execute(
          (dialect, connection) -> {
            marker.writeCount(dialect, connection, saveCount);
            return true;
          });
    }
  }
}
