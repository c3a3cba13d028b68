package io.kinetra.gateway;

import static io.kinetra.node.EmbeddedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.core.config.Config;
import io.kinetra.gateway.auth.Authorizer;
import io.kinetra.gateway.protocol.Reason;
import io.kinetra.gateway.protocol.RefusedException;
import io.kinetra.node.EmbeddedCluster;
import io.kinetra.node.KinetraNode;
import io.kinetra.protocol.ClientFrame;
import io.kinetra.protocol.GatewayFrame;
import io.kinetra.protocol.Status;
import java.net.ConnectException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A WebSocket's access to a watched actor ends when its grant does. */
@Timeout(60)
class AuthorizationTest implements GatewayApplication {
  private static final int INTERVAL_MILLIS = 500;
  private static final int GRACE_MILLIS = INTERVAL_MILLIS * 3 / 2;
  private static final String WATCH = "'op':'watch','actor':'table/a'";
  private static final String LOOKUP = "'op':'lookup','actor':'table/a'";
  private static final Authorizer ALLOW = access -> CompletableFuture.completedFuture(true);
  private static final ActorKind<String, Boolean> CLUB =
      ActorKind.of(
          "club",
          Codecs.STRING,
          Codecs.forType(Boolean.class),
          () -> (context, player, reply) -> reply.send(true));

  private final AtomicInteger connectCount = new AtomicInteger();
  private final ActorKind<String, String> table =
      ActorKind.<String, String>of(
              "table",
              Codecs.STRING,
              Codecs.STRING,
              () ->
                  (context, text, reply) -> {
                    if (text.equals("connect")) {
                      connectCount.incrementAndGet();
                    } else {
                      context.publish(text);
                    }
                    reply.send(text);
                  })
          .withActivationOnDemand();
  private final EmbeddedCluster cluster = new EmbeddedCluster(1, this);
  private final KinetraNode node = cluster.startAll(builder -> builder).get(0);
  private final TestGateway gateway;
  private final TestWebSocket socket;
  private volatile Authorizer authorizer = ALLOW;

  AuthorizationTest() throws Exception {
    Config config =
        Config.DEFAULT
            .with(GatewayConfig.AUTHORIZATION_INTERVAL, INTERVAL_MILLIS + "ms")
            .with(GatewayConfig.PRESENCE_INTERVAL, "1s")
            .with(GatewayConfig.REQUEST_TIMEOUT, "3s");
    gateway = new TestGateway(node, Gateway.builder().config(config).addApplication(this));
    publishText("first");
    socket = gateway.openWebSocket("'player':'ann'");
    socket.request(WATCH);
  }

  @Override
  public void configure(ApplicationBuilder builder) {
    builder.addKind(table).addKind(CLUB);
  }

