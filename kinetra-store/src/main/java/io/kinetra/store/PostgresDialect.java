package io.kinetra.store;

import io.kinetra.store.CheckpointStore.Loaded;
import io.kinetra.store.CheckpointStore.WakeUp;
import io.kinetra.store.CheckpointStore.Write;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A batch is one auto-committed statement with a small result, so a node that freezes holds no
 * lock, unless the batch's last bytes are missing. Rows are locked in the order of their keys, so
 * two batches cannot deadlock.
 *
 * <p>A named statement belongs to one server process, so behind a transaction pooler its name can
 * denote another client's statement. Names are therefore used only while every transaction runs in
 * the process that its connection logged in to.
 */
final class PostgresDialect implements SqlDialect {
  private static final Logger LOGGER = LoggerFactory.getLogger(JdbcCheckpointStore.class);

  private static final int STATEMENT_TIMEOUT_SECONDS = 8;

  /** No setting of the server ends a commit's wait for a standby; only a cancel request does. */
  private static final int CANCEL_TIMEOUT_SECONDS = STATEMENT_TIMEOUT_SECONDS + 1;

  /** The last resort, because closing a socket does not end the server's process. */
  static final int NETWORK_TIMEOUT_SECONDS = CANCEL_TIMEOUT_SECONDS + 2;

  /** Precedes each statement, in the same round trip and transaction. */
  private static final String SETTINGS_SQL =
      "SELECT set_config('statement_timeout', '"
          + STATEMENT_TIMEOUT_SECONDS
          + "s', true),"
          + " set_config('lock_timeout', '0', true)";

  private static final String ASYNCHRONOUS_SETTINGS_SQL =
      SETTINGS_SQL + ", set_config('synchronous_commit', 'off', true)";

  private static final String DURABLE_SETTINGS_SQL =
      SETTINGS_SQL
          + ", set_config('synchronous_commit', 'on', true),"
          + " set_config('client_min_messages', 'warning', true)";

  /**
   * Planning a batch of a few rows costs more than running it. The one plan must use the indexes,
   * because a table can grow by millions of rows before its next statistics.
   */
  private static final String FIXED_PLAN_SQL =
      ", set_config('plan_cache_mode', 'force_generic_plan', true),"
          + " set_config('enable_seqscan', 'off', true), set_config('jit', 'off', true)";

  /** The server compresses each state over 2 KB, by default with the slower pglz. */
  private static final String MAY_USE_LZ4_SQL =
      "EXISTS (SELECT FROM pg_settings WHERE name = 'default_toast_compression'"
          + " AND source = 'default' AND 'lz4' = ANY (enumvals))";

  /** Begins each statement, so that no other client's transaction is taken for a node's. */
  private static final String STATEMENT_TAG = "/* kinetra-store */";

  /**
   * The server commits at the Sync message that follows a statement, and none of its timeouts runs
   * while it waits for that. Nothing has been confirmed by then, so a rollback is safe.
   */
  private static final String END_ABANDONED_SQL =
      "SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity"
          + " WHERE usename = session_user AND datname = current_database()"
          + " AND backend_xid IS NOT NULL AND wait_event IN ('ClientRead', 'ClientWrite')"
          + " AND query LIKE '"
          + STATEMENT_TAG
          + "%' AND query_start < now() - interval '"
          + STATEMENT_TIMEOUT_SECONDS
          + " seconds'";

  /**
   * Another user's query and times are hidden. A node's transaction waits for its client too, but
   * for less than the lock timeout.
   */
  private static final String HAS_FOREIGN_TRANSACTION_SQL =
      "EXISTS (SELECT FROM pg_prepared_xacts) OR EXISTS (SELECT FROM pg_stat_activity"
          + " WHERE datname = current_database() AND usename IS NOT NULL AND backend_xid IS NOT NULL"
          + " AND coalesce(xact_start < now() - interval '200 ms', true) AND (query NOT LIKE '"
          + STATEMENT_TAG
          + "%' OR wait_event IN ('ClientRead', 'ClientWrite')))";

