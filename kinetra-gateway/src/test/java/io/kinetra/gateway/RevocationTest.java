package io.kinetra.gateway;

import static io.kinetra.gateway.TestBinarySocket.toBytes;
import static io.kinetra.gateway.TestBinarySocket.toText;
import static io.kinetra.node.EmbeddedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.core.config.Config;
import io.kinetra.events.Revocations;
import io.kinetra.events.TopicKind;
import io.kinetra.node.EmbeddedCluster;
import io.kinetra.node.KinetraNode;
import io.kinetra.protocol.ClientFrame;
import io.kinetra.protocol.ClientFrame.Start;
import io.kinetra.protocol.GatewayFrame;
import io.kinetra.protocol.GatewayFrame.Action;
import io.kinetra.protocol.Status;
import io.kinetra.store.InMemoryCheckpointStore;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The server ends a player's access on both of two gateways. No grant expires by itself here. */
@Timeout(60)
class RevocationTest implements GatewayApplication {
  private static final TopicKind<String> GUILD = TopicKind.of("guild", Codecs.STRING);
  private static final ActorKind<String, String> TABLE =
      ActorKind.<String, String>of(
              "table",
              Codecs.STRING,
              Codecs.STRING,
              () -> (context, text, reply) -> reply.send(text))
          .withActivationOnDemand();
  private static final ActorKind<String, String> LOBBY =
      ActorKind.<String, String>of(
          "lobby", Codecs.STRING, Codecs.STRING, () -> (context, text, reply) -> reply.send(text));
  private static final Config CONFIG =
      Config.DEFAULT.with(GatewayConfig.AUTHORIZATION_INTERVAL, "1h");

  private final InMemoryCheckpointStore store = new InMemoryCheckpointStore();

  /** The hook's decisions, which the test completes. */
  private final BlockingQueue<CompletableFuture<Boolean>> decisions = new LinkedBlockingQueue<>();

  private final EmbeddedCluster cluster = new EmbeddedCluster(2, this);
  private final List<KinetraNode> nodes = cluster.startAll(builder -> builder);
  private final TestGateway first = startGateway(0, CONFIG);

  RevocationTest() throws Exception {}

  private TestGateway startGateway(int node, Config config) throws Exception {
    TestGateway gateway =
        new TestGateway(nodes.get(node), Gateway.builder().config(config).addApplication(this));
    waitUntil(() -> gateway.send("GET /health/ready", "").status() == 200);
    return gateway;
  }

  @Override
  public void configure(ApplicationBuilder builder) {
    store.configure(builder);
    Revocations.configure(builder);
    GUILD.configure(builder);
    builder.addKind(TABLE).addKind(LOBBY);
  }

  @Override
  public void configureRoutes(Routes routes) {
    routes.exposeTopic(GUILD).authorizeWith(access -> createDecision());
    routes.expose(LOBBY).addMethod("block", caller -> String.valueOf(createDecision().join()));
    routes
        .expose(TABLE)
        .addMethod("say", caller -> "said")
        .authorizeWith(access -> createDecision())
        .allowWatch();
  }

