package io.kinetra.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kinetra.core.config.Config;
import io.kinetra.node.EmbeddedCluster;
import io.kinetra.node.KinetraNode;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients that read less than the gateway has for them. */
@Timeout(60)
class SlowClientTest {
  private final EmbeddedCluster cluster = new EmbeddedCluster(1, new TestApplication());
  private final KinetraNode node = cluster.startAll(builder -> builder).get(0);

  SlowClientTest() throws Exception {}

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void completesADownloadThatTakesLongerThanTheIdleTimeout() throws Exception {
    Config config = Config.DEFAULT.with(GatewayConfig.IDLE_TIMEOUT, "2s");
    TestGateway gateway = new TestGateway(node, Gateway.builder().config(config));
    gateway.createRoom("a");
    int totalLength = 0;
    try (Socket socket = gateway.connect()) {
      socket.setReceiveBufferSize(128 << 10);
      socket
          .getOutputStream()
          .write(
              "POST /v1/actors/broken/large/name HTTP/1.0\r\n\r\n"
                  .getBytes(StandardCharsets.UTF_8));
      for (int length = -1; length != 0; totalLength += length) {
        length = socket.getInputStream().readNBytes(64 << 10).length;
        Thread.sleep(70);
      }
    }
    assertThat(totalLength).isGreaterThan(TestApplication.LARGE_REPLY_LENGTH);
  }

  @Test
  void readsRequestsWhileUpdatesWaitForTheClient() throws Exception {
    TestGateway gateway = new TestGateway(node, Gateway.builder());
    gateway.createRoom("a");
    gateway.createRoom("b");
    TestWebSocket observer = gateway.openWebSocket("'player':'ann'");
    observer.request("'op':'watch','actor':'room/b'");
    observer.takeMessage("update");
    TestWebSocket slow = gateway.openWebSocket("'player':'slow'");
    fillSocketBuffers(gateway, slow);

    slow.send("{'op':'tell','actor':'room/b','method':'say','body':'heard'}");

    assertThat(observer.takeMessage("update").path("value").asText()).isEqualTo(":heard");
  }

  @Test
  void deliversTheResultsAndTheCloseCodeThatWaitBehindUpdates() throws Exception {
    TestGateway gateway = new TestGateway(node, Gateway.builder());
    gateway.createRoom("a");
    TestWebSocket slow = gateway.openWebSocket("'player':'slow','count_tells':true");
    slow.send("{'op':'tell','actor':'room/a','method':'name'}");
    fillSocketBuffers(gateway, slow);

    var drain = node.forceDrain();
    Thread.sleep(3_000);
    slow.send("{'op':'tell','actor':'room/a','method':'name'}");

    assertThat(slow.takeMessage("closing").path("tell_count").asInt()).isEqualTo(1);
    assertThat(slow.takeMessage("close").path("code").asInt()).isEqualTo(4503);
    drain.join();
  }

  @Test
  void completesTheLastUpdateOfAnActivationBeforeItCloses() throws Exception {
    TestWebSocket slow = drainDuringLastUpdate("'accept_parts':true,'count_tells':true");

    assertThat(slow.takeMessage("closing").path("updates_follow").asBoolean()).isTrue();
    assertThat(slow.takeMessage("update").path("value").asText().length()).isEqualTo(3_000_000);
    assertThat(slow.takeMessage("close").path("code").asInt()).isEqualTo(4503);
    node.forceDrain().join();
  }

  @ParameterizedTest
  @ValueSource(strings = {"'accept_parts':true", "'accept_parts':false"})
  void closesAtOnceIfTheClientWouldKeepSendingRequests(String options) throws Exception {
    TestWebSocket slow = drainDuringLastUpdate(options);

    assertThat(slow.takeMessage("update").path("code").asInt()).isEqualTo(4503);
    node.forceDrain().join();
  }

  /** Returns a client with the hello fields {@code options} that has not read a last update. */
  private TestWebSocket drainDuringLastUpdate(String options) throws Exception {
    TestGateway gateway = new TestGateway(node, Gateway.builder());
    gateway.createRoom("a");
    TestWebSocket slow = gateway.openWebSocket("'player':'slow'," + options);
    TestWebSocket observer = gateway.openWebSocket("'player':'ann'");
    for (TestWebSocket socket : List.of(slow, observer)) {
      socket.request("'op':'watch','actor':'room/a'");
      socket.takeMessage("update");
    }
    observer.send("{'op':'tell','actor':'room/a','method':'say','body':'finishLarge'}");
    observer.takeMessage("detached");

    var unused = node.forceDrain();
    observer.takeMessage("close");
    return slow;
  }

  @Test
  void sendsAResultBetweenThePartsOfALongUpdate() throws Exception {
    TestGateway gateway = new TestGateway(node, Gateway.builder());
    gateway.createRoom("a");
    TestWebSocket observer = gateway.openWebSocket("'player':'ann'");
    gateway.send("POST /v1/actors/room/a/post", "{\"text\":\"\\u0001\",\"repeatCount\":3000000}");
    observer.request("'op':'watch','actor':'room/a'");
    JsonNode update = observer.takeMessage("update");
    TestWebSocket slow = gateway.openWebSocket("'player':'slow','accept_parts':true");

    slow.send("{'id':7,'op':'watch','actor':'room/a'}");

    assertThat(slow.takeMessage().path("id").asInt()).isEqualTo(7);
    assertThat(slow.takeMessage().equals(update)).isTrue();
  }

  private static void fillSocketBuffers(TestGateway gateway, TestWebSocket slow) throws Exception {
    slow.request("'op':'watch','actor':'room/a'");
    for (int i = 0; i < 40; i++) {
      gateway.send("POST /v1/actors/room/a/post", "{\"text\":\"x\",\"repeatCount\":500000}");
    }
  }

