package io.kinetra.gateway;

import static io.kinetra.gateway.TestBinarySocket.toBytes;
import static io.kinetra.gateway.TestBinarySocket.toText;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.Codecs;
import io.kinetra.core.codec.DeltaCodec;
import io.kinetra.node.EmbeddedCluster;
import io.kinetra.node.KinetraNode;
import io.kinetra.protocol.ClientFrame;
import io.kinetra.protocol.ClientFrame.Operation;
import io.kinetra.protocol.FrameOutput;
import io.kinetra.protocol.GatewayFrame;
import io.kinetra.protocol.GatewayFrame.Action;
import io.kinetra.protocol.Status;
import java.util.Base64;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Requests, watches and the ends of a connection on {@code /v2/websocket}. */
class BinaryProtocolTest implements GatewayApplication {
  private static final ActorKind<String, String> ECHO =
      ActorKind.<String, String>of(
              "echo",
              Codecs.STRING,
              Codecs.STRING,
              () ->
                  (context, text, reply) -> {
                    context.publish(text);
                    reply.send(text);
                  })
          .withActivationOnDemand();
  private static final ClientFrame WATCH = new ClientFrame.Watch(1, "room/a", 0, 0);

  private final EmbeddedCluster cluster =
      new EmbeddedCluster(
          2,
          builder -> {
            new TestApplication().configure(builder);
            configure(builder);
          });
  private final List<KinetraNode> nodes = cluster.startAll(builder -> builder);
  private final TestGateway host = new TestGateway(nodes.get(0), Gateway.builder());
  private final TestGateway gateway =
      new TestGateway(nodes.get(1), Gateway.builder().addApplication(this));
  private final TestBinarySocket socket;

  BinaryProtocolTest() throws Exception {
    host.createRoom("a");
    socket = TestBinarySocket.open(gateway, "ann", 0);
  }

  @Override
  public void configure(ApplicationBuilder builder) {
    builder.addKind(ECHO);
  }

  @Override
  public void configureRoutes(Routes routes) {
    routes
        .expose(ECHO)
        .addBinaryMethod("hex", (call, body) -> HexFormat.of().formatHex(body))
        .addJsonMethod("name", Integer.class, (call, count) -> call.actorName().repeat(count))
        .renderBytesForCaller(
            (call, text) -> toBytes(call.caller().id() + "@" + call.actorName() + " " + text))
        .allowWatch();
  }

  @AfterEach
  void closeCluster() {
    socket.abort();
    cluster.close();
  }

  /** Returns the joined parts of the next {@code STATE}, and the frame's own bytes. */
  private String takeLongState() throws InterruptedException {
    StringBuilder text = new StringBuilder();
    while (true) {
      GatewayFrame frame =
          socket.takeFrame(
              next -> next instanceof GatewayFrame.Part || next instanceof GatewayFrame.State);
      if (frame instanceof GatewayFrame.State state) {
        return text + toText(state.body());
      }
      text.append(toText(((GatewayFrame.Part) frame).bytes()));
    }
  }

  @Test
  void answersEachOperationAndRefusesARequestWithoutEndingTheConnection() throws Exception {
    GatewayFrame.Result owner = socket.request(Operation.LOOKUP, "room/a", "", "");

    assertThat(socket.call("room/a", "missing", "").status()).isEqualTo(Status.UNKNOWN_METHOD);
    assertThat(socket.call("room/a", "say", "1").status()).isEqualTo(Status.MALFORMED);
    assertThat(socket.call("room/b", "name", "").status()).isEqualTo(Status.NOT_FOUND);
    assertThat(socket.call("hidden/a", "name", "").status()).isEqualTo(Status.UNKNOWN_KIND);
    assertThat(socket.call("broken/a", "name", "").status()).isEqualTo(Status.UNKNOWN);
    assertThat(socket.request(Operation.CREATE, "room/b", "", "").status())
        .isEqualTo(Status.FORBIDDEN);
    assertThat(socket.request(Operation.TELL, "room/a", "say", "'a'").status())
        .isEqualTo(Status.OK);
    GatewayFrame.Result reply = socket.call("room/a", "post", "{'text':'é','repeatCount':2}");
    assertThat(toText(reply.body())).isEqualTo("'ann:éé'");
    assertThat(reply.fencingToken()).isPositive().isEqualTo(owner.fencingToken());
  }