  private static final WakeUp UNCHANGED = new WakeUp(0, 0, "");

  /** Aborts a transaction in another process than the parameter's, before its second statement. */
  private static final String PID_GUARD_SQL = ", 1 / (pg_backend_pid() = ?)::int";

  /** The guard's division by zero, and a name that exists, is missing or has other parameters. */
  private static final Set<String> POOLER_STATES = Set.of("22012", "42P05", "26000", "08P01");

  static final String NOW_SQL = "(extract(epoch FROM now()) * 1000)::bigint";

  private final PostgresDriver driver;

  /**
   * Empty, or what each transaction requires of its database. Behind a pooler, a connection can
   * lead to another server in each transaction.
   */
  private final String conditionSql;

  private final @Nullable SaveCounters counters;
  private final byte[] timelineTag;

  /** What the dialects of one verification share. */
  private static final class Session {
    String batchSettingsSql = "";
    volatile boolean usesNames;
    volatile long abandonmentCheckNanos = System.nanoTime();
  }

  private final Session session;

  PostgresDialect(Connection connection) throws SQLException {
    driver = new PostgresDriver(connection);
    conditionSql = "";
    counters = null;
    timelineTag = new byte[0];
    session = new Session();
    if (connection.getMetaData().getDatabaseMajorVersion() >= 12) {
      session.batchSettingsSql = FIXED_PLAN_SQL;
    }
    if (isTrue(connection, MAY_USE_LZ4_SQL)) {
      session.batchSettingsSql += ", set_config('default_toast_compression', 'lz4', true)";
    }
    session.usesNames =
        isTrue(connection, "pg_backend_pid() = " + driver.getAnnouncedPid(connection));
  }

  private PostgresDialect(
      PostgresDialect origin,
      String conditionSql,
      @Nullable SaveCounters counters,
      byte[] timelineTag) {
    driver = origin.driver;
    session = origin.session;
    this.conditionSql = conditionSql;
    this.counters = counters;
    this.timelineTag = timelineTag;
  }

  /** A promotion would change a standby's timeline, but not its instance. */
  static void requirePrimary(SqlDialect dialect, Connection connection) throws SQLException {
    if (dialect.queryNumber(connection, "SELECT pg_is_in_recovery()::int") == 1) {
      throw new SQLException("the server is a standby", StoreFailure.READ_ONLY_STATE);
    }
  }

  @Override
  public long readStoreId(Connection connection) throws SQLException {
    if (isTrue(connection, "to_regclass('kinetra_checkpoint_v1') IS NULL")) {
      return 0;
    }
    requirePrimary(this, connection);
    return queryNumber(connection, "SELECT sequence" + FROM_ID_ROW_SQL);
  }

  @Override
  public PostgresDialect withCondition(String furtherSql) {
    return new PostgresDialect(
        this,
        conditionSql.isEmpty() ? furtherSql : conditionSql + " AND " + furtherSql,
        counters,
        timelineTag);
  }

  @Override
  public PostgresDialect withCounters(SaveCounters newCounters, StoreServer server) {
    return new PostgresDialect(
        this, conditionSql, newCounters, SaveCounters.getTimelineTag(server));
  }

  /** Raises a counter as a batch of saves does. */
  void renewCounter(Connection connection) throws SQLException {
    Objects.requireNonNull(counters)
        .raiseIdleRow(
            (name, confirmedValue) -> {
              String sql = SaveCounters.POSTGRES_UPDATE_SQL;
              List<Long> values =
                  execute(
                      connection,
                      DURABLE_SETTINGS_SQL,
                      sql,
                      row -> row.getLong(1),
                      timelineTag,
                      confirmedValue,
                      name);
              return values.isEmpty() ? 0 : values.get(0);
            });
  }

  @Override
  public String getEmptyNameSql() {
    return "''";
  }

