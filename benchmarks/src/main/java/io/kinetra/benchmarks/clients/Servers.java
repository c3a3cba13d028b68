package io.kinetra.benchmarks.clients;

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

/** The server processes of one run. */
final class Servers implements AutoCloseable {
  /** The heap that docs/operations.md recommends for nodes with many clients. */
  private static final List<String> HEAP_OPTIONS =
      List.of("-Xms400m", "-Xmn320m", "-XX:MaxTenuringThreshold=1");

  private final JvmLauncher launcher = new JvmLauncher();
  private final List<Process> processes = new ArrayList<>();
  private final KeyRing tokenKeys = KeyRing.generate();
  private final List<Integer> ports;

  /** Starts {@code count} processes of {@code system}, and blocks until all of them serve. */
  Servers(String system, int count, Path logDirectory) throws IOException {
    Path directory = Files.createTempDirectory(Files.createDirectories(logDirectory), "clients-");
    tokenKeys.write(directory.resolve(ServerMain.TOKEN_KEY_FILE));
    ports = FreePorts.findNodePorts(count);
    for (int index = 0; index < count; index++) {
      List<String> arguments =
          new ArrayList<>(List.of(system, directory.toString(), Integer.toString(index)));
      ports.forEach(port -> arguments.add(port.toString()));
      processes.add(
          launcher.start(
              ServerMain.class,
              System.getenv("JAVA_OPTS") == null ? HEAP_OPTIONS : List.of(),
              arguments,
              directory.resolve(index + ".log")));
    }
    for (Process process : processes) {
      if (process.inputReader(StandardCharsets.UTF_8).readLine() == null) {
        throw new IOException("a server did not start; see the logs in " + directory);
      }
    }
  }

  /** Spreads clients evenly over the gateways. */
  int getPort(int clientIndex) {
    return ports.get(clientIndex % ports.size()) + ServerMain.GATEWAY_PORT_OFFSET;
  }

  String issueToken(int clientIndex, String actor) {
    return Tokens.issueToken(
        tokenKeys,
        new Caller(
            "player-" + clientIndex,
            Caller.Role.PLAYER,
            Set.of(actor),
            Set.of(),
            Instant.now().plusSeconds(86_400)));
  }

  /** Returns the user and kernel time of all servers so far. */
  double readCpuSeconds() {
    return processes.stream()
            .mapToLong(process -> process.info().totalCpuDuration().orElseThrow().toNanos())
            .sum()
        / 1e9;
  }

  @Override
  public void close() {
    launcher.close();
  }
}