  @Test
  void joinsTheFragmentsOfAMessage() throws Exception {
    for (int id = 1; id <= 2; id++) {
      socket.sendFragments(
          FrameOutput.encodeFrames(
              new ClientFrame.Request(
                  id, ClientFrame.Operation.CALL, "echo/a", "hex", new byte[] {10})));

      assertThat(toText(socket.takeFrame(GatewayFrame.Result.class).body())).isEqualTo("ann@a 0a");
    }
  }

  /** Each reply has a flush of its own, so the socket fills up within one of them. */
  @Test
  void keepsShortRepliesWholeAndInOrderWhileTheSocketFills() throws Exception {
    int requestCount = 150;
    for (int id = 0; id < requestCount; id++) {
      socket.send(
          new ClientFrame.Request(
              id, ClientFrame.Operation.CALL, "echo/a", "name", toBytes("" + (15_000 + id))));
      Thread.sleep(2);
    }

    for (int id = 0; id < requestCount; id++) {
      GatewayFrame.Result result = socket.takeFrame(GatewayFrame.Result.class);
      assertThat(result.id()).isEqualTo(id);
      assertThat(toText(result.body())).isEqualTo("ann@a " + "a".repeat(15_000 + id));
    }
  }

  @Test
  void passesBytesAndTheActorsName() throws Exception {
    socket.send(new ClientFrame.Request(9, Operation.CALL, "echo/e", "hex", new byte[] {0, -1}));

    assertThat(toText(socket.takeFrame(GatewayFrame.Result.class).body())).isEqualTo("ann@e 00ff");
    assertThat(toText(socket.call("echo/ab", "name", "2").body())).isEqualTo("ann@ab abab");
    String base64 =
        gateway.send("POST /v1/actors/echo/e/hex", "A").parseBody().path("value").asText();
    assertThat(toText(Base64.getDecoder().decode(base64))).isEqualTo("local@e 41");
  }

  @Test
  void sendsAStateAndThenDeltasBesideAJsonWatcher() throws Exception {
    String prefix = "x".repeat(90);
    socket.call("room/a", "say", "'" + prefix + "'");
    TestWebSocket jsonSocket = gateway.openWebSocket("'player':'bob'");
    jsonSocket.request("'op':'watch','actor':'room/a'");
    jsonSocket.takeMessage("update");
    socket.send(WATCH);
    byte[] body = socket.takeFrame(GatewayFrame.State.class).body();

    for (int index = 0; index < 20; index++) {
      socket.call("room/a", "say", "'" + prefix + index + "'");
      GatewayFrame.Delta delta = socket.takeFrame(GatewayFrame.Delta.class);
      body = DeltaCodec.apply(body, delta.edits(), 1_000);
      assertThat(toText(body)).isEqualTo("':" + prefix + index + "'");
      assertThat(delta.edits().length).isLessThan(10);
      assertThat(delta.sequenceStep()).isEqualTo(1);
      assertThat(jsonSocket.takeMessage("update").path("value").asText())
          .isEqualTo(":" + prefix + index);
    }
    jsonSocket.abort();
    socket.send(
        new ClientFrame.Watch(2, "room/a", 0, 0),
        new ClientFrame.Close(1),
        new ClientFrame.Watch(3, "room/a", 0, 0));
    assertThat(socket.takeFrame(GatewayFrame.Closed.class).status())
        .isEqualTo(Status.ALREADY_EXISTS);
    assertThat(socket.takeFrame(GatewayFrame.State.class).channel()).isEqualTo(3);
  }

