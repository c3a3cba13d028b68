package io.kinetra.store;

import com.dynatrace.hash4j.hashing.Hashing;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Finds a database that has gone back in time, as after the restore of a disk snapshot. Each batch
 * of saves raises one of its writer's rows, which no other running batch has, to at least the
 * server's time in milliseconds. So a database has all of the writer's saves exactly if no row is
 * behind. A row's state names the timeline on which its writer has last found that.
 */
final class SaveCounters {
  /** The sum of the concurrency limits of the four effects that save, and one for renewals. */
  static final int ROW_COUNT = 4 * CheckpointStore.SAVE.maxConcurrency() + 1;

  private static final String FROM_COUNTERS_SQL =
      " FROM kinetra_checkpoint_v1 WHERE kind = 'kinetra.counter'";
  private static final String IS_COUNTER_SQL = "kind = 'kinetra.counter' AND name = ";

  /** A lost connection may still lock the row, and must not stop the saves. */
  static final String POSTGRES_UPDATE_SQL =
      "UPDATE kinetra_checkpoint_v1 SET state = ?::bytea, sequence = CASE WHEN sequence < ?::bigint"
          + " THEN 1 ELSE greatest(sequence + 1, "
          + PostgresDialect.NOW_SQL
          + ") END WHERE "
          + IS_COUNTER_SQL
          + "(SELECT name FROM kinetra_checkpoint_v1 WHERE "
          + IS_COUNTER_SQL
          + "?::bytea FOR UPDATE SKIP LOCKED) RETURNING sequence";

  static final String SQLITE_UPDATE_SQL =
      SqlDialect.INSERT_SQL
          + "VALUES ('kinetra.counter', ?, 0, ?, NULL) ON CONFLICT (kind, name) DO UPDATE"
          + " SET sequence = CASE WHEN stored.sequence < ? THEN 1"
          + " ELSE max(stored.sequence + 1, excluded.sequence) END RETURNING sequence";

  private static final String POSTGRES_INSERT_SQL =
      SqlDialect.INSERT_SQL
          + "SELECT 'kinetra.counter', input, 0, 0, NULL FROM unnest(?::bytea[]) AS input"
          + " WHERE NOT EXISTS (SELECT FROM kinetra_checkpoint_v1 WHERE "
          + IS_COUNTER_SQL
          + "input) ON CONFLICT DO NOTHING RETURNING 1";

  /** A writer is recent if it has written this shortly before the database's last write. */
  private static final long RECENCY_MILLIS = 10_000;

  /** Twice the longest interval between the writes of a node that reaches the server. */
  private static final long MAX_WRITE_GAP_MILLIS = 3_000;

  /** A row from before the server's clock was set back must not make all others seem old. */
  private static final String PAST_COUNTERS_SQL =
      FROM_COUNTERS_SQL + " AND sequence <= " + PostgresDialect.NOW_SQL;

  private static final String LAST_VALUE_SQL =
      "(SELECT coalesce(max(sequence), 0)" + PAST_COUNTERS_SQL + ")";

  private static final String RECENT_VALUE_SQL = LAST_VALUE_SQL + " - " + RECENCY_MILLIS;

  /** The server resets its statistics whenever it replays its log, as from any live snapshot. */
  private static final String WAS_SHUT_DOWN_SQL =
      "SELECT 1 FROM pg_stat_archiver WHERE extract(epoch FROM stats_reset) * 1000 < "
          + LAST_VALUE_SQL;

  /**
   * Ends the name of the row whose state is the last server process with all of a writer's saves.
   */
  private static final String INSTANCE_SUFFIX = "/instance";

  private static final String WRITER_NAME_SQL = "split_part(encode(name, 'escape'), '/', 1)";

  /** A statement that raises a row, or sets it to 1 if it is below {@code confirmedValue}. */
  interface Update {
    /** Returns the row's new value once that is durable, or 0 if the row is locked. */
    long raiseRow(byte[] name, long confirmedValue) throws SQLException;
  }

  /** One writer's row. A hash stands for its name, so that a {@link WriterRecord} can hold it. */
  private record Counter(long nameHash, long value) {}

  final String writerName;

  /** The {@link EpochRow#acceptedNumber} under which the saves were made. */
  final long acceptedNumber;

  final RecentSaves recentSaves = new RecentSaves();

