package io.kinetra.gateway;

import static io.kinetra.gateway.TestBinarySocket.toBytes;
import static io.kinetra.node.EmbeddedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.Cancellable;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Reply;
import io.kinetra.api.StartReason;
import io.kinetra.core.config.Config;
import io.kinetra.events.Revocations;
import io.kinetra.node.EmbeddedCluster;
import io.kinetra.node.KinetraNode;
import io.kinetra.protocol.ClientFrame;
import io.kinetra.protocol.GatewayFrame;
import io.kinetra.protocol.Status;
import io.kinetra.store.InMemoryCheckpointStore;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What waits in the gateway needs the access at the time when it is sent. */
@Timeout(30)
class QueuedAccessTest implements GatewayApplication {
  /** Five times the longest backoff of an input's repeats. */
  private static final long REPEAT_WAIT_MILLIS = 1_000;

  private final ActorKind<String, String> vault =
      ActorKind.<String, String>of("vault", Codecs.STRING, Codecs.STRING, Vault::new)
          .withActivationOnDemand();

  private final BlockingQueue<CompletableFuture<Boolean>> decisions = new LinkedBlockingQueue<>();
  private final List<String> handledMessages = new CopyOnWriteArrayList<>();
  private final EmbeddedCluster cluster = new EmbeddedCluster(1, this);
  private final KinetraNode node = cluster.startAll(builder -> builder).get(0);

  /** While it is set, the vault refuses each transmission as unavailable. */
  private volatile boolean isVaultUnavailable;

  private volatile boolean isVaultRefusing;

  QueuedAccessTest() throws Exception {}

  private final class Vault implements Actor<String, String> {
    private Cancellable hold = () -> {};

    @Override
    public void onStart(ActorContext<String, String> context, StartReason reason) {
      context.scheduleAtFixedRate(
          Duration.ofMillis(10),
          (skippedCount, latenessNanos) -> {
            if (isVaultUnavailable != isVaultRefusing) {
              hold.cancel();
              hold = isVaultRefusing ? () -> {} : context.holdOneWayMessages("the store is down");
              isVaultRefusing = !isVaultRefusing;
            }
          });
    }

    @Override
    public void onMessage(ActorContext<String, String> context, String text, Reply<String> reply) {
      handledMessages.add(text);
      reply.send(text);
    }
  }

  @Override
  public void configure(ApplicationBuilder builder) {
    new InMemoryCheckpointStore().configure(builder);
    Revocations.configure(builder);
    builder.addKind(vault);
  }

  @Override
  public void configureRoutes(Routes routes) {
    routes
        .expose(vault)
        .addMethod("take", caller -> "take")
        .allowCreate()
        .authorizeWith(
            access -> {
              CompletableFuture<Boolean> decision = new CompletableFuture<>();
              decisions.add(decision);
              return decision;
            });
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  private TestGateway startGateway(String authorizationInterval) throws Exception {
    Config config =
        Config.DEFAULT.with(GatewayConfig.AUTHORIZATION_INTERVAL, authorizationInterval);
    TestGateway gateway =
        new TestGateway(node, Gateway.builder().config(config).addApplication(this));
    waitUntil(() -> gateway.send("GET /health/ready", "").status() == 200);
    return gateway;
  }

  private void revoke(Revocations.Revocation revocation) {
    assertThat(node.ask(Revocations.REF, revocation).join()).isInstanceOf(Outcome.Ok.class);
  }

  /** Returns a socket with an input that the gateway repeats. */
  private TestBinarySocket queueInput(String authorizationInterval) throws Exception {
    TestBinarySocket socket = TestBinarySocket.open(startGateway(authorizationInterval), "ann", 0);
    socket.send(new ClientFrame.Begin(1, "vault/a", new byte[0], 1, 1));
    decisions.take().complete(true);
    socket.takeFrame(GatewayFrame.Session.class);
    isVaultUnavailable = true;
    waitUntil(() -> isVaultRefusing);
    socket.send(
        new ClientFrame.Input(1, 1, 0, true, ClientFrame.Input.NO_EXPIRY, "take", toBytes("")));
    waitForDataLoop(socket);
    return socket;
  }

  /** A tell is answered by the data loop, behind the connection's earlier tasks. */
  private static void waitForDataLoop(TestBinarySocket socket) throws Exception {
    var unused = socket.request(ClientFrame.Operation.TELL, "room/a", "name", "");
  }

  private void assertVaultHandlesNothing() throws Exception {
    isVaultUnavailable = false;
    waitUntil(() -> !isVaultRefusing);
    Thread.sleep(REPEAT_WAIT_MILLIS);
    assertThat(handledMessages).isEmpty();
  }

  @Test
  void endsRepeatedInputsWhenTheHookDeniesTheRenewal() throws Exception {
    TestBinarySocket socket = queueInput("3s");

    decisions.take().complete(false);

    assertThat(socket.takeFrame(GatewayFrame.Closed.class).status()).isEqualTo(Status.FORBIDDEN);
    assertVaultHandlesNothing();
  }

  @Test
  void repeatsNoInputWhileItsGrantIsRevoked() throws Exception {
    TestBinarySocket socket = queueInput("1h");

    revoke(new Revocations.RevokeGrant("ann", "vault/a"));
    CompletableFuture<Boolean> decision = decisions.take();
    waitForDataLoop(socket);
    assertVaultHandlesNothing();

    decision.complete(true);
    assertThat(socket.takeFrame(GatewayFrame.Outcome.class).status()).isEqualTo(Status.OK);
    assertThat(handledMessages).containsExactly("take");
  }

  @Test
  void dropsAWaitingTellOfADisconnectedPlayer() throws Exception {
    TestBinarySocket socket = TestBinarySocket.open(startGateway("1h"), "ann", 0);
    socket.send(
        new ClientFrame.Request(1, ClientFrame.Operation.TELL, "vault/a", "take", toBytes("")));
    CompletableFuture<Boolean> decision = decisions.take();

    revoke(new Revocations.Disconnect("ann", "", Duration.ZERO));
    socket.expectGoodbye(Status.FORBIDDEN, GatewayFrame.Action.STOP);
    decision.complete(true);

    assertVaultHandlesNothing();
  }

  @Test
  void refusesAnHttpCallWhoseAccessEndsWhileTheHookDecides() throws Exception {
    TestGateway gateway = startGateway("1h");
    for (Revocations.Revocation revocation :
        List.of(
            new Revocations.RevokeGrant("ann", ""),
            new Revocations.Disconnect("ann", "", Duration.ofHours(1)))) {
      FutureTask<TestGateway.Response> call =
          new FutureTask<>(
              () -> gateway.send("POST /v1/actors/vault/a/take", "", "Kinetra-Player", "ann"));
      new Thread(call).start();
      CompletableFuture<Boolean> decision = decisions.take();

      revoke(revocation);
      decision.complete(true);
      waitUntil(() -> call.isDone() || !decisions.isEmpty());
      if (revocation instanceof Revocations.RevokeGrant && !call.isDone()) {
        decisions.take().complete(false);
      }

      assertThat(call.get().status()).as("after %s", revocation).isEqualTo(403);
    }
    assertThat(handledMessages).isEmpty();
  }
}
