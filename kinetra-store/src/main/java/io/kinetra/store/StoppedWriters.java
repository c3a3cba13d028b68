package io.kinetra.store;

import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.core.codec.MalformedMessageException;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's earlier processes that stopped while the database was down, and so could not remove
 * their {@link WriterRegistration}. Each leaves a file from which a successor makes its check.
 */
final class StoppedWriters {
  private static final Logger LOGGER = LoggerFactory.getLogger(JdbcCheckpointStore.class);
  private static final String FILE_PREFIX = "store_writer_";

  /**
   * The {@link SaveMarker} of {@code markerKind} must have {@code markedCount}, unless that is 0.
   */
  record Entry(String name, List<ConfirmedSaves.Save> saves, long markedCount, String markerKind) {}

  private static final Codec<Entry> CODEC = Codecs.forType(Entry.class);

  volatile @Nullable Path directory;
  volatile boolean hasVerifiedEntry;

  void addEntry(Entry entry) {
    Path current = directory;
    try {
      if (current != null) {
        Files.write(Files.createTempFile(current, FILE_PREFIX, ""), Codecs.toBytes(CODEC, entry));
      }
    } catch (IOException e) {
      LOGGER.warn("Cannot record the latest saves in {}: {}", current, e.toString());
    }
  }

  /** Removes the row and the file of each process whose saves the database has. */
  void verifyEntries(SqlDialect dialect, Connection connection) throws SQLException {
    Path current = directory;
    if (current == null) {
      return;
    }
    try (DirectoryStream<Path> files = Files.newDirectoryStream(current, FILE_PREFIX + "*")) {
      for (Path file : files) {
        verifyEntry(file, dialect, connection);
      }
    } catch (IOException e) {
      LOGGER.warn("Cannot list {}: {}", current, e.toString());
    }
  }

  private void verifyEntry(Path file, SqlDialect dialect, Connection connection)
      throws SQLException {
    try {
      Entry entry = Codecs.fromBytes(CODEC, Files.readAllBytes(file));
      if ((entry.markedCount() == 0
              || SaveMarker.readCountOf(dialect, connection, entry.markerKind())
                  >= entry.markedCount())
          && ConfirmedSaves.areAllStored(
              entry.saves(), dialect, connection, /* mayBePurged= */ false)) {
        WriterRegistration.removeRowsOf(dialect, connection, entry.name());
        hasVerifiedEntry = true;
        Files.delete(file);
      }
    } catch (IOException | MalformedMessageException e) {
      LOGGER.warn("Cannot check the saves in {}: {}", file, e.toString());
    }
  }
}
