package io.kinetra.store;

import io.kinetra.core.actor.StoreMembership;
import io.kinetra.store.PostgresServerReader.Replication;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The epoch of a {@link JdbcCheckpointStore}, in a row whose {@code sequence} is the epoch's id.
 * Each transaction of an operation begins with a guard that compares that row and the server.
 */
final class JdbcEpochTable implements EpochTable {
  private static final String FROM_ROW_SQL =
      " FROM kinetra_checkpoint_v1 WHERE kind = '" + EpochRow.KIND + "' AND name = ";
  private static final String REPLACE_SQL =
      SqlDialect.INSERT_SQL
          + "VALUES ('"
          + EpochRow.KIND
          + "', ?, 0, ?, ?) ON CONFLICT (kind, name)"
          + " DO UPDATE SET sequence = excluded.sequence, state = excluded.state"
          + " WHERE stored.sequence = ?";

  /** Records that no cluster has used a new store, which an earlier release's may have. */
  static final String INSERT_EMPTY_ROW_SQL =
      SqlDialect.INSERT_SQL
          + "VALUES ('"
          + EpochRow.KIND
          + "', ?, 0, 0, NULL) ON CONFLICT DO NOTHING";

  /** Release 0.3.0 sets this mark too, and refuses a store whose id row has any state. */
  private static final String IS_MARKED_SQL =
      "EXISTS (SELECT 1" + SqlDialect.FROM_ID_ROW_SQL + "AND name = '' AND state = 'rolled back')";

  /**
   * {@code dialect} fails outside the epoch.
   *
   * @param isRechecked whether a promoted standby may serve without an operator. PostgreSQL ends a
   *     commit's wait without a warning when its setting is cleared, so the guard then follows each
   *     operation too
   */
  private record Active(
      SqlDialect dialect, boolean isRechecked, LegacyWriterRows writerRows, String nodeAddress) {}

  private final Database database;
  private volatile @Nullable Active active;
  private @Nullable SaveCounters counters;

  JdbcEpochTable(Database database) {
    this.database = database;
  }

  @SuppressWarnings("ReferenceEquality") // A database has no other identity.
  boolean isTableOf(Database other) {
    return database == other;
  }

  <T> T runOperation(Connection connection, Database.Operation<T> operation) throws SQLException {
    Active current = active;
    if (current == null) {
      throw new EpochEndedException();
    }
    try {
      SqlDialect dialect = current.dialect();
      dialect.checkCondition(connection);
      current.writerRows().renewIfDue(dialect, connection, current.nodeAddress());
      T result = operation.run(dialect, connection);
      if (current.isRechecked()) {
        dialect.queryNumber(connection, "SELECT 1");
      }
      return result;
    } catch (SQLException failure) {
      if (!StoreFailure.isGuardFailure(failure)) {
        throw failure;
      }
      active = current.equals(active) ? null : active;
      throw new EpochEndedException();
    }
  }

  @Override
  public Reading readEpoch(StoreMembership membership) throws SQLException {
    return database.executeWithoutEpoch(
        (dialect, connection) -> {
          if (dialect instanceof PostgresDialect) {
            return readPostgres(PostgresServerReader.open(dialect, connection), membership);
          }
          SqlitePool pool = database.findSqlitePool();
          if (pool != null) {
            pool.registerCluster(membership.clusterId());
          }
          return new Reading(
              database.verifier.getVerifiedId(),
              readRow(dialect, connection),
              pool == null ? StoreServer.UNKNOWN : StoreServer.of(pool.getFileId()));
        });
  }

