package io.kinetra.store;

import io.kinetra.store.CheckpointStore.Loaded;
import io.kinetra.store.CheckpointStore.WakeUp;
import io.kinetra.store.CheckpointStore.Write;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A batch is one auto-committed statement with a small result, so a node that freezes holds no
 * lock. Rows are locked in the order of their keys, so two batches cannot deadlock.
 */
final class PostgresDialect implements SqlDialect {
  private static final Logger LOGGER = LoggerFactory.getLogger(JdbcCheckpointStore.class);

  private static final String INPUT_SQL =
      """
      WITH input AS (
        SELECT * FROM unnest(?::text[], ?::bytea[], ?::bigint[], ?::bigint[], ?::bytea[])
          WITH ORDINALITY AS input (kind, name, fencing_token, sequence, state, number))""";

  /**
   * Makes this transaction wait for the disk and any synchronous standby, whatever the server's
   * default. A setting of the session would not survive a transaction pooler.
   */
  private static final String DURABLE_ROWS_SQL =
      """
      SELECT kind, name, fencing_token, sequence, state FROM input
      WHERE (SELECT set_config('synchronous_commit',
        CASE current_setting('synchronous_commit') WHEN 'remote_apply' THEN 'remote_apply' ELSE 'on' END,
        true)) IS NOT NULL
      ORDER BY kind, name""";

  private static final String CLAIM_SQL =
      INPUT_SQL + INSERT_SQL + DURABLE_ROWS_SQL + ON_CLAIM_CONFLICT_SQL;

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
          + ")";

  private static final String LIST_REJECTED_SQL =
      " SELECT number FROM input WHERE (kind, name) NOT IN (SELECT kind, name FROM written)";
  private static final String SAVE_SQL = WRITE_SQL + LIST_REJECTED_SQL;
  private static final String SAVE_WITH_WAKE_UPS_SQL =
      WRITE_SQL + WRITE_WAKE_UPS_SQL + LIST_REJECTED_SQL;
  private static final WakeUp UNCHANGED = new WakeUp(0, 0, "");

  @Override
  public void prepareTables(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      try {
        createMissingTables(statement);
      } catch (SQLException concurrentCreation) {
        // PostgreSQL fails all but one of several concurrent creations, despite IF NOT EXISTS.
        createMissingTables(statement);
      }
      if (!isTrue(statement, "current_setting('fsync')::boolean")) {
        LOGGER.warn("The store's server has fsync=off, so a power loss can lose checkpoints");
      }
    }
  }

  @Override
  public List<Loaded> loadAll(Connection connection, List<Write> claims) throws SQLException {
    try (PreparedStatement claim = prepare(connection, CLAIM_SQL, claims);
        PreparedStatement read = prepare(connection, READ_SQL, claims)) {
      claim.executeUpdate();
      List<Loaded> results = new ArrayList<>();
      try (ResultSet rows = read.executeQuery()) {
        while (rows.next()) {
          results.add(SqlDialect.readLoaded(rows, claims.get(results.size()).writer()));
        }
      }
      if (results.size() != claims.size()) {
        throw new SQLException("read " + results.size() + " of " + claims.size() + " claimed rows");
      }
      return results;
    }
  }

  @Override
  public List<Boolean> saveAll(Connection connection, List<Write> writes) throws SQLException {
    Boolean[] results = new Boolean[writes.size()];
    Arrays.fill(results, true);
    boolean hasWakeUps = writes.stream().anyMatch(write -> write.wakeUp() != null);
    try (PreparedStatement statement =
        prepare(connection, hasWakeUps ? SAVE_WITH_WAKE_UPS_SQL : SAVE_SQL, writes)) {
      if (hasWakeUps) {
        bindWakeUps(statement, writes);
      }
      try (ResultSet rejectedRows = statement.executeQuery()) {
        while (rejectedRows.next()) {
          results[rejectedRows.getInt(1) - 1] = false;
        }
      }
    }
    return List.of(results);
  }

  @Override
  public String selectUnlockedRows(String table, String condition) {
    return "ctid = ANY (ARRAY(SELECT ctid FROM "
        + table
        + " WHERE "
        + condition
        + " FOR UPDATE SKIP LOCKED))";
  }

  private static void bindWakeUps(PreparedStatement statement, List<Write> writes)
      throws SQLException {
    List<WakeUp> wakeUps =
        writes.stream()
            .map(write -> Objects.requireNonNullElse(write.wakeUp(), UNCHANGED))
            .toList();
    statement.setObject(6, wakeUps.stream().mapToLong(WakeUp::dueMillis).toArray());
    statement.setObject(7, wakeUps.stream().mapToLong(WakeUp::wakeMillis).toArray());
    statement.setObject(8, wakeUps.stream().map(WakeUp::host).toArray(String[]::new));
    statement.setObject(
        9, writes.stream().map(write -> write.wakeUp() != null).toArray(Boolean[]::new));
  }

  /** {@code IF NOT EXISTS} alone fails for a user without the CREATE privilege. */
  private static void createMissingTables(Statement statement) throws SQLException {
    if (isTrue(statement, "to_regclass('kinetra_checkpoint_v1') IS NULL")) {
      statement.execute(CREATE_TABLE_SQL + ";" + CREATE_INDEX_SQL);
    }
    // Only durable actors need these, and their first poll reports it if they are missing.
    if (isTrue(
        statement,
        "to_regclass('kinetra_wake_up_v1') IS NULL AND has_schema_privilege(current_schema(), 'CREATE')")) {
      statement.execute(String.join(";", WakeUpTable.CREATE_SQL));
    }
  }

  private static boolean isTrue(Statement statement, String condition) throws SQLException {
    try (ResultSet rows = statement.executeQuery("SELECT " + condition)) {
      return rows.next() && rows.getBoolean(1);
    }
  }

  private static PreparedStatement prepare(Connection connection, String sql, List<Write> writes)
      throws SQLException {
    PreparedStatement statement = connection.prepareStatement(sql);
    statement.setObject(
        1, writes.stream().map(write -> write.writer().kind()).toArray(String[]::new));
    statement.setObject(2, writes.stream().map(SqlDialect::getNameColumn).toArray(byte[][]::new));
    statement.setObject(
        3, writes.stream().mapToLong(write -> write.writer().fencingToken()).toArray());
    statement.setObject(4, writes.stream().mapToLong(SqlDialect::getSequenceColumn).toArray());
    statement.setObject(5, writes.stream().map(Write::state).toArray(byte[][]::new));
    return statement;
  }
}
