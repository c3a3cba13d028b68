package io.kinetra.node.bundle;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.event.EventSink;
import io.kinetra.core.event.RejectReason;
import io.kinetra.core.transport.Addresses;
import io.kinetra.core.transport.Loop;
import io.kinetra.core.transport.Transport;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two hosts with four nodes and a bundler each, on a lossless network in virtual time. */
class BundlingTest {
  private static final int BUNDLER_PORT = 7_000;
  private static final int NODES_PER_HOST = 4;
  private static final long STEP_NANOS = 1_000_000;
  private static final int TIMEOUT_STEP_COUNT = (int) (BundlePath.ACK_TIMEOUT_NANOS / STEP_NANOS);

  private record Datagram(long source, long destination, ByteBuffer content) {}

  private final Map<Long, Loop> loops = new LinkedHashMap<>();
  private final Map<Long, BundlingLayer> layers = new LinkedHashMap<>();
  private final Queue<Datagram> network = new ArrayDeque<>();
  private final List<Datagram> sent = new ArrayList<>();
  private final List<Datagram> received = new ArrayList<>();
  private final List<RejectReason> rejections = new ArrayList<>();
  private final Random random = new Random(1);
  private final EventSink events =
      new EventSink() {
        @Override
        public void onDatagramRejected(long nowNanos, long source, RejectReason reason) {
          rejections.add(reason);
        }
      };
  private long nowNanos;
  private int crossHostCount;

  @BeforeEach
  void createHosts() {
    for (int host = 1; host <= 2; host++) {
      startBundler(host);
      for (int index = 0; index < NODES_PER_HOST; index++) {
        startNode(getNodeAddress(host, index), BUNDLER_PORT);
      }
    }
    exchangeDatagrams(20, 40);
  }

