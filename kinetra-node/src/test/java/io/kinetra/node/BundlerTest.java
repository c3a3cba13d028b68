package io.kinetra.node;

import static io.kinetra.node.EmbeddedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Placement;
import io.kinetra.core.config.Config;
import io.kinetra.core.transport.Addresses;
import io.kinetra.core.transport.Channel;
import io.kinetra.core.transport.Loop;
import io.kinetra.node.process.FreePorts;
import io.kinetra.node.security.KeyRing;
import io.kinetra.node.socket.HostPort;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Real nodes and bundlers on two loopback hosts. */
@Timeout(120)
class BundlerTest {
  private static final ActorKind<String, String> ECHO =
      ActorKind.of(
          "echo",
          Codecs.STRING,
          Codecs.STRING,
          () -> (context, message, reply) -> reply.send(message));
  private static final ActorRef<String, String> TARGET = ECHO.getRef("a");
  private static final List<String> HOSTS = List.of("127.0.0.1", "127.0.0.2");

  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final List<Bundler> bundlers = new ArrayList<>();
  private final List<KinetraNode> nodes = new ArrayList<>();
  private final AtomicInteger bundleCount = new AtomicInteger();
  private Path keyFile;

  @BeforeEach
  void writeKeyFile(@TempDir Path directory) throws Exception {
    keyFile = directory.resolve("cluster.key");
    KeyRing.generate().write(keyFile);
  }

  @AfterEach
  void stopAll() {
    nodes.forEach(KinetraNode::close);
    bundlers.forEach(Bundler::stop);
    DaemonThreads.shutDown(executor, 5);
  }

  @Test
  void requestsTravelThroughBundlersAndSurviveTheirStop() throws Exception {
    List<Integer> ports = FreePorts.findNodePorts(2);
    int bundlerPort = ports.get(1);
    List<String> seeds = HOSTS.stream().map(host -> host + ":" + ports.get(0)).toList();
    for (int index = 0; index < HOSTS.size(); index++) {
      startBundler(new HostPort(HOSTS.get(index), bundlerPort));
      startNode(seeds.get(index), seeds, bundlerPort);
    }
    nodes.get(0).initialize();
    waitUntil(() -> nodes.get(0).create(TARGET, Placement.LOCAL).join() instanceof Outcome.Ok);
    waitUntil(() -> isEchoed("first") && bundleCount.get() > 100);

    bundlers.forEach(Bundler::stop);
    waitUntil(() -> isEchoed("during the timeout"));
    DaemonThreads.shutDown(executor, 5);
    waitUntil(() -> isEchoed("after the stop"));
    int finalBundleCount = bundleCount.get();
    assertThat(isEchoed("direct")).isTrue();
    assertThat(bundleCount).hasValue(finalBundleCount);
  }

  @Test
  void refusesTheWildcardAddress() {
    assertThatThrownBy(() -> new Bundler(HostPort.parse("0.0.0.0:7000"), keyFile))
        .hasMessageContaining("must have the host that this machine's nodes advertise");
  }

  private boolean isEchoed(String message) {
    return nodes.get(1).ask(TARGET, message).join() instanceof Outcome.Ok<String> ok
        && ok.value().equals(message);
  }

  private void startBundler(HostPort address) throws Exception {
    Bundler bundler = new Bundler(address, keyFile);
    bundlers.add(bundler);
    var unused =
        executor.submit(
            () -> {
              bundler.run();
              return null;
            });
  }

  private void startNode(String address, List<String> seeds, int bundlerPort) throws Exception {
    nodes.add(
        KinetraNode.builder()
            .bind(address)
            .seeds(seeds)
            .keyFile(keyFile)
            .config(
                Config.DEFAULT.with(
                    NodeConfig.ALL_KEYS, "node.bundler_port", Integer.toString(bundlerPort)))
            .inboundDecorator(
                (channel, next) -> channel == Channel.DATA ? countBundles(next, bundlerPort) : next)
            .addApplication(builder -> builder.addKind(ECHO))
            .start());
  }

  private Loop countBundles(Loop next, int bundlerPort) {
    return new Loop() {
      @Override
      public void handleDatagram(
          long nowNanos, long source, byte[] buffer, int offset, int length) {
        bundleCount.addAndGet(Addresses.getPort(source) + 1 == bundlerPort ? 1 : 0);
        next.handleDatagram(nowNanos, source, buffer, offset, length);
      }

      @Override
      public void poll(long nowNanos) {
        next.poll(nowNanos);
      }

      @Override
      public long getNextDeadlineNanos() {
        return next.getNextDeadlineNanos();
      }
    };
  }
}
