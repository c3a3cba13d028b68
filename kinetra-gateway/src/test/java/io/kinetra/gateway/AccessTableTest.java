package io.kinetra.gateway;

import static io.kinetra.node.EmbeddedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.Codecs;
import io.kinetra.core.config.Config;
import io.kinetra.events.OnlinePlayers;
import io.kinetra.events.Revocations;
import io.kinetra.events.TopicKind;
import io.kinetra.gateway.auth.Caller;
import io.kinetra.gateway.auth.Tokens;
import io.kinetra.gateway.protocol.Reason;
import io.kinetra.gateway.protocol.RefusedException;
import io.kinetra.node.EmbeddedCluster;
import io.kinetra.node.security.KeyRing;
import io.kinetra.protocol.ClientFrame;
import io.kinetra.protocol.GatewayFrame;
import io.kinetra.protocol.Status;
import io.kinetra.store.InMemoryCheckpointStore;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Each frame and HTTP route, for each role and kind of route. A refused request starts nothing. */
@Timeout(120)
class AccessTableTest implements GatewayApplication {
  /** All kinds are activated on demand, and each request names an actor that is not running. */
  private static final String TABLE =
      """
      kind                operation  unclaimed  player          service         monitor    admin
      open                call       forbidden  ok              ok              forbidden  ok
      open                miscall    forbidden  unknown_method  unknown_method  forbidden  unknown_method
      open                create     forbidden  forbidden       ok              forbidden  ok
      open                lookup     forbidden  not_found       not_found       forbidden  not_found
      open                watch      forbidden  forbidden       forbidden       forbidden  forbidden
      open                subscribe  forbidden  forbidden       forbidden       forbidden  forbidden
      creatable           call       forbidden  unknown_method  unknown_method  forbidden  unknown_method
      creatable           create     forbidden  ok              ok              forbidden  ok
      watchable           call       forbidden  unknown_method  unknown_method  forbidden  unknown_method
      watchable           watch      forbidden  ok              ok              forbidden  ok
      restricted          call       forbidden  forbidden       ok              forbidden  ok
      denied              call       forbidden  forbidden       ok              forbidden  ok
      denied              create     forbidden  forbidden       ok              forbidden  ok
      denied              lookup     forbidden  forbidden       not_found       forbidden  not_found
      denied              watch      forbidden  forbidden       ok              forbidden  ok
      hidden              call       forbidden  unknown_kind    unknown_kind    forbidden  unknown_kind
      hidden              create     forbidden  unknown_kind    unknown_kind    forbidden  unknown_kind
      news                call       forbidden  unknown_method  unknown_method  forbidden  unknown_method
      news                subscribe  forbidden  ok              ok              forbidden  ok
      inbox               subscribe  forbidden  forbidden       ok              forbidden  ok
      kinetra.revocations call       forbidden  forbidden       forbidden       forbidden  not_found
      kinetra.revocations create     forbidden  forbidden       forbidden       forbidden  forbidden
      kinetra.revocations watch      forbidden  forbidden       forbidden       forbidden  forbidden
      kinetra.presence    call       forbidden  unknown_method  unknown_method  forbidden  unknown_method
      kinetra.presence    create     forbidden  forbidden       forbidden       forbidden  forbidden
      """;

  private static final String METHOD = "lift_ban";
  private static final String BODY = "{'player':'bob'}";
  private static final byte[] INVENTED_SESSION = {0, 0, 0, 0, 0, 0, 0, 7};
  private static final TopicKind<String> NEWS = TopicKind.of("news", Codecs.STRING);
  private static final TopicKind<String> INBOX = TopicKind.of("inbox", Codecs.STRING);

  /** Sends one request to {@code actor}, and returns its status in lower case. */
  private interface Request {
    String send(String actor) throws Exception;
  }

  private final KeyRing tokenKeys = KeyRing.generate();
  private final EmbeddedCluster cluster = new EmbeddedCluster(1, this);
  private final TestGateway gateway;
  private final AtomicInteger methodRunCount = new AtomicInteger();
  private int actorCount;
  private long channel;
  private String token = "";
  private TestBinarySocket binary;
  private TestWebSocket json;

  AccessTableTest(@TempDir Path directory) throws Exception {
    tokenKeys.write(directory.resolve("token.key"));
    gateway =
        new TestGateway(
            cluster.startAll(builder -> builder).get(0),
            Gateway.builder()
                .addApplication(this)
                .config(Config.DEFAULT.with(GatewayConfig.PLAYER_REQUEST_RATE, "10000"))
                .tokenKeyFile(directory.resolve("token.key")));
    waitUntil(() -> gateway.send("GET /health/ready", "").status() == 200);
  }

  private static ActorKind<String, String> createKind(String name) {
    return ActorKind.<String, String>of(
            name, Codecs.STRING, Codecs.STRING, () -> (context, text, reply) -> reply.send(text))
        .withActivationOnDemand();
  }