  /** {@code IF NOT EXISTS} alone fails for a user without the CREATE privilege. */
  @Override
  public void prepareTables(Connection connection) throws SQLException {
    if (isTrue(connection, "to_regclass('kinetra_checkpoint_v1') IS NULL")) {
      createTables(connection, List.of(CREATE_TABLE_SQL, CREATE_INDEX_SQL));
    }
    // Only durable actors need these, and their first poll reports it if they are missing.
    if (isTrue(
        connection,
        "to_regclass('kinetra_wake_up_v1') IS NULL AND has_schema_privilege(current_schema(), 'CREATE')")) {
      createTables(connection, WakeUpTable.CREATE_SQL);
    }
    if (!isTrue(connection, "current_setting('fsync')::boolean")) {
      LOGGER.warn("The store's server has fsync=off, so a power loss can lose checkpoints");
    }
  }

  @Override
  public List<Loaded> loadAll(Connection connection, List<Write> claims) throws SQLException {
    Loaded[] results = new Loaded[claims.size()];
    execute(
            connection,
            SETTINGS_SQL + session.batchSettingsSql,
            PostgresBatchSql.CLAIM_SQL,
            row -> Map.entry(row.getInt(1) - 1, row.getBoolean(2)),
            listColumns(claims).toArray())
        .forEach(
            entry -> {
              long token = claims.get(entry.getKey()).writer().fencingToken();
              results[entry.getKey()] = new Loaded(true, null, token, entry.getValue());
            });
    int[] unreadIndexes =
        IntStream.range(0, results.length).filter(index -> results[index] == null).toArray();
    if (unreadIndexes.length > 0) {
      Iterator<Loaded> rows =
          readRows(connection, Arrays.stream(unreadIndexes).mapToObj(claims::get).toList())
              .iterator();
      Arrays.stream(unreadIndexes).forEach(index -> results[index] = rows.next());
    }
    return List.of(results);
  }

  private List<Loaded> readRows(Connection connection, List<Write> claims) throws SQLException {
    List<Loaded> results =
        execute(
            connection,
            ASYNCHRONOUS_SETTINGS_SQL + session.batchSettingsSql,
            PostgresBatchSql.READ_SQL,
            row -> SqlDialect.readLoaded(row, claims.get(row.getRow() - 1).writer(), false),
            listColumns(claims).toArray());
    if (results.size() != claims.size()) {
      throw new SQLException("read " + results.size() + " of " + claims.size() + " claimed rows");
    }
    return results;
  }

  @Override
  public List<Boolean> saveAll(Connection connection, List<Write> writes) throws SQLException {
    List<Long> numbers = new ArrayList<>();
    SaveCounters.Update update =
        (counterName, confirmedValue) -> {
          Stream<Object> counter = Stream.of(timelineTag, confirmedValue, counterName);
          if (!hasWakeUps(writes)) {
            numbers.addAll(writeRows(connection, PostgresBatchSql.SAVE_SQL, writes, counter));
          } else if (writes.stream().allMatch(write -> WakeUpTable.NONE.equals(write.wakeUp()))) {
            numbers.addAll(
                writeRows(connection, PostgresBatchSql.SAVE_AND_CLEAR_SQL, writes, counter));
          } else {
            Stream<Object> columns = Stream.concat(listWakeUpColumns(writes), counter);
            numbers.addAll(
                writeRows(connection, PostgresBatchSql.SAVE_WITH_WAKE_UPS_SQL, writes, columns));
          }
          return -numbers.stream().filter(number -> number < 0).findAny().orElse(0L);
        };
    // The commit of an empty batch need not be durable.
    if (counters == null || writes.isEmpty()) {
      var unused = update.raiseRow(new byte[0], 0);
      return listResults(writes, numbers);
    }
    counters.raiseIdleRow(update);
    List<Boolean> results = listResults(writes, numbers);
    counters.recentSaves.addSaves(writes, results);
    return results;
  }

  @Override
  public List<Boolean> transferAll(
      Connection connection, List<Write> claims, ToLongFunction<Write> sourceTokens)
      throws SQLException {
    Stream<Object> tokenColumn =
        Stream.of((Object) claims.stream().mapToLong(sourceTokens).toArray());
    return listResults(
        claims, writeRows(connection, PostgresBatchSql.TRANSFER_SQL, claims, tokenColumn));
  }