  @Test
  void sharesDatagramsBetweenHosts() {
    exchangeDatagrams(100, 40);
    assertThat(received).containsExactlyInAnyOrderElementsOf(sent);
    assertThat(crossHostCount).isLessThan(sent.size() / 5);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, BundlingLayer.MAX_BUNDLED_LENGTH, Transport.MAX_DATAGRAM_LENGTH})
  void deliversEveryLength(int length) {
    exchangeDatagrams(10, length);
    assertThat(received).containsExactlyInAnyOrderElementsOf(sent);
  }

  @Test
  void bypassesAStoppedBundlerAndReturnsToIt() {
    loops.remove(getBundlerAddress(2));
    exchangeDatagrams(TIMEOUT_STEP_COUNT, 40);
    assertThat(received).hasSizeLessThan(sent.size());
    exchangeDatagrams(20, 40);
    assertThat(received).containsExactlyInAnyOrderElementsOf(sent);
    startBundler(2);
    exchangeDatagrams(TIMEOUT_STEP_COUNT, 40);
    exchangeDatagrams(100, 40);
    assertThat(crossHostCount).isLessThan(sent.size() / 5);
  }

  @Test
  void reachesANodeWithoutABundler() {
    startNode(getNodeAddress(2, 0), 0);
    exchangeDatagrams(20, 40);
    assertThat(received).containsExactlyInAnyOrderElementsOf(sent);
  }

  @Test
  void sendsDirectlyIfTheBundlerPortBelongsToANode() {
    int dataPort = Addresses.getPort(getNodeAddress(1, 0)) + 1;
    startNode(getNodeAddress(1, 0), dataPort);
    startNode(getNodeAddress(1, 1), dataPort);
    exchangeDatagrams(20, 40);
    assertThat(received).containsExactlyInAnyOrderElementsOf(sent);
  }

  @Test
  void sendsNothingWhileIdle() {
    crossHostCount = 0;
    runSteps(2 * TIMEOUT_STEP_COUNT);
    assertThat(crossHostCount).isZero();
  }

  @Test
  void rejectsMalformedBundlesAndKeepsForwarding() {
    for (int i = 0; i < 2_000; i++) {
      byte[] bytes = new byte[1 + random.nextInt(Transport.MAX_DATAGRAM_LENGTH)];
      random.nextBytes(bytes);
      bytes[0] = Bundles.FORMAT;
      for (long address : List.of(getBundlerAddress(1), getNodeAddress(1, 0))) {
        loops.get(address).handleDatagram(nowNanos, getNodeAddress(1, 1), bytes, 0, bytes.length);
      }
    }
    assertThat(rejections).hasSizeGreaterThan(3_900).containsOnly(RejectReason.MALFORMED);
    exchangeDatagrams(20, 40);
    assertThat(received).containsExactlyInAnyOrderElementsOf(sent);
  }

  @Test
  void dropsAFrameThatIsAddressedToABundler() {
    layers.get(getNodeAddress(1, 0)).send(getBundlerAddress(2), new byte[1], 0, 1);
    runSteps(20);
    assertThat(loops.values()).allMatch(loop -> loop.getNextDeadlineNanos() == Long.MAX_VALUE);
  }

  private static long getNodeAddress(int host, int index) {
    return Addresses.of(host, 7_400 + 2 * index);
  }

  private static long getBundlerAddress(int host) {
    return Bundles.getBundlerAddress(getNodeAddress(host, 0), BUNDLER_PORT);
  }

  private void startBundler(int host) {
    long address = getBundlerAddress(host);
    loops.put(address, new BundlerLoop(address, createTransport(address), events));
  }

  private void startNode(long address, int bundlerPort) {
    BundlingLayer layer = new BundlingLayer(address, bundlerPort, createTransport(address));
    layers.put(address, layer);
    Loop receiver =
        new Loop() {
          @Override
          public void handleDatagram(
              long timeNanos, long source, byte[] buffer, int offset, int length) {
            received.add(copyDatagram(source, address, buffer, offset, length));
          }

          @Override
          public void poll(long timeNanos) {}

          @Override
          public long getNextDeadlineNanos() {
            return Long.MAX_VALUE;
          }
        };
    loops.put(address, layer.wrapLoop(receiver, events));
  }

  private Transport createTransport(long source) {
    return (destination, buffer, offset, length) -> {
      assertThat(length).isLessThanOrEqualTo(Transport.MAX_DATAGRAM_LENGTH);
      crossHostCount += Bundles.isOnSameHost(source, destination) ? 0 : 1;
      network.add(copyDatagram(source, destination, buffer, offset, length));
    };
  }

  private static Datagram copyDatagram(
      long source, long destination, byte[] buffer, int offset, int length) {
    return new Datagram(
        source, destination, ByteBuffer.wrap(Arrays.copyOfRange(buffer, offset, offset + length)));
  }

  /** Resets the counts; then in each step every node sends one datagram to the other host. */
  private void exchangeDatagrams(int stepCount, int length) {
    sent.clear();
    received.clear();
    crossHostCount = 0;
    for (int step = 0; step < stepCount; step++) {
      layers.forEach(
          (source, layer) -> {
            long destination =
                getNodeAddress(3 - Addresses.getIpv4(source), random.nextInt(NODES_PER_HOST));
            byte[] bytes = new byte[length];
            random.nextBytes(bytes);
            bytes[0] = 1;
            sent.add(copyDatagram(source, destination, bytes, 0, length));
            layer.send(destination, bytes, 0, length);
          });
      runSteps(1);
    }
    runSteps(10);
  }

  private void runSteps(int stepCount) {
    for (int step = 0; step < stepCount; step++) {
      nowNanos += STEP_NANOS;
      loops.values().forEach(loop -> loop.poll(nowNanos));
      for (Datagram datagram = network.poll(); datagram != null; datagram = network.poll()) {
        Loop loop = loops.get(datagram.destination());
        if (loop != null) {
          byte[] bytes = datagram.content().array();
          loop.handleDatagram(nowNanos, datagram.source(), bytes, 0, bytes.length);
        }
      }
    }
  }
}