  @Test
  void sendsNothingOlderThanTheClientHasUnlessALookupConfirmsIt() throws Exception {
    socket.send(WATCH);
    GatewayFrame.State first = socket.takeFrame(GatewayFrame.State.class);
    TestBinarySocket ahead = TestBinarySocket.open(gateway, "bob", 0);
    TestBinarySocket healed = TestBinarySocket.open(gateway, "cy", 0);

    ahead.send(new ClientFrame.Watch(1, "room/a", first.fencingToken(), first.sequence() + 2));
    healed.send(new ClientFrame.Watch(1, "room/a", first.fencingToken() + 1, 99));

    assertThat(healed.takeFrame(GatewayFrame.State.class).fencingToken())
        .isEqualTo(first.fencingToken());
    ahead.call("room/a", "say", "'older'");
    ahead.call("room/a", "say", "'known'");
    assertThat(toText(ahead.takeFrame(GatewayFrame.State.class).body())).isEqualTo("':known'");
    ahead.abort();
    healed.abort();
  }

  @Test
  void followsAMoveWithANewStateAndSendsTheHostsClientsAway() throws Exception {
    TestBinarySocket hostSocket = TestBinarySocket.open(host, "bob", 0);
    socket.send(WATCH);
    long token = socket.takeFrame(GatewayFrame.State.class).fencingToken();

    var unused = host.getNode().drain();

    assertThat(socket.takeFrame(GatewayFrame.State.class).fencingToken()).isGreaterThan(token);
    hostSocket.expectGoodbye(Status.UNAVAILABLE, Action.RECONNECT);
    hostSocket.abort();
  }

  @Test
  void sendsALongLastUpdateBeforeTheGoodbye() throws Exception {
    socket.send(WATCH);
    socket.takeFrame(GatewayFrame.State.class);
    socket.send(
        new ClientFrame.Request(1, Operation.TELL, "room/a", "say", toBytes("'finishLarge'")));
    // A second watcher shows that the gateway has the end, which this client is too slow for.
    TestBinarySocket observer = TestBinarySocket.open(gateway, "bob", 0);
    observer.send(WATCH);
    observer.takeFrame(GatewayFrame.Detached.class);
    observer.abort();

    socket.send(new ClientFrame.Leave());

    socket.expectGoodbye(Status.UNAVAILABLE, Action.RECONNECT);
    assertThat(socket.getSkippedFrames()).hasAtLeastOneElementOfType(GatewayFrame.Detached.class);
    assertThat(takeLongState()).isEqualTo("'" + "x".repeat(3_000_000) + "'");
  }

  @Test
  void sendsALongReplyInParts() throws Exception {
    GatewayFrame.Result result = socket.call("echo/ab", "name", "50000");

    StringBuilder text = new StringBuilder();
    for (GatewayFrame frame : socket.getSkippedFrames()) {
      text.append(
          frame instanceof GatewayFrame.Part part && part.channel() == 0
              ? toText(part.bytes())
              : "");
    }
    assertThat(text + toText(result.body())).isEqualTo("ann@ab " + "ab".repeat(50_000));
  }

  @Test
  void answersTheEarlierRequestsOfAClientThatLeavesAndHandlesNoLaterOne() throws Exception {
    socket.send(
        new ClientFrame.Request(1, Operation.CALL, "room/a", "delay", new byte[0]),
        new ClientFrame.Leave(),
        new ClientFrame.Request(2, Operation.CALL, "room/a", "name", new byte[0]));

    socket.expectGoodbye(Status.UNAVAILABLE, Action.RECONNECT);
    assertThat(socket.getSkippedFrames())
        .filteredOn(GatewayFrame.Result.class::isInstance)
        .extracting("id")
        .containsExactly(1L);
  }

