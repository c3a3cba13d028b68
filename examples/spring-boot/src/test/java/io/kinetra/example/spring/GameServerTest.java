package io.kinetra.example.spring;

import static io.kinetra.node.EmbeddedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kinetra.node.KinetraNode;
import io.kinetra.node.process.FreePorts;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.WebSocket;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.springframework.boot.SpringApplication;
import org.springframework.context.ConfigurableApplicationContext;

@Timeout(120)
class GameServerTest {
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  @Test
  void servesCallsWebSocketsAndMetricsOnTheLibraryVersionsOfSpringBoot(@TempDir Path directory)
      throws Exception {
    int port = FreePorts.findNodePorts(1).get(0);
    String gateway = "127.0.0.1:" + (port + 2);
    try (ConfigurableApplicationContext context =
        SpringApplication.run(
            GameServer.class,
            "--spring.main.banner-mode=off",
            "--game.bind=127.0.0.1:" + port,
            "--game.seeds=127.0.0.1:" + port,
            "--game.gateway-bind=" + gateway,
            "--game.store-url=jdbc:sqlite:" + directory.resolve("game.db"))) {
      context.getBean(KinetraNode.class).initialize();

      HttpRequest.Builder steer =
          HttpRequest.newBuilder(URI.create("http://" + gateway + "/v1/actors/match/a/steer"))
              .header("Kinetra-Player", "ada");
      waitUntil(
          () ->
              send(steer.POST(HttpRequest.BodyPublishers.ofString("{\"x\":1,\"y\":0}")))
                  .contains("ada"));
      assertThat(send(steer.POST(HttpRequest.BodyPublishers.ofString("{\"x\":1}"))))
          .contains("y: is required");
      assertThat(send(HttpRequest.newBuilder(URI.create("http://" + gateway + "/metrics"))))
          .contains("kinetra_ready 1.0");
      assertThat(sendHello("ws://" + gateway + "/v1/websocket")).contains("\"caller\":\"bob\"");
    }
  }

  @Test
  void closesTheNodeIfTheGatewayCannotStart(@TempDir Path directory) throws Exception {
    int port = FreePorts.findNodePorts(1).get(0);
    try (ServerSocket occupied = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      assertThatThrownBy(
              () ->
                  SpringApplication.run(
                      GameServer.class,
                      "--spring.main.banner-mode=off",
                      "--game.bind=127.0.0.1:" + port,
                      "--game.seeds=127.0.0.1:" + port,
                      "--game.gateway-bind=127.0.0.1:" + occupied.getLocalPort(),
                      "--game.store-url=jdbc:sqlite:" + directory.resolve("game.db")))
          .hasStackTraceContaining("in use");
    }

    assertThatNoException()
        .isThrownBy(() -> new DatagramSocket(port, InetAddress.getLoopbackAddress()).close());
  }

  private String send(HttpRequest.Builder request) throws Exception {
    return client.send(request.build(), HttpResponse.BodyHandlers.ofString()).body();
  }

  private String sendHello(String url) {
    CompletableFuture<String> result = new CompletableFuture<>();
    WebSocket.Listener listener =
        new WebSocket.Listener() {
          @Override
          public CompletionStage<?> onText(WebSocket socket, CharSequence text, boolean isLast) {
            result.complete(text.toString());
            return result;
          }
        };
    client
        .newWebSocketBuilder()
        .buildAsync(URI.create(url), listener)
        .join()
        .sendText("{\"op\":\"hello\",\"id\":1,\"player\":\"bob\"}", true);
    return result.join();
  }
}
