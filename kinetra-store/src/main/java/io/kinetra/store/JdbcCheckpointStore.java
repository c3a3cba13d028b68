package io.kinetra.store;

import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import javax.sql.DataSource;

/**
 * Checkpoints in SQLite or PostgreSQL. Each operation is one auto-committed statement, so a frozen
 * node holds no lock on a database server. The database is first contacted by the first operation,
 * so a node starts while it is down.
 */
public final class JdbcCheckpointStore implements CheckpointStore, AutoCloseable {
  /** The environment variable from which {@link #openDefault} takes the JDBC URL. */
  public static final String URL_VARIABLE = "KINETRA_STORE_URL";

  private static final String DEFAULT_FILE = "kinetra-checkpoints.db";
  private static final int TIMEOUT_SECONDS = 10;
  private static final int POSTGRESQL_POOL_SIZE = 4;

  // The suffix is the format version. Names are bytes, because text columns reject U+0000.
  private static final String CREATE_SQL =
      """
      CREATE TABLE IF NOT EXISTS kinetra_checkpoint_v1 (
        kind TEXT NOT NULL, name BYTEA NOT NULL, fencing_token BIGINT NOT NULL,
        sequence BIGINT NOT NULL, state BYTEA, PRIMARY KEY (kind, name))""";
  private static final String UPSERT_SQL =
      """
      INSERT INTO kinetra_checkpoint_v1 AS stored VALUES (?, ?, ?, ?, ?)
      ON CONFLICT (kind, name) DO UPDATE SET
        fencing_token = excluded.fencing_token,
        sequence = CASE WHEN (stored.fencing_token, stored.sequence)
          < (excluded.fencing_token, excluded.sequence) THEN excluded.sequence ELSE stored.sequence END,
        state = CASE WHEN excluded.sequence > 0 AND (stored.fencing_token, stored.sequence)
          < (excluded.fencing_token, excluded.sequence) THEN excluded.state ELSE stored.state END
      WHERE stored.fencing_token <= excluded.fencing_token""";
  private static final String LOAD_SQL = UPSERT_SQL + " RETURNING state";

  private final DataSource dataSource;
  private final Runnable closer;
  private volatile boolean hasTable;

  /** Uses the caller's pool, whose connections must commit automatically and durably. */
  public JdbcCheckpointStore(DataSource dataSource) {
    this(dataSource, () -> {});
  }

  private JdbcCheckpointStore(DataSource dataSource, Runnable closer) {
    this.dataSource = dataSource;
    this.closer = closer;
  }

  /**
   * Opens the database that {@link #URL_VARIABLE} names, or else a file in the working directory.
   */
  public static JdbcCheckpointStore openDefault() {
    String url = System.getenv(URL_VARIABLE);
    return url == null ? openEmbedded(Path.of(DEFAULT_FILE)) : open(url);
  }

  /** Opens an SQLite file, which the nodes of one machine can share. */
  public static JdbcCheckpointStore openEmbedded(Path file) {
    return open("jdbc:sqlite:" + file.toAbsolutePath().toUri());
  }

  /** Opens a {@code jdbc:postgresql:} or {@code jdbc:sqlite:} URL with a small pool. */
  public static JdbcCheckpointStore open(String url) {
    HikariConfig config = new HikariConfig();
    // DriverManager does not see drivers in an application's own class loader.
    if (url.startsWith("jdbc:sqlite:")) {
      config.setDriverClassName("org.sqlite.JDBC");
      config.setMaximumPoolSize(1);
      config.addDataSourceProperty("journal_mode", "WAL");
      config.addDataSourceProperty("synchronous", "FULL");
      config.addDataSourceProperty("busy_timeout", Integer.toString(TIMEOUT_SECONDS * 1_000));
    } else if (url.startsWith("jdbc:postgresql:")) {
      config.setDriverClassName("org.postgresql.Driver");
      config.setMaximumPoolSize(POSTGRESQL_POOL_SIZE);
      config.addDataSourceProperty("socketTimeout", Integer.toString(TIMEOUT_SECONDS));
    } else {
      // The URL may contain a password, so the message does not repeat it.
      throw new IllegalArgumentException(
          "the store URL must start with jdbc:postgresql: or jdbc:sqlite:");
    }
    config.setJdbcUrl(url);
    config.setPoolName("kinetra-store");
    config.setMinimumIdle(0);
    config.setConnectionTimeout(TIMEOUT_SECONDS * 1_000L);
    config.setInitializationFailTimeout(-1);
    HikariDataSource pool = new HikariDataSource(config);
    return new JdbcCheckpointStore(pool, pool::close);
  }

  @Override
  public Loaded load(Writer writer) throws SQLException {
    try (Connection connection = connect();
        PreparedStatement statement = connection.prepareStatement(LOAD_SQL)) {
      bindParameters(statement, new Write(writer, 0, null));
      try (ResultSet rows = statement.executeQuery()) {
        Loaded loaded = new Loaded(false, null);
        // SQLite commits, and reports a failure to do so, only when the rows are exhausted.
        while (rows.next()) {
          loaded = new Loaded(true, rows.getBytes(1));
        }
        return loaded;
      }
    }
  }

  @Override
  public boolean save(Write write) throws SQLException {
    try (Connection connection = connect();
        PreparedStatement statement = connection.prepareStatement(UPSERT_SQL)) {
      bindParameters(statement, write);
      return statement.executeUpdate() > 0;
    }
  }

  @Override
  public void close() {
    closer.run();
  }

  private Connection connect() throws SQLException {
    if (!hasTable) {
      try {
        createTable();
      } catch (SQLException concurrentCreation) {
        // PostgreSQL fails all but one of several concurrent creations, despite IF NOT EXISTS.
        createTable();
      }
      hasTable = true;
    }
    return dataSource.getConnection();
  }

  private void createTable() throws SQLException {
    try (Connection connection = dataSource.getConnection();
        Statement statement = connection.createStatement()) {
      statement.execute(CREATE_SQL);
    }
  }

  private static void bindParameters(PreparedStatement statement, Write write) throws SQLException {
    statement.setString(1, write.writer().kind());
    statement.setBytes(2, write.writer().name().getBytes(StandardCharsets.UTF_8));
    statement.setLong(3, write.writer().fencingToken());
    statement.setLong(4, write.sequence());
    statement.setBytes(5, write.state());
  }
}