  private Reading readPostgres(PostgresServerReader reader, StoreMembership membership)
      throws SQLException {
    SqlDialect dialect = reader.dialect();
    Connection connection = reader.connection();
    // Only a view can record that commits no longer wait for a standby.
    Replication replication =
        membership.hasViewEpochs() ? reader.readReplication() : Replication.UNKNOWN;
    StoreServer server = reader.readServer(database.locationHash, replication.standbys());
    EpochRow row = readRow(dialect, connection);
    Loss loss = Loss.NONE;
    if (dialect.queryNumber(connection, "SELECT " + IS_MARKED_SQL + "::int") == 1) {
      loss = Loss.MARKED;
    } else if (row == null
        && LegacyWriterRows.open(reader, server).hasEarlierRows(dialect, connection)) {
      loss = Loss.UNVERIFIED;
    }
    return new Reading(
        database.verifier.getVerifiedId(),
        row,
        server,
        row != null && server.isPromotedFrom(row.server())
            ? reader.readStandbyName()
            : StandbyName.UNKNOWN,
        replication.lacksStandby(),
        loss);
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

  @Override
  public boolean mayBeInUse(@Nullable EpochRow row) throws SQLException, IOException {
    SqlitePool pool = database.findSqlitePool();
    if (pool != null) {
      return row != null && pool.isClusterRegistered(row.clusterId());
    }
    return row != null
        || database.executeWithoutEpoch(
            (dialect, connection) ->
                dialect.queryNumber(
                            connection, "SELECT 1" + FROM_ROW_SQL + dialect.getEmptyNameSql())
                        == 0
                    && CheckpointEpochTable.hasActorClaims(dialect.readHighestToken(connection)));
  }

  @Override
  public boolean markLostSaves(Reading reading) throws SQLException {
    SaveCounters current = counters;
    EpochRow row = reading.row();
    if (current == null || row == null || row.acceptedNumber() != current.acceptedNumber) {
      return false;
    }
    return database.executeWithoutEpoch(
        (unpinned, connection) -> {
          SqlDialect dialect = pinServer(unpinned, reading);
          if (current.areAllStored(dialect, connection)) {
            return false;
          }
          // An operator may have accepted the loss since the reading.
          dialect.executeDurably(
              connection, createIdRowUpdate("'rolled back'", createRowCondition(dialect, row)));
          return true;
        });
  }

  @Override
  public void replaceRow(Reading reading, EpochRow next, StoreMembership membership)
      throws SQLException {
    long expectedId = reading.row() == null ? 0 : reading.row().id();
    database.executeWithoutEpoch(
        (unpinned, connection) -> {
          SqlDialect dialect = pinServer(unpinned, reading);
          dialect.executeDurably(
              connection, REPLACE_SQL, new byte[0], next.id(), next.toBytes(), expectedId);
          if (dialect instanceof PostgresDialect) {
            updateLegacyRows(dialect, connection, reading, membership);
          }
          return true;
        });
  }

  /** Removes an accepted mark, and from wire version 6 on fences the nodes of release 0.3.0. */
  private static void updateLegacyRows(
      SqlDialect dialect, Connection connection, Reading reading, StoreMembership membership)
      throws SQLException {
    boolean isMarked = reading.loss() == Loss.MARKED;
    if (isMarked || membership.hasViewEpochs()) {
      dialect.executeDurably(
          connection,
          createIdRowUpdate(
              membership.hasViewEpochs() ? "'has epochs'" : "NULL",
              isMarked ? "true" : "state IS NULL"));
    }
    if (!membership.hasViewEpochs()) {
      openWriterRows(dialect, connection, reading).deleteEarlierRows(dialect, connection);
    }
  }

  @Override
  public void activate(Reading reading, StoreMembership membership) throws SQLException {
    EpochRow row = Objects.requireNonNull(reading.row());
    active =
        database.executeWithoutEpoch(
            (unpinned, connection) -> {
              SqlDialect dialect =
                  pinServer(unpinned, reading).withCondition(createRowCondition(unpinned, row));
              return dialect instanceof PostgresDialect postgres
                  ? activatePostgres(postgres, unpinned, connection, reading, membership)
                  : new Active(dialect, false, LegacyWriterRows.NONE, membership.address());
            });
  }

  private Active activatePostgres(
      PostgresDialect dialect,
      SqlDialect unpinned,
      Connection connection,
      Reading reading,
      StoreMembership membership)
      throws SQLException {
    EpochRow row = Objects.requireNonNull(reading.row());
    if (counters == null || counters.acceptedNumber != row.acceptedNumber()) {
      counters = new SaveCounters(membership.address(), row.acceptedNumber());
    }
    SqlDialect pinned = pinServer(unpinned, reading);
    counters.insertRows(pinned, connection);
    StoreServer.Standbys standbys = row.server().standbys();
    return new Active(
        dialect
            .withCondition("NOT " + IS_MARKED_SQL)
            .withCondition(PostgresServerReader.createStandbyCondition(standbys))
            .withCounters(counters),
        !standbys.requiredNames().isEmpty(),
        membership.hasViewEpochs()
            ? LegacyWriterRows.NONE
            : openWriterRows(pinned, connection, reading),
        membership.address());
  }

  @Override
  public boolean checkActive() {
    return active != null;
  }

  @Override
  public StoreFailure reportMissingStandby() {
    StoreFailure failure =
        StoreFailure.classify(
            new SQLException(
                "fewer standbys are connected than synchronous_standby_names requires",
                StoreFailure.UNREPLICATED_STATE));
    database.monitor.recordFailure(failure);
    return failure;
  }

  @Override
  public void setRefused(boolean isRefused) {
    database.monitor.setRefused(isRefused);
  }

  private static LegacyWriterRows openWriterRows(
      SqlDialect dialect, Connection connection, Reading reading) throws SQLException {
    StoreServer server = reading.server();
    return LegacyWriterRows.open(
        new PostgresServerReader(dialect, connection, server.instance()), server);
  }

  private static SqlDialect pinServer(SqlDialect dialect, Reading reading) {
    return dialect instanceof PostgresDialect
        ? dialect.withCondition(
            PostgresServerReader.createInstanceCondition(reading.server().instance()))
        : dialect;
  }

  private static String createIdRowUpdate(String stateSql, String conditionSql) {
    return "UPDATE kinetra_checkpoint_v1 SET state = "
        + stateSql
        + " WHERE kind = 'kinetra.store_id' AND "
        + conditionSql;
  }

  private static String createRowCondition(SqlDialect dialect, EpochRow row) {
    return "EXISTS (SELECT 1"
        + FROM_ROW_SQL
        + dialect.getEmptyNameSql()
        + " AND sequence = "
        + row.id()
        + ")";
  }
}
