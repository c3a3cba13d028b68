package io.kinetra.store;

import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.FencedStore;
import io.kinetra.api.PartialBatchException;
import io.kinetra.api.Service;
import io.kinetra.core.actor.StateScan;
import io.kinetra.core.codec.DiscardDecision;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/**
 * Checkpoints in SQLite or PostgreSQL. The database is first contacted by the first operation, so a
 * node starts while it is down. Failures appear in the node's log, metrics and readiness.
 */
public final class JdbcCheckpointStore implements CheckpointStore, StateScan, AutoCloseable {
  /** The environment variable from which {@link #openDefault} takes the JDBC URL. */
  public static final String URL_VARIABLE = "KINETRA_STORE_URL";

  private final Database database;
  private final @Nullable DefaultStore defaultStore;
  private final BatchRunner batches;
  private final List<Service> services;
  private final Map<String, Long> pollMillisByKind = new ConcurrentHashMap<>();

  /** Uses the caller's pool, which stays open when this store is closed. */
  public JdbcCheckpointStore(DataSource dataSource) {
    this(
        new Database(
            mayCreate -> dataSource,
            /* url= */ null,
            /* ownsPool= */ false,
            /* opensBeforeJoin= */ true),
        null);
  }

  private JdbcCheckpointStore(Database database, @Nullable DefaultStore defaultStore) {
    this.defaultStore = defaultStore;
    this.database = database;
    batches = new BatchRunner(database);
    services = defaultStore == null ? List.of(database) : List.of(database, defaultStore);
  }

  /**
   * Opens the database that {@link #URL_VARIABLE} names. Without it, a cluster on loopback shares
   * the file {@code kinetra-checkpoints.db} beside its data directories, and any other node refuses
   * to start.
   */
  public static JdbcCheckpointStore openDefault() {
    String url = System.getenv(URL_VARIABLE);
    if (url != null && !url.isBlank()) {
      return open(url.strip());
    }
    DefaultStore defaultStore = new DefaultStore();
    return new JdbcCheckpointStore(
        new Database(
            defaultStore::open,
            /* url= */ null,
            /* ownsPool= */ true,
            /* opensBeforeJoin= */ false),
        defaultStore);
  }

  /** Opens an SQLite file, which the nodes of one machine can share. A new one has mode 0600. */
  public static JdbcCheckpointStore openEmbedded(Path file) {
    return open(ConnectionPools.toUrl(file));
  }

  /**
   * Opens a {@code jdbc:postgresql:} or {@code jdbc:sqlite:} URL with a small pool.
   *
   * @throws IllegalArgumentException if the URL is malformed; the message does not repeat it
   */
  public static JdbcCheckpointStore open(String url) {
    Database database =
        new Database(
            ConnectionPools.createOpener(url),
            url,
            /* ownsPool= */ true,
            /* opensBeforeJoin= */ true);
    return new JdbcCheckpointStore(database, null);
  }

  /**
   * Returns a URL that names the store of {@code url} from any working directory.
   *
   * @throws NoSuchFileException if {@code mustExist} and {@code url} has a relative path to no file
   */
  public static String toAbsoluteUrl(String url, boolean mustExist) throws NoSuchFileException {
    Path file = ConnectionPools.findSqliteFile(url);
    if (file == null || file.isAbsolute()) {
      return url;
    }
    if (mustExist && !Files.exists(file)) {
      throw new NoSuchFileException(file.toAbsolutePath().toString());
    }
    int parameterIndex = url.indexOf('?');
    return ConnectionPools.toUrl(file) + (parameterIndex < 0 ? "" : url.substring(parameterIndex));
  }

  @Override
  public void register(ApplicationBuilder builder, FencedStore caller) {
    CheckpointStore.super.register(builder, caller);
    services.forEach(builder::addService);
  }

  EpochTable createEpochTable() {
    return new JdbcEpochTable(database);
  }

  @Override
  public Loaded load(Writer writer) throws SQLException {
    return loadAll(List.of(writer)).get(0);
  }

  @Override
  public boolean save(Write write) throws SQLException {
    return saveAll(List.of(write)).get(0);
  }

  @Override
  public List<Loaded> loadAll(List<Writer> writers) throws SQLException {
    List<Write> claims = writers.stream().map(writer -> new Write(writer, 0, null)).toList();
    List<@Nullable Loaded> results = batches.run(claims, SqlDialect::loadAll);
    int ownerCount =
        (int) results.stream().filter(loaded -> loaded != null && loaded.isOwner()).count();
    int lockedCount = Collections.frequency(results, null);
    database.monitor.recordRows(ownerCount, 0, results.size() - ownerCount - lockedCount);
    return requireUnlocked(results);
  }

  @Override
  public List<Boolean> saveAll(List<Write> writes) throws SQLException {
    List<@Nullable Boolean> results = batches.run(writes, SqlDialect::saveAll);
    database.monitor.recordRows(
        0, Collections.frequency(results, true), Collections.frequency(results, false));
    return requireUnlocked(results);
  }

