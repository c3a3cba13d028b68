package io.kinetra.store;

import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The connection to one SQLite file, which must exist. */
final class SqlitePool extends HikariDataSource {
  private static final Logger LOGGER = LoggerFactory.getLogger(JdbcCheckpointStore.class);
  private static final int CHECKPOINT_ATTEMPT_COUNT = 20;
  private static final int CHECKPOINT_WAIT_MILLIS = 50;

  private final Path file;
  private final @Nullable Object fileKey;
  private final String fileId;

  SqlitePool(HikariConfig config, Path file) throws IOException {
    this(config, file, readFileKey(file), readFileId(file));
  }

  private SqlitePool(HikariConfig config, Path file, @Nullable Object fileKey, String fileId) {
    super(config);
    this.file = file;
    this.fileKey = fileKey;
    this.fileId = fileId;
  }

  /** Returns what a rename of the file keeps, and a copy does not. */
  String getFileId() {
    return fileId;
  }

  /** Tells other processes, until this pool is closed, that {@code clusterId} uses the file. */
  void registerCluster(long clusterId) {
    try {
      SqliteUsers.register(this, file, clusterId);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  boolean isClusterRegistered(long clusterId) throws IOException {
    return SqliteUsers.isRegistered(file, clusterId);
  }

  @Override
  public void close() {
    super.close();
    try {
      SqliteUsers.unregister(this);
    } catch (IOException e) {
      LOGGER.warn("Cannot release the lock on {}-users: {}", file, e.toString());
    }
  }

  /** Throws if the file was deleted or replaced; SQLite would go on committing to the old one. */
  void checkFile() throws IOException {
    if (!Objects.equals(fileKey, readFileKey(file))) {
      throw new IOException(file + " was replaced while this node used it; stop all nodes");
    }
  }

  /**
   * Moves the write-ahead log into the file. SQLite does that by itself only for the last
   * connection, and nodes that stop together may each see another's.
   */
  void checkpointLog() {
    try (Connection connection = getConnection()) {
      SqlDialect dialect = new SqliteDialect();
      dialect.queryNumber(connection, "PRAGMA busy_timeout = " + CHECKPOINT_WAIT_MILLIS);
      for (int attempt = 0; attempt < CHECKPOINT_ATTEMPT_COUNT; attempt++) {
        if (dialect.queryNumber(connection, "PRAGMA wal_checkpoint(TRUNCATE)") == 0) {
          return;
        }
        // The busy timeout does not apply to another process's checkpoint.
        Thread.sleep(CHECKPOINT_WAIT_MILLIS);
      }
      LOGGER.info("{}-wal still holds checkpoints, because another process uses it", file);
    } catch (SQLException e) {
      LOGGER.warn("{}-wal may still hold checkpoints: {}", file, e.toString());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** The number of a device can change with each boot, so only the inode counts. */
  private static String readFileId(Path file) throws IOException {
    return file.getFileSystem().supportedFileAttributeViews().contains("unix")
        ? Files.getAttribute(file, "unix:ino").toString()
        : file.toRealPath().toString();
  }

  private static @Nullable Object readFileKey(Path file) throws IOException {
    return Files.readAttributes(file, BasicFileAttributes.class).fileKey();
  }
}
