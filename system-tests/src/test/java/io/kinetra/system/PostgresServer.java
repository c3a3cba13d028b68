package io.kinetra.system;

import static io.kinetra.node.EmbeddedCluster.waitUntil;

import io.kinetra.node.process.FreePorts;
import io.kinetra.node.process.JvmLauncher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** A PostgreSQL server on loopback, in a temporary directory, from Debian's or PATH's binaries. */
final class PostgresServer implements AutoCloseable {
  private static final Path DEBIAN_DIRECTORY = Path.of("/usr/lib/postgresql");
  static final boolean IS_ROOT = System.getProperty("user.name").equals("root");

  private final Path directory = Files.createTempDirectory("kinetra-postgres");

  /** Not an ephemeral port, which the kernel could assign to another socket before a start. */
  private int port = FreePorts.findNodePorts(1).get(0);

  private long pausedPid;

  PostgresServer() throws IOException, InterruptedException {
    this(null);
  }

  /** Starts a streaming standby of {@code primary}, or an empty server if that is null. */
  PostgresServer(PostgresServer primary) throws IOException, InterruptedException {
    this(primary, "");
  }

  private PostgresServer(PostgresServer primary, String connectionOptions)
      throws IOException, InterruptedException {
    if (IS_ROOT) {
      Files.setOwner(
          directory,
          directory
              .getFileSystem()
              .getUserPrincipalLookupService()
              .lookupPrincipalByName("nobody"));
    }
    if (primary == null) {
      runTool("initdb", "--no-sync", "--auth=trust", "--username=kinetra", "-D", "data");
    } else {
      String source = "host=127.0.0.1 user=kinetra port=" + primary.port + connectionOptions;
      runTool("pg_basebackup", "--no-sync", "-R", "-c", "fast", "-d", source, "-D", "data");
    }
    start();
    if (primary == null) {
      loadDriver();
    }
  }

  /** On a busy machine, a JVM's first connection takes longer than a store's pool waits. */
  private void loadDriver() throws IOException {
    try {
      execute();
    } catch (SQLException e) {
      throw new IOException("cannot connect to address=" + getAddress(), e);
    }
  }

  /** Starts a standby with {@code name}, and waits until it streams. */
  PostgresServer createStandby(String name) throws Exception {
    PostgresServer standby = new PostgresServer(this, " application_name=" + name);
    String sql =
        "SELECT count(*) FROM pg_stat_replication WHERE state = 'streaming' AND application_name = '"
            + name
            + "'";
    waitUntil(() -> queryNumber(sql) == 1);
    return standby;
  }

  /** Returns a stopped copy of this server's files, which will start as a primary. */
  PostgresServer createSnapshot() throws Exception {
    PostgresServer snapshot = new PostgresServer(this);
    snapshot.crash();
    Files.delete(snapshot.directory.resolve("data/standby.signal"));
    return snapshot;
  }

  /** Sets {@code synchronous_standby_names}, and waits until it applies. */
  void setStandbyNames(String setting) throws Exception {
    execute(
        "ALTER SYSTEM SET synchronous_standby_names = '" + setting + "'",
        "SELECT pg_reload_conf()");
    String sql = "SELECT (current_setting('synchronous_standby_names') = '" + setting + "')::int";
    waitUntil(() -> queryNumber(sql) == 1);
  }

  void waitForCommitsOf(PostgresServer primary) throws Exception {
    long position = primary.queryNumber("SELECT pg_current_wal_flush_lsn() - '0/0'");
    waitUntil(() -> queryNumber("SELECT pg_last_wal_replay_lsn() - '0/0'") >= position);
  }

  /** Keeps this standby connected, but stops its acknowledgements until it is closed. */
  void pauseReceiver() throws Exception {
    pausedPid = queryNumber("SELECT pid FROM pg_stat_wal_receiver");
    JvmLauncher.sendSignal(pausedPid, "STOP");
  }

  Path getDirectory() {
    return directory;
  }

  int getPort() {
    return port;
  }

  String getAddress() {
    return "127.0.0.1:" + port;
  }

  /** Runs each statement in its own transaction, as the superuser. */
  void execute(String... statements) throws SQLException {
    try (Connection connection = DriverManager.getConnection(getUrl());
        Statement statement = connection.createStatement()) {
      for (String sql : statements) {
        statement.execute(sql);
      }
    }
  }

  /** Returns the number that {@code sql} selects, as the superuser. */
  long queryNumber(String sql) throws SQLException {
    try (Connection connection = DriverManager.getConnection(getUrl());
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      rows.next();
      return rows.getLong(1);
    }
  }

  /** Runs a client program, such as {@code pg_dump}, on the database. */
  void runClient(String name, String... arguments) throws IOException, InterruptedException {
    String database = "--dbname=postgresql://kinetra@" + getAddress() + "/postgres";
    runTool(name, Stream.concat(Stream.of(database), Stream.of(arguments)).toArray(String[]::new));
  }

  /** Starts at the address of {@code stopped}, as with a floating IP address. */
  void startInPlaceOf(PostgresServer stopped) throws IOException, InterruptedException {
    port = stopped.port;
    start();
  }

  void promote() throws IOException, InterruptedException {
    runTool("pg_ctl", "promote", "-D", "data");
  }

  String getUrl() {
    return "jdbc:postgresql://" + getAddress() + "/postgres?user=kinetra";
  }

  void start() throws IOException, InterruptedException {
    runTool(
        "pg_ctl",
        "start",
        "-D",
        "data",
        "-l",
        "server.log",
        "-o",
        "-h 127.0.0.1 -p " + port + " -c unix_socket_directories=''");
  }

  void shutDown() throws IOException, InterruptedException {
    runTool("pg_ctl", "stop", "-D", "data", "-m", "fast");
  }

  /** Ends the server without a shutdown checkpoint, so that the next start replays its log. */
  void crash() throws IOException, InterruptedException {
    runTool("pg_ctl", "stop", "-D", "data", "-m", "immediate");
  }

  @Override
  public void close() throws IOException, InterruptedException {
    if (pausedPid != 0) {
      JvmLauncher.sendSignal(pausedPid, "CONT");
    }
    if (Files.exists(directory.resolve("data/postmaster.pid"))) {
      crash();
    }
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    }
  }

  private void runTool(String name, String... arguments) throws IOException, InterruptedException {
    // PostgreSQL refuses to run as root.
    List<String> command =
        new ArrayList<>(IS_ROOT ? List.of("runuser", "-u", "nobody", "--") : List.of());
    command.add(findTool(name));
    command.addAll(List.of(arguments));
    Path log = directory.resolve(name + ".log");
    Process process =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    if (process.waitFor() != 0) {
      Path serverLog = directory.resolve("server.log");
      throw new IOException(
          command
              + " failed: "
              + Files.readString(log)
              + (Files.exists(serverLog) ? Files.readString(serverLog) : ""));
    }
  }

  private static String findTool(String name) throws IOException {
    if (!Files.isDirectory(DEBIAN_DIRECTORY)) {
      return name;
    }
    try (Stream<Path> versions = Files.list(DEBIAN_DIRECTORY)) {
      return versions
          .map(version -> version.resolve("bin").resolve(name))
          .filter(Files::isExecutable)
          .max(Comparator.naturalOrder())
          .map(Path::toString)
          .orElse(name);
    }
  }
}
