package io.kinetra.store;

import io.kinetra.store.CheckpointStore.Write;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * This process's latest confirmed saves, by which it recognizes a database that was rolled back. A
 * standby or a backup has a prefix of the commits, so if it has these saves, it has all earlier
 * ones. A row's token and sequence only rise, and no row is deleted.
 */
final class ConfirmedSaves {
  private static final String COUNT_SQL =
      "SELECT count(*) FROM kinetra_checkpoint_v1"
          + " WHERE kind = ? AND name = ? AND (fencing_token, sequence) >= (?, ?)";

  /** Concurrent batches can commit in either order, so each of them has an entry. */
  private final NavigableMap<Long, Write> writesByIndex = new TreeMap<>();

  private long confirmedCount;

  synchronized long getConfirmedCount() {
    return confirmedCount;
  }

  /** Adds a save that began when {@link #getConfirmedCount} was {@code startCount}. */
  synchronized void addSave(long startCount, Write write) {
    writesByIndex.headMap(startCount).clear();
    writesByIndex.put(confirmedCount++, new Write(write.writer(), write.sequence(), null));
  }

  synchronized void clearSaves() {
    writesByIndex.clear();
  }

  /** Returns whether the database has each save, or a later claim or save of its name. */
  boolean areAllStored(SqlDialect dialect, Connection connection) throws SQLException {
    for (Write write : listSaves()) {
      long rowCount =
          dialect.queryNumber(
              connection,
              COUNT_SQL,
              write.writer().kind(),
              SqlDialect.getNameColumn(write),
              write.writer().fencingToken(),
              SqlDialect.getSequenceColumn(write));
      if (rowCount == 0) {
        return false;
      }
    }
    return true;
  }

  private synchronized List<Write> listSaves() {
    return List.copyOf(writesByIndex.values());
  }
}