  @Override
  public void releaseAll(Connection connection, List<Write> claims) throws SQLException {
    // Earlier releases did not ask for this privilege.
    if (isTrue(connection, "has_table_privilege('kinetra_checkpoint_v1', 'DELETE')")) {
      keepHighestToken(connection, claims);
      queryNumber(connection, PostgresBatchSql.RELEASE_SQL, listColumns(claims).toArray());
    }
  }

  @Override
  public long getWallMillis(Connection connection) throws SQLException {
    return queryNumber(connection, "SELECT " + NOW_SQL);
  }

  @Override
  public BitSet findLockedRows(Connection connection, List<Write> rows) throws SQLException {
    String sql =
        PostgresBatchSql.INPUT_SQL
            + " SELECT number FROM input WHERE "
            + selectLockedInput("kinetra_checkpoint_v1")
            + (hasWakeUps(rows) ? " OR " + selectLockedInput("kinetra_wake_up_v1") : "");
    List<Write> keys = rows.stream().map(row -> new Write(row.writer(), 0, null)).toList();
    BitSet indexes = new BitSet();
    query(connection, sql, row -> row.getInt(1) - 1, listColumns(keys).toArray())
        .forEach(indexes::set);
    return indexes;
  }

  @Override
  public boolean hasForeignTransaction(Connection connection) throws SQLException {
    return isTrue(connection, HAS_FOREIGN_TRANSACTION_SQL);
  }

  @Override
  public void endAbandonedTransactions(Connection connection, Duration interval) {
    if (System.nanoTime() - session.abandonmentCheckNanos < interval.toNanos()) {
      return;
    }
    session.abandonmentCheckNanos = System.nanoTime();
    try {
      long endedCount = queryNumber(connection, END_ABANDONED_SQL);
      if (endedCount > 0) {
        LOGGER.warn("Ended {} transactions that lost nodes had left open in the store", endedCount);
      }
    } catch (SQLException e) {
      LOGGER.warn("Cannot end the store's transactions of lost nodes: {}", e.toString());
    }
  }

  @Override
  public <T> List<T> query(
      Connection connection, String sql, RowReader<T> reader, Object... parameters)
      throws SQLException {
    return execute(connection, ASYNCHRONOUS_SETTINGS_SQL, sql, reader, parameters);
  }

  @Override
  public <T> List<T> queryDurably(
      Connection connection, String sql, RowReader<T> reader, Object... parameters)
      throws SQLException {
    return execute(connection, DURABLE_SETTINGS_SQL, sql, reader, parameters);
  }

  @Override
  public void executeDurably(Connection connection, String sql, Object... parameters)
      throws SQLException {
    var unused = execute(connection, DURABLE_SETTINGS_SQL, sql, row -> true, parameters);
  }

  @Override
  public String selectUnlockedRows(String table, String condition) {
    return "ctid = ANY (ARRAY(SELECT ctid FROM "
        + table
        + " WHERE "
        + condition
        + " FOR UPDATE SKIP LOCKED))";
  }

  private List<Long> writeRows(
      Connection connection, String sql, List<Write> writes, Stream<Object> furtherColumns)
      throws SQLException {
    Object[] columns = Stream.concat(listColumns(writes), furtherColumns).toArray();
    return execute(
        connection, SETTINGS_SQL + session.batchSettingsSql, sql, row -> row.getLong(1), columns);
  }

  private static List<Boolean> listResults(List<Write> writes, List<Long> rejectedNumbers) {
    Boolean[] results = new Boolean[writes.size()];
    Arrays.fill(results, true);
    for (long number : rejectedNumbers) {
      if (number > 0) {
        results[(int) number - 1] = false;
      }
    }
    return List.of(results);
  }

