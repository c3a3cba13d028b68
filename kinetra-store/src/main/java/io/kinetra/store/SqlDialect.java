package io.kinetra.store;

import io.kinetra.core.model.ViewNumbers;
import io.kinetra.store.CheckpointStore.Loaded;
import io.kinetra.store.CheckpointStore.Write;
import io.kinetra.store.CheckpointStore.Writer;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * The statements of one database product. The rows of a batch have distinct names, and loads and
 * saves commit durably before they return.
 *
 * <p>The column {@code sequence} holds the claim id above the write's sequence number, so a table
 * whose users may not alter it needs no migration.
 */
interface SqlDialect {
  /** The suffix is the format version. Names are bytes, because text columns reject U+0000. */
  String CREATE_TABLE_SQL =
      """
      CREATE TABLE IF NOT EXISTS kinetra_checkpoint_v1 (
        kind TEXT NOT NULL, name BYTEA NOT NULL, fencing_token BIGINT NOT NULL,
        sequence BIGINT NOT NULL, state BYTEA, PRIMARY KEY (kind, name))""";

  String CREATE_INDEX_SQL =
      "CREATE INDEX IF NOT EXISTS kinetra_checkpoint_v1_token ON kinetra_checkpoint_v1 (fencing_token)";
  String INSERT_SQL =
      "INSERT INTO kinetra_checkpoint_v1 AS stored (kind, name, fencing_token, sequence, state) ";
  String MAY_CLAIM_SQL =
      " WHERE (stored.fencing_token < excluded.fencing_token"
          + " OR stored.fencing_token = excluded.fencing_token AND (stored.sequence >> "
          + Write.SEQUENCE_BITS
          + ") = (excluded.sequence >> "
          + Write.SEQUENCE_BITS
          + "))";

  /** A repeated claim rewrites the row too, so that its commit waits for the earlier one's. */
  String ON_CLAIM_CONFLICT_SQL =
      " ON CONFLICT (kind, name) DO UPDATE SET fencing_token = excluded.fencing_token,"
          + " sequence = CASE WHEN stored.fencing_token = excluded.fencing_token"
          + " THEN stored.sequence ELSE excluded.sequence END"
          + MAY_CLAIM_SQL;

  String ON_SAVE_CONFLICT_SQL =
      " ON CONFLICT (kind, name) DO UPDATE SET fencing_token = excluded.fencing_token,"
          + " sequence = excluded.sequence, state = excluded.state"
          + MAY_CLAIM_SQL
          + " AND (stored.fencing_token < excluded.fencing_token OR stored.sequence <= excluded.sequence)";

  /** The id is in a row of a kind that no actor has. */
  String FROM_ID_ROW_SQL = " FROM kinetra_checkpoint_v1 WHERE kind = 'kinetra.store_id' ";

  /** Reads the current row of a result. */
  interface RowReader<T> {
    T read(ResultSet row) throws SQLException;
  }

  /** Returns the store's id, or 0 if the database has none or lacks the tables. */
  long readStoreId(Connection connection) throws SQLException;

  /**
   * Returns a dialect that also requires {@code conditionSql}, which has no parameter. Otherwise
   * {@link #checkCondition} or else each statement fails as {@link StoreFailure#isGuardFailure}
   * expects.
   */
  SqlDialect withCondition(String conditionSql);

  /** Returns a dialect whose saves raise {@code counters}, on {@code server}. */
  SqlDialect withCounters(SaveCounters counters, StoreServer server);

  /** Precedes each operation. */
  default void checkCondition(Connection connection) throws SQLException {}

  /** Returns the literal for a name without bytes. */
  String getEmptyNameSql();

  default long readHighestToken(Connection connection) throws SQLException {
    return queryNumber(connection, "SELECT max(fencing_token) FROM kinetra_checkpoint_v1");
  }

  /** Creates the tables that are missing. */
  void prepareTables(Connection connection) throws SQLException;

  /** Claims and reads the rows of {@code claims}, which have no sequence number or state. */
  List<Loaded> loadAll(Connection connection, List<Write> claims) throws SQLException;

