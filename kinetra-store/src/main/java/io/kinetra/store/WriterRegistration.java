package io.kinetra.store;

import static io.kinetra.store.PostgresDialect.NOW_SQL;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.concurrent.TimeUnit;

/**
 * This process's row among the writers of a PostgreSQL server without a synchronous standby. Only a
 * writer knows its confirmed saves, so after a failover the store is unusable until each writer of
 * the earlier timeline has found them, and has moved its row to the new one.
 *
 * <p>A row is removed after its writer's last save, so a server that has the removal has the saves.
 */
final class WriterRegistration {
  private static final String KIND_PREFIX = "kinetra.writer.";
  private static final String IS_WRITER_SQL = "kind LIKE '" + KIND_PREFIX + "%'";

  /** The rows that a restored dump brings along name another table, and do not count. */
  private static final String IS_EARLIER_SQL =
      IS_WRITER_SQL
          + " AND kind COLLATE \"C\" < ? AND split_part(kind, '.', 4) = split_part(?, '.', 4)";

  private static final String TABLE = "kinetra_host_v1";

  private static final long RENEWAL_INTERVAL_MILLIS = 3_000;
  private static final String EXPIRY_SQL = NOW_SQL + " + " + 10 * RENEWAL_INTERVAL_MILLIS;

  final StoppedWriters stoppedWriters = new StoppedWriters();
  final String name = "pid " + ProcessHandle.current().pid() + " (" + UUID.randomUUID() + ")";

  /** Ends with the verified timeline, or is empty if the database keeps no registrations. */
  private volatile String kind = "";

  private volatile long renewalNanos;

  boolean isActive() {
    return !kind.isEmpty();
  }

  boolean isRenewalDue() {
    return isActive()
        && TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - renewalNanos)
            >= RENEWAL_INTERVAL_MILLIS;
  }

  /**
   * Records that {@code timeline} has this process's saves, and throws unless all other writers
   * have done so. An empty {@code timeline} is unknown.
   */
  void confirmTimeline(SqlDialect dialect, Connection connection, String timeline)
      throws SQLException {
    kind =
        timeline.isEmpty() || !isTableWritable(dialect, connection) ? "" : KIND_PREFIX + timeline;
    if (!isActive()) {
      return;
    }
    deleteRows(dialect, connection, IS_EARLIER_SQL + " AND host = ?", kind, kind, name);
    stoppedWriters.verifyEntries(dialect, connection);
    List<String> names =
        dialect.query(
            connection,
            "SELECT host FROM " + TABLE + " WHERE " + IS_EARLIER_SQL + " LIMIT 3",
            row -> row.getString(1),
            kind,
            kind);
    if (!names.isEmpty()) {
      throw new SQLException(
          "the database failed over without a synchronous standby, and the processes "
              + names
              + " have not yet found their saves on the new server; if they have ended, bring back"
              + " the former server, or accept a possible loss with: DELETE FROM "
              + TABLE
              + " WHERE "
              + IS_WRITER_SQL,
          StoreFailure.UNVERIFIED_STATE);
    }
    renewRow(dialect, connection);
  }

  /** Also removes the rows of the processes that have crashed. */
  void renewRow(SqlDialect dialect, Connection connection) throws SQLException {
    renewalNanos = System.nanoTime();
    if (!isTableWritable(dialect, connection)) {
      return;
    }
    deleteRows(dialect, connection, "kind = ? AND expiry_millis < " + NOW_SQL, kind);
    String settingSql = "SELECT length(current_setting('synchronous_standby_names'))";
    if (dialect.queryNumber(connection, settingSql) > 0) {
      removeRow(dialect, connection);
    } else {
      // The row may be locked by a transaction whose connection was lost.
      String ownRowSql = "kind = ? AND host = ?";
      String sql =
          String.format(
              Locale.ROOT,
              """
              WITH renewed AS (UPDATE %1$s SET expiry_millis = %2$s WHERE %3$s)
              INSERT INTO %1$s SELECT ?, ?, %2$s WHERE NOT EXISTS (SELECT FROM %1$s WHERE %4$s)
              ON CONFLICT DO NOTHING RETURNING 1""",
              TABLE,
              EXPIRY_SQL,
              dialect.selectUnlockedRows(TABLE, ownRowSql),
              ownRowSql);
      dialect.queryNumber(connection, sql, kind, name, kind, name, kind, name);
    }
  }

  void removeRow(SqlDialect dialect, Connection connection) throws SQLException {
    deleteRows(dialect, connection, "kind = ? AND host = ?", kind, name);
  }

  static void removeRowsOf(SqlDialect dialect, Connection connection, String name)
      throws SQLException {
    deleteRows(dialect, connection, IS_WRITER_SQL + " AND host = ?", name);
  }

  /** Removes all rows before {@code timeline}, once a loss is known and they could add nothing. */
  static void removeEarlierRows(SqlDialect dialect, Connection connection, String timeline)
      throws SQLException {
    if (!timeline.isEmpty() && isTableWritable(dialect, connection)) {
      String currentKind = KIND_PREFIX + timeline;
      deleteRows(dialect, connection, IS_EARLIER_SQL, currentKind, currentKind);
    }
  }

  /** An application without durable actors need not have the table. */
  static boolean isTableWritable(SqlDialect dialect, Connection connection) throws SQLException {
    String sql =
        "SELECT count(*) FROM unnest('{SELECT,INSERT,UPDATE,DELETE}'::text[]) AS privilege"
            + " WHERE has_table_privilege(to_regclass(?), privilege) IS NOT TRUE";
    return dialect.queryNumber(connection, sql, TABLE) == 0;
  }

  static void deleteRows(
      SqlDialect dialect, Connection connection, String condition, Object... parameters)
      throws SQLException {
    String rowsSql = dialect.selectUnlockedRows(TABLE, condition);
    dialect.queryNumber(
        connection, "DELETE FROM " + TABLE + " WHERE " + rowsSql + " RETURNING 1", parameters);
  }
}
