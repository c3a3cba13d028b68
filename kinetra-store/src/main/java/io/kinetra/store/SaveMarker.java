package io.kinetra.store;

import static io.kinetra.store.PostgresDialect.NOW_SQL;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.UUID;
import java.util.concurrent.TimeUnit;

/**
 * A row in PostgreSQL with the count of this process's confirmed saves. It is committed after them,
 * so a server that has it has received them, even if an operator has purged their rows since.
 */
final class SaveMarker {
  private static final String KIND_PREFIX = "kinetra.marker.";
  private static final String TABLE = "kinetra_host_v1";

  /** Only a process that crashes leaves its row to expire. */
  private static final long EXPIRY_MILLIS = TimeUnit.DAYS.toMillis(30);

  /** A marker says nothing about a table that was restored without it. */
  private static final String KIND_SQL = "? || '.' || " + PostgresDialect.TABLE_ID_SQL;

  private final String kind = KIND_PREFIX + UUID.randomUUID();

  /** The count in the latest row that the server has confirmed. */
  volatile long confirmedCount;

  /**
   * Inserts a new row, because an update could wait for the lock of a lost connection. The commit
   * waits for the disk, but for no standby.
   */
  void writeCount(SqlDialect dialect, Connection connection, long saveCount) throws SQLException {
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
            + " ON CONFLICT DO NOTHING RETURNING 1",
        row -> true,
        kind,
        Long.toString(saveCount),
        kind,
        Long.toString(saveCount),
        EXPIRY_MILLIS);
    confirmedCount = saveCount;
  }

  /** Returns the count that the server has, or 0. */
  long readCount(SqlDialect dialect, Connection connection) throws SQLException {
    return confirmedCount == 0 || !WriterRegistration.isTableWritable(dialect, connection)
        ? 0
        : dialect.queryNumber(
            connection,
            "SELECT coalesce(max(host::bigint), 0) FROM " + TABLE + " WHERE kind = " + KIND_SQL,
            kind);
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
