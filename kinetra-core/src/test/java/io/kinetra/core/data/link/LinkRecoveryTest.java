package io.kinetra.core.data.link;

import static io.kinetra.core.data.link.LinkNetwork.MILLISECOND;
import static io.kinetra.core.data.link.LinkNetwork.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.data.link.LinkNetwork.Node;
import io.kinetra.core.event.RejectReason;
import io.kinetra.core.transport.Transport;
import it.unimi.dsi.fastutil.ints.Int2IntMaps;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Stalls, backoff and paths through a third member. */
class LinkRecoveryTest {
  @Test
  void backsOffFromASilentPeerAndRecoversWhenItIsHeard() {
    LinkNetwork network = new LinkNetwork(1, 2);
    Node sender = network.getNode(0);
    long startNanos = network.nowNanos;
    network.lossRate = 1;
    sender.sendMessage(1, new byte[1]);

    network.runFor(10 * SECOND);
    assertThat(sender.links.isStalled(1)).isTrue();
    assertThat(sender.stallTimes.get(0) - startNanos).isEqualTo(200 * MILLISECOND);
    assertThat(sender.stallTimes).hasSizeBetween(8, 10);
    assertThat(network.getSentDatagramCount()).isLessThan(20);
    network.lossRate = 0;
    network.getNode(1).sendMessage(0, new byte[1]);
    network.runFor(15 * MILLISECOND);

    assertThat(network.getNode(1).messages).hasSize(1);
    assertThat(sender.links.isStalled(1)).isFalse();
  }

  @Test
  void learnsALongRoundTripWithoutStalling() {
    LinkNetwork network = new LinkNetwork(1, 2);
    network.latencyNanos = 150 * MILLISECOND;
    RequestWorkload.run(network, 20, 5 * SECOND);
    Node node = network.getNode(0);
    node.stallTimes.clear();
    long retransmittedCount = node.links.getCounters().retransmittedDatagramCount;

    assertThat(RequestWorkload.run(network, 20, 10 * SECOND).getUnansweredCount()).isZero();
    assertThat(node.stallTimes).isEmpty();
    assertThat(node.links.getCounters().retransmittedDatagramCount - retransmittedCount)
        .isLessThan(10);
  }

  @Test
  void forgetsALongDelayOnALinkThatWasIdleSince() {
    LinkNetwork network = new LinkNetwork(1, 3);
    network.latencyNanos = 2 * SECOND;
    RequestWorkload.run(network, 5, 20 * SECOND);
    network.latencyNanos = MILLISECOND / 2;
    network.runFor(10 * SECOND);
    Node sender = network.getNode(0);
    network.nodes.forEach(node -> node.handler = (slot, message) -> node.messages.add(message));
    for (int i = 0; i < 100; i++) {
      sender.sendMessage(2, new byte[1]);
      network.runFor(20 * MILLISECOND);
    }

    network.lossRate = 1;
    sender.sendMessage(1, new byte[1]);
    network.runFor(MILLISECOND);
    network.lossRate = 0;
    network.runFor(20 * MILLISECOND);

    assertThat(network.getNode(1).messages).hasSize(1);
  }

  @ParameterizedTest(name = "isOneWay={0}, minLength={1}")
  @CsvSource({"false, 0", "true, 0", "false, 100", "true, 100"})
  void routesAroundABrokenPathAndReturnsToIt(boolean isOneWay, int minLength) {
    LinkNetwork network = new LinkNetwork(1, 4);
    network.dropRule =
        (from, to, length) -> from + to == 1 && (to == 1 || !isOneWay) && length >= minLength;

    RequestWorkload broken = RequestWorkload.run(network, 50, 30 * SECOND);
    assertThat(broken.getUnansweredCount()).isZero();
    assertThat(broken.getLatencyMillis(0.99)).isLessThan(5);
    assertThat(countForwardedDatagrams(network)).isGreaterThan(1_000);
    network.dropRule = (from, to, length) -> false;
    RequestWorkload.run(network, 50, 2 * SECOND);
    long forwardedCount = countForwardedDatagrams(network);

    assertThat(RequestWorkload.run(network, 50, 2 * SECOND).getUnansweredCount()).isZero();
    assertThat(countForwardedDatagrams(network)).isEqualTo(forwardedCount);
  }

  @ParameterizedTest(name = "nodeCount={0}")
  @ValueSource(ints = {2, 4})
  void adaptsToAPathThatLosesLongDatagramsAndReturnsToTheFullLength(int nodeCount) {
    LinkNetwork network = new LinkNetwork(1, nodeCount);
    int[] longestLength = {0};
    network.dropRule = (from, to, length) -> length > Transport.BASE_DATAGRAM_LENGTH;
    byte[] message = new byte[50_000];
    network.random.nextBytes(message);

    for (int count = 1; count <= 200; count++) {
      network.getNode(0).sendMessage(1, message);
      network.runFor(100 * MILLISECOND);
      assertThat(network.getNode(1).messages).hasSize(count).last().isEqualTo(message);
    }
    assertThat(network.getNode(0).stallTimes).isEmpty();
    assertThat(network.getNode(0).pathLimitCount).isOne();

    network.dropRule =
        (from, to, length) -> {
          longestLength[0] = length;
          return false;
        };
    network.runFor(64 * SECOND);
    network.getNode(0).sendMessage(1, new byte[1]);
    network.runFor(SECOND);
    network.getNode(0).sendMessage(1, new byte[1_300]);
    network.runFor(1);
    assertThat(longestLength[0]).isGreaterThan(1_300);
  }

