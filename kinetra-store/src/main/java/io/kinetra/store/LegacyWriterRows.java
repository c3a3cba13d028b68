package io.kinetra.store;

import static io.kinetra.store.PostgresDialect.NOW_SQL;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Locale;
import java.util.concurrent.TimeUnit;

/**
 * The rows by which release 0.3.0 registers the writers of one timeline of PostgreSQL. After a
 * failover, its nodes wait while a row of an earlier timeline exists. Until wire version 6 is
 * active, each node keeps such a row, so that they too wait until an operator accepts the server.
 */
final class LegacyWriterRows {
  private static final String TABLE = "kinetra_host_v1";

  /** The rows that a restored dump brings along name another table, and do not count. */
  private static final String IS_EARLIER_SQL =
      "kind LIKE 'kinetra.writer.%' AND kind COLLATE \"C\" < ?"
          + " AND split_part(kind, '.', 4) = split_part(?, '.', 4)";

  private static final long RENEWAL_INTERVAL_MILLIS = 10_000;
  private static final String RENEW_SQL =
      "INSERT INTO "
          + TABLE
          + " VALUES (?, ?, "
          + NOW_SQL
          + " + "
          + 3 * RENEWAL_INTERVAL_MILLIS
          + ") ON CONFLICT (kind, host) DO UPDATE SET expiry_millis = excluded.expiry_millis"
          + " RETURNING 1";

  /** Stands for a database in which that release keeps no rows. */
  static final LegacyWriterRows NONE = new LegacyWriterRows("");

  private final String kind;
  private volatile long nextRenewalNanos = System.nanoTime();

  private LegacyWriterRows(String kind) {
    this.kind = kind;
  }

  static LegacyWriterRows open(PostgresServerReader reader, StoreServer server)
      throws SQLException {
    String missingCountSql =
        "SELECT count(*) FROM unnest('{SELECT,INSERT,UPDATE,DELETE}'::text[]) AS privilege"
            + " WHERE has_table_privilege(to_regclass(?), privilege) IS NOT TRUE";
    SqlDialect dialect = reader.dialect();
    if (server.timeline() == 0
        || dialect.queryNumber(reader.connection(), missingCountSql, TABLE) > 0) {
      return NONE;
    }
    String systemId = reader.readSystemId();
    return new LegacyWriterRows(
        String.format(
            Locale.ROOT,
            "kinetra.writer.%08X.%d%s",
            server.timeline(),
            dialect.queryNumber(reader.connection(), "SELECT " + PostgresServerReader.TABLE_ID_SQL),
            systemId.isEmpty() ? "" : "-" + systemId));
  }

  /** Precedes each operation, so the row outlasts the node's last save. */
  void renewIfDue(SqlDialect dialect, Connection connection, String nodeAddress)
      throws SQLException {
    long nowNanos = System.nanoTime();
    if (!kind.isEmpty() && nowNanos - nextRenewalNanos >= 0) {
      dialect.queryNumber(connection, RENEW_SQL, kind, nodeAddress + " (use kinetra store accept)");
      nextRenewalNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(RENEWAL_INTERVAL_MILLIS);
    }
  }

  boolean hasEarlierRows(SqlDialect dialect, Connection connection) throws SQLException {
    String sql = "SELECT count(*) FROM " + TABLE + " WHERE " + IS_EARLIER_SQL;
    return !kind.isEmpty() && dialect.queryNumber(connection, sql, kind, kind) > 0;
  }

  void deleteEarlierRows(SqlDialect dialect, Connection connection) throws SQLException {
    if (!kind.isEmpty()) {
      dialect.executeDurably(
          connection, "DELETE FROM " + TABLE + " WHERE " + IS_EARLIER_SQL, kind, kind);
    }
  }
}
