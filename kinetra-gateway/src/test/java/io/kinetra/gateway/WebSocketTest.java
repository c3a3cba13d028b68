package io.kinetra.gateway;

import static io.kinetra.node.EmbeddedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kinetra.core.config.Config;
import io.kinetra.node.EmbeddedCluster;
import io.kinetra.node.KinetraNode;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(90)
class WebSocketTest {
  private static final String TELL = "{'op':'tell','actor':'room/a','method':'say','body':'a'}";
  private static final String WATCH = "'op':'watch','actor':'room/a'";

  private final EmbeddedCluster cluster = new EmbeddedCluster(3, new TestApplication());
  private final List<KinetraNode> nodes = cluster.startAll(builder -> builder);
  private final TestGateway host = new TestGateway(nodes.get(0), Gateway.builder());
  private final TestGateway gateway = new TestGateway(nodes.get(1), Gateway.builder());

  WebSocketTest() throws Exception {
    host.createRoom("a");
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  private static long getToken(JsonNode message) {
    return Long.parseLong(message.path("fencing_token").textValue());
  }

  private static String getReason(JsonNode result) {
    return result.path("reason").asText();
  }

  @Test
  void sharesOneWatchAndGivesALateSubscriberTheLatestState() throws Exception {
    TestWebSocket first = gateway.openWebSocket("'player':'ann'");
    first.request(WATCH);
    assertThat(first.takeMessage("update").path("value").asText()).isEqualTo("empty");
    first.send("{'body':'hi \\u00e9','op':'tell','actor':'room/a','method':'say'}");
    JsonNode update = first.takeMessage("update");
    assertThat(update.path("value").asText()).isEqualTo(":hi é");

    TestWebSocket second = gateway.openWebSocket("'player':'bob'");
    second.request(WATCH);
    assertThat(second.takeMessage("update")).isEqualTo(update);
    assertThat(
            second
                .request("'body':12,'op':'call','actor':'room/a','method':'count'")
                .path("value")
                .asText())
        .isEqualTo(":12");
    assertThat(gateway.send("GET /metrics", "").body())
        .contains("kinetra_gateway_watched_actors 1.0");

    first.request("'op':'unwatch','actor':'room/a'");
    second.abort();
    waitUntil(
        () ->
            gateway.send("GET /metrics", "").body().contains("kinetra_gateway_watched_actors 0.0"));
  }

  @Test
  void followsAnActorThroughADrainAndDisconnectsTheHostsClients() throws Exception {
    TestWebSocket hostClient = host.openWebSocket("'player':'bob'");
    TestWebSocket client = gateway.openWebSocket("'player':'ann'");
    client.request("'op':'call','actor':'room/a','method':'say','body':'kept'");
    client.request(WATCH);
    JsonNode before = client.takeMessage("update");

    var unused = host.getNode().drain();

    JsonNode after = client.takeMessage("update");
    assertThat(after.path("value").asText()).isEqualTo(":kept");
    assertThat(getToken(after)).isGreaterThan(getToken(before));
    assertThat(hostClient.takeMessage("close").path("code").asInt()).isEqualTo(4503);
  }

  @Test
  void tellsAClientWithoutAHelloThatItsNodeStops() throws Exception {
    TestWebSocket client = gateway.openWebSocket();

    nodes.get(1).drain().join();

    assertThat(client.takeMessage("close").path("code").asInt()).isEqualTo(4503);
  }

  @Test
  void countsTheTellsOfAClientThatStallsDuringADrain() throws Exception {
    TestWebSocket client = gateway.openWebSocket("'player':'ann','count_tells':true");
    client.send(TELL);
    client.request("'op':'ping'");

    var unused = nodes.get(1).drain();
    waitUntil(() -> !nodes.get(1).isReady());
    Thread.sleep(3_000); // The stall, after which its timers run before it reads.
    for (int count = 0; count < 4; count++) {
      client.send(TELL);
      Thread.sleep(15);
    }

    assertThat(client.takeMessage("closing").path("tell_count").asInt()).isEqualTo(1);
    assertThat(client.takeMessage("close").path("code").asInt()).isEqualTo(4503);
  }

  @Test
  void countsTheTellsAndRefusesNoCallThatItsStoppedNodeHasLeftOpen() throws Exception {
    TestWebSocket client = gateway.openWebSocket("'player':'ann','count_tells':true");
    client.request(WATCH);
    client.takeMessage("update");
    client.send(TELL);
    client.takeMessage("update");
    client.send("{'id':100,'op':'call','actor':'room/a','method':'delay'}");
    client.takeMessage("update");

    var unused = CompletableFuture.runAsync(nodes.get(1)::abort);

    assertThat(client.takeMessage("closing").path("tell_count").asInt()).isEqualTo(1);
    assertThat(client.takeMessage("close").path("code").asInt()).isEqualTo(4500);
  }

  @Test
  void deliversAPendingReplyBeforeItsNodeStops() throws Exception {
    TestWebSocket client = gateway.openWebSocket("'player':'ann'");
    client.request(WATCH);
    client.takeMessage("update");
    client.send("{'id':100,'op':'call','actor':'room/a','method':'delay'}");
    assertThat(client.takeMessage("update").path("value").asText()).isEqualTo("delaying");

    nodes.get(1).drain().join();

    assertThat(client.takeMessage("result").path("value").asText()).isEqualTo("delayed");
    assertThat(client.takeMessage("close").path("code").asInt()).isEqualTo(4503);
  }

  @Test
  void sendsUpdatesWhileADrainWaitsForAPendingRequest() throws Exception {
    TestWebSocket client = gateway.openWebSocket("'player':'ann'");
    client.request(WATCH);
    client.takeMessage("update");
    client.send("{'id':100,'op':'call','actor':'room/a','method':'say','body':'finishLater'}");
    client.request("'op':'ping'");

    var drain = nodes.get(1).drain();

    assertThat(client.takeMessage("update").path("value").asText()).isEqualTo("result");
    drain.join();
  }

  @Test
  void watchesTheSuccessorAfterACrash() throws Exception {
    TestWebSocket client = gateway.openWebSocket("'player':'ann'");
    client.request(WATCH);
    JsonNode before = client.takeMessage("update");

    nodes.get(0).close();
    assertThat(client.takeMessage("detached").path("actor").asText()).isEqualTo("room/a");
    gateway.createRoom("a");
    assertThat(getToken(client.takeMessage("update"))).isGreaterThan(getToken(before));
  }

  @Test
  void disconnectsClientsWhileItHasNoQuorum() throws Exception {
    TestWebSocket withoutHello = host.openWebSocket();
    TestWebSocket client = host.openWebSocket("'player':'ann'");
    nodes.subList(1, 3).forEach(KinetraNode::close);

    assertThat(client.takeMessage("close").path("code").asInt()).isEqualTo(4503);
    assertThat(getReason(host.openWebSocket().request("'op':'hello'"))).isEqualTo("unavailable");
    assertThat(getReason(withoutHello.request("'op':'hello'"))).isEqualTo("unavailable");
    assertThat(host.send("POST /v1/actors/room/a/name", "").status()).isEqualTo(503);
    assertThat(host.send("GET /health/ready", "").status()).isEqualTo(503);
    assertThat(host.send("GET /health/live", "").status()).isEqualTo(200);
  }

  @Test
  void givesASlowClientTheLatestStateInsteadOfAQueue() throws Exception {
    TestWebSocket slow = gateway.openWebSocket("'player':'slow'");
    slow.request(WATCH);
    int postCount = 300;
    for (int i = 1; i <= postCount; i++) {
      String body =
          "{\"text\":\"" + i + " \",\"repeatCount\":" + (i == postCount ? 1 : 50_000) + "}";
      assertThat(gateway.send("POST /v1/actors/room/a/post", body).status()).isEqualTo(200);
    }
    int updateCount = 0;
    long sequence = -1;
    JsonNode update;
    do {
      update = slow.takeMessage("update");
      assertThat(update.path("sequence").asLong()).isGreaterThan(sequence);
      sequence = update.path("sequence").asLong();
      updateCount++;
    } while (!update.path("value").asText().equals("local:" + postCount + " "));
    assertThat(updateCount).isLessThan(postCount / 3);
  }

  @Test
  void refusesBadMessagesAndKeepsTheConnection() throws Exception {
    TestWebSocket client = gateway.openWebSocket("'player':'ann'");
    for (String text :
        List.of("", "[]", "{", "{} {}", "{'id':-1}", "{'op':1}", "{'body':" + "[".repeat(40))) {
      client.send(text);
      assertThat(getReason(client.takeMessage("result"))).as(text).isEqualTo("malformed");
    }
    assertThat(getReason(client.request("'op':'dance'"))).isEqualTo("malformed");
    assertThat(getReason(client.request("'op':'lookup','actor':'room'"))).isEqualTo("malformed");
    assertThat(getReason(client.request("'op':'lookup','actor':'room/\\ud800'")))
        .isEqualTo("malformed");
    assertThat(getReason(client.request("'op':'create','actor':'room/b'"))).isEqualTo("forbidden");
    assertThat(getReason(client.request("'op':'watch','actor':'broken/b'"))).isEqualTo("forbidden");
    assertThat(client.request("'op':'ping'").path("outcome").asText()).isEqualTo("ok");
    client.send("x".repeat(70_000));
    assertThat(client.takeMessage("close").path("code").asInt()).isEqualTo(1009);
  }

  /** The gateway cannot read the client's close frame, and a browser waits for the socket's end. */
  @Test
  void endsItsOutputAfterAnOversizedFrameWithoutClosingItsInput() throws Exception {
    try (Socket socket = gateway.connect()) {
      OutputStream output = socket.getOutputStream();
      output.write(
          ("GET /v1/websocket HTTP/1.1\r\nHost: localhost\r\nUpgrade: websocket\r\n"
                  + "Connection: Upgrade\r\nSec-WebSocket-Version: 13\r\n"
                  + "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n")
              .getBytes(StandardCharsets.US_ASCII));
      assertThat(socket.getInputStream().read()).isEqualTo('H');
      output.write(ByteBuffer.allocate(14).putShort((short) 0x81FF).putLong(70_000).array());

      assertThat(socket.getInputStream().readAllBytes())
          .asString(StandardCharsets.ISO_8859_1)
          .endsWith("bytes per message");
      for (int index = 0; index < 70; index++) {
        output.write(new byte[1_000]); // A closed socket would answer with a reset.
      }
    }
  }

  @Test
  void enforcesEveryLimit() throws Exception {
    Config config =
        Config.DEFAULT
            .with(GatewayConfig.MAX_PENDING_REQUESTS, "1")
            .with(GatewayConfig.MAX_WATCHES, "1")
            .with(GatewayConfig.MAX_CONNECTIONS_PER_PLAYER, "1")
            .with(GatewayConfig.MAX_CONNECTIONS, "2")
            .with(GatewayConfig.PLAYER_REQUEST_RATE, "10");
    TestGateway limited = new TestGateway(nodes.get(2), Gateway.builder().config(config));
    TestWebSocket client = limited.openWebSocket("'player':'ann'");
    try (Socket unused = limited.connect()) {
      assertThat(limited.sendRaw("GET / HTTP/1.1\r\n\r\n")).contains("the limit is 2 connections");
      assertThat(limited.sendRaw("GET /health/live HTTP/1.1\r\n\r\n")).startsWith("HTTP/1.1 200");
    }
    waitUntil(() -> limited.sendRaw("GET / HTTP/1.0\r\n\r\n").contains("Test page"));
    assertThat(
            limited.openWebSocket().request("'op':'hello','player':'ann'").path("message").asText())
        .isEqualTo("the limit is 1 connections per player");
    client.request(WATCH);
    assertThat(client.request("'op':'watch','actor':'room/b'").path("message").asText())
        .contains("1 watches");
    client.send("{'id':100,'op':'call','actor':'room/a','method':'ignore'}");
    assertThat(getReason(client.request("'op':'lookup','actor':'room/a'"))).isEqualTo("overloaded");
    waitUntil(() -> getReason(client.request("'op':'ping'")).equals("rate_limited"));
  }

  @Test
  void deliversAnUpdateThatIsPublishedJustBeforeAStop() throws Exception {
    TestWebSocket client = gateway.openWebSocket("'player':'ann'");
    for (int i = 0; i < 20; i++) {
      host.createRoom("match" + i);
      client.request("'op':'watch','actor':'room/match" + i + "'");
      client.takeMessage("update");
      client.send("{'op':'tell','actor':'room/match" + i + "','method':'say','body':'finish'}");

      assertThat(client.takeMessage().path("value").asText()).isEqualTo("result");
      assertThat(client.takeMessage().path("op").asText()).isEqualTo("detached");
    }
  }

  @Test
  void endsAWatchOfAClientThatIsAboveItsRate() throws Exception {
    Config config = Config.DEFAULT.with(GatewayConfig.PLAYER_REQUEST_RATE, "2");
    TestGateway limited = new TestGateway(nodes.get(2), Gateway.builder().config(config));
    TestWebSocket client = limited.openWebSocket("'player':'ann'");
    waitUntil(() -> getReason(client.request(WATCH)).isEmpty());
    waitUntil(() -> getReason(client.request("'op':'ping'")).equals("rate_limited"));

    assertThat(getReason(client.request("'op':'unwatch','actor':'room/a'"))).isEmpty();
  }
}
