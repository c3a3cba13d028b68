package io.kinetra.gateway;

import static io.kinetra.node.EmbeddedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Placement;
import io.kinetra.core.config.Config;
import io.kinetra.core.data.DataConfig;
import io.kinetra.events.OnlinePlayers;
import io.kinetra.node.EmbeddedCluster;
import io.kinetra.node.KinetraNode;
import io.kinetra.protocol.ClientFrame;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A player's pending call keeps its connection open during a drain. */
@Timeout(120)
class PresenceDrainTest implements GatewayApplication {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(25);

  private final CountDownLatch callArrival = new CountDownLatch(1);
  private final ActorKind<String, String> silentKind =
      ActorKind.<String, String>of(
          "silent",
          Codecs.STRING,
          Codecs.STRING,
          () -> (context, text, reply) -> callArrival.countDown());

  @Override
  public void configure(ApplicationBuilder builder) {
    OnlinePlayers.configure(builder);
    builder.addKind(silentKind);
  }

  @Override
  public void configureRoutes(Routes routes) {
    routes.exposePresence(access -> CompletableFuture.completedFuture(List.of()));
    routes.expose(silentKind).addMethod("wait", caller -> "");
  }

  @Test
  @ExpectedToFail(
      value = "the handover of a player's presence begins with the drain, not with its GOODBYE",
      withExceptions = AssertionError.class)
  void keepsAPlayerListedWhileItsCallIsPending() throws Exception {
    Config config = Config.DEFAULT.with(DataConfig.REQUEST_TIMEOUT, CALL_TIMEOUT.toSeconds() + "s");
    try (EmbeddedCluster cluster = new EmbeddedCluster(2, this)) {
      List<KinetraNode> nodes = cluster.startAll(builder -> builder.config(config));
      KinetraNode host = nodes.get(0);
      waitUntil(
          () -> host.create(silentKind.getRef("a"), Placement.LOCAL).join() instanceof Outcome.Ok);
      waitUntil(() -> host.create(getShard(), Placement.LOCAL).join() instanceof Outcome.Ok);
      TestGateway gateway = new TestGateway(nodes.get(1), Gateway.builder().addApplication(this));
      TestBinarySocket socket = TestBinarySocket.open(gateway, "ann", 0).startPongs();
      waitUntil(() -> countListedPlayers(host) == 1);
      long startNanos = System.nanoTime();
      socket.send(
          new ClientFrame.Request(1, ClientFrame.Operation.CALL, "silent/a", "wait", new byte[0]));
      callArrival.await();

      var unused = nodes.get(1).drain();
      waitUntil(() -> countListedPlayers(host) == 0);

      socket.abort();
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(CALL_TIMEOUT);
    }
  }

  private static ActorRef<OnlinePlayers.Command, OnlinePlayers.Players> getShard()
      throws Exception {
    byte[] digest = MessageDigest.getInstance("SHA-256").digest(TestBinarySocket.toBytes("ann"));
    return OnlinePlayers.KIND.getRef(Long.toString(ByteBuffer.wrap(digest).getLong() >>> 59));
  }

  /** Returns the count in the shard of the player, or -1 if that does not answer. */
  private static int countListedPlayers(KinetraNode node) throws Exception {
    Outcome<OnlinePlayers.Players> outcome =
        node.ask(getShard(), new OnlinePlayers.Read(true)).join();
    return outcome instanceof Outcome.Ok<OnlinePlayers.Players> ok
        ? ok.value().online().length
        : -1;
  }
}