  private final Queue<Integer> idleIndexes;
  private final long[] confirmedValues;
  private final Consumer<long[]> listener;

  /** The highest row of any writer that {@link #observeWriters} has read. */
  private volatile Counter observed;

  private volatile long confirmedNanos = System.nanoTime();

  /** False while all values are those of an earlier process. */
  private volatile boolean hasWritten;

  /** {@code listener} gets {@link #listRecordedValues} before a save is confirmed. */
  SaveCounters(String writerName, long acceptedNumber, long[] values, Consumer<long[]> listener) {
    this.writerName = writerName;
    this.acceptedNumber = acceptedNumber;
    this.listener = listener;
    confirmedValues = Arrays.copyOf(values, ROW_COUNT);
    long[] padded = Arrays.copyOf(values, ROW_COUNT + 2);
    observed = new Counter(padded[ROW_COUNT], padded[ROW_COUNT + 1]);
    idleIndexes = new ConcurrentLinkedQueue<>(IntStream.range(0, ROW_COUNT).boxed().toList());
  }

  /** Returns the state of a row whose writer has found its saves on {@code server}. */
  static byte[] getTimelineTag(StoreServer server) {
    return (server.dataId() + "/" + server.timeline()).getBytes(StandardCharsets.UTF_8);
  }

  /** Runs {@code update} on an idle row, or with an empty name if there is none. */
  void raiseIdleRow(Update update) throws SQLException {
    Integer index = idleIndexes.poll();
    if (index == null) {
      var unused = update.raiseRow(new byte[0], 0);
      return;
    }
    try {
      long value = update.raiseRow(getRowName(index), getValues()[index]);
      if (value == 1) {
        throw new SQLException("a counter has gone back", StoreFailure.GUARD_STATE);
      }
      if (value != 0) {
        confirmValue(index, value);
      }
    } finally {
      idleIndexes.add(index);
    }
  }

  long getIdleNanos() {
    return System.nanoTime() - confirmedNanos;
  }

  /** Returns the own values, and then the observed row, which release 0.4.0 ignores. */
  synchronized long[] listRecordedValues() {
    long[] values = Arrays.copyOf(confirmedValues, ROW_COUNT + 2);
    values[ROW_COUNT] = observed.nameHash();
    values[ROW_COUNT + 1] = observed.value();
    return values;
  }

  /** Makes this node a witness of the latest save of any writer, without a write of its own. */
  void observeWriters(SqlDialect dialect, Connection connection) throws SQLException {
    Counter earlier = observed;
    List<Counter> counters = readCounters(dialect, connection);
    if (containsCounter(counters, earlier)) { // Otherwise it stays, as the proof of the loss.
      counters.stream()
          .max(Comparator.comparingLong(Counter::value))
          .ifPresent(this::raiseObserved);
    }
  }

  private synchronized void raiseObserved(Counter counter) {
    if (counter.value() > observed.value()) {
      observed = counter;
      listener.accept(listRecordedValues());
    }
  }

  private static List<Counter> readCounters(SqlDialect dialect, Connection connection)
      throws SQLException {
    return dialect.query(
        connection,
        "SELECT name, sequence" + FROM_COUNTERS_SQL,
        row -> new Counter(Hashing.komihash5_0().hashBytesToLong(row.getBytes(1)), row.getLong(2)));
  }

  private static boolean containsCounter(List<Counter> counters, Counter earlier) {
    return earlier.value() == 0
        || counters.stream()
            .anyMatch(
                counter ->
                    counter.nameHash() == earlier.nameHash() && counter.value() >= earlier.value());
  }

  private synchronized long[] getValues() {
    return confirmedValues.clone();
  }

  boolean areAllStored(SqlDialect dialect, Connection connection) throws SQLException {
    String sql = "SELECT sequence" + FROM_COUNTERS_SQL + " AND name = ?";
    long[] values = getValues();
    for (int index = 0; index < ROW_COUNT; index++) {
      if (values[index] != 0
          && dialect.queryNumber(connection, sql, (Object) getRowName(index)) < values[index]) {
        return false;
      }
    }
    Counter earlier = observed;
    return (earlier.value() == 0 || containsCounter(readCounters(dialect, connection), earlier))
        && !recentSaves.hasOlderRow(dialect, connection);
  }