  @Override
  public List<Boolean> transferAll(List<Transfer> transfers) throws SQLException {
    Map<Writer, Long> sourceTokens = new HashMap<>();
    transfers.forEach(transfer -> sourceTokens.put(transfer.writer(), transfer.sourceToken()));
    List<@Nullable Boolean> results =
        batches.run(
            transfers.stream().map(transfer -> new Write(transfer.writer(), 0, null)).toList(),
            (dialect, connection, claims) ->
                dialect.transferAll(
                    connection, claims, claim -> sourceTokens.getOrDefault(claim.writer(), 0L)));
    database.monitor.recordRows(0, 0, Collections.frequency(results, false));
    return requireUnlocked(results);
  }

  @Override
  public void releaseAll(List<Writer> writers) throws SQLException {
    List<Write> claims = writers.stream().map(writer -> new Write(writer, 0, null)).toList();
    database.executeForCluster(
        (dialect, connection) -> {
          dialect.releaseAll(connection, claims);
          return true;
        });
  }

  @Override
  public long getWallMillis(long nodeMillis) throws SQLException {
    return database.executeForCluster(SqlDialect::getWallMillis);
  }

  @Override
  public long getStoreId() throws SQLException {
    return database.getStoreId();
  }

  @Override
  public long getHighestToken() throws SQLException {
    if (defaultStore != null && !defaultStore.hasJoined()) {
      return readHighestTokenBeforeJoin(defaultStore);
    }
    return database.executeWithoutEpoch(SqlDialect::readHighestToken);
  }

  @Override
  public Page scanStates(String kind, String afterName, byte[] schema, DiscardDecision decision)
      throws SQLException {
    return database.executeWithoutEpoch(
        (dialect, connection) ->
            JdbcStateScan.scanPage(connection, kind, afterName, schema, decision));
  }

  @Override
  public OpenNames listOpenNames(String kind, String afterName) throws SQLException {
    return database.executeForCluster(
        (dialect, connection) -> JdbcStateScan.listOpenNames(connection, kind, afterName));
  }

  @Override
  public List<String> listStoredNames(String kind, String prefix, String afterName, int limit)
      throws SQLException {
    List<String> names = new ArrayList<>();
    String lastName = afterName;
    do {
      String pageStart = lastName;
      lastName =
          database
              .executeForCluster(
                  (dialect, connection) ->
                      JdbcStateScan.listStoredNames(connection, kind, prefix, pageStart))
              .addNamesTo(names, limit);
    } while (!lastName.isEmpty());
    return names;
  }

  @Override
  public Optional<Map<String, Object>> describeState(String kind, String name) throws SQLException {
    return database
        .executeForCluster((dialect, connection) -> JdbcStateScan.findState(connection, kind, name))
        .map(StoredState::describe);
  }

  private static long readHighestTokenBeforeJoin(DefaultStore defaultStore) throws SQLException {
    long highestToken = 0;
    try {
      for (Path file : defaultStore.listEarlierFiles()) {
        try (JdbcCheckpointStore store = openEmbedded(file)) {
          highestToken = Math.max(highestToken, store.getHighestToken());
        }
      }
    } catch (IOException cause) {
      throw StoreFailure.classify(cause);
    }
    return highestToken;
  }

  @Override
  public List<String> takeWakeUps(Poll poll) throws SQLException {
    long previousMillis = pollMillisByKind.getOrDefault(poll.kind(), 0L);
    try {
      List<String> names =
          database.executeForCluster(
              (dialect, connection) ->
                  new WakeUpTable(dialect, connection, poll).takeWakeUps(previousMillis));
      pollMillisByKind.put(poll.kind(), poll.nowMillis());
      database.monitor.recordPollResult(null);
      return names;
    } catch (StoreFailure failure) {
      database.monitor.recordPollResult(failure);
      throw failure;
    }
  }

  @Override
  public void close() {
    database.close();
  }

  private <T> List<T> requireUnlocked(List<@Nullable T> results) throws SQLException {
    int lockedCount = Collections.frequency(results, null);
    if (lockedCount == 0) {
      return results;
    }
    // On a busy server, the nodes' own statements hold their locks beyond the lock timeout.
    boolean isForeign = batches.hasForeignLocks();
    StoreFailure failure =
        StoreFailure.classify(
            new SQLException(
                "lockedCount=" + lockedCount,
                isForeign ? StoreFailure.LOCKED_STATE : StoreFailure.BUSY_STATE));
    if (isForeign) {
      database.monitor.recordLockedRows(lockedCount);
    } else {
      database.monitor.recordFailure(failure);
    }
    if (lockedCount == results.size()) {
      throw failure;
    }
    throw new PartialBatchException(results, failure);
  }
}
