package io.kinetra.store;

import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import java.io.IOException;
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

  SqlitePool(HikariConfig config, Path file) throws IOException {
    this(config, file, readFileKey(file));
  }

  private SqlitePool(HikariConfig config, Path file, @Nullable Object fileKey) {
    super(config);
    this.file = file;
    this.fileKey = fileKey;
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

  private static @Nullable Object readFileKey(Path file) throws IOException {
    return Files.readAttributes(file, BasicFileAttributes.class).fileKey();
  }
}
