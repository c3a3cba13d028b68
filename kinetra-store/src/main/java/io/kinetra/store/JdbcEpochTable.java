package io.kinetra.store;

import static io.kinetra.store.EpochReader.createIdRowUpdate;
import static io.kinetra.store.EpochReader.pinServer;

import io.kinetra.core.actor.StoreMembership;
import io.kinetra.core.model.StoreEpoch;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The epoch of a {@link JdbcCheckpointStore}, in a row whose {@code sequence} is the epoch's id.
 * Each transaction of an operation begins with a guard that compares that row and the server.
 */
final class JdbcEpochTable implements EpochTable {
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

  /** Half of the interval in which a node calls {@link #renewRecord}. */
  private static final long RENEWAL_IDLE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /**
   * {@code dialect} fails outside the epoch.
   *
   * @param isRechecked whether a promoted standby may serve without an operator. PostgreSQL ends a
   *     commit's wait without a warning when its setting is cleared, so the guard then follows each
   *     operation too
   */
  private record Active(SqlDialect dialect, boolean isRechecked) {}

  private final Database database;
  private final EpochReader reader;
  private volatile @Nullable Active active;
  private volatile @Nullable SaveCounters counters;
  private volatile @Nullable WriterRecord record;

  /** Those of the cores that an earlier process had, and this one lacks. */
  private volatile List<SaveCounters> formerCounters = List.of();

  /** The cluster and the epoch in which this node or its data directory has last served. */
  private volatile long servedClusterId;

  private volatile StoreEpoch servedEpoch = StoreEpoch.NONE;

