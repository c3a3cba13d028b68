package io.kinetra.gateway;

import static io.kinetra.node.EmbeddedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.kinetra.api.Actor;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Placement;
import io.kinetra.core.config.Config;
import io.kinetra.node.EmbeddedCluster;
import io.kinetra.node.KinetraNode;
import io.kinetra.node.NodeBuilder;
import io.kinetra.node.socket.HostPort;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Authorization hooks, connection events, updates for each player, and gateways near an actor. */
@Timeout(90)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class GameClientTest {
  private final Queue<String> events = new ConcurrentLinkedQueue<>();
  private final Set<String> bannedPlayers = ConcurrentHashMap.newKeySet();

  private final ActorKind<String, String> table = createKind("table");
  private final ActorKind<String, String> profile = createKind("profile");
  private final ActorKind<String, Boolean> roster =
      ActorKind.<String, Boolean>of(
              "roster",
              Codecs.STRING,
              Codecs.forType(Boolean.class),
              () -> (context, player, reply) -> reply.send(!bannedPlayers.contains(player)))
          .withActivationOnDemand();

  private final GatewayApplication application =
      new GatewayApplication() {
        @Override
        public void configure(ApplicationBuilder builder) {
          builder.addKind(table).addKind(profile).addKind(roster);
        }

        @Override
        public void configureRoutes(Routes routes) {
          routes
              .expose(table)
              .addMethod("say", String.class, (caller, text) -> text)
              .authorizeWith(
                  access ->
                      switch (access.getActorName()) {
                        case "broken" -> throw new IllegalStateException("secret detail");
                        case "silent" -> new CompletableFuture<>();
                        default -> access.ask(roster.getRef("all"), access.getCaller().id());
                      })
              .renderForCaller((caller, text) -> caller.id() + " sees " + text)
              .sendOnConnect(caller -> "+" + caller.id())
              .sendOnDisconnect(caller -> "-" + caller.id())
              .allowWatch();
          routes
              .expose(profile)
              .sendOnConnect(caller -> "+" + caller.connectionId())
              .sendOnDisconnect(caller -> "-" + caller.connectionId())
              .connectEachPlayer();
        }
      };

  private final EmbeddedCluster cluster = new EmbeddedCluster(3, application);
  private final List<KinetraNode> nodes = new ArrayList<>();
  private final TestGateway gateway;

  /** Node 0 only serves clients. Node 1 has a gateway URL, and node 2 shares node 0's machine. */
  GameClientTest() throws Exception {
    nodes.addAll(
        cluster.startAll(
            new UnaryOperator<>() {
              private int index;

              @Override
              public NodeBuilder apply(NodeBuilder builder) {
                return switch (index++) {
                  case 0 ->
                      builder
                          .machine("a")
                          .roles(List.of("gateway"))
                          .gatewayUrl("http://{host}:{port+2}");
                  case 1 ->
                      builder.machine("b").gatewayUrl("https://{host_label}.game.test/{port}");
                  default -> builder.machine("a");
                };
              }
            }));
    Config config =
        Config.DEFAULT
            .with(GatewayConfig.AUTHORIZATION_INTERVAL, "500ms")
            .with(GatewayConfig.PRESENCE_INTERVAL, "1s")
            .with(GatewayConfig.REQUEST_TIMEOUT, "2s");
    gateway =
        new TestGateway(nodes.get(0), Gateway.builder().config(config).addApplication(application));
    waitUntil(() -> nodes.get(0).ask(roster.getRef("all"), "").join() instanceof Outcome.Ok);
  }

  private ActorKind<String, String> createKind(String name) {
    Actor<String, String> actor =
        (context, text, reply) -> {
          events.add(context.getSelf().getName() + " " + text);
          if (!text.matches("[+-].*")) {
            context.publish(text);
          }
          reply.send(text);
        };
    return ActorKind.of(name, Codecs.STRING, Codecs.STRING, () -> actor).withActivationOnDemand();
  }

  @AfterAll
  void closeCluster() {
    cluster.close();
  }

  private List<String> listEvents(String actorName) {
    return events.stream()
        .filter(event -> event.startsWith(actorName + " "))
        .map(event -> event.split(" ", 2)[1])
        .toList();
  }

  private TestGateway.Response sendAs(String player, String actorName) throws Exception {
    return gateway.send(
        "POST /v1/actors/table/" + actorName + "/say", "\"hi\"", "Kinetra-Player", player);
  }

  @Test
  void asksAnActorBeforeARequestReachesItsTarget() throws Exception {
    bannedPlayers.add("eve");
    assertThat(sendAs("eve", "guarded").status()).isEqualTo(403);
    TestWebSocket socket = gateway.openWebSocket("'player':'eve'");
    for (String operation : List.of("call", "tell", "create", "lookup", "watch")) {
      assertThat(
              socket
                  .request(
                      "'op':'" + operation + "','actor':'table/guarded','method':'say','body':'x'")
                  .path("reason")
                  .asText())
          .isEqualTo("forbidden");
    }
    assertThat(sendAs("ann", "guarded").body()).contains("ann sees hi");
    assertThat(listEvents("guarded")).containsExactly("hi");
    assertThat(sendAs("ann", "broken").body()).contains("internal_error").doesNotContain("secret");
    assertThat(sendAs("ann", "silent").status()).isEqualTo(503);
  }

  @Test
  void keepsTheOrderOfMessagesThatWaitForAuthorization() throws Exception {
    TestWebSocket socket = gateway.openWebSocket("'player':'ann'");
    List<String> texts = IntStream.range(0, 100).mapToObj(Integer::toString).toList();
    texts.forEach(
        text ->
            socket.send(
                "{'op':'tell','actor':'table/ordered','method':'say','body':'" + text + "'}"));
    waitUntil(() -> listEvents("ordered").size() == texts.size());
    assertThat(listEvents("ordered")).isEqualTo(texts);
  }

  @Test
  void rendersForEachPlayerAndEndsTheWatchOfOneWhoIsBanned() throws Exception {
    Map<String, TestWebSocket> sockets = new TreeMap<>();
    for (String player : List.of("cy", "di")) {
      sockets.put(player, gateway.openWebSocket("'player':'" + player + "'"));
      sockets.get(player).request("'op':'watch','actor':'table/cards'");
    }
    var unused =
        nodes
            .get(1)
            .execute(
                system ->
                    system.scheduleAtFixedRate(
                        100_000_000, (skipped, late) -> system.tell(table.getRef("cards"), "ace")));
    for (String player : sockets.keySet()) {
      assertThat(sockets.get(player).takeMessage("update").path("value").asText())
          .isEqualTo(player + " sees ace");
    }
    bannedPlayers.add("di");
    assertThat(sockets.get("di").takeMessage("ended").path("reason").asText())
        .isEqualTo("forbidden");
    assertThat(
            sockets
                .get("di")
                .request("'op':'lookup','actor':'table/cards'")
                .path("reason")
                .asText())
        .isEqualTo("forbidden");
    waitUntil(() -> listEvents("cards").contains("-di"));
    assertThat(listEvents("cards")).doesNotContain("-cy");
  }

  @Test
  void repeatsTheConnectMessageUntilTheClientDisconnects() throws Exception {
    TestWebSocket socket = gateway.openWebSocket("'player':'flo'");
    socket.request("'op':'watch','actor':'table/present'");
    waitUntil(() -> listEvents("present").size() >= 2 && listEvents("flo").size() >= 2);
    socket.abort();
    String connectionId = listEvents("flo").get(0).substring(1);
    waitUntil(
        () ->
            listEvents("present").contains("-flo")
                && listEvents("flo").contains("-" + connectionId));
    assertThat(connectionId).isNotEmpty();
    assertThat(listEvents("present"))
        .startsWith("+flo", "+flo")
        .endsWith("-flo")
        .containsOnlyOnce("-flo");
  }

  @Test
  void namesTheGatewayOnTheActorsNodeOrElseOnItsMachine() throws Exception {
    String ownUrl = gateway.getUri("http", "").toString();
    String otherUrl =
        "https://127-0-0-1.game.test/" + HostPort.parse(nodes.get(1).getStatus().address()).port();
    JsonNode hello = gateway.openWebSocket().request("'op':'hello','player':'gus'").path("value");
    assertThat(hello.path("gateway").asText()).isEqualTo(ownUrl);
    assertThat(hello.path("other_gateways")).map(JsonNode::asText).containsExactly(otherUrl);
    for (int index : new int[] {1, 2}) {
      assertThat(nodes.get(index).create(table.getRef("on-" + index), Placement.LOCAL).join())
          .isInstanceOf(Outcome.Ok.class);
      assertThat(
              gateway
                  .send("GET /v1/actors/table/on-" + index, "", "Kinetra-Player", "gus")
                  .parseBody()
                  .path("value"))
          .hasToString("{\"gateway\":\"" + (index == 1 ? otherUrl : ownUrl) + "\"}");
    }
    assertThat(nodes.get(0).getStatus().data().actorCount())
        .as("actors on the gateway-only node")
        .isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "game.test",
        "ws://game.test",
        "https://{zone}.test",
        "https://a/?b",
        "https://user@a"
      })
  void refusesAnInvalidGatewayUrl(String template) {
    assertThatThrownBy(() -> KinetraNode.builder().gatewayUrl(template))
        .hasMessageContaining("{port+N}");
  }

  @Test
  void sendsTheDisconnectOfAClientWithAPendingRequestInADrain() throws Exception {
    TestWebSocket socket = gateway.openWebSocket("'player':'ida'");
    socket.request("'op':'watch','actor':'table/drained'");
    socket.send("{'id':99,'op':'call','actor':'table/silent','method':'say','body':'x'}");
    socket.request("'op':'ping'");

    nodes.get(0).drain().join();

    waitUntil(() -> listEvents("drained").contains("-ida"));
  }
}
