package io.kinetra.gateway;

import static io.kinetra.node.EmbeddedCluster.waitUntil;

import io.kinetra.api.ApplicationBuilder;
import io.kinetra.core.config.Config;
import io.kinetra.events.OnlinePlayers;
import io.kinetra.node.EmbeddedCluster;
import io.kinetra.node.KinetraNode;
import io.kinetra.protocol.ClientFrame;
import io.kinetra.protocol.GatewayFrame;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A client that sends nothing but PONGs, on an I/O thread that a hook blocks. */
class PingAfterPauseTest implements GatewayApplication {
  /** Longer than the 3 s of silence after which a client gets no further pings. */
  private static final long PAUSE_MILLIS = 3_500;

  private final CompletableFuture<List<String>> pauseEnd = new CompletableFuture<>();

  @Override
  public void configure(ApplicationBuilder builder) {
    OnlinePlayers.configure(builder);
  }

  @Override
  public void configureRoutes(Routes routes) {
    routes.exposePresence(
        access ->
            CompletableFuture.completedFuture(
                pauseEnd.completeOnTimeout(List.of(), PAUSE_MILLIS, TimeUnit.MILLISECONDS).join()));
  }

  @Test
  @Timeout(60)
  void pingsAgainAfterAPauseThatBeganWithNoPingOutstanding() throws Exception {
    try (EmbeddedCluster cluster =
        new EmbeddedCluster(
            1,
            builder -> {
              configure(builder);
              new TestApplication().configure(builder);
            })) {
      KinetraNode node = cluster.startAll(builder -> builder).get(0);
      Config config = Config.DEFAULT.with(GatewayConfig.THREAD_COUNT, "1");
      TestGateway gateway =
          new TestGateway(node, Gateway.builder().config(config).addApplication(this));
      waitUntil(() -> gateway.send("GET /health/ready", "").status() == 200);
      TestBinarySocket blocker = TestBinarySocket.open(gateway, "bob", 0);
      TestBinarySocket socket = TestBinarySocket.open(gateway, "ann", 0);
      answerPing(socket);
      // The result proves that the gateway has read the PONG.
      socket.request(ClientFrame.Operation.LOOKUP, "room/a", "", "");

      blocker.send(new ClientFrame.Watch(1, "kinetra.presence/bob", 0, 0));
      pauseEnd.join();

      for (int count = 0; count < 3; count++) {
        answerPing(socket);
      }
      socket.abort();
      blocker.abort();
    }
  }

  private static void answerPing(TestBinarySocket socket) throws InterruptedException {
    long pingId = socket.takeFrame(GatewayFrame.Ping.class).pingId();
    socket.send(new ClientFrame.Pong(pingId, TestBinarySocket.getMillis()));
  }
}
