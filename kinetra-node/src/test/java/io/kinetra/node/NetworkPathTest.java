package io.kinetra.node;

import static io.kinetra.node.EmbeddedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.core.config.Config;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.transport.Loop;
import io.kinetra.core.transport.Transport;
import io.kinetra.node.process.FreePorts;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A cluster forms and serves over both address families, and over the shortest MTU of IPv6. */
@Timeout(120)
class NetworkPathTest {
  private static final int IPV6_AND_UDP_HEADER_LENGTH = 48;
  private static final ActorKind<String, String> ECHO =
      ActorKind.<String, String>of(
              "echo",
              Codecs.STRING,
              Codecs.STRING,
              () -> (context, message, reply) -> reply.send(message))
          .withActivationOnDemand();

  /**
   * {@code routeMtu} is what the sender's kernel reports, and {@code mtu} what the path carries.
   */
  @ParameterizedTest(name = "host={0}, routeMtu={1}, mtu={2}, isNative={3}")
  @CsvSource({
    "[::1], 1500, 1500, true",
    "[::1], 1500, 1280, true",
    "[::1], 1500, 1280, false",
    "127.0.0.1, 1500, 1280, true",
    "[::1], 8500, 8500, true",
    "127.0.0.1, 8500, 1500, true"
  })
  void servesLongMessages(String host, int routeMtu, int mtu, boolean isNative) throws Exception {
    assumeTrue(
        NetworkInterface.getByInetAddress(InetAddress.getByName(host)) != null, "no " + host);
    List<String> addresses =
        FreePorts.findNodePorts(3).stream().map(port -> host + ":" + port).toList();
    AtomicInteger dropCount = new AtomicInteger();
    try (EmbeddedCluster cluster = new EmbeddedCluster(3, builder -> builder.addKind(ECHO))) {
      AtomicInteger index = new AtomicInteger();
      List<KinetraNode> nodes =
          cluster.startAll(
              builder ->
                  builder
                      .bind(addresses.get(index.get()))
                      .machine("machine-" + index.getAndIncrement())
                      .seeds(addresses)
                      .config(
                          Config.DEFAULT.with(NodeConfig.NATIVE_SOCKET, Boolean.toString(isNative)))
                      .outboundDecorator((channel, next) -> new NarrowRoute(routeMtu, next))
                      .inboundDecorator((channel, next) -> new NarrowPath(mtu, dropCount, next)));

      String message = "0123456789".repeat(5_000);
      for (int name = 0; name < 12; name++) {
        ActorRef<String, String> target = ECHO.getRef("name-" + name);
        waitUntil(() -> nodes.get(0).ask(target, "").join() instanceof Outcome.Ok);
        Outcome.Ok<String> reply =
            (Outcome.Ok<String>) nodes.get(name % 3).ask(target, message).join();
        assertThat(reply.value()).isEqualTo(message);
        assertThat(reply.host()).isIn(addresses);
      }
    }
    assertThat(dropCount.get() > 0).isEqualTo(mtu < routeMtu);
  }

  /** Replaces the MTU of the loopback interface. */
  private record NarrowRoute(int mtu, Transport next) implements Transport {
    @Override
    public void send(NodeAddress destination, byte[] buffer, int offset, int length) {
      next.send(destination, buffer, offset, length);
    }

    @Override
    public boolean canSendJumbo(NodeAddress peer) {
      return mtu > Transport.JUMBO_DATAGRAM_LENGTH && next.canSendJumbo(peer);
    }
  }

  private record NarrowPath(int mtu, AtomicInteger dropCount, Loop next) implements Loop {
    @Override
    public void handleDatagram(
        long nowNanos, NodeAddress source, byte[] buffer, int offset, int length) {
      if (length + IPV6_AND_UDP_HEADER_LENGTH > mtu) {
        dropCount.incrementAndGet();
      } else {
        next.handleDatagram(nowNanos, source, buffer, offset, length);
      }
    }

    @Override
    public void poll(long nowNanos) {
      next.poll(nowNanos);
    }

    @Override
    public long getNextDeadlineNanos() {
      return next.getNextDeadlineNanos();
    }
  }
}
