package io.kinetra.benchmarks.players;

import io.kinetra.api.Outcome;
import io.kinetra.api.Placement;
import io.kinetra.core.config.Config;
import io.kinetra.events.Revocations;
import io.kinetra.gateway.Gateway;
import io.kinetra.gateway.GatewayConfig;
import io.kinetra.node.EmbeddedCluster;
import io.kinetra.node.KinetraNode;
import io.kinetra.store.JdbcCheckpointStore;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;

/**
 * One server process. Its arguments are its {@link Servers.Product}, a directory, its index, and
 * every node's control port. It prints a line when it serves, and its live heap for each line of
 * input.
 */
final class ServerMain {
  static final String TOKEN_KEY_FILE = "token.key";
  static final int GATEWAY_PORT_OFFSET = 2;

  /** The node that hosts the topic, in a cluster of several. */
  static final int TOPIC_HOST = 1;

  static final String TOPIC_NAME = "global";

  private ServerMain() {}

  public static void main(String[] arguments) throws Exception {
    int index = Integer.parseInt(arguments[2]);
    List<String> ports = List.of(arguments).subList(3, arguments.length);
    int gatewayPort = Integer.parseInt(ports.get(index)) + GATEWAY_PORT_OFFSET;
    if (Servers.Product.valueOf(arguments[0]) == Servers.Product.NETTY) {
      BareServer.start(gatewayPort);
    } else {
      List<String> addresses = ports.stream().map(port -> "127.0.0.1:" + port).toList();
      startNode(Path.of(arguments[1]), index, addresses, gatewayPort);
    }
    System.out.println("ready");
    BufferedReader input =
        new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    while (input.readLine() != null) {
      System.gc();
      System.out.println(ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed());
    }
    Runtime.getRuntime().halt(0);
  }

  /** Everything has its default, except for the limit on connections. */
  private static void startNode(Path directory, int index, List<String> addresses, int gatewayPort)
      throws Exception {
    PlayerApplication application = new PlayerApplication();
    boolean hasTopic = addresses.size() > TOPIC_HOST;
    KinetraNode node =
        KinetraNode.builder()
            .bind(addresses.get(index))
            .seeds(addresses)
            .dataDirectory(directory.resolve("node-" + index))
            .addApplication(
                builder -> {
                  application.configure(builder);
                  if (hasTopic) {
                    JdbcCheckpointStore.openEmbedded(directory.resolve("store.db"))
                        .configure(builder);
                    PlayerApplication.CHAT.configure(builder);
                    Revocations.configure(builder);
                  }
                })
            .start();
    Gateway.builder()
        .bind("127.0.0.1:" + gatewayPort)
        .tokenKeyFile(directory.resolve(TOKEN_KEY_FILE))
        .config(Config.DEFAULT.with(GatewayConfig.MAX_CONNECTIONS, "1000000"))
        .addApplication(application)
        .start(node);
    if (index == 0) {
      node.initialize();
    }
    EmbeddedCluster.waitUntil(
        () -> node.isReady() && node.getStatus().members().size() == addresses.size());
    if (index == TOPIC_HOST) {
      EmbeddedCluster.waitUntil(
          () ->
              node.create(PlayerApplication.CHAT.getRef(TOPIC_NAME), Placement.LOCAL).join()
                  instanceof Outcome.Ok);
    }
  }
}
