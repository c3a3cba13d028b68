package io.kinetra.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kinetra.core.config.Config;
import io.kinetra.node.EmbeddedCluster;
import io.kinetra.node.KinetraNode;
import io.kinetra.protocol.ClientFrame;
import io.kinetra.protocol.GatewayFrame;
import io.kinetra.protocol.Status;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** One-way messages from a gateway to a room on another node. */
@Timeout(60)
class TellDeliveryTest {
  private final EmbeddedCluster cluster = new EmbeddedCluster(3, new TestApplication());
  private final List<KinetraNode> nodes = cluster.startAll(builder -> builder);
  private final TestGateway gateway =
      new TestGateway(
          nodes.get(1),
          Gateway.builder().config(Config.DEFAULT.with(GatewayConfig.MAX_PENDING_REQUESTS, "2")));

  TellDeliveryTest() throws Exception {
    new TestGateway(nodes.get(0), Gateway.builder()).createRoom("a");
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  private static ClientFrame createTell(int id) {
    return new ClientFrame.Request(id, ClientFrame.Operation.TELL, "room/a", "name", new byte[0]);
  }

  @Test
  void acceptsMoreTellsInOneMessageThanRequestsMayBePending() throws Exception {
    TestBinarySocket socket = TestBinarySocket.open(gateway, "ann", 0);
    socket.send(
        IntStream.range(0, 20).mapToObj(TellDeliveryTest::createTell).toArray(ClientFrame[]::new));
    socket.send(new ClientFrame.Leave());

    for (int count = 0; count < 20; count++) {
      assertThat(socket.takeFrame(GatewayFrame.Result.class).status()).isEqualTo(Status.OK);
    }
    socket.expectGoodbye(Status.UNAVAILABLE, GatewayFrame.Action.RECONNECT);
    assertThat(socket.getSkippedFrames()).doesNotContain(new GatewayFrame.Unconfirmed());
  }

  @Test
  void confirmsNoTellToAHostThatHasFailed() throws Exception {
    TestWebSocket json = gateway.openWebSocket("'player':'ann'");
    nodes.get(0).abort();
    json.request("'op':'tell','actor':'room/a','method':'name'");
    waitUntilLookupIsAnswered();

    assertThat(json.request("'op':'flush'").path("outcome").asText()).isEqualTo("unknown");
  }

  /** Only {@code unavailable} refuses the requests that the gateway has not read. */
  @Test
  void endsADrainAsUnavailableAfterAnEarlierHostFailure() throws Exception {
    TestWebSocket json = gateway.openWebSocket("'player':'ann'");
    TestBinarySocket leaving = TestBinarySocket.open(gateway, "bob", 0);
    TestBinarySocket staying = TestBinarySocket.open(gateway, "eve", 0);
    json.request("'op':'tell','actor':'room/a','method':'name'");
    leaving.request(ClientFrame.Operation.TELL, "room/a", "name", "");
    staying.request(ClientFrame.Operation.TELL, "room/a", "name", "");
    nodes.get(0).abort();
    // A loss counts for every connection with an earlier tell to that shard.
    nodes.get(1).tell(TestApplication.ROOM.getRef("a"), "lost").join();
    waitUntilLookupIsAnswered();
    assertThat(json.request("'op':'flush'").path("outcome").asText()).isEqualTo("unknown");
    leaving.send(new ClientFrame.Leave());
    leaving.expectGoodbye(Status.INTERNAL_ERROR, GatewayFrame.Action.RECONNECT);

    var unused = nodes.get(1).drain();

    GatewayFrame.Goodbye goodbye = staying.takeFrame(GatewayFrame.Goodbye.class);
    assertThat(goodbye.status()).isEqualTo(Status.UNAVAILABLE);
    assertThat(staying.getSkippedFrames()).contains(new GatewayFrame.Unconfirmed());
    assertThat(goodbye.message()).contains("has not confirmed the tells");
    assertThat(json.takeMessage().path("code").asInt()).isEqualTo(4503);
  }

  @Test
  void confirmsATellToAHostThatHasDrainedSince() throws Exception {
    TestWebSocket json = gateway.openWebSocket("'player':'ann'");
    json.request("'op':'tell','actor':'room/a','method':'name'");
    nodes.get(0).drain().join();
    waitUntilLookupIsAnswered();

    assertThat(json.request("'op':'flush'").path("outcome").asText()).isEqualTo("ok");
  }

  private void waitUntilLookupIsAnswered() throws Exception {
    EmbeddedCluster.waitUntil(
        () ->
            List.of(200, 404)
                .contains(
                    gateway.send("GET /v1/actors/room/a", "", "Kinetra-Player", "ann").status()));
  }

  @Test
  void confirmsNoTellWhileTheHostIsUnreachable() throws Exception {
    TestWebSocket json = gateway.openWebSocket("'player':'ann'");
    TestBinarySocket binary = TestBinarySocket.open(gateway, "bob", 0);
    json.request("'op':'tell','actor':'room/a','method':'name'");
    binary.send(createTell(1));
    binary.takeFrame(GatewayFrame.Result.class);

    nodes.get(0).abort();
    nodes.get(2).abort();
    json.send("{\"op\":\"flush\",\"id\":99}");

    JsonNode message = json.takeMessage();
    for (; !message.path("op").asText().equals("close"); message = json.takeMessage()) {
      assertThat(message.path("outcome").asText()).isEqualTo("unknown");
    }
    assertThat(message.path("code").asInt()).isEqualTo(4500);
    binary.expectGoodbye(Status.INTERNAL_ERROR, GatewayFrame.Action.RECONNECT);
  }
}