  private <T> List<T> execute(
      Connection connection,
      String settingsSql,
      String sql,
      RowReader<T> reader,
      Object... parameters)
      throws SQLException {
    // An application's own pool may have no timeout, and gets its connection back as it was.
    int poolTimeoutMillis = connection.getNetworkTimeout();
    connection.setNetworkTimeout(
        Runnable::run, Math.max(poolTimeoutMillis, NETWORK_TIMEOUT_SECONDS * 1_000));
    boolean isNamed = session.usesNames;
    // It has no parameter, so that it cannot run under the name of the process id's guard.
    String guardSql =
        conditionSql.isEmpty()
            ? ""
            : "SELECT coalesce((SELECT '1'::text WHERE "
                + conditionSql
                + "), 'another checkpoint store, server or epoch')::int;";
    // The driver keeps a name for each text, so the two modes must not share a text.
    String text =
        settingsSql + (isNamed ? PID_GUARD_SQL : "") + ";" + guardSql + STATEMENT_TAG + sql;
    try (PreparedStatement statement = connection.prepareStatement(text)) {
      if (!isNamed) {
        driver.disableNaming(statement);
      }
      statement.setQueryTimeout(CANCEL_TIMEOUT_SECONDS);
      Stream<Object> guard =
          isNamed ? Stream.of(driver.getAnnouncedPid(connection)) : Stream.empty();
      SqlDialect.bind(statement, Stream.concat(guard, Arrays.stream(parameters)).toArray())
          .execute();
      driver.checkReplicated(statement);
      if (!guardSql.isEmpty()) {
        statement.getMoreResults();
      }
      return statement.getMoreResults()
          ? SqlDialect.readRows(statement.getResultSet(), reader)
          : List.of();
    } catch (SQLException failure) {
      if (!isNamed || !POOLER_STATES.contains(String.valueOf(failure.getSQLState()))) {
        throw failure;
      }
      session.usesNames = false;
      return execute(connection, settingsSql, sql, reader, parameters);
    } finally {
      if (!connection.isClosed()) {
        connection.setNetworkTimeout(Runnable::run, poolTimeoutMillis);
      }
    }
  }

  /**
   * Without the lock, PostgreSQL fails all but one of concurrent creations, despite IF NOT EXISTS.
   */
  private void createTables(Connection connection, List<String> statements) throws SQLException {
    String lockSql = SETTINGS_SQL + ", pg_advisory_xact_lock(hashtext('kinetra_checkpoint_v1'))";
    var unused = execute(connection, lockSql, String.join(";", statements), row -> true);
  }

  private boolean isTrue(Connection connection, String condition) throws SQLException {
    return query(connection, "SELECT " + condition, row -> row.getBoolean(1)).get(0);
  }

  private static String selectLockedInput(String table) {
    String rowSql = "(SELECT true FROM " + table + " WHERE kind = input.kind AND name = input.name";
    return rowSql + ") IS DISTINCT FROM " + rowSql + " FOR NO KEY UPDATE SKIP LOCKED)";
  }

  private static boolean hasWakeUps(List<Write> writes) {
    return writes.stream().anyMatch(write -> write.wakeUp() != null);
  }

  static Stream<Object> listColumns(List<Write> writes) {
    return Stream.of(
        writes.stream().map(write -> write.writer().kind()).toArray(String[]::new),
        writes.stream().map(SqlDialect::getNameColumn).toArray(byte[][]::new),
        writes.stream().mapToLong(write -> write.writer().fencingToken()).toArray(),
        writes.stream().mapToLong(SqlDialect::getSequenceColumn).toArray(),
        writes.stream().map(Write::state).toArray(byte[][]::new));
  }

  private static Stream<Object> listWakeUpColumns(List<Write> writes) {
    List<WakeUp> wakeUps =
        writes.stream()
            .map(write -> Objects.requireNonNullElse(write.wakeUp(), UNCHANGED))
            .toList();
    return Stream.of(
        wakeUps.stream().mapToLong(WakeUp::dueMillis).toArray(),
        wakeUps.stream().mapToLong(WakeUp::wakeMillis).toArray(),
        wakeUps.stream().map(WakeUp::host).toArray(String[]::new),
        writes.stream().map(write -> write.wakeUp() != null).toArray(Boolean[]::new));
  }
}
