package io.kinetra.benchmarks;

import io.kinetra.node.process.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** An empty PostgreSQL server with default settings, in a temporary directory. */
final class DatabaseServer implements AutoCloseable {
  private final Path directory = Files.createTempDirectory("kinetra-benchmark-");
  private final int port = FreePorts.findNodePorts(1).get(0);

  private DatabaseServer() throws IOException {}

  static DatabaseServer start() throws IOException {
    DatabaseServer server = new DatabaseServer();
    server.runProgram("initdb", "--auth=trust", "--username=kinetra", "--no-sync");
    server.runProgram(
        "pg_ctl",
        "start",
        "--log=" + server.directory.resolve("server.log"),
        "--options=-h 127.0.0.1 -k '' -p " + server.port);
    return server;
  }

  String getUrl() {
    return "jdbc:postgresql://127.0.0.1:" + port + "/postgres?user=kinetra";
  }

  /** Returns the CPU time of the server's present processes. */
  long readCpuNanos() throws IOException {
    long pid = Long.parseLong(Files.readAllLines(directory.resolve("postmaster.pid")).get(0));
    ProcessHandle server = ProcessHandle.of(pid).orElseThrow();
    return Stream.concat(Stream.of(server), server.descendants())
        .mapToLong(process -> process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos())
        .sum();
  }

  @Override
  public void close() throws IOException {
    runProgram("pg_ctl", "stop", "--mode=immediate");
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    }
  }

  /** PostgreSQL refuses to run as root, so root runs it as another user of a user namespace. */
  private void runProgram(String name, String... arguments) throws IOException {
    List<String> command = new ArrayList<>();
    if (System.getProperty("user.name").equals("root")) {
      command.addAll(List.of("unshare", "--map-user=1", "--map-group=1"));
    }
    command.add(findProgram(name));
    command.add("--pgdata=" + directory);
    command.addAll(List.of(arguments));
    Process process =
        new ProcessBuilder(command)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException(command + " exited with status=" + process.exitValue());
    }
  }

  /** Debian keeps the server's programs outside the PATH. */
  private static String findProgram(String name) throws IOException {
    Path root = Path.of("/usr/lib/postgresql");
    if (!Files.isDirectory(root)) {
      return name;
    }
    try (Stream<Path> versions = Files.list(root)) {
      return versions
          .map(version -> version.resolve("bin").resolve(name))
          .filter(Files::isExecutable)
          .map(Path::toString)
          .max(Comparator.naturalOrder())
          .orElse(name);
    }
  }
}
