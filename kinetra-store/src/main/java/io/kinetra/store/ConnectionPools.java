package io.kinetra.store;

import com.dynatrace.hash4j.hashing.Hashing;
import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import java.io.IOException;
import java.net.URI;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/** Opens the pool for a JDBC URL. No message here repeats the URL, which may hold a password. */
final class ConnectionPools {
  private static final String SQLITE_PREFIX = "jdbc:sqlite:";
  private static final String POSTGRESQL_PREFIX = "jdbc:postgresql:";
  private static final int POSTGRESQL_POOL_SIZE = 4;
  private static final int SQLITE_BUSY_TIMEOUT_SECONDS = 10;

  /** The pool reports why it cannot connect only after this time. */
  private static final int CONNECTION_TIMEOUT_SECONDS = 2;

  private static final String HOST = "(\\[[0-9A-Fa-f:.]+]|[\\w.-]+)(:[0-9]{1,5})?";
  private static final Pattern POSTGRESQL_LOCATION =
      Pattern.compile(POSTGRESQL_PREFIX + "(//(" + HOST + "(," + HOST + ")*)?/|/)?[^/:@;&=\\s]*");

  /** Opens a pool. */
  interface Opener {
    /** Throws {@code NoSuchFileException} for a missing SQLite file, unless {@code mayCreate}. */
    DataSource openPool(boolean mayCreate) throws IOException;
  }

  private ConnectionPools() {}

  static String toUrl(Path sqliteFile) {
    return SQLITE_PREFIX + sqliteFile.toAbsolutePath().toUri();
  }

  /** Validates {@code url}, and returns a function that opens its pool. */
  static Opener createOpener(String url) {
    HikariConfig config = new HikariConfig();
    config.setPoolName("kinetra-store");
    config.setMinimumIdle(0);
    config.setInitializationFailTimeout(-1);
    if (url.startsWith(POSTGRESQL_PREFIX)) {
      configurePostgres(config, url);
      return mayCreate -> new HikariDataSource(config);
    }
    if (!url.startsWith(SQLITE_PREFIX)) {
      throw new IllegalArgumentException(
          "the store URL must start with " + POSTGRESQL_PREFIX + " or " + SQLITE_PREFIX);
    }
    Path file = getSqliteFile(url);
    // DriverManager does not see drivers in an application's own class loader.
    config.setDriverClassName("org.sqlite.JDBC");
    config.setJdbcUrl(url);
    config.setMaximumPoolSize(1);
    config.setConnectionTimeout(SQLITE_BUSY_TIMEOUT_SECONDS * 1_000L);
    config.addDataSourceProperty("journal_mode", "WAL");
    config.addDataSourceProperty("synchronous", "FULL");
    config.addDataSourceProperty("busy_timeout", SQLITE_BUSY_TIMEOUT_SECONDS + "000");
    return mayCreate -> {
      loadSqliteLibrary();
      if (mayCreate) {
        DefaultStoreFile.createPrivateFile(file);
      }
      return new SqlitePool(config, file);
    };
  }

  /** Returns the {@link StoreServer#locationHash} of a valid {@code url}. */
  static long hashLocation(String url) {
    String location = url.split("\\?", 2)[0];
    return location.contains(",") ? 0 : Hashing.komihash5_0().hashCharsToLong(location);
  }

  /** Returns the servers of a valid {@code url}, if it has several. None is connected yet. */
  static ListedServers listServers(String url) {
    Matcher location = POSTGRESQL_LOCATION.matcher(url.split("\\?", 2)[0]);
    String hostList = location.matches() ? location.group(2) : null;
    if (hostList == null || !hostList.contains(",")) {
      return ListedServers.NONE;
    }
    HikariConfig config = new HikariConfig();
    configurePostgres(config, url);
    // The driver remembers for a second that a host was no primary.
    config.addDataSourceProperty("targetServerType", "any");
    config.addDataSourceProperty("socketTimeout", "1");
    return new ListedServers(HostListDataSource.listHosts(config, hostList));
  }

  /** A connection tries this only once per process, even if the temporary directory was full. */
  private static void loadSqliteLibrary() throws IOException {
    try {
      Class.forName("org.sqlite.SQLiteJDBCLoader").getMethod("initialize").invoke(null);
    } catch (ReflectiveOperationException e) {
      throw new IOException("cannot load SQLite's library through the temporary directory", e);
    }
  }

  /** Returns the file of an SQLite URL, or null for another URL. */
  static @Nullable Path findSqliteFile(String url) {
    return url.startsWith(SQLITE_PREFIX) ? getSqliteFile(url) : null;
  }

  private static Path getSqliteFile(String url) {
    String location = url.substring(SQLITE_PREFIX.length()).split("\\?", 2)[0];
    if (location.isEmpty() || location.contains(":memory:")) {
      throw new IllegalArgumentException("an SQLite store URL must name a file");
    }
    return Path.of(
        location.startsWith("file:") ? URI.create(location).getSchemeSpecificPart() : location);
  }

  /** The driver and the pool log a URL that they reject, so they get it without its parameters. */
  private static void configurePostgres(HikariConfig config, String url) {
    String[] parts = url.split("\\?", 2);
    Matcher location = POSTGRESQL_LOCATION.matcher(parts[0]);
    if (!location.matches()) {
      throw createUrlFailure("its host or database is malformed");
    }
    config.setDriverClassName("org.postgresql.Driver");
    config.setJdbcUrl(parts[0]);
    config.setMaximumPoolSize(POSTGRESQL_POOL_SIZE);
    config.setConnectionTimeout(CONNECTION_TIMEOUT_SECONDS * 1_000L);
    config.setValidationTimeout(1_000);
    config.addDataSourceProperty(
        "socketTimeout", Integer.toString(PostgresDialect.NETWORK_TIMEOUT_SECONDS));
    config.addDataSourceProperty("cancelSignalTimeout", "2");
    config.addDataSourceProperty("connectTimeout", "1");
    config.addDataSourceProperty("targetServerType", "primary");
    config.addDataSourceProperty("hostRecheckSeconds", "1");
    // The detail of a server's error can quote a state.
    config.addDataSourceProperty("logServerErrorDetail", "false");
    for (String parameter : parts.length == 1 ? new String[0] : parts[1].split("&", -1)) {
      String[] pair = parameter.split("=", 2);
      String value = decodeValue(pair.length == 1 ? "" : pair[1]);
      if (!pair[0].endsWith("password") && value.toLowerCase(Locale.ROOT).contains("password=")) {
        throw createUrlFailure("its parameters must be separated by &");
      }
      config.addDataSourceProperty(pair[0], value);
    }
    String hostList = location.group(2);
    if (hostList != null && hostList.contains(",")) {
      config.setDataSource(new HostListDataSource(config, hostList));
    }
  }

  private static String decodeValue(String value) {
    try {
      return URLDecoder.decode(value, StandardCharsets.UTF_8);
    } catch (IllegalArgumentException quotingTheValue) {
      throw createUrlFailure("a % in a parameter must be written as %25");
    }
  }

  private static IllegalArgumentException createUrlFailure(String problem) {
    return new IllegalArgumentException(
        "the store URL is invalid: "
            + problem
            + "; the form is jdbc:postgresql://HOST[:PORT][,HOST[:PORT]]/DATABASE?user=USER&password=PASSWORD");
  }
}
