package io.kinetra.example.spring;

import io.kinetra.example.match.MatchApplication;
import io.kinetra.gateway.Gateway;
import io.kinetra.node.KinetraNode;
import io.kinetra.store.JdbcCheckpointStore;
import java.io.IOException;
import java.util.List;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.context.annotation.Bean;

/** Runs the example game in Spring Boot. SIGTERM closes the context, which drains the node. */
@SpringBootApplication
public class GameServer {
  public static void main(String[] arguments) {
    SpringApplication.run(GameServer.class, arguments);
  }

  @Bean
  MatchApplication game(@Value("${game.store-url}") String storeUrl) {
    return new MatchApplication(JdbcCheckpointStore.open(storeUrl));
  }

  @Bean
  KinetraNode node(
      MatchApplication game,
      @Value("${game.bind}") String bindAddress,
      @Value("${game.gateway-bind}") String gatewayAddress,
      @Value("${game.seeds}") List<String> seeds)
      throws IOException {
    KinetraNode node =
        KinetraNode.builder().bind(bindAddress).seeds(seeds).addApplication(game).start();
    node.drainOnShutdown();
    // The gateway is no bean: it must stay open during the drain, and closes with its node.
    try {
      Gateway.builder().bind(gatewayAddress).addApplication(game).start(node);
    } catch (IOException | RuntimeException e) {
      node.close(); // It is no bean yet, and its thread would keep the JVM running.
      throw e;
    }
    return node;
  }
}
