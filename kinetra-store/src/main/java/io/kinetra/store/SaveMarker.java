package io.kinetra.store;

import static io.kinetra.store.PostgresDialect.NOW_SQL;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;

/**
 * A row in PostgreSQL with the count of this process's confirmed saves. It is committed after them,
 * so a server that has it has received them, even if an operator has purged their rows since.
 */
final class SaveMarker {
  private static final String KIND_PREFIX = "kinetra.marker.";
  private static final String TABLE = "kinetra_host_v1";

  private static final String COUNT_SQL =
      "SELECT coalesce(max(host::bigint), 0) FROM " + TABLE + " WHERE kind = ";

  /** Only a process that crashes leaves its row to expire. */
  private static final long EXPIRY_MILLIS = TimeUnit.DAYS.toMillis(30);

  /** A marker says nothing about a table that was restored without it. */
  private static final String KIND_SQL = "? || '.' || " + PostgresDialect.TABLE_ID_SQL;

  private final String kind = KIND_PREFIX + UUID.randomUUID();

  /** The count in the latest row that the server has confirmed. */
  volatile long confirmedCount;

  /** The kind of that row, with the id of the table, and when it was written. */
  private volatile String confirmedKind = "";

  private volatile long confirmedMillis;

  /**
   * Inserts a new row, because an update could wait for the lock of a lost connection. The commit
   * waits for the disk, but for no standby.
   */
  void writeCount(SqlDialect dialect, Connection connection, long saveCount) throws SQLException {
    List<String> kinds =
        dialect.query(
            connection,
            "WITH replaced AS (DELETE FROM "
                + TABLE
                + " WHERE "
                + dialect.selectUnlockedRows(TABLE, "kind = " + KIND_SQL + " AND host <> ?")
                + ") INSERT INTO "
                + TABLE
                + " SELECT "
                + KIND_SQL
                + ", ?, "
                + NOW_SQL
                + " + ? WHERE set_config('synchronous_commit', 'local', true) IS NOT NULL"
                + " ON CONFLICT DO NOTHING RETURNING kind",
            row -> row.getString(1),
            kind,
            Long.toString(saveCount),
            kind,
            Long.toString(saveCount),
            EXPIRY_MILLIS);
    kinds.forEach(written -> confirmedKind = written);
    confirmedMillis = System.currentTimeMillis();
    confirmedCount = saveCount;
  }

  /** Returns the count that the server has, or 0. */
  long readCount(SqlDialect dialect, Connection connection) throws SQLException {
    return confirmedCount == 0 || !WriterRegistration.isTableWritable(dialect, connection)
        ? 0
        : dialect.queryNumber(connection, COUNT_SQL + KIND_SQL, kind);
  }

  /** Returns whether the server should have a row: it has the same table, and none has expired. */
  boolean isRowExpected(SqlDialect dialect, Connection connection) throws SQLException {
    return System.currentTimeMillis() - confirmedMillis < EXPIRY_MILLIS / 2
        && WriterRegistration.isTableWritable(dialect, connection)
        && dialect.queryNumber(
                connection, "SELECT (" + KIND_SQL + " = ?)::int", kind, confirmedKind)
            == 1;
  }

  String getConfirmedKind() {
    return confirmedKind;
  }

  /** Returns the count that the server has for a result of {@link #getConfirmedKind}, or 0. */
  static long readCountOf(SqlDialect dialect, Connection connection, String confirmedKind)
      throws SQLException {
    return dialect.queryNumber(connection, COUNT_SQL + "?", confirmedKind);
  }

  /** Removes this process's row, and the expired ones of others. */
  void removeRows(SqlDialect dialect, Connection connection) throws SQLException {
    WriterRegistration.deleteRows(
        dialect,
        connection,
        "kind = "
            + KIND_SQL
            + " OR (kind LIKE '"
            + KIND_PREFIX
            + "%' AND expiry_millis < "
            + NOW_SQL
            + ")",
        kind);
    confirmedCount = 0;
  }
}
