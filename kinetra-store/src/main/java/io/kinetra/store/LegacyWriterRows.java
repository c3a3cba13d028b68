package io.kinetra.store;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Locale;

/**
 * The rows by which release 0.3.0 registers the writers of one timeline of PostgreSQL. One of an
 * earlier timeline shows a failover that nobody has verified.
 */
final class LegacyWriterRows {
  private static final String TABLE = "kinetra_host_v1";

  /** The rows that a restored dump brings along name another table, and do not count. */
  private static final String IS_EARLIER_SQL =
      "kind LIKE 'kinetra.writer.%' AND kind COLLATE \"C\" < ?"
          + " AND split_part(kind, '.', 4) = split_part(?, '.', 4)";

  /** Stands for a database in which that release keeps no rows. */
  private static final LegacyWriterRows NONE = new LegacyWriterRows("");

  private final String kind;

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

  boolean hasEarlierRows(SqlDialect dialect, Connection connection) throws SQLException {
    String sql = "SELECT count(*) FROM " + TABLE + " WHERE " + IS_EARLIER_SQL;
    return !kind.isEmpty() && dialect.queryNumber(connection, sql, kind, kind) > 0;
  }
}
