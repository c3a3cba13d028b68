package io.kinetra.benchmarks.clients;

import io.kinetra.core.config.Config;
import io.kinetra.gateway.Gateway;
import io.kinetra.gateway.GatewayConfig;
import io.kinetra.node.EmbeddedCluster;
import io.kinetra.node.KinetraNode;
import io.kinetra.node.process.JvmLauncher;
import java.nio.file.Path;
import java.util.List;

/**
 * One server process. Its arguments are {@code kinetra} or {@code echo}, the directory of the token
 * key, its index, and every node's control port. It prints a line when it serves.
 */
final class ServerMain {
  static final String TOKEN_KEY_FILE = "token.key";
  static final int GATEWAY_PORT_OFFSET = 2;

  private ServerMain() {}

  public static void main(String[] arguments) throws Exception {
    JvmLauncher.exitWithParent();
    int index = Integer.parseInt(arguments[2]);
    List<String> ports = List.of(arguments).subList(3, arguments.length);
    int gatewayPort = Integer.parseInt(ports.get(index)) + GATEWAY_PORT_OFFSET;
    if (arguments[0].equals("echo")) {
      EchoServer.start(gatewayPort);
    } else {
      startNode(
          Path.of(arguments[1]),
          index,
          ports.stream().map(port -> "127.0.0.1:" + port).toList(),
          gatewayPort);
    }
    System.out.println("ready");
  }

  /** Everything has its default, except that the rate limiter never refuses the closed loop. */
  private static void startNode(Path directory, int index, List<String> addresses, int gatewayPort)
      throws Exception {
    ClientApplication application = new ClientApplication();
    KinetraNode node =
        KinetraNode.builder()
            .bind(addresses.get(index))
            .seeds(addresses)
            .clock(System::nanoTime)
            .dataDirectory(directory.resolve("node-" + index))
            .addApplication(application)
            .start();
    Gateway.builder()
        .bind("127.0.0.1:" + gatewayPort)
        .tokenKeyFile(directory.resolve(TOKEN_KEY_FILE))
        .config(Config.DEFAULT.with(GatewayConfig.PLAYER_REQUEST_RATE, "1000000"))
        .addApplication(application)
        .start(node);
    if (index == 0) {
      node.initialize();
    }
    EmbeddedCluster.waitUntil(
        () -> node.isReady() && node.getStatus().members().size() == addresses.size());
  }
}