  /** The module's tests run with 256 MiB of direct memory. */
  @Test
  void disconnectsAClientThatReadsNoneOfItsLargeReplies() throws Exception {
    TestGateway gateway = new TestGateway(node, Gateway.builder());
    gateway.createRoom("a");
    TestWebSocket stalled = gateway.openWebSocket("'player':'stalled'");
    for (int id = 100; id < 130; id++) {
      stalled.send("{'id':" + id + ",'op':'call','actor':'broken/large','method':'delay'}");
    }

    EmbeddedCluster.waitUntil(
        () -> gateway.send("GET /metrics", "").body().contains("kinetra_gateway_connections 1.0"));
    assertThat(gateway.send("POST /v1/actors/broken/large/name", "").status()).isEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sendsOneLargeUpdateToManyWatchersWithoutDisconnectingAny(boolean isResultDue)
      throws Exception {
    TestGateway gateway = new TestGateway(node, Gateway.builder());
    gateway.createRoom("a");
    List<TestWebSocket> watchers = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      watchers.add(gateway.openWebSocket("'player':'p" + i + "'"));
      watchers.get(i).request("'op':'watch','actor':'room/a'");
      watchers.get(i).takeMessage("update");
    }

    gateway.send("POST /v1/actors/room/a/post", "{\"text\":\"x\",\"repeatCount\":3000000}");
    Thread.sleep(1_000);
    if (isResultDue) {
      for (TestWebSocket watcher : watchers) {
        watcher.send("{'id':77,'op':'ping'}");
      }
      Thread.sleep(1_000);
    }

    for (TestWebSocket watcher : watchers) {
      assertThat(watcher.takeMessage().path("op").asText()).isEqualTo("update");
      if (isResultDue) {
        assertThat(watcher.takeMessage().path("id").asInt()).isEqualTo(77);
      }
      watcher.abort();
    }
  }

  @Test
  void completesAnHttpReplyThatIsUnreadAtADrain() throws Exception {
    TestGateway gateway = new TestGateway(node, Gateway.builder());
    gateway.createRoom("a");
    try (Socket socket = gateway.connect()) {
      socket
          .getOutputStream()
          .write(
              "POST /v1/actors/broken/large/name HTTP/1.1\r\n\r\n"
                  .getBytes(StandardCharsets.UTF_8));
      assertThat(socket.getInputStream().read()).isEqualTo('H');

      var unused = node.forceDrain();
      Thread.sleep(2_000);

      assertThat(socket.getInputStream().readAllBytes().length)
          .isGreaterThan(TestApplication.LARGE_REPLY_LENGTH);
    }
  }

  @Test
  void stopsWithoutWaitingForAnHttpCallThatHasNoOutcome() throws Exception {
    Config config =
        Config.DEFAULT
            .with(GatewayConfig.REQUEST_TIMEOUT, "10m")
            .with(GatewayConfig.IDLE_TIMEOUT, "10m");
    TestGateway gateway = new TestGateway(node, Gateway.builder().config(config));
    gateway.createRoom("a");
    try (Socket socket = gateway.connect()) {
      // The response to the first request shows that the gateway has read the second.
      String requests =
          "GET /health/live HTTP/1.1\r\n\r\nPOST /v1/actors/room/a/ignore HTTP/1.1\r\n\r\n";
      socket.getOutputStream().write(requests.getBytes(StandardCharsets.UTF_8));
      assertThat(socket.getInputStream().read()).isEqualTo('H');

      assertThat(CompletableFuture.runAsync(node::abort, task -> new Thread(task).start()))
          .succeedsWithin(Duration.ofSeconds(40));
    }
  }

  @Test
  void refusesHttpCallsWhoseUnreadRepliesFillTheBudget() throws Exception {
    TestGateway gateway = new TestGateway(node, Gateway.builder());
    gateway.createRoom("a");
    List<Socket> sockets = startStalledDownloads(gateway);

    int refusalCount = 0;
    List<Boolean> completions = new ArrayList<>();
    for (Socket socket : sockets) {
      try (socket) {
        String response =
            new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        completions.add(response.length() > TestApplication.LARGE_REPLY_LENGTH);
        refusalCount += response.contains("overloaded") ? 1 : 0;
      }
    }
    assertThat(completions).filteredOn(isComplete -> isComplete).hasSizeBetween(1, 16);
    assertThat(refusalCount).isEqualTo(Collections.frequency(completions, false));
  }

  @Test
  void servesHttpCallsAgainBesideStalledDownloads() throws Exception {
    TestGateway gateway = new TestGateway(node, Gateway.builder());
    gateway.createRoom("a");
    List<Socket> sockets = startStalledDownloads(gateway);

    EmbeddedCluster.waitUntil(
        () ->
            gateway.send("POST /v1/actors/broken/large/name", "").body().length()
                > TestApplication.LARGE_REPLY_LENGTH);

    for (Socket socket : sockets) {
      socket.close();
    }
  }

  private static List<Socket> startStalledDownloads(TestGateway gateway) throws Exception {
    List<Socket> sockets = new ArrayList<>();
    for (int index = 0; index < 30; index++) {
      Socket socket = gateway.connect();
      sockets.add(socket);
      socket.setReceiveBufferSize(128 << 10);
      socket
          .getOutputStream()
          .write(
              "POST /v1/actors/broken/large/name HTTP/1.0\r\n\r\n"
                  .getBytes(StandardCharsets.UTF_8));
      assertThat(socket.getInputStream().read()).isEqualTo('H');
    }
    return sockets;
  }
}
