package io.kinetra.system;

import static io.kinetra.node.EmbeddedCluster.waitUntil;

import io.kinetra.node.process.FreePorts;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A PgBouncer in transaction mode on loopback, which spreads transactions over its connections. */
final class PgBouncer implements AutoCloseable {
  private static final Path DEBIAN_PATH = Path.of("/usr/sbin/pgbouncer");

  private final int port = FreePorts.findNodePorts(1).get(0);
  private final Process process;

  PgBouncer(PostgresServer server) throws Exception {
    Path config = server.getDirectory().resolve("pgbouncer-" + port + ".ini");
    Path users = Files.writeString(Path.of(config + ".users"), "\"kinetra\" \"\"\n");
    Path log = Path.of(config + ".log");
    Files.write(
        config,
        List.of(
            "[databases]",
            "* = host=" + server.getAddress().replace(":", " port="),
            "[pgbouncer]",
            "listen_addr = 127.0.0.1",
            "listen_port = " + port,
            "unix_socket_dir =",
            "auth_type = trust",
            "auth_file = " + users,
            "ignore_startup_parameters = extra_float_digits",
            "pool_mode = transaction",
            "default_pool_size = 8",
            "server_round_robin = 1"));
    List<String> command = new ArrayList<>();
    command.add(Files.isExecutable(DEBIAN_PATH) ? DEBIAN_PATH.toString() : "pgbouncer");
    command.addAll(PostgresServer.IS_ROOT ? List.of("--user", "nobody") : List.of());
    command.add(config.toString());
    process =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(log.toFile()).start();
    waitUntil(() -> !process.isAlive() || Files.readString(log).contains("process up"));
    if (!process.isAlive()) {
      throw new IllegalStateException(command + " failed: " + Files.readString(log));
    }
  }

  String getUrl() {
    return "jdbc:postgresql://127.0.0.1:" + port + "/postgres?user=kinetra";
  }

  @Override
  public void close() throws InterruptedException {
    process.destroyForcibly().waitFor();
  }
}