  void insertRows(PostgresDialect dialect, Connection connection) throws SQLException {
    dialect.queryNumber(connection, POSTGRES_INSERT_SQL, listRowNames());
  }

  void deleteRows(PostgresDialect dialect, Connection connection) throws SQLException {
    dialect.queryNumber(
        connection,
        "DELETE"
            + FROM_COUNTERS_SQL
            + " AND name IN (SELECT name"
            + FROM_COUNTERS_SQL
            + " AND name = ANY (?::bytea[]) FOR UPDATE SKIP LOCKED) RETURNING 1",
        listRowNames());
  }

  /** Returns whether this writer is recent, or nobody has written. */
  boolean isRecent(SqlDialect dialect, Connection connection) throws SQLException {
    return getLastValue() >= dialect.queryNumber(connection, "SELECT " + RECENT_VALUE_SQL);
  }

  private long getLastValue() {
    return Arrays.stream(getValues()).max().orElseThrow();
  }

  /**
   * Returns whether this writer alone can tell the restart of a server from its restore. It has
   * then tried to write until the server ended, or the data is that of a clean shutdown, after
   * which any save would have needed another epoch.
   */
  boolean hasSeenServerEnd(SqlDialect dialect, Connection connection) throws SQLException {
    long lastValue =
        dialect.queryNumber(
            connection,
            "SELECT max(sequence)" + PAST_COUNTERS_SQL + " AND name <> ALL (?::bytea[])",
            listRowNames());
    return (hasWritten && getLastValue() >= lastValue - MAX_WRITE_GAP_MILLIS)
        || dialect.queryNumber(connection, WAS_SHUT_DOWN_SQL) == 1;
  }

  /**
   * Records that this writer has found its saves on the process of {@code server}, and returns the
   * recent writers that have not.
   */
  List<String> confirmInstance(SqlDialect dialect, Connection connection, StoreServer server)
      throws SQLException {
    byte[] tag = server.instance().getBytes(StandardCharsets.UTF_8);
    if (getLastValue() != 0) {
      dialect.queryNumber(
          connection,
          SqlDialect.INSERT_SQL
              + "VALUES ('kinetra.counter', ?, 0, 0, ?) ON CONFLICT (kind, name) DO UPDATE"
              + " SET state = excluded.state WHERE stored.state <> excluded.state RETURNING 1",
          (writerName + INSTANCE_SUFFIX).getBytes(StandardCharsets.UTF_8),
          tag);
    }
    String selectSql = "SELECT " + WRITER_NAME_SQL + FROM_COUNTERS_SQL;
    return dialect.query(
        connection,
        selectSql
            + " AND sequence > 0 AND sequence >= "
            + RECENT_VALUE_SQL
            + " EXCEPT "
            + selectSql
            + " AND state = ? ORDER BY 1 LIMIT 3",
        row -> row.getString(1),
        (Object) tag);
  }

  /**
   * Records that this writer has found its saves on {@code server}, and returns the recent writers
   * of an earlier timeline that have not.
   */
  List<String> confirmTimeline(SqlDialect dialect, Connection connection, StoreServer server)
      throws SQLException {
    byte[] tag = getTimelineTag(server);
    if (getLastValue() != 0) {
      dialect.queryNumber(
          connection,
          "UPDATE kinetra_checkpoint_v1 SET state = ? WHERE state <> ? AND "
              + IS_COUNTER_SQL
              + "ANY (?::bytea[]) RETURNING 1",
          tag,
          tag,
          listRowNames());
    }
    return dialect.query(
        connection,
        "SELECT DISTINCT "
            + WRITER_NAME_SQL
            + FROM_COUNTERS_SQL
            + " AND state <> ? AND split_part(encode(state, 'escape'), '/', 1) = ? AND sequence >= "
            + RECENT_VALUE_SQL
            + " ORDER BY 1 LIMIT 3",
        row -> row.getString(1),
        tag,
        server.dataId());
  }

  private synchronized void confirmValue(int index, long value) {
    confirmedValues[index] = value;
    confirmedNanos = System.nanoTime();
    hasWritten = true;
    listener.accept(listRecordedValues());
  }

  private Object listRowNames() {
    return IntStream.range(0, ROW_COUNT).mapToObj(this::getRowName).toArray(byte[][]::new);
  }

  private byte[] getRowName(int index) {
    return (writerName + "/" + index).getBytes(StandardCharsets.UTF_8);
  }
}