  @Override
  public void configureRoutes(Routes routes) {
    routes
        .expose(table)
        .addMethod("say", String.class, (caller, text) -> text)
        .authorizeWith(access -> authorizer.authorize(access))
        .sendOnConnect(caller -> "connect")
        .allowWatch();
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  private void publishText(String text) throws Exception {
    waitUntil(() -> node.ask(table.getRef("a"), text).join() instanceof Outcome.Ok);
  }

  /** Returns the incomplete decision of the next renewal and of all later ones. */
  private CompletableFuture<Boolean> holdDecisions() throws InterruptedException {
    CompletableFuture<Boolean> decision = new CompletableFuture<>();
    CountDownLatch renewal = new CountDownLatch(1);
    authorizer =
        access -> {
          renewal.countDown();
          return decision;
        };
    renewal.await();
    return decision;
  }

  @Test
  void revokesTheGrantIfTheRefusalArrivesBetweenTwoWatches() throws Exception {
    CompletableFuture<Boolean> decision = holdDecisions();
    socket.send("{'op':'unwatch','actor':'table/a'}");
    socket.request("'op':'ping'");
    decision.complete(false);
    socket.request("'op':'ping'");

    assertThat(socket.request(WATCH).path("reason").asText()).isEqualTo("forbidden");
    assertThat(socket.request(LOOKUP).path("reason").asText()).isEqualTo("forbidden");
  }

  @Test
  void suspendsAllAccessWhileTheHookGivesNoAnswer() throws Exception {
    var unused = holdDecisions();
    Thread.sleep(INTERVAL_MILLIS + GRACE_MILLIS);
    publishText("secret");
    int initialConnectCount = connectCount.get();

    for (int i = 0; i < 2; i++) {
      assertThat(socket.request(LOOKUP).path("reason").asText()).isEqualTo("unavailable");
      publishText("public");
    }
    assertThat(connectCount).hasValue(initialConnectCount);

    authorizer = ALLOW;
    assertThat(socket.takeMessage("update").path("value").asText()).isEqualTo("public");
    waitUntil(() -> connectCount.get() > initialConnectCount);
  }

  @Test
  void keepsTheAccessThroughAShorterOutageOfTheHook() throws Exception {
    Config config = Config.DEFAULT.with(GatewayConfig.AUTHORIZATION_INTERVAL, "4s");
    Gateway.Builder builder = Gateway.builder().config(config).addApplication(this);
    socket.abort();
    gateway.close();
    TestWebSocket client = new TestGateway(node, builder).openWebSocket("'player':'bob'");
    client.request(WATCH);
    authorizer = access -> access.ask(CLUB.getRef("missing"), "bob");

    Thread.sleep(4_500); // The grant has expired, and its grace period has 5.5 s left.

    assertThat(client.request(LOOKUP).path("outcome").asText()).isEqualTo("ok");
    publishText("during");
    assertThat(client.takeMessage("update").path("value").asText()).isEqualTo("during");
    authorizer = access -> CompletableFuture.completedFuture(false);
    assertThat(client.takeMessage("ended").path("reason").asText()).isEqualTo("forbidden");
    client.abort();
  }

  @Test
  void treatsAMissingAuthorizingActorAsNoAnswer() throws Exception {
    authorizer = access -> access.ask(CLUB.getRef("missing"), "ann");
    waitUntil(() -> socket.request(LOOKUP).has("reason"));

    assertThat(socket.request(LOOKUP).path("reason").asText()).isEqualTo("unavailable");
    authorizer = ALLOW;
    publishText("second");
    assertThat(socket.takeMessage("update").path("value").asText()).isEqualTo("second");
  }

  @Test
  void keepsAWatchThroughAFailureOfTheHook() throws Exception {
    authorizer = access -> CompletableFuture.failedFuture(new ConnectException("refused"));
    waitUntil(() -> socket.request(LOOKUP).has("reason"));
    publishText("second");

    authorizer = ALLOW;
    assertThat(socket.takeMessage().path("value").asText()).isEqualTo("second");
  }

  @Test
  void refusesARequestThatAwaitsTheHookWhenItsNodeDrains() throws Exception {
    authorizer = access -> new CompletableFuture<>();
    socket.send("{'id':100,'op':'lookup','actor':'table/b'}");
    socket.request("'op':'ping'");

    node.drain().join();

    assertThat(socket.takeMessage("result").path("message").asText()).contains("draining");
    assertThat(socket.takeMessage("close").path("code").asInt()).isEqualTo(4503);
  }

  @Test
  void sendsAOneWayMessageWhoseClientLeavesBeforeTheGrant() throws Exception {
    CompletableFuture<Boolean> decision = new CompletableFuture<>();
    authorizer = access -> decision;
    TestWebSocket leaving = gateway.openWebSocket("'player':'bob'");
    leaving.send("{'op':'tell','actor':'table/a','method':'say','body':'bye'}");
    leaving.request("'op':'ping'");
    leaving.abort();
    Thread.sleep(300);

    decision.complete(true);

    assertThat(socket.takeMessage("update").path("value").asText()).isEqualTo("bye");
  }

  @Test
  void repeatsABinaryWatchAfterATransientRefusalAndClosesItAfterADenial() throws Exception {
    AtomicInteger attemptCount = new AtomicInteger();
    authorizer =
        access ->
            access.getCaller().id().equals("bob") && attemptCount.incrementAndGet() < 3
                ? CompletableFuture.failedFuture(
                    new RefusedException(Reason.UNAVAILABLE, "failing over"))
                : ALLOW.authorize(access);
    TestBinarySocket client = TestBinarySocket.open(gateway, "bob", 0);
    client.send(new ClientFrame.Watch(1, "table/a", 0, 0));
    waitUntil(() -> attemptCount.get() >= 3);
    publishText("second");
    assertThat(client.takeFrame(GatewayFrame.State.class).channel()).isEqualTo(1);

    authorizer = access -> CompletableFuture.completedFuture(false);

    assertThat(client.takeFrame(GatewayFrame.Closed.class).status()).isEqualTo(Status.FORBIDDEN);
    client.abort();
  }
}
