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
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToLongFunction;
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

  private static final String INPUT_SQL =
      """
      WITH input AS (
        SELECT * FROM unnest(?::text[], ?::bytea[], ?::bigint[], ?::bigint[], ?::bytea[])
          WITH ORDINALITY AS input (kind, name, fencing_token, sequence, state, number))""";

  /**
   * Makes this transaction wait for the disk and any synchronous standby, whatever the server's
   * default. The lock timeout is set after the tables are locked, so it concerns only rows.
   */
  private static final String DURABLE_ROWS_SQL =
      """
      SELECT kind, name, fencing_token, sequence, state FROM input
      WHERE (SELECT set_config('synchronous_commit',
        CASE current_setting('synchronous_commit') WHEN 'remote_apply' THEN 'remote_apply' ELSE 'on' END,
        true) || set_config('client_min_messages', 'warning', true)
        || set_config('lock_timeout', '200ms', true)) IS NOT NULL
      ORDER BY kind, name""";

  /** Its result has the names that had no row before. */
  private static final String CLAIM_SQL =
      INPUT_SQL
          + ", claimed AS ("
          + INSERT_SQL
          + DURABLE_ROWS_SQL
          + ON_CLAIM_CONFLICT_SQL
          + ") SELECT number FROM input WHERE (SELECT true FROM kinetra_checkpoint_v1"
          + " WHERE kind = input.kind AND name = input.name) IS NULL";

  private static final String RELEASE_SQL =
      INPUT_SQL
          + """
          DELETE FROM kinetra_checkpoint_v1 AS stored USING input, LATERAL (
            SELECT FROM kinetra_checkpoint_v1 WHERE kind = input.kind AND name = input.name
              AND fencing_token = input.fencing_token AND sequence = input.sequence AND state IS NULL
            FOR UPDATE SKIP LOCKED) AS unused
          WHERE stored.kind = input.kind AND stored.name = input.name RETURNING 1""";

  /** The lateral subquery keeps the plan an index lookup, whatever the table's statistics say. */
  private static final String READ_SQL =
      INPUT_SQL
          + """
          SELECT stored.* FROM input, LATERAL (
            SELECT fencing_token, sequence, state FROM kinetra_checkpoint_v1
            WHERE kind = input.kind AND name = input.name LIMIT 1) AS stored
          ORDER BY number""";

  private static final String WRITE_SQL =
      INPUT_SQL
          + ", written AS ("
          + INSERT_SQL
          + DURABLE_ROWS_SQL
          + ON_SAVE_CONFLICT_SQL
          + " RETURNING kind, name)";

  /** The names are joined by hashing, which stays linear whatever the planner expects. */
  private static final String WRITE_WAKE_UPS_SQL =
      ", woken AS ("
          + WakeUpTable.INSERT_SQL
          + """
          SELECT kind, name, (?::bigint[])[number], (?::bigint[])[number], (?::text[])[number] FROM input
          WHERE (?::boolean[])[number] AND ((kind, name) IN (SELECT kind, name FROM written)) IS TRUE"""
          + WakeUpTable.ON_CONFLICT_SQL
          // A host that dies before its first poll must expire too.
          + " RETURNING kind, host), hosts AS (INSERT INTO kinetra_host_v1"
          + " SELECT DISTINCT kind, host, 0 FROM woken WHERE host <> '' AND NOT EXISTS"
          + " (SELECT FROM kinetra_host_v1 WHERE kind = woken.kind AND host = woken.host)"
          + " ON CONFLICT DO NOTHING)";

  private static final String LIST_REJECTED_SQL =
      " SELECT number FROM input WHERE (kind, name) NOT IN (SELECT kind, name FROM written)";

  /** The counter's value is the one negative number in the result. */
  private static final String COUNT_AND_LIST_REJECTED_SQL =
      ", counted AS ("
          + SaveCounters.POSTGRES_UPDATE_SQL
          + ")"
          + LIST_REJECTED_SQL
          + " UNION ALL SELECT -sequence FROM counted";

  private static final String SAVE_SQL = WRITE_SQL + COUNT_AND_LIST_REJECTED_SQL;
  private static final String SAVE_WITH_WAKE_UPS_SQL =
      WRITE_SQL + WRITE_WAKE_UPS_SQL + COUNT_AND_LIST_REJECTED_SQL;
  private static final String TRANSFER_SQL =
      INPUT_SQL
          + ", written AS ("
          + INSERT_SQL
          + DURABLE_ROWS_SQL
          + ON_CLAIM_CONFLICT_SQL
          + " AND (stored.fencing_token = excluded.fencing_token"
          + " OR (stored.kind, stored.name, stored.fencing_token)"
          + " IN (SELECT kind, name, (?::bigint[])[number] FROM input)) RETURNING kind, name)"
          + LIST_REJECTED_SQL;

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

  /** Another user's query is hidden, and so lacks the tag. */
  private static final String HAS_FOREIGN_TRANSACTION_SQL =
      "EXISTS (SELECT FROM pg_prepared_xacts) OR EXISTS (SELECT FROM pg_stat_activity"
          + " WHERE datname = current_database() AND usename IS NOT NULL AND backend_xid IS NOT NULL"
          + " AND (query NOT LIKE '"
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
    Object[] columns = listColumns(claims).toArray();
    BitSet newNumbers = new BitSet();
    execute(connection, SETTINGS_SQL, CLAIM_SQL, row -> row.getInt(1), columns)
        .forEach(newNumbers::set);
    List<Loaded> results =
        query(
            connection,
            READ_SQL,
            row ->
                SqlDialect.readLoaded(
                    row, claims.get(row.getRow() - 1).writer(), newNumbers.get(row.getRow())),
            columns);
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
          numbers.addAll(
              hasWakeUps(writes)
                  ? writeRows(
                      connection,
                      SAVE_WITH_WAKE_UPS_SQL,
                      writes,
                      Stream.concat(listWakeUpColumns(writes), counter))
                  : writeRows(connection, SAVE_SQL, writes, counter));
          return -numbers.stream().filter(number -> number < 0).findAny().orElse(0L);
        };
    // The commit of an empty batch need not be durable.
    if (counters == null || writes.isEmpty()) {
      var unused = update.raiseRow(new byte[0], 0);
    } else {
      counters.raiseIdleRow(update);
    }
    return listResults(writes, numbers);
  }

  @Override
  public List<Boolean> transferAll(
      Connection connection, List<Write> claims, ToLongFunction<Write> sourceTokens)
      throws SQLException {
    Stream<Object> tokenColumn =
        Stream.of((Object) claims.stream().mapToLong(sourceTokens).toArray());
    return listResults(claims, writeRows(connection, TRANSFER_SQL, claims, tokenColumn));
  }

  @Override
  public void releaseAll(Connection connection, List<Write> claims) throws SQLException {
    // Earlier releases did not ask for this privilege.
    if (isTrue(connection, "has_table_privilege('kinetra_checkpoint_v1', 'DELETE')")) {
      keepHighestToken(connection, claims);
      queryNumber(connection, RELEASE_SQL, listColumns(claims).toArray());
    }
  }

  @Override
  public long getWallMillis(Connection connection) throws SQLException {
    return queryNumber(connection, "SELECT " + NOW_SQL);
  }

  @Override
  public BitSet findLockedRows(Connection connection, List<Write> rows) throws SQLException {
    String sql =
        INPUT_SQL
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
    return execute(connection, SETTINGS_SQL, sql, row -> row.getLong(1), columns);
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

  private static Stream<Object> listColumns(List<Write> writes) {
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