  private static final Map<String, ActorKind<String, String>> KINDS =
      Map.of(
          "open", createKind("open"),
          "creatable", createKind("creatable"),
          "watchable", createKind("watchable"),
          "restricted", createKind("restricted"),
          "denied", createKind("denied"),
          "hidden", createKind("hidden"));

  @Override
  public void configure(ApplicationBuilder builder) {
    new InMemoryCheckpointStore().configure(builder);
    Revocations.configure(builder);
    OnlinePlayers.configure(builder);
    NEWS.configure(builder);
    INBOX.configure(builder);
    KINDS.values().forEach(builder::addKind);
  }

  @Override
  public void configureRoutes(Routes routes) {
    routes
        .expose(KINDS.get("open"))
        .addMethod(METHOD, caller -> "run " + methodRunCount.incrementAndGet());
    routes.expose(KINDS.get("creatable")).allowCreate();
    routes.expose(KINDS.get("watchable")).allowWatch();
    routes
        .expose(KINDS.get("restricted"))
        .addMethod(
            METHOD,
            caller -> {
              if (caller.role() == Caller.Role.PLAYER) {
                throw new RefusedException(Reason.FORBIDDEN, "this method is not for players");
              }
              return caller.id();
            });
    routes
        .expose(KINDS.get("denied"))
        .addMethod(METHOD, Caller::id)
        .allowCreate()
        .allowWatch()
        .authorizeWith(access -> CompletableFuture.completedFuture(false));
    routes.exposeTopic(NEWS);
    routes.exposeTopic(INBOX).restrictToOwner();
    routes.exposePresence(access -> CompletableFuture.completedFuture(List.of()));
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void answersEachRequestAsTheTableSaysAndStartsNoActorForARefusedOne() throws Exception {
    List<String[]> rows = TABLE.lines().map(line -> line.split(" +")).toList();
    String[] header = rows.get(0);
    SoftAssertions assertions = new SoftAssertions();
    for (int column = 2; column < header.length; column++) {
      String role = header[column];
      token = issueToken(role);
      for (String[] row : rows.subList(1, rows.size())) {
        binary = TestBinarySocket.open(gateway, token, actorCount);
        json = gateway.openWebSocket("'token':'" + token + "'");
        List<Request> requests = listRequests(row[1]);
        for (int index = 0; index < requests.size(); index++) {
          String actor = row[0] + "/actor" + ++actorCount;
          String cell = String.join(" ", role, row[0], row[1], "request " + index);
          assertions.assertThat(requests.get(index).send(actor)).as(cell).isEqualTo(row[column]);
          boolean isCreator = row[0].equals("open") && role.matches("service|admin");
          if (!row[column].equals("ok") && !isCreator) {
            assertions.assertThat(isRunning(actor)).as(cell + " starts the actor").isFalse();
          }
        }
        binary.abort();
        json.abort();
      }
    }
    assertions.assertAll();
  }

  @Test
  void appliesTheFirstAcceptedInputBehindRefusedOnes() throws Exception {
    binary = TestBinarySocket.open(gateway, issueToken("player"), 0);
    binary.send(new ClientFrame.Begin(1, "open/a", new byte[0], 1, 1));
    byte[] provisional = binary.takeFrame(GatewayFrame.Session.class).session();

    // The connection breaks before the gateway has read these inputs.
    binary.abort();
    binary = TestBinarySocket.open(gateway, issueToken("player"), 1);
    channel = 1;
    binary.send(
        new ClientFrame.Begin(1, "open/a", provisional, 1, 3),
        createInput(1, "missing"),
        createInput(2, METHOD));
    assertThat(binary.takeFrame(GatewayFrame.Outcome.class).status())
        .isEqualTo(Status.UNKNOWN_METHOD);
    assertThat(binary.takeFrame(GatewayFrame.Closed.class))
        .returns(Status.SESSION_ENDED, GatewayFrame.Closed::status)
        .returns(2L, GatewayFrame.Closed::firstUnapplied);
    binary.send(new ClientFrame.Begin(1, "open/a", new byte[0], 2, 2));
    byte[] session = binary.takeFrame(GatewayFrame.Session.class).session();

    binary.abort();
    binary = TestBinarySocket.open(gateway, issueToken("player"), 2);
    binary.send(
        new ClientFrame.Begin(1, "open/a", session, 2, 4),
        createInput(2, "missing"),
        createInput(3, METHOD));
    assertThat(binary.takeFrame(GatewayFrame.Outcome.class).status())
        .isEqualTo(Status.UNKNOWN_METHOD);
    assertThat(binary.takeFrame(GatewayFrame.Outcome.class).status()).isEqualTo(Status.OK);
  }

  @Test
  void runsTheMethodOnceForTheFirstInputOfAChannel() throws Exception {
    binary = TestBinarySocket.open(gateway, issueToken("player"), 0);

    assertThat(sendInput("open/a", METHOD, new byte[0])).isEqualTo("ok");

    assertThat(methodRunCount).hasValue(1);
  }

  private String issueToken(String role) {
    boolean isUnclaimed = role.equals("unclaimed");
    return Tokens.issueToken(
        tokenKeys,
        new Caller(
            role,
            isUnclaimed ? Caller.Role.PLAYER : Caller.Role.valueOf(role.toUpperCase(Locale.ROOT)),
            Set.of(),
            isUnclaimed ? Set.of() : Set.of(Caller.ALL_KINDS),
            Instant.now().plusSeconds(600)));
  }

  private boolean isRunning(String actor) throws Exception {
    String authorization = "Bearer " + issueToken("admin");
    return gateway.send("GET /v1/actors/" + actor, "", "Authorization", authorization).status()
        == 200;
  }

  private List<Request> listRequests(String operation) {
    String method = operation.equals("miscall") ? "missing" : METHOD;
    List<Request> requests = new ArrayList<>();
    switch (operation) {
      case "call", "miscall" -> {
        requests.add(actor -> sendHttp("POST", actor + "/" + method));
        requests.add(actor -> sendInput(actor, method, new byte[0]));
        requests.add(actor -> sendInput(actor, method, INVENTED_SESSION));
        addSocketRequests(requests, "call", method);
        addSocketRequests(requests, "tell", method);
      }
      case "create", "lookup" -> {
        requests.add(actor -> sendHttp(operation.equals("create") ? "PUT" : "GET", actor));
        addSocketRequests(requests, operation, "");
      }
      case "watch" -> {
        requests.add(actor -> sendJson("watch", actor, ""));
        requests.add(actor -> openChannel(new ClientFrame.Watch(++channel, actor, 0, 0)));
      }
      default ->
          requests.add(
              actor ->
                  openChannel(
                      new ClientFrame.Subscribe(
                          ++channel, actor, ClientFrame.Start.NEXT, new byte[0])));
    }
    return requests;
  }

  private void addSocketRequests(List<Request> requests, String operation, String method) {
    var code = ClientFrame.Operation.valueOf(operation.toUpperCase(Locale.ROOT));
    requests.add(actor -> sendJson(operation, actor, method));
    requests.add(actor -> formatStatus(binary.request(code, actor, method, BODY).status()));
  }

  private String sendHttp(String method, String path) throws Exception {
    String body = BODY.replace('\'', '"');
    return readStatus(
        gateway
            .send(method + " /v1/actors/" + path, body, "Authorization", "Bearer " + token)
            .parseBody());
  }

  private String sendJson(String operation, String actor, String method) throws Exception {
    return readStatus(
        json.request(
            "'op':'%s','actor':'%s','method':'%s','body':%s"
                .formatted(operation, actor, method, BODY)));
  }

  private String openChannel(ClientFrame frame) throws Exception {
    binary.send(frame);
    return takeChannelFrame() instanceof GatewayFrame.Closed closed
        ? formatStatus(closed.status())
        : "ok";
  }

  /** Follows the client's rules for a channel with one input. */
  private String sendInput(String actor, String method, byte[] session) throws Exception {
    binary.send(new ClientFrame.Begin(++channel, actor, session, 1, 1));
    if (session.length > 0) {
      binary.send(createInput(1, method));
    }
    while (true) {
      GatewayFrame frame = takeChannelFrame();
      if (frame instanceof GatewayFrame.Session) {
        binary.send(createInput(1, method));
      } else if (frame instanceof GatewayFrame.Outcome outcome) {
        return formatStatus(outcome.status());
      } else if (frame instanceof GatewayFrame.Closed closed) {
        if (closed.status() != Status.SESSION_ENDED) {
          return formatStatus(closed.status());
        }
        assertThat(closed.firstUnapplied()).isEqualTo(1);
        binary.send(new ClientFrame.Begin(channel, actor, new byte[0], 1, 1));
      }
    }
  }

  private ClientFrame createInput(long sequence, String method) {
    return new ClientFrame.Input(
        channel,
        sequence,
        0,
        /* isReplyExpected= */ true,
        ClientFrame.Input.NO_EXPIRY,
        method,
        TestBinarySocket.toBytes(BODY));
  }

  private GatewayFrame takeChannelFrame() throws InterruptedException {
    return binary.takeFrame(
        frame -> !(frame instanceof GatewayFrame.Ping || frame instanceof GatewayFrame.Gateways));
  }

  private static String readStatus(JsonNode result) {
    return result.path(result.has("reason") ? "reason" : "outcome").asText();
  }

  private static String formatStatus(Status status) {
    return status.name().toLowerCase(Locale.ROOT);
  }
}
