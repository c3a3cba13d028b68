package io.kinetra.store;

import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;

/**
 * Finds a PostgreSQL server that has gone back in time without a new timeline, as after the restore
 * of a disk snapshot. Each batch of saves writes its transaction id to one of its node's rows,
 * which no other running batch has. So a server has all of the node's saves exactly if no row is
 * behind.
 */
final class SaveCounters {
  private static final String IS_COUNTER_SQL = "kind = 'kinetra.counter' AND name = ";

  /** A lost connection may still lock the row, and must not stop the saves. */
  static final String UPDATE_SQL =
      "UPDATE kinetra_checkpoint_v1 SET sequence = txid_current() WHERE "
          + IS_COUNTER_SQL
          + "(SELECT name FROM kinetra_checkpoint_v1 WHERE "
          + IS_COUNTER_SQL
          + "?::bytea FOR UPDATE SKIP LOCKED) RETURNING sequence";

  private static final String INSERT_SQL =
      SqlDialect.INSERT_SQL
          + "SELECT 'kinetra.counter', input, 0, 0, NULL FROM unnest(?::bytea[]) AS input"
          + " WHERE NOT EXISTS (SELECT FROM kinetra_checkpoint_v1 WHERE "
          + IS_COUNTER_SQL
          + "input) ON CONFLICT DO NOTHING RETURNING 1";

  /** The sum of the concurrency limits of the three effects that save. */
  private static final int ROW_COUNT = 3 * CheckpointStore.SAVE.maxConcurrency();

  /** One row. */
  static final class Counter {
    final byte[] name;
    volatile long confirmedValue;

    Counter(String name) {
      this.name = name.getBytes(StandardCharsets.UTF_8);
    }
  }

  /** The {@link EpochRow#acceptedNumber} under which the saves were made. */
  final long acceptedNumber;

  final Queue<Counter> idleCounters;
  private final List<Counter> counters;

  /** The rows are named after {@code nodeAddress}, so that restarts add none. */
  SaveCounters(String nodeAddress, long acceptedNumber) {
    this.acceptedNumber = acceptedNumber;
    counters =
        IntStream.range(0, ROW_COUNT)
            .mapToObj(index -> new Counter(nodeAddress + "/" + index))
            .toList();
    idleCounters = new ConcurrentLinkedQueue<>(counters);
  }

  void insertRows(SqlDialect dialect, Connection connection) throws SQLException {
    Object names = counters.stream().map(counter -> counter.name).toArray(byte[][]::new);
    dialect.queryNumber(connection, INSERT_SQL, names);
  }

  boolean areAllStored(SqlDialect dialect, Connection connection) throws SQLException {
    String sql = "SELECT sequence FROM kinetra_checkpoint_v1 WHERE " + IS_COUNTER_SQL + "?";
    for (Counter counter : counters) {
      long confirmedValue = counter.confirmedValue;
      if (confirmedValue != 0
          && dialect.queryNumber(connection, sql, (Object) counter.name) < confirmedValue) {
        return false;
      }
    }
    return true;
  }
}
