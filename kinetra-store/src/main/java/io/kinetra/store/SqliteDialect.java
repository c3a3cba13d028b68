package io.kinetra.store;

import io.kinetra.store.CheckpointStore.Loaded;
import io.kinetra.store.CheckpointStore.Write;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** A batch is one transaction, which holds the file's write lock from its start. */
final class SqliteDialect implements SqlDialect {
  private static final String VALUES_SQL = INSERT_SQL + "VALUES (?, ?, ?, ?, ?)";
  private static final String READ_SQL =
      "SELECT fencing_token, sequence, state FROM kinetra_checkpoint_v1 WHERE kind = ? AND name = ?";

  private static final String RELEASE_SQL =
      "DELETE FROM kinetra_checkpoint_v1"
          + " WHERE kind = ? AND name = ? AND fencing_token = ? AND sequence = ? AND state IS NULL";

  private interface Transaction<T> {
    T run() throws SQLException;
  }

  private final String conditionSql;
  private final @Nullable SaveCounters counters;

  SqliteDialect() {
    this("true", null);
  }

  private SqliteDialect(String conditionSql, @Nullable SaveCounters counters) {
    this.counters = counters;
    this.conditionSql = conditionSql;
  }

  @Override
  public long readStoreId(Connection connection) throws SQLException {
    return hasTable(connection) ? queryNumber(connection, "SELECT sequence" + FROM_ID_ROW_SQL) : 0;
  }

  private boolean hasTable(Connection connection) throws SQLException {
    String countSql = "SELECT count(*) FROM sqlite_master WHERE name = 'kinetra_checkpoint_v1'";
    return queryNumber(connection, countSql) > 0;
  }

  @Override
  public SqlDialect withCondition(String furtherSql) {
    return new SqliteDialect(conditionSql + " AND " + furtherSql, counters);
  }

  @Override
  public SqlDialect withCounters(SaveCounters newCounters, StoreServer server) {
    return new SqliteDialect(conditionSql, newCounters);
  }

  /**
   * A connection stays with its file, so one check covers all statements of an operation. One that
   * overlaps a takeover is still ordered by its claims.
   */
  @Override
  public void checkCondition(Connection connection) throws SQLException {
    if (!hasTable(connection) || queryNumber(connection, "SELECT " + conditionSql) == 0) {
      throw new SQLException("expected " + conditionSql, StoreFailure.GUARD_STATE);
    }
  }

  @Override
  public String getEmptyNameSql() {
    return "x''";
  }