  @Test
  void endsTheConnectionOfALowerEpoch() throws Exception {
    TestBinarySocket later = TestBinarySocket.open(gateway, "ann", 1);

    socket.expectGoodbye(Status.SUPERSEDED, Action.STOP);
    assertThat(later.call("room/a", "name", "").status()).isEqualTo(Status.OK);
    later.abort();
  }

  private void expectGoodbye(Consumer<TestBinarySocket> violation, Status status, Action action)
      throws InterruptedException {
    TestBinarySocket client = TestBinarySocket.open(gateway, "bob", 0);
    violation.accept(client);
    client.expectGoodbye(status, action);
    client.abort();
  }

  @Test
  void endsAConnectionThatViolatesTheProtocolOrALimit() throws Exception {
    expectGoodbye(client -> client.sendText("{}"), Status.MALFORMED, Action.STOP);
    expectGoodbye(client -> client.sendBytes(new byte[] {0x30, 0}), Status.MALFORMED, Action.STOP);
    expectGoodbye(client -> client.send(WATCH, WATCH), Status.MALFORMED, Action.STOP);
    expectGoodbye(
        client -> client.send(TestBinarySocket.createHello("bob", 0)),
        Status.MALFORMED,
        Action.STOP);
    expectGoodbye(
        client ->
            client.send(
                new ClientFrame.Request(1, Operation.CALL, "room/a", "say", new byte[65_537])),
        Status.TOO_LARGE,
        Action.STOP);
    expectGoodbye(client -> client.sendBytes(new byte[90_000]), Status.TOO_LARGE, Action.STOP);
    ClientFrame[] pongs =
        Collections.nCopies(1_100, new ClientFrame.Pong(0, 0)).toArray(ClientFrame[]::new);
    expectGoodbye(client -> client.send(pongs), Status.RATE_LIMITED, Action.RECONNECT);

    ClientFrame strayInput =
        new ClientFrame.Input(9, 1, 0, false, ClientFrame.Input.NO_EXPIRY, "", new byte[0]);
    ClientFrame[] inputs = Collections.nCopies(9_000, strayInput).toArray(ClientFrame[]::new);
    expectGoodbye(client -> client.send(inputs), Status.RATE_LIMITED, Action.RECONNECT);

    TestBinarySocket withoutHello = new TestBinarySocket(gateway);
    withoutHello.send(WATCH);
    withoutHello.expectGoodbye(Status.MALFORMED, Action.STOP);
    withoutHello.abort();
    assertThat(socket.call("room/a", "name", "").status()).isEqualTo(Status.OK);
  }

  @Test
  void decodesARoutesOwnBytesFromBase64InJson() throws Exception {
    TestWebSocket json = gateway.openWebSocket("'player':'ann'");
    String call = "'op':'call','actor':'echo/a','method':'hex','body':";
    String request = "POST /v1/actors/echo/a/hex";

    assertThat(json.request(call + "'CJYB'").path("value").binaryValue())
        .asString()
        .endsWith(" 089601");
    assertThat(gateway.send(request, "\"CJYB\"").parseBody().path("value").binaryValue())
        .asString()
        .endsWith(" 089601");
    assertThat(
            gateway
                .send(request, "\"AB\"", "Content-Type", "Application/Octet-Stream")
                .parseBody()
                .path("value")
                .binaryValue())
        .asString()
        .endsWith(" 22414222");
    for (String prefix : List.of(" ", "\r\n", "\uFEFF")) { // The last is a BOM.
      assertThat(
              gateway
                  .send(request, prefix + "\"CJYB\"", "Content-Type", "application/json")
                  .parseBody()
                  .path("value")
                  .binaryValue())
          .asString()
          .endsWith(" 089601");
    }
    for (String body : List.of("'C*YB'", "{}", "1234", "null")) {
      assertThat(json.request(call + body).path("reason").asText()).isEqualTo("malformed");
    }
    assertThat(gateway.send(request, "\"C*YB\"").status()).isEqualTo(400);
  }
}