  @Test
  void replacesAFailedRelay() {
    LinkNetwork network = new LinkNetwork(1, 4);
    for (int failedSlot : new int[] {2, 3}) {
      network.dropRule =
          (from, to, length) -> from + to == 1 || from == failedSlot || to == failedSlot;
      network.getNode(0).sendMessage(1, new byte[] {(byte) failedSlot});
      network.runFor(10 * SECOND);
    }

    assertThat(network.getNode(1).messages).containsExactly(new byte[] {2}, new byte[] {3});
  }

  /** Two machines of 30 members cannot reach each other, and a third has one member. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void triesARelayOnAThirdMachineFirst(long seed) {
    int machineSize = LinkNetwork.NODES_PER_MACHINE;
    LinkNetwork network = new LinkNetwork(seed, 2 * machineSize + 1);
    network.dropRule = (from, to, length) -> from / machineSize + to / machineSize == 1;

    network.getNode(0).sendMessage(machineSize, new byte[1]);
    network.runFor(3 * SECOND);

    assertThat(network.getNode(machineSize).messages).hasSize(1);
  }

  @Test
  void keepsItsRelayUntilTheDirectPathIsTimely() {
    LinkNetwork network = new LinkNetwork(1, 3);
    network.firstPathDelayNanos = 8 * SECOND;
    for (int index = 0; index < 500; index++) {
      network.schedule(
          index * 100 * MILLISECOND, () -> network.getNode(0).sendMessage(1, new byte[1]));
    }

    network.runFor(30 * SECOND);
    assertThat(network.getNode(0).stallTimes).isNotEmpty().allMatch(nanos -> nanos < 3 * SECOND);

    network.firstPathDelayNanos = 0;
    network.runFor(3 * SECOND);
    long forwardedCount = countForwardedDatagrams(network);
    network.runFor(20 * SECOND);
    assertThat(countForwardedDatagrams(network)).isEqualTo(forwardedCount);
    assertThat(network.getNode(1).messages).hasSize(500);
  }

  /** Messages of 1,000 bytes leave room in a datagram, which a burst fills with padding. */
  @ParameterizedTest(name = "hasCarriedLongDatagrams={0}")
  @ValueSource(booleans = {false, true})
  void deliversABurstWhosePaddingExceedsThePathLimit(boolean hasCarriedLongDatagrams) {
    LinkNetwork network = new LinkNetwork(1, 2);
    network.latencyNanos = 20 * MILLISECOND;
    network.getNode(0).sendMessage(1, new byte[hasCarriedLongDatagrams ? 50_000 : 1]);
    network.runFor(SECOND);
    network.dropRule = (from, to, length) -> length > Transport.BASE_DATAGRAM_LENGTH;

    for (int count = 0; count < 40; count++) {
      network.getNode(0).sendMessage(1, new byte[1_000]);
    }
    network.runFor(SECOND);

    assertThat(network.getNode(1).messages.size()).isEqualTo(41);
  }

  @Test
  void reportsOnlyDirectRoundTripsAsProofOfAnOpenPort() {
    LinkNetwork network = new LinkNetwork(1, 3);
    network.dropRule = (from, to, length) -> from == 0 && to == 1;
    for (int count = 1; count <= 3; count++) {
      network.getNode(0).sendMessage(1, new byte[1]);
      network.runFor(SECOND);
      assertThat(network.getNode(1).messages).hasSize(count);
    }
    assertThat(network.getNode(0).roundTripCount).isZero();

    network.getNode(0).sendMessage(2, new byte[1]);
    network.runFor(SECOND);

    assertThat(network.getNode(0).roundTripCount).isOne();
  }

  @Test
  void rejectsADeadIncarnationBehindARelay() {
    LinkNetwork network = new LinkNetwork(1, 3);
    network.dropRule = (from, to, length) -> from + to == 1;
    Node receiver = network.getNode(1);
    receiver.deadRefutations = Int2IntMaps.singleton(0, 0);
    receiver.publishState();

    network.getNode(0).sendMessage(1, new byte[1]);
    network.runFor(SECOND);

    assertThat(receiver.messages).isEmpty();
    assertThat(receiver.rejections).containsOnly(RejectReason.DEAD_INCARNATION);
  }

  private static long countForwardedDatagrams(LinkNetwork network) {
    return network.nodes.stream()
        .mapToLong(node -> node.links.getCounters().forwardedDatagramCount)
        .sum();
  }

  @Test
  void reassemblesSplitDatagramsThatArriveOutOfOrder() {
    LinkNetwork network = new LinkNetwork(1, 2);
    network.jitterNanos = 100 * MILLISECOND;
    network.dropRule = (from, to, length) -> length > Transport.BASE_DATAGRAM_LENGTH;
    byte[] message = new byte[500_000];
    network.random.nextBytes(message);

    network.getNode(0).sendMessage(1, message);
    network.runFor(10 * SECOND);

    assertThat(network.getNode(1).messages).singleElement().isEqualTo(message);
  }
}