  JdbcEpochTable(Database database) {
    this.database = database;
    reader = new EpochReader(database);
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
          SqlitePool pool = database.findSqlitePool();
          if (pool != null) {
            pool.registerCluster(membership.clusterId());
          }
          return reader.readEpoch(dialect, connection, membership.hasViewEpochs());
        });
  }

  @Override
  public StoreEpoch restoreRecord(
      Path file, List<Path> formerFiles, Reading reading, StoreMembership membership) {
    if (record == null) {
      WriterRecord opened = new WriterRecord(file);
      record = opened;
      WriterRecord.Entry entry = opened.readEntry();
      formerCounters =
          formerFiles.stream()
              .map(former -> new WriterRecord(former).readEntry())
              .filter(former -> former != null && former.isOf(reading, membership))
              .map(
                  former ->
                      new SaveCounters(
                          former.writerName(),
                          former.acceptedNumber(),
                          former.values(),
                          values -> {}))
              .toList();
      if (entry != null && entry.isOf(reading, membership)) {
        servedClusterId = entry.clusterId();
        servedEpoch = entry.epoch();
        counters = createCounters(entry.writerName(), entry.acceptedNumber(), entry.values());
      }
    }
    return servedEpoch;
  }

  private SaveCounters createCounters(String writerName, long acceptedNumber, long[] values) {
    return new SaveCounters(
        writerName,
        acceptedNumber,
        values,
        newValues -> writeRecord(writerName, acceptedNumber, newValues));
  }

  /** A batch of an earlier epoch can end after an acceptance, which has given up its saves. */
  private void writeRecord(String writerName, long acceptedNumber, long[] values) {
    WriterRecord file = record;
    SaveCounters current = counters;
    if (file != null && current != null && current.acceptedNumber == acceptedNumber) {
      file.writeEntry(
          new WriterRecord.Entry(servedClusterId, servedEpoch, writerName, acceptedNumber, values));
    }
  }

  @Override
  public void syncRecord() {
    WriterRecord file = record;
    if (file != null) {
      file.syncFile();
    }
  }

  @Override
  public boolean isRenewalDue() {
    SaveCounters current = counters;
    return current != null && current.getIdleNanos() >= RENEWAL_IDLE_NANOS;
  }

  /** A write would hold SQLite's lock for the whole file, which a frozen process keeps. */
  @Override
  public boolean renewRecord() throws SQLException {
    SaveCounters current = Objects.requireNonNull(counters);
    return database.executeForCluster(
        (dialect, connection) -> {
          if (dialect instanceof PostgresDialect postgres) {
            postgres.renewCounter(connection);
          } else {
            current.observeWriters(dialect, connection);
          }
          return true;
        });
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
                            connection,
                            "SELECT 1" + EpochReader.FROM_ROW_SQL + dialect.getEmptyNameSql())
                        == 0
                    && CheckpointEpochTable.hasActorClaims(dialect.readHighestToken(connection)));
  }

  @Override
  public boolean markLostSaves(Reading reading) throws SQLException {
    SaveCounters current = counters;
    EpochRow row = reading.row();
    if (current == null
        || (row != null
            && (row.clusterId() != servedClusterId
                || row.acceptedNumber() > current.acceptedNumber))) {
      return false;
    }
    return database.executeWithoutEpoch(
        (unpinned, connection) -> {
          SqlDialect dialect = pinServer(unpinned, reading);
          boolean areAllStored = current.areAllStored(dialect, connection);
          for (SaveCounters former : listFormerCounters(current)) {
            areAllStored &= former.areAllStored(dialect, connection);
          }
          if (!areAllStored) {
            EpochReader.markStore(dialect, connection, reading);
          }
          return !areAllStored;
        });
  }

  /** An acceptance has given up the saves of the others. */
  private List<SaveCounters> listFormerCounters(SaveCounters own) {
    return formerCounters.stream()
        .filter(former -> former.acceptedNumber == own.acceptedNumber)
        .toList();
  }

  @Override
  public @Nullable String findMissingWitnesses(Reading reading, Witnesses required)
      throws SQLException {
    SaveCounters current = counters;
    SaveCounters own =
        current != null
                && current.acceptedNumber == Objects.requireNonNull(reading.row()).acceptedNumber()
            ? current
            : new SaveCounters("", 0, new long[0], values -> {});
    String missing =
        database.executeWithoutEpoch(
            (unpinned, connection) -> {
              SqlDialect dialect = pinServer(unpinned, reading);
              for (SaveCounters former : listFormerCounters(own)) {
                // An older record may name an address that another writer has had since.
                if (former.isRecent(dialect, connection)) {
                  var unusedNames = former.confirmTimeline(dialect, connection, reading.server());
                  unusedNames = former.confirmInstance(dialect, connection, reading.server());
                }
              }
              // Another node's user may lack the privilege that proves the standby's name.
              List<String> names = own.confirmTimeline(dialect, connection, reading.server());
              boolean areAllRequired = required == Witnesses.ALL;
              if (required == Witnesses.LAST) {
                names = own.confirmInstance(dialect, connection, reading.server());
                areAllRequired = !own.hasSeenServerEnd(dialect, connection);
              }
              if (areAllRequired && !names.isEmpty()) {
                return "the nodes " + names;
              }
              return own.isRecent(dialect, connection) ? "" : "a node that has used it last";
            });
    return missing.isEmpty() ? null : missing;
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
          } else if (reading.loss() == Loss.MARKED) {
            dialect.executeDurably(connection, createIdRowUpdate("NULL", "true"));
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
  }

  @Override
  public void activate(Reading reading, StoreMembership membership) throws SQLException {
    EpochRow row = Objects.requireNonNull(reading.row());
    servedClusterId = membership.clusterId();
    servedEpoch = row.toViewEpoch(reading.storeId(), 0);
    SaveCounters own = selectCounters(membership.address(), row.acceptedNumber());
    active =
        database.executeWithoutEpoch(
            (unpinned, connection) -> {
              SqlDialect pinned = pinServer(unpinned, reading).withCounters(own, reading.server());
              SqlDialect dialect =
                  pinned
                      .withCondition(EpochReader.createRowCondition(unpinned, row))
                      .withCondition("NOT " + EpochReader.createMarkCondition(unpinned));
              if (!(pinned instanceof PostgresDialect postgres)) {
                writeRecord(own.writerName, own.acceptedNumber, own.listRecordedValues());
                return new Active(dialect, false);
              }
              own.insertRows(postgres, connection);
              postgres.renewCounter(connection);
              StoreServer.Standbys standbys = row.server().standbys();
              return new Active(
                  dialect.withCondition(PostgresServerReader.createStandbyCondition(standbys)),
                  !standbys.requiredNames().isEmpty());
            });
  }

  /** It raises no counter, since those show that the database lacks saves. */
  @Override
  public EpochTable bypassEpoch(Reading reading) throws SQLException {
    JdbcEpochTable table = new JdbcEpochTable(database);
    table.active =
        database.executeWithoutEpoch(
            (dialect, connection) -> new Active(pinServer(dialect, reading), false));
    return table;
  }

  /** The rows are named after {@code nodeAddress}, so that restarts add none. */
  private SaveCounters selectCounters(String nodeAddress, long acceptedNumber) {
    SaveCounters current = counters;
    if (current == null
        || current.acceptedNumber != acceptedNumber
        || !current.writerName.equals(nodeAddress)) {
      current = createCounters(nodeAddress, acceptedNumber, new long[0]);
      counters = current;
    }
    return current;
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
}