  List<Boolean> saveAll(Connection connection, List<Write> writes) throws SQLException;

  /** See {@link CheckpointStore#transferAll}. */
  List<Boolean> transferAll(
      Connection connection, List<Write> claims, ToLongFunction<Write> sourceTokens)
      throws SQLException;

  /** See {@link CheckpointStore#releaseAll}. It need not be durable, and skips locked rows. */
  void releaseAll(Connection connection, List<Write> claims) throws SQLException;

  /** Keeps the highest view of {@code claims} in the id's row, which is so rarely written. */
  default void keepHighestToken(Connection connection, List<Write> claims) throws SQLException {
    long token = claims.stream().mapToLong(claim -> claim.writer().fencingToken()).max().orElse(0);
    queryNumber(
        connection,
        "UPDATE kinetra_checkpoint_v1 SET fencing_token = ?"
            + " WHERE kind = 'kinetra.store_id' AND fencing_token < ? RETURNING 1",
        token,
        ViewNumbers.toLowestToken(
            ViewNumbers.toViewFloor(Math.min(token, ViewNumbers.MAX_TOKEN_FLOOR))));
  }

  long getWallMillis(Connection connection) throws SQLException;

  /** Returns the indexes of the existing {@code rows} that another transaction has locked. */
  BitSet findLockedRows(Connection connection, List<Write> rows) throws SQLException;

  /** Returns whether a transaction that is no running statement of a node may hold locks. */
  default boolean hasForeignTransaction(Connection connection) throws SQLException {
    return true;
  }

  /**
   * Ends the transactions that lost nodes have left open, unless this dialect has done so within
   * {@code interval}.
   */
  default void endAbandonedTransactions(Connection connection, Duration interval) {}

  void executeDurably(Connection connection, String sql, Object... parameters) throws SQLException;

  /** Runs a statement that returns rows. What it changes need not be durable. */
  <T> List<T> query(Connection connection, String sql, RowReader<T> reader, Object... parameters)
      throws SQLException;

  /** Like {@link #query}, but what it changes is durable when it returns. */
  default <T> List<T> queryDurably(
      Connection connection, String sql, RowReader<T> reader, Object... parameters)
      throws SQLException {
    return query(connection, sql, reader, parameters);
  }

  /** Returns the first column of the first row, or 0 if there is none. */
  default long queryNumber(Connection connection, String sql, Object... parameters)
      throws SQLException {
    List<Long> numbers = query(connection, sql, row -> row.getLong(1), parameters);
    return numbers.isEmpty() ? 0 : numbers.get(0);
  }

  /**
   * Returns a condition for the rows that meet {@code condition} and that nobody else has locked.
   */
  String selectUnlockedRows(String table, String condition);

  static PreparedStatement bind(PreparedStatement statement, Object... parameters)
      throws SQLException {
    for (int index = 0; index < parameters.length; index++) {
      statement.setObject(index + 1, parameters[index]);
    }
    return statement;
  }

  static <T> List<T> readRows(ResultSet rows, RowReader<T> reader) throws SQLException {
    try (rows) {
      List<T> results = new ArrayList<>();
      while (rows.next()) {
        results.add(reader.read(rows));
      }
      return results;
    }
  }

  static long getSequenceColumn(Write write) {
    return (long) write.writer().claimId() << Write.SEQUENCE_BITS | write.sequence();
  }

  static byte[] getNameColumn(Write write) {
    return write.writer().name().getBytes(StandardCharsets.UTF_8);
  }

  /** Reads the columns {@code fencing_token}, {@code sequence} and {@code state} of a claim. */
  static Loaded readLoaded(ResultSet row, Writer writer, boolean isNew) throws SQLException {
    long token = row.getLong(1);
    boolean isOwner =
        token == writer.fencingToken()
            && row.getLong(2) >>> Write.SEQUENCE_BITS == writer.claimId();
    return new Loaded(isOwner, isOwner ? row.getBytes(3) : null, token, isOwner && isNew);
  }
}