  private CompletableFuture<Boolean> createDecision() {
    CompletableFuture<Boolean> decision = new CompletableFuture<>();
    decisions.add(decision);
    return decision;
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  private void revoke(Revocations.Revocation revocation) {
    assertThat(nodes.get(0).ask(Revocations.REF, revocation).join()).isInstanceOf(Outcome.Ok.class);
  }

  private static int lookUpRoom(TestGateway gateway, String player) throws Exception {
    return gateway.send("GET /v1/actors/room/a", "", "Kinetra-Player", player).status();
  }

  @Test
  void disconnectsAPlayerInBothProtocolsAndLetsThePlayerReturn() throws Exception {
    TestBinarySocket binary = TestBinarySocket.open(first, "ann", 0);
    TestBinarySocket other = TestBinarySocket.open(first, "bob", 0);
    TestWebSocket json = startGateway(1, CONFIG).openWebSocket("'player':'ann'");

    revoke(new Revocations.Disconnect("ann", "logged in elsewhere", Duration.ZERO));

    assertThat(binary.takeFrame(GatewayFrame.Goodbye.class))
        .isEqualTo(
            new GatewayFrame.Goodbye(Status.FORBIDDEN, Action.STOP, 0, "logged in elsewhere"));
    assertThat(json.takeMessage("close").path("code").asInt()).isEqualTo(4403);
    for (TestBinarySocket client : List.of(other, TestBinarySocket.open(first, "ann", 0))) {
      assertThat(client.call("room/a", "missing", "").status()).isEqualTo(Status.UNKNOWN_METHOD);
    }
  }

  @Test
  void bansAPlayerOnALaterGatewayTooUntilTheBanIsLifted() throws Exception {
    revoke(new Revocations.Disconnect("ann", "cheating", Duration.ofHours(1)));
    revoke(new Revocations.Disconnect("ann", "no ban", Duration.ZERO));
    TestGateway later = startGateway(1, CONFIG);

    TestBinarySocket socket = new TestBinarySocket(later);
    socket.send(TestBinarySocket.createHello("ann", 0));
    assertThat(socket.takeFrame(GatewayFrame.Goodbye.class))
        .isEqualTo(new GatewayFrame.Goodbye(Status.FORBIDDEN, Action.STOP, 0, "cheating"));
    assertThat(lookUpRoom(later, "ann")).isEqualTo(403);
    assertThat(lookUpRoom(later, "bob")).isEqualTo(404);

    revoke(new Revocations.LiftBan("ann"));
    waitUntil(() -> lookUpRoom(first, "ann") == 404 && lookUpRoom(later, "ann") == 404);
  }

  @Test
  void disconnectsAClientThatIsBetweenTwoGateways() throws Exception {
    revoke(new Revocations.Disconnect("ann", "before this client", Duration.ZERO));
    long ticket = takeTicket(first, TestBinarySocket.createHello("ann", 0));
    revoke(new Revocations.Disconnect("ann", "logged in elsewhere", Duration.ZERO));

    TestGateway second = startGateway(1, CONFIG);
    for (TestGateway gateway : List.of(first, second)) {
      TestBinarySocket resumed = new TestBinarySocket(gateway);
      resumed.send(TestBinarySocket.createHello("ann", 1, ticket));
      assertThat(resumed.takeFrame(frame -> true))
          .isEqualTo(
              new GatewayFrame.Goodbye(Status.FORBIDDEN, Action.STOP, 0, "logged in elsewhere"));
    }
  }

  @Test
  void disconnectsAJsonClientThatIsBetweenTwoGateways() throws Exception {
    TestWebSocket socket = first.openWebSocket();
    String hello = "'op':'hello','player':'ann'";
    long ticket = socket.request(hello).path("value").path("ticket").asLong();
    socket.abort();

    revoke(new Revocations.Disconnect("ann", "logged in elsewhere", Duration.ZERO));

    assertThat(first.openWebSocket().request(hello + ",'ticket':" + ticket).path("reason").asText())
        .isEqualTo("forbidden");
    long newTicket = first.openWebSocket().request(hello).path("value").path("ticket").asLong();
    first.openWebSocket("'player':'ann','ticket':" + newTicket);
  }

  @Test
  void disconnectsAJsonClientThatReconnectsWithoutItsTicket() throws Exception {
    String hello = "'player':'ann','stream':'a','epoch':";
    first.openWebSocket(hello + 0).abort();
    first.openWebSocket(hello + 1).abort();

    revoke(new Revocations.Disconnect("ann", "logged in elsewhere", Duration.ZERO));

    assertThat(first.openWebSocket().request("'op':'hello'," + hello + 2).path("reason").asText())
        .isEqualTo("forbidden");
    first.openWebSocket("'player':'ann','stream':'b','epoch':0");
    first.openWebSocket("'player':'bob','stream':'c','epoch':1");
  }

  @Test
  void letsAClientResumeThatBeganAfterTheDisconnection() throws Exception {
    TestGateway second = startGateway(1, CONFIG);
    revoke(new Revocations.Disconnect("ann", "", Duration.ZERO));
    long ticket = takeTicket(second, TestBinarySocket.createHello("ann", 0));
    revoke(new Revocations.Disconnect("bob", "", Duration.ZERO));

    assertThat(takeTicket(first, TestBinarySocket.createHello("ann", 1, ticket)))
        .isGreaterThan(ticket);
  }

  /** Returns the ticket of a connection, which then breaks. */
  private static long takeTicket(TestGateway gateway, ClientFrame.Hello hello) throws Exception {
    TestBinarySocket socket = new TestBinarySocket(gateway);
    socket.send(hello);
    long ticket = socket.takeFrame(GatewayFrame.Welcome.class).ticket();
    socket.abort();
    return ticket;
  }

  @Test
  void answersOnlyOnceEveryGatewayHasTheBanAndWaitsForNoClosedOne() throws Exception {
    TestGateway second = startGateway(1, CONFIG);
    for (int index = 0; index < 20; index++) {
      revoke(new Revocations.Disconnect("cheater-" + index, "", Duration.ofHours(1)));
      assertThat(lookUpRoom(index % 2 == 0 ? first : second, "cheater-" + index)).isEqualTo(403);
    }

    second.close();
    revoke(new Revocations.Disconnect("ann", "", Duration.ZERO));
  }

  @Test
  void endsABanAfterItsDuration() throws Exception {
    TestBinarySocket socket = TestBinarySocket.open(first, "ann", 0);
    revoke(new Revocations.Disconnect("ann", "", Duration.ofMillis(300)));

    socket.expectGoodbye(Status.FORBIDDEN, Action.STOP);
    waitUntil(() -> lookUpRoom(first, "ann") == 404);
  }

  @Test
  void takesRevocationsOverHttpOnlyFromAnAdministrator() throws Exception {
    String request = "POST /v1/actors/kinetra.revocations/all/disconnect";
    String body = "{\"player\":\"ann\",\"ban_seconds\":60}";
    TestGateway admin = startGateway(1, CONFIG.with(GatewayConfig.ALLOW_ANONYMOUS_ADMIN, "true"));

    assertThat(admin.send(request, body, "Kinetra-Player", "bob").status()).isEqualTo(403);
    assertThat(admin.send(request.replace("/all/", "/other/"), body).status()).isEqualTo(404);
    assertThat(admin.send(request, body.replace("60", "-1")).status()).isEqualTo(400);
    assertThat(lookUpRoom(first, "ann")).isEqualTo(404);
    String forget = request.replace("disconnect", "forget_gateway");
    String node = "{\"node\":\"10.0.0.9:7400\"}";
    assertThat(admin.send(forget, node, "Kinetra-Player", "bob").status()).isEqualTo(403);
    assertThat(admin.send(forget, node.replace("10.0.0.9", "x")).status()).isEqualTo(400);
    assertThat(admin.send(forget, node).status()).isEqualTo(200);
    assertThat(admin.send(request, body).status()).isEqualTo(200);
    waitUntil(() -> lookUpRoom(first, "ann") == 403);
  }

  @Test
  void closesTheChannelsOfARevokedGrantAndNoOther() throws Exception {
    TestBinarySocket socket = TestBinarySocket.open(first, "ann", 0);
    socket.send(
        new ClientFrame.Watch(1, "table/a", 0, 0),
        new ClientFrame.Begin(2, "table/a", new byte[0], 1, 1),
        new ClientFrame.Subscribe(3, "guild/a", Start.NEXT, new byte[0]));
    decisions.take().complete(true);
    decisions.take().complete(true);
    socket.takeFrame(GatewayFrame.Session.class);
    socket.takeFrame(GatewayFrame.Position.class);

    revoke(new Revocations.RevokeGrant("ann", "table/a"));
    decisions.take().complete(false);

    assertThat(
            List.of(
                socket.takeFrame(GatewayFrame.Closed.class).channel(),
                socket.takeFrame(GatewayFrame.Closed.class).channel()))
        .containsExactlyInAnyOrder(1L, 2L);
    nodes.get(0).tell(GUILD.getRef("a"), GUILD.createAppend("news")).join();
    assertThat(toText(socket.takeFrame(GatewayFrame.Event.class).body())).isEqualTo("'news'");
    assertThat(decisions).isEmpty();
  }

  @Test
  void holdsEventsUntilTheHookHasDecidedAgain() throws Exception {
    TestBinarySocket socket = TestBinarySocket.open(first, "ann", 0);
    socket.send(new ClientFrame.Subscribe(1, "guild/a", Start.NEXT, new byte[0]));
    decisions.take().complete(true);
    socket.takeFrame(GatewayFrame.Position.class);

    for (boolean isAllowed : List.of(true, false)) {
      revoke(new Revocations.RevokeGrant("ann", ""));
      CompletableFuture<Boolean> decision = decisions.take();
      nodes.get(0).ask(GUILD.getRef("a"), GUILD.createAppend("for " + isAllowed)).join();
      decision.complete(isAllowed);
      if (isAllowed) {
        assertThat(toText(socket.takeFrame(GatewayFrame.Event.class).body()))
            .isEqualTo("'for true'");
      }
    }

    assertThat(socket.takeFrame(GatewayFrame.Closed.class).status()).isEqualTo(Status.FORBIDDEN);
    assertThat(socket.getSkippedFrames()).noneMatch(GatewayFrame.Event.class::isInstance);
  }

  @Test
  void discardsADecisionThatBeganBeforeTheRevocation() throws Exception {
    TestBinarySocket socket = TestBinarySocket.open(first, "ann", 0);
    socket.send(new ClientFrame.Subscribe(1, "guild/a", Start.NEXT, new byte[0]));
    decisions.take().complete(true);
    socket.takeFrame(GatewayFrame.Position.class);
    socket.send(
        new ClientFrame.Request(1, ClientFrame.Operation.CALL, "table/a", "say", toBytes("")));
    CompletableFuture<Boolean> outdatedDecision = decisions.take();

    revoke(new Revocations.RevokeGrant("ann", ""));
    decisions.take().complete(true); // That of the subscription shows that the gateway knows.
    outdatedDecision.complete(true);
    decisions.take().complete(false);

    assertThat(socket.takeFrame(GatewayFrame.Result.class).status()).isEqualTo(Status.FORBIDDEN);
  }

  @Test
  void answersOnlyOnceTheIoThreadHasEndedTheConnection() throws Exception {
    TestBinarySocket socket = TestBinarySocket.open(first, "ann", 0);
    socket.send(
        new ClientFrame.Request(1, ClientFrame.Operation.CALL, "lobby/a", "block", toBytes("")));
    CompletableFuture<Boolean> unblock = decisions.take();

    var answer =
        nodes
            .get(0)
            .ask(Revocations.REF, new Revocations.Disconnect("ann", "", Duration.ofHours(1)));
    Thread.sleep(500);
    boolean isAnsweredEarly = answer.isDone();
    unblock.complete(true);

    assertThat(isAnsweredEarly).isFalse();
    socket.expectGoodbye(Status.FORBIDDEN, Action.STOP);
  }

  @Test
  void keepsADisconnectionWhenTheBanIsLifted() throws Exception {
    long ticket = takeTicket(first, TestBinarySocket.createHello("ann", 0));
    revoke(new Revocations.Disconnect("ann", "cheating", Duration.ofHours(1)));
    revoke(new Revocations.LiftBan("ann"));

    for (TestGateway gateway : List.of(first, startGateway(1, CONFIG))) {
      TestBinarySocket resumed = new TestBinarySocket(gateway);
      resumed.send(TestBinarySocket.createHello("ann", 1, ticket));
      assertThat(resumed.takeFrame(frame -> true))
          .isEqualTo(new GatewayFrame.Goodbye(Status.FORBIDDEN, Action.STOP, 0, "cheating"));
      TestBinarySocket.open(gateway, "ann", 0).abort();
    }
  }
}
