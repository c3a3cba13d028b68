package io.kinetra.store;

import io.kinetra.store.CheckpointStore.Write;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs batches so that a row that another client of the database has locked fails alone. */
final class BatchRunner {
  /** How long after a lock timeout each batch first looks for locked rows. */
  private static final long LOCK_CHECK_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final Duration ABANDONMENT_CHECK_INTERVAL = Duration.ofSeconds(1);

  /** A shorter batch delays others no more than any save does. */
  private static final int MIN_BULK_COUNT = 5;

  /** Gives one result for each of {@code rows}, whose names are distinct. */
  interface Operation<T> {
    List<T> run(SqlDialect dialect, Connection connection, List<Write> rows) throws SQLException;
  }

  private final Database database;
  private final List<Set<List<String>>> runningKeySets = new ArrayList<>();
  private volatile long lockCheckEndNanos = System.nanoTime();

  BatchRunner(Database database) {
    this.database = database;
  }

  /** Returns the result of each row, or null for one that is locked and so has not changed. */
  <T> List<@Nullable T> run(List<Write> rows, Operation<T> operation) throws SQLException {
    List<@Nullable T> results = new ArrayList<>(rows.size());
    while (results.size() < rows.size()) {
      // A statement can change a row only once, so a repeated name begins a new batch.
      Set<List<String>> keys = new HashSet<>();
      int end = results.size();
      while (end < rows.size()
          && keys.add(List.of(rows.get(end).writer().kind(), rows.get(end).writer().name()))) {
        end++;
      }
      List<Write> batch = rows.subList(results.size(), end);
      acquireKeys(keys);
      try {
        results.addAll(
            database.executeForCluster(
                isBulk(batch),
                (dialect, connection) -> runBatch(dialect, connection, batch, operation)));
      } finally {
        releaseKeys(keys);
      }
    }
    return results;
  }

  /** Returns whether another client may hold the locks that a batch has met. */
  boolean hasForeignLocks() {
    try {
      return database.executeWithoutEpoch(SqlDialect::hasForeignTransaction);
    } catch (SQLException alreadyRecorded) {
      return true; // The results of the batch's other rows must not be lost.
    }
  }

  /** Returns whether {@code rows} are many claims or first writes, as in starts and takeovers. */
  private static boolean isBulk(List<Write> rows) {
    return rows.size() >= MIN_BULK_COUNT && rows.stream().allMatch(row -> row.sequence() <= 1);
  }

  /** Halving also finds the locks that no query shows: those of uncommitted insertions. */
  private <T> List<@Nullable T> runBatch(
      SqlDialect dialect, Connection connection, List<Write> rows, Operation<T> operation)
      throws SQLException {
    BitSet lockedIndexes = new BitSet();
    if (System.nanoTime() - lockCheckEndNanos < 0) {
      dialect.endAbandonedTransactions(connection, ABANDONMENT_CHECK_INTERVAL);
      lockedIndexes.or(dialect.findLockedRows(connection, rows));
    }
    List<Write> unlockedRows =
        IntStream.range(0, rows.size())
            .filter(index -> !lockedIndexes.get(index))
            .mapToObj(rows::get)
            .toList();
    List<@Nullable T> results = new ArrayList<>(rows.size());
    try {
      Iterator<T> unlockedResults = operation.run(dialect, connection, unlockedRows).iterator();
      for (int index = 0; index < rows.size(); index++) {
        results.add(lockedIndexes.get(index) ? null : unlockedResults.next());
      }
    } catch (SQLException failure) {
      if (!StoreFailure.LOCKED_STATE.equals(failure.getSQLState())) {
        throw failure;
      }
      lockCheckEndNanos = System.nanoTime() + LOCK_CHECK_NANOS;
      if (rows.size() <= 1) {
        return Collections.nCopies(rows.size(), null);
      }
      int middle = rows.size() / 2;
      results.addAll(runBatch(dialect, connection, rows.subList(0, middle), operation));
      results.addAll(runBatch(dialect, connection, rows.subList(middle, rows.size()), operation));
    }
    return results;
  }

  /**
   * Waits for this store's own batches with one of {@code keys}. The last write of a stopping actor
   * is not repeated, so it must not time out behind that actor's previous one.
   */
  private synchronized void acquireKeys(Set<List<String>> keys) throws SQLException {
    try {
      while (!runningKeySets.stream().allMatch(running -> Collections.disjoint(running, keys))) {
        wait();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new SQLException("interrupted while waiting for an earlier write", e);
    }
    runningKeySets.add(keys);
  }

  private synchronized void releaseKeys(Set<List<String>> keys) {
    runningKeySets.remove(keys);
    notifyAll();
  }
}
