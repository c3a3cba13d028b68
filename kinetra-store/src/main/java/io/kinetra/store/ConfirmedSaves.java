package io.kinetra.store;

import io.kinetra.store.CheckpointStore.Write;
import io.kinetra.store.CheckpointStore.Writer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * This process's latest confirmed saves, by which it recognizes a database that was rolled back. A
 * standby or a backup has a prefix of the commits, so if it has these saves, it has all earlier
 * ones. A row's token and sequence only rise, but an operator can delete the row.
 */
final class ConfirmedSaves {
  /** An absent row may have been purged, so the saves of earlier batches are checked too. */
  private static final int MAX_SAVE_COUNT = 64;

  private static final String IS_CURRENT_SQL =
      "SELECT (fencing_token, sequence) >= (?, ?) OR (? AND state IS NULL)"
          + " FROM kinetra_checkpoint_v1 WHERE kind = ? AND name = ?";

  /** {@code write} is kept without its state. */
  record Save(Write write, boolean isDeletion) {
    boolean hasNameOf(Writer writer) {
      return write.writer().kind().equals(writer.kind())
          && write.writer().name().equals(writer.name());
    }
  }

  /** Concurrent batches can commit in either order, so each of them has an entry. */
  private final NavigableMap<Long, Save> savesByIndex = new TreeMap<>();

  final SaveMarker marker = new SaveMarker();
  private long confirmedCount;

  /** The count of the last marker that preceded a save. A server without it lacks that save. */
  private volatile long requiredMarkedCount;

  synchronized long getConfirmedCount() {
    return confirmedCount;
  }

  /** Adds a save that began when {@link #getConfirmedCount} was {@code startCount}. */
  synchronized void addSave(long startCount, Write write) {
    savesByIndex
        .headMap(startCount)
        .values()
        .removeIf(earlier -> earlier.hasNameOf(write.writer()));
    if (savesByIndex.size() == MAX_SAVE_COUNT) {
      savesByIndex.pollFirstEntry();
    }
    savesByIndex.put(
        confirmedCount++,
        new Save(new Write(write.writer(), write.sequence(), null), write.state() == null));
  }

  /** Records that a confirmed save began after the marker with {@code markedCount}. */
  synchronized void requireMarker(long markedCount) {
    requiredMarkedCount = Math.max(requiredMarkedCount, markedCount);
  }

  synchronized void clearSaves() {
    requiredMarkedCount = 0;
    marker.confirmedCount = 0;
    savesByIndex.clear();
  }

  /**
   * Returns whether the database has each of this process's saves. An absent row was purged if the
   * marker follows its save. Otherwise that is assumed only on the same server, with all markers.
   */
  boolean checkSaves(SqlDialect dialect, Connection connection, boolean isSameOrigin)
      throws SQLException {
    long markedCount = marker.readCount(dialect, connection);
    boolean hasAllMarkers = markedCount >= marker.confirmedCount;
    boolean isComplete =
        (markedCount >= requiredMarkedCount
                || (markedCount == 0
                    && (isSameOrigin || !marker.isRowExpected(dialect, connection))))
            && areAllStored(listSaves(0, markedCount), dialect, connection, true)
            && areAllStored(
                listSaves(markedCount, Long.MAX_VALUE),
                dialect,
                connection,
                isSameOrigin && hasAllMarkers);
    if (isComplete) {
      marker.confirmedCount = markedCount; // No later save may require one that was lost.
    }
    return isComplete;
  }

  /**
   * Returns whether the database has each save, or a later claim or save of its name. An absent row
   * counts as purged by an operator if {@code mayBePurged}, or if its checkpoint was deleted.
   */
  static boolean areAllStored(
      List<Save> saves, SqlDialect dialect, Connection connection, boolean mayBePurged)
      throws SQLException {
    for (Save save : saves) {
      Write write = save.write();
      List<Boolean> rows =
          dialect.query(
              connection,
              IS_CURRENT_SQL,
              row -> row.getBoolean(1),
              write.writer().fencingToken(),
              SqlDialect.getSequenceColumn(write),
              save.isDeletion(), // A check of the claim may have added the purged row again.
              write.writer().kind(),
              SqlDialect.getNameColumn(write));
      boolean isStored = rows.isEmpty() ? mayBePurged || save.isDeletion() : rows.get(0);
      if (!isStored) {
        return false;
      }
    }
    return true;
  }

  /** Returns what a successor of this process, {@code name}, must check. */
  synchronized StoppedWriters.Entry createEntry(String name) {
    return new StoppedWriters.Entry(
        name, List.copyOf(savesByIndex.values()), requiredMarkedCount, marker.getConfirmedKind());
  }

  private synchronized List<Save> listSaves(long fromIndex, long toIndex) {
    return List.copyOf(savesByIndex.subMap(fromIndex, toIndex).values());
  }
}
