package io.kinetra.benchmarks.players;

import io.kinetra.gateway.auth.Caller;
import io.kinetra.gateway.auth.Tokens;
import io.kinetra.node.process.FreePorts;
import io.kinetra.node.process.JvmLauncher;
import io.kinetra.node.security.KeyRing;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** The server processes of one run, each of which ends when its input does. */
final class Servers implements AutoCloseable {
  enum Product {
    KINETRA,
    NETTY,
    COLYSEUS
  }

  /** The heap that docs/operations.md recommends for nodes with many clients. */
  static final List<String> GATEWAY_OPTIONS =
      List.of("-Xms400m", "-Xmn320m", "-XX:MaxTenuringThreshold=1");

  private final List<Process> processes = new ArrayList<>();
  private final KeyRing tokenKeys = KeyRing.generate();
  private final List<Integer> ports;

  /** Starts {@code count} processes, and blocks until all serve. JAVA_OPTS replaces the options. */
  Servers(PlayerBenchmarks settings, Product product, int count, List<String> jvmOptions)
      throws IOException {
    Path directory =
        Files.createTempDirectory(Files.createDirectories(settings.getLogDirectory()), "players-");
    tokenKeys.write(directory.resolve(ServerMain.TOKEN_KEY_FILE));
    ports = FreePorts.findNodePorts(count);
    for (int index = 0; index < count; index++) {
      List<String> command = new ArrayList<>(List.of("taskset", "-c", settings.serverCores));
      if (product == Product.COLYSEUS) {
        Path script = settings.getLogDirectory().resolve("../../colyseus/server.js").normalize();
        command.addAll(List.of(settings.nodeProgram, script.toString(), "" + getPort(index)));
      } else {
        command.addAll(
            JvmLauncher.buildJavaCommand(
                ServerMain.class, System.getenv("JAVA_OPTS") == null ? jvmOptions : List.of()));
        command.addAll(List.of(product.name(), directory.toString(), Integer.toString(index)));
        ports.forEach(port -> command.add(port.toString()));
      }
      ProcessBuilder builder = new ProcessBuilder(command);
      builder.environment().put("NODE_ENV", "production");
      processes.add(builder.redirectError(directory.resolve(index + ".log").toFile()).start());
    }
    for (Process process : processes) {
      if (process.inputReader(StandardCharsets.UTF_8).readLine() == null) {
        close();
        throw new IOException("a server of " + product + " did not start; see " + directory);
      }
    }
  }

  int getCount() {
    return ports.size();
  }

  int getPort(int index) {
    return ports.get(index % ports.size()) + ServerMain.GATEWAY_PORT_OFFSET;
  }

  String issueToken(String player) {
    return issueToken(player, Caller.Role.PLAYER);
  }

  String issueToken(String player, Caller.Role role) {
    return Tokens.issueToken(
        tokenKeys,
        new Caller(
            player, role, Set.of(), Set.of("match", "chat"), Instant.now().plusSeconds(86_400)));
  }

  /** Returns the user and kernel time of the live servers so far. */
  double readCpuSeconds() {
    return processes.stream()
            .flatMap(process -> process.info().totalCpuDuration().stream())
            .mapToLong(duration -> duration.toNanos())
            .sum()
        / 1e9;
  }

  /** Returns the first server's live heap, after a full collection. */
  long measureHeapBytes() throws IOException {
    Process process = processes.get(0);
    process.getOutputStream().write('\n');
    process.getOutputStream().flush();
    return Long.parseLong(process.inputReader(StandardCharsets.UTF_8).readLine());
  }

  long readResidentBytes() throws IOException {
    return Files.readAllLines(Path.of("/proc/" + processes.get(0).pid() + "/status")).stream()
        .filter(line -> line.startsWith("VmRSS:"))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) << 10)
        .sum();
  }

  void killServer(int index) {
    processes.get(index).destroyForcibly();
  }

  @Override
  public void close() {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
  }
}