  @Override
  public void prepareTables(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(CREATE_TABLE_SQL);
      statement.execute(CREATE_INDEX_SQL);
      for (String sql : WakeUpTable.CREATE_SQL) {
        statement.execute(sql);
      }
    }
  }

  @Override
  public List<Loaded> loadAll(Connection connection, List<Write> claims) throws SQLException {
    return runTransaction(
        connection,
        () -> {
          List<Loaded> results = new ArrayList<>();
          try (PreparedStatement statement = connection.prepareStatement(READ_SQL)) {
            BitSet newIndexes = new BitSet();
            for (int index = 0; index < claims.size(); index++) {
              try (ResultSet rows = bindKey(statement, claims.get(index)).executeQuery()) {
                newIndexes.set(index, !rows.next());
              }
            }
            upsertRows(connection, ON_CLAIM_CONFLICT_SQL, claims);
            for (Write claim : claims) {
              try (ResultSet rows = bindKey(statement, claim).executeQuery()) {
                rows.next();
                results.add(
                    SqlDialect.readLoaded(rows, claim.writer(), newIndexes.get(results.size())));
              }
            }
          }
          return results;
        });
  }

  @Override
  public List<Boolean> saveAll(Connection connection, List<Write> writes) throws SQLException {
    if (counters == null || writes.isEmpty()) {
      return runTransaction(connection, () -> writeRows(connection, writes));
    }
    List<Boolean> results = new ArrayList<>();
    counters.raiseIdleRow(
        (name, confirmedValue) ->
            runTransaction(
                connection,
                () -> {
                  results.addAll(writeRows(connection, writes));
                  return queryNumber(
                      connection,
                      SaveCounters.SQLITE_UPDATE_SQL,
                      name,
                      getWallMillis(connection),
                      confirmedValue);
                }));
    return results;
  }

  private List<Boolean> writeRows(Connection connection, List<Write> writes) throws SQLException {
    List<Boolean> results = upsertRows(connection, ON_SAVE_CONFLICT_SQL, writes);
    try (PreparedStatement statement =
        connection.prepareStatement(
            WakeUpTable.INSERT_SQL + "VALUES (?, ?, ?, ?, ?)" + WakeUpTable.ON_CONFLICT_SQL)) {
      for (int index = 0; index < writes.size(); index++) {
        CheckpointStore.WakeUp wakeUp = writes.get(index).wakeUp();
        if (wakeUp != null
            && results.get(index)
            && (!wakeUp.equals(WakeUpTable.NONE) || hasWakeUp(connection, writes.get(index)))) {
          bindKey(statement, writes.get(index)).setLong(3, wakeUp.dueMillis());
          statement.setLong(4, wakeUp.wakeMillis());
          statement.setString(5, wakeUp.host());
          statement.executeUpdate();
          addHost(connection, writes.get(index).writer().kind(), wakeUp.host());
        }
      }
    }
    return results;
  }

  @Override
  public List<Boolean> transferAll(
      Connection connection, List<Write> claims, ToLongFunction<Write> sourceTokens)
      throws SQLException {
    return runTransaction(
        connection,
        () -> {
          List<Boolean> results = new ArrayList<>();
          for (Write claim : claims) {
            String condition =
                " AND stored.fencing_token IN (excluded.fencing_token, "
                    + sourceTokens.applyAsLong(claim)
                    + ")";
            results.addAll(
                upsertRows(connection, ON_CLAIM_CONFLICT_SQL + condition, List.of(claim)));
          }
          return results;
        });
  }

  @Override
  public void releaseAll(Connection connection, List<Write> claims) throws SQLException {
    runTransaction(
        connection,
        () -> {
          keepHighestToken(connection, claims);
          try (PreparedStatement statement = connection.prepareStatement(RELEASE_SQL)) {
            for (Write claim : claims) {
              bindKey(statement, claim).setLong(3, claim.writer().fencingToken());
              statement.setLong(4, SqlDialect.getSequenceColumn(claim));
              statement.executeUpdate();
            }
          }
          return true;
        });
  }

  @Override
  public long getWallMillis(Connection connection) {
    return System.currentTimeMillis();
  }

  @Override
  public BitSet findLockedRows(Connection connection, List<Write> rows) {
    return new BitSet();
  }

  @Override
  public <T> List<T> query(
      Connection connection, String sql, RowReader<T> reader, Object... parameters)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      return SqlDialect.readRows(SqlDialect.bind(statement, parameters).executeQuery(), reader);
    }
  }

  @Override
  public void executeDurably(Connection connection, String sql, Object... parameters)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      SqlDialect.bind(statement, parameters).executeUpdate();
    }
  }

  @Override
  public String selectUnlockedRows(String table, String condition) {
    return "rowid IN (SELECT rowid FROM " + table + " WHERE " + condition + ")";
  }

  private boolean hasWakeUp(Connection connection, Write write) throws SQLException {
    String sql =
        "SELECT " + WakeUpTable.IS_SET_SQL + " FROM kinetra_wake_up_v1 WHERE kind = ? AND name = ?";
    return queryNumber(connection, sql, write.writer().kind(), SqlDialect.getNameColumn(write))
        == 1;
  }

  private void addHost(Connection connection, String kind, String host) throws SQLException {
    if (!host.isEmpty()) {
      executeDurably(
          connection, "INSERT OR IGNORE INTO kinetra_host_v1 VALUES (?, ?, 0)", kind, host);
    }
  }

  private static List<Boolean> upsertRows(
      Connection connection, String conflictSql, List<Write> writes) throws SQLException {
    List<Boolean> results = new ArrayList<>();
    try (PreparedStatement statement = connection.prepareStatement(VALUES_SQL + conflictSql)) {
      for (Write write : writes) {
        bindKey(statement, write).setLong(3, write.writer().fencingToken());
        statement.setLong(4, SqlDialect.getSequenceColumn(write));
        statement.setBytes(5, write.state());
        results.add(statement.executeUpdate() > 0);
      }
    }
    return results;
  }

  private static PreparedStatement bindKey(PreparedStatement statement, Write write)
      throws SQLException {
    statement.setString(1, write.writer().kind());
    statement.setBytes(2, SqlDialect.getNameColumn(write));
    return statement;
  }

  private static <T> T runTransaction(Connection connection, Transaction<T> transaction)
      throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute("BEGIN IMMEDIATE");
      try {
        T result = transaction.run();
        statement.execute("COMMIT");
        return result;
      } catch (SQLException | RuntimeException failure) {
        try {
          statement.execute("ROLLBACK");
        } catch (SQLException alreadyRolledBack) {
          failure.addSuppressed(alreadyRolledBack);
        }
        throw failure;
      }
    }
  }
}
