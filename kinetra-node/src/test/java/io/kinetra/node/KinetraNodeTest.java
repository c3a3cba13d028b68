package io.kinetra.node;

import static io.kinetra.node.EmbeddedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.Application;
import io.kinetra.api.Codecs;
import io.kinetra.api.Effect;
import io.kinetra.api.Outcome;
import io.kinetra.api.Placement;
import io.kinetra.api.Refusal;
import io.kinetra.api.Reply;
import io.kinetra.core.LoopObserver;
import io.kinetra.core.config.Config;
import io.kinetra.core.event.RejectReason;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.NodePhase;
import io.kinetra.core.transport.Channel;
import io.kinetra.core.transport.Loop;
import io.kinetra.node.security.ClusterKey;
import io.kinetra.node.security.KeyRing;
import io.kinetra.node.socket.HostPort;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class KinetraNodeTest {
  private static final Effect<String, String> THREAD_NAME =
      new Effect<>("thread-name", Codecs.STRING, Codecs.STRING);
  private static final ActorKind<String, String> COUNTER =
      ActorKind.of("counter", Codecs.STRING, Codecs.STRING, Counter::new);
  private static final ActorRef<String, String> TARGET = COUNTER.getRef("a\nb");
  private static final Semaphore BLOCKER = new Semaphore(0);
  private static final Application APPLICATION =
      builder ->
          builder
              .addKind(COUNTER)
              .addEffect(THREAD_NAME, input -> Thread.currentThread().getName());

  private static final class Counter implements Actor<String, String> {
    private long count;

    @Override
    public void onMessage(
        ActorContext<String, String> context, String message, Reply<String> reply) {
      switch (message) {
        case "increment" -> reply.send(Long.toString(++count));
        case "effect" ->
            context.runEffect(THREAD_NAME, "", outcome -> reply.send(getValue(outcome)));
        case "block" -> BLOCKER.acquireUninterruptibly();
        default -> {}
      }
    }

    @Override
    public byte[] saveState() {
      return Codecs.toBytes(Codecs.LONG, count);
    }

    @Override
    public void restoreState(byte[] state) {
      count = Codecs.fromBytes(Codecs.LONG, state);
    }
  }

  private static <T> T getValue(Outcome<T> outcome) {
    assertThat(outcome).isInstanceOf(Outcome.Ok.class);
    return ((Outcome.Ok<T>) outcome).value();
  }

  private static void createLocally(KinetraNode node) throws Exception {
    waitUntil(() -> node.create(TARGET, Placement.LOCAL).join() instanceof Outcome.Ok);
  }

  @Test
  void servesAnActorFromEveryNodeAndMovesItsStateInADrain() throws Exception {
    try (EmbeddedCluster cluster = new EmbeddedCluster(3, APPLICATION)) {
      List<KinetraNode> nodes = cluster.startAll(builder -> builder);
      createLocally(nodes.get(0));
      assertThat(nodes.get(1).tell(TARGET, "increment").join()).isTrue();
      assertThat(getValue(nodes.get(1).ask(TARGET, "increment").join())).isEqualTo("2");
      assertThat(getValue(nodes.get(2).ask(TARGET, "effect").join())).isEqualTo("kinetra-effect");
      assertThat(getValue(nodes.get(2).lookup(TARGET).join()).host())
          .isEqualTo(nodes.get(0).getAddress().toString());

      nodes.get(0).drain().join();

      assertThat(getValue(nodes.get(2).ask(TARGET, "increment").join())).isEqualTo("3");
      assertThat(nodes.get(0).ask(TARGET, "increment").join())
          .isEqualTo(new Outcome.Refused<>(Refusal.UNAVAILABLE));
    }
  }

  @Test
  void rotatesKeysWithoutLosingARequest(@TempDir Path directory) throws Exception {
    Path keyFile = directory.resolve("key");
    ClusterKey oldKey = ClusterKey.generate();
    ClusterKey newKey = ClusterKey.generate();
    new KeyRing(List.of(oldKey)).write(keyFile);
    Config config = Config.DEFAULT.with(NodeConfig.KEY_RELOAD_INTERVAL, "20ms");
    try (EmbeddedCluster cluster = new EmbeddedCluster(2, APPLICATION)) {
      List<KinetraNode> nodes =
          cluster.startAll(builder -> builder.keyFile(keyFile).config(config));
      createLocally(nodes.get(0));
      AtomicLong count = new AtomicLong();
      for (List<ClusterKey> step :
          List.of(List.of(oldKey, newKey), List.of(newKey, oldKey), List.of(newKey))) {
        KeyRing keys = new KeyRing(step);
        keys.write(keyFile);
        waitUntil(
            () -> {
              boolean isLoaded =
                  nodes.stream()
                      .allMatch(node -> node.getStatus().keys().equals(keys.getFingerprints()));
              assertThat(getValue(nodes.get(1).ask(TARGET, "increment").join()))
                  .isEqualTo(Long.toString(count.incrementAndGet()));
              return isLoaded;
            });
      }
    }
  }

  @Test
  void countsGarbageAndNodesWithAnotherKeyAndKeepsServing() throws Exception {
    try (EmbeddedCluster cluster = new EmbeddedCluster(2, APPLICATION);
        DatagramSocket socket = new DatagramSocket()) {
      KinetraNode node =
          cluster.startNode(0, builder -> builder.seeds(List.of(cluster.getAddress(0))));
      node.initialize();
      createLocally(node);
      for (int length : new int[] {0, 1, 43, 44, 1_445, 60_000}) {
        for (NodeAddress address :
            new NodeAddress[] {
              node.getAddress(), Channel.DATA.getSocketAddress(node.getAddress())
            }) {
          socket.send(
              new DatagramPacket(new byte[length], length, HostPort.toSocketAddress(address)));
        }
      }
      waitUntil(() -> countUnauthenticated(node) == 12);
      KinetraNode foreignNode =
          cluster.startNode(1, builder -> builder.keyRing(KeyRing.generate()));
      waitUntil(() -> countUnauthenticated(node) > 12);
      assertThat(foreignNode.getStatus().phase()).isEqualTo(NodePhase.JOINING);
      assertThat(getValue(node.ask(TARGET, "increment").join())).isEqualTo("1");
    }
  }

  private static long countUnauthenticated(KinetraNode node) {
    return node.getStatus().rejectedDatagrams().getOrDefault(RejectReason.UNAUTHENTICATED, 0L);
  }

  @Test
  void namesABlockingActorAndRefusesCallsBeyondTheQueue() throws Exception {
    ByteArrayOutputStream log = new ByteArrayOutputStream();
    PrintStream originalStream = System.err;
    Config config = Config.DEFAULT.with(NodeConfig.TASK_QUEUE_CAPACITY, "512");
    try (EmbeddedCluster cluster = new EmbeddedCluster(1, APPLICATION)) {
      KinetraNode node = cluster.startAll(builder -> builder.config(config)).get(0);
      createLocally(node);
      System.setErr(new PrintStream(log, true, StandardCharsets.UTF_8));
      assertThat(node.tell(TARGET, "block").join()).isTrue();
      waitUntil(
          () -> log.toString(StandardCharsets.UTF_8).contains("in actor \"counter/a\\u000ab\""));
      for (int i = 0; i < 512; i++) {
        assertThat(node.execute(system -> {})).isTrue();
      }
      assertThat(node.ask(TARGET, "increment").join())
          .isEqualTo(new Outcome.Refused<>(Refusal.OVERLOADED));
      assertThat(node.getStatus().data()).isNull();
      BLOCKER.release();
    } finally {
      System.setErr(originalStream);
    }
  }

  @Test
  void endsPendingRequestsAndReleasesItsPortsWhenClosed() throws Exception {
    try (EmbeddedCluster cluster = new EmbeddedCluster(1, APPLICATION)) {
      KinetraNode node = cluster.startAll(builder -> builder).get(0);
      createLocally(node);
      CompletableFuture<Outcome<String>> pending =
          node.ask(TARGET, "ignore", Duration.ofMinutes(5));
      getValue(node.ask(TARGET, "increment").join()); // So the first request has been handled.
      // Not the cluster's startNode, which would wait for the ports.
      NodeBuilder successorBuilder =
          KinetraNode.builder().bind(cluster.getAddress(0)).seeds(List.of(cluster.getAddress(0)));
      assertThatThrownBy(successorBuilder::start).hasMessageContaining("cannot bind");
      node.close();
      assertThat(pending.join()).isInstanceOf(Outcome.Unknown.class);
      try (KinetraNode successor = successorBuilder.start()) {
        assertThat(successor.getStatus().phase()).isEqualTo(NodePhase.JOINING);
      }
    }
  }

  @Test
  void stopsTheWholeNodeWhenALoopFails() throws Exception {
    LoopObserver failing =
        new LoopObserver() {
          @Override
          public void onPollComplete(long nowNanos, Loop loop) {
            throw new IllegalStateException("planted failure");
          }
        };
    try (EmbeddedCluster cluster = new EmbeddedCluster(1, APPLICATION)) {
      KinetraNode node =
          cluster.startNode(0, builder -> builder.addObserver(Channel.CONTROL, failing));
      assertThatThrownBy(node.getTermination()::join).hasRootCauseMessage("planted failure");
      assertThat(node.execute(system -> {})).isFalse();
    }
  }

  @Test
  void refusesUnsafeSettingsBeforeItBindsAPort() {
    List<String> seeds = List.of("127.0.0.1:1");
    assertThatThrownBy(KinetraNode.builder()::start).hasMessageContaining("seeds must list");
    assertThatThrownBy(KinetraNode.builder().seeds(seeds).bind("0.0.0.0:7400")::start)
        .hasMessageContaining("key_file is required");
    assertThatThrownBy(
            KinetraNode.builder().seeds(seeds).bind("0.0.0.0").keyRing(KeyRing.generate())::start)
        .hasMessageContaining("set advertise");
    assertThatThrownBy(KinetraNode.builder().seeds(seeds).completeSeedList(true)::start)
        .hasMessageContaining("this node's address");
  }

  @Test
  void refusesTheCallsThatAreStillQueuedWhenItStops() throws Exception {
    Semaphore blocker = new Semaphore(0);
    try (EmbeddedCluster cluster = new EmbeddedCluster(1, APPLICATION)) {
      KinetraNode node = cluster.startAll(builder -> builder).get(0);
      node.execute(system -> blocker.acquireUninterruptibly());
      CompletableFuture<Boolean> isAccepted = node.tell(TARGET, "increment");
      CompletableFuture<Outcome<String>> outcome = node.ask(TARGET, "increment");

      node.abort();

      assertThat(isAccepted.join()).isFalse();
      assertThat(outcome.join()).isEqualTo(new Outcome.Refused<>(Refusal.UNAVAILABLE));
    } finally {
      blocker.release();
    }
  }

  @Test
  void encodesAMessageBeforeTheCallReturns() throws Exception {
    ActorKind<byte[], byte[]> echo =
        ActorKind.<byte[], byte[]>of(
                "echo",
                Codecs.BYTES,
                Codecs.BYTES,
                () -> (context, message, reply) -> reply.send(message))
            .withActivationOnDemand();
    try (EmbeddedCluster cluster = new EmbeddedCluster(1, builder -> builder.addKind(echo))) {
      KinetraNode node = cluster.startAll(builder -> builder).get(0);
      byte[] message = {1};
      waitUntil(() -> node.ask(echo.getRef("a"), message).join() instanceof Outcome.Ok);
      Semaphore blocker = new Semaphore(0);
      node.execute(system -> blocker.acquireUninterruptibly());

      CompletableFuture<Outcome<byte[]>> outcome = node.ask(echo.getRef("a"), message);
      message[0] = 2;
      blocker.release();

      assertThat(getValue(outcome.join())).containsExactly(1);
      assertThat(node.ask(echo.getRef("a"), null).join())
          .isEqualTo(new Outcome.Refused<>(Refusal.MALFORMED));
    }
  }
}
