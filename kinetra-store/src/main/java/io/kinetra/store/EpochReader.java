package io.kinetra.store;

import io.kinetra.store.EpochTable.Loss;
import io.kinetra.store.EpochTable.Reading;
import io.kinetra.store.EpochTable.StandbyName;
import io.kinetra.store.PostgresServerReader.Replication;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the epoch's row and the server of a {@link Database}, and sets the mark of a loss. */
final class EpochReader {
  static final String FROM_ROW_SQL =
      " FROM kinetra_checkpoint_v1 WHERE kind = '" + EpochRow.KIND + "' AND name = ";

  private final Database database;

  /** The latest server that no listed one had replaced. */
  private volatile StoreServer checkedServer = StoreServer.UNKNOWN;

  EpochReader(Database database) {
    this.database = database;
  }

  /** Release 0.3.0 sets this mark too, and refuses a store whose id row has any state. */
  static String createMarkCondition(SqlDialect dialect) {
    return "EXISTS (SELECT 1"
        + SqlDialect.FROM_ID_ROW_SQL
        + "AND name = "
        + dialect.getEmptyNameSql()
        + " AND state = 'rolled back')";
  }

  static boolean isMarked(SqlDialect dialect, Connection connection) throws SQLException {
    return dialect.queryNumber(connection, "SELECT 1 WHERE " + createMarkCondition(dialect)) == 1;
  }

  /** Marks the store, unless an operator has accepted it since {@code reading}. */
  static void markStore(SqlDialect dialect, Connection connection, Reading reading)
      throws SQLException {
    dialect.executeDurably(
        connection, createIdRowUpdate("'rolled back'", createRowCondition(dialect, reading.row())));
  }

  static String createIdRowUpdate(String stateSql, String conditionSql) {
    return "UPDATE kinetra_checkpoint_v1 SET state = "
        + stateSql
        + " WHERE kind = 'kinetra.store_id' AND "
        + conditionSql;
  }

  static String createRowCondition(SqlDialect dialect, @Nullable EpochRow row) {
    String existsSql = "EXISTS (SELECT 1" + FROM_ROW_SQL + dialect.getEmptyNameSql();
    return row == null
        ? "NOT " + existsSql + " AND state IS NOT NULL)"
        : existsSql + " AND sequence = " + row.id() + ")";
  }

  /** Returns a dialect that fails on any other server process than that of {@code reading}. */
  static SqlDialect pinServer(SqlDialect dialect, Reading reading) {
    return dialect instanceof PostgresDialect
        ? dialect.withCondition(
            PostgresServerReader.createInstanceCondition(reading.server().instance()))
        : dialect;
  }

  /** Only a view can record that commits no longer wait for a standby, so it takes one to count. */
  Reading readEpoch(SqlDialect dialect, Connection connection, boolean hasViewEpochs)
      throws SQLException {
    if (dialect instanceof PostgresDialect) {
      return readPostgres(PostgresServerReader.open(dialect, connection), hasViewEpochs);
    }
    SqlitePool pool = database.findSqlitePool();
    return new Reading(
        database.verifier.getVerifiedId(),
        readRow(dialect, connection),
        pool == null ? StoreServer.UNKNOWN : StoreServer.of(pool.getFileId()),
        StandbyName.UNKNOWN,
        false,
        isMarked(dialect, connection) ? Loss.MARKED : Loss.NONE);
  }

  private Reading readPostgres(PostgresServerReader reader, boolean hasViewEpochs)
      throws SQLException {
    Replication replication = hasViewEpochs ? reader.readReplication() : Replication.UNKNOWN;
    StoreServer server = reader.readServer(database.locationHash, replication.standbys());
    EpochRow row = readRow(reader.dialect(), reader.connection());
    return new Reading(
        database.verifier.getVerifiedId(),
        row,
        server,
        row != null && server.isPromotedFrom(row.server())
            ? reader.readStandbyName()
            : StandbyName.UNKNOWN,
        replication.lacksStandby(),
        readLoss(reader, server, row));
  }

  private Loss readLoss(PostgresServerReader reader, StoreServer server, @Nullable EpochRow row)
      throws SQLException {
    if (!server.isInstanceOf(checkedServer)
        && !server.isPromotedFrom(checkedServer)
        && database.listedServers.hasSuccessorOf(server)) {
      return Loss.REPLACED;
    }
    checkedServer = server;
    if (isMarked(reader.dialect(), reader.connection())) {
      return Loss.MARKED;
    }
    return row == null
            && LegacyWriterRows.open(reader, server)
                .hasEarlierRows(reader.dialect(), reader.connection())
        ? Loss.UNVERIFIED
        : Loss.NONE;
  }

  private static @Nullable EpochRow readRow(SqlDialect dialect, Connection connection)
      throws SQLException {
    List<byte[]> states =
        dialect.query(
            connection,
            "SELECT state" + FROM_ROW_SQL + dialect.getEmptyNameSql() + " AND state IS NOT NULL",
            row -> row.getBytes(1));
    return states.isEmpty() ? null : EpochRow.fromBytes(states.get(0));
  }
}
