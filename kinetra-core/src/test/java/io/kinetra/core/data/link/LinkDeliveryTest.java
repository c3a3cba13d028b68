package io.kinetra.core.data.link;

import static io.kinetra.core.data.link.LinkNetwork.MILLISECOND;
import static io.kinetra.core.data.link.LinkNetwork.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.config.Config;
import io.kinetra.core.data.link.LinkNetwork.Node;
import io.kinetra.core.event.RejectReason;
import io.kinetra.core.random.SeededRandom;
import io.kinetra.core.wire.link.Records;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Every message arrives once, intact and in order, whatever the network does. */
class LinkDeliveryTest {
  private static final int NODE_COUNT = 4;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("link.seedCount", 60));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void deliversInOrderUnderLossDuplicationReorderingPausesAndLeaseLapses(long seed) {
    Config config =
        seed % 3 == 0 ? Config.DEFAULT.with(LinkConfig.RECEIVE_BUFFER, "16KiB") : Config.DEFAULT;
    LinkNetwork network = new LinkNetwork(seed, NODE_COUNT, config);
    SeededRandom random = network.random;
    network.lossRate = random.nextInt(5) * 0.1;
    network.duplicationRate = random.nextInt(3) * 0.1;
    network.jitterNanos = random.nextLong(3) * random.nextLong(20 * MILLISECOND);
    List<ArrayDeque<byte[]>> expectedByPair = expectMessages(network);

    for (int step = 0; step < 1_500; step++) {
      Node sender = network.getNode(random.nextInt(NODE_COUNT));
      int slot = random.nextInt(NODE_COUNT);
      byte[] message = createMessage(random, chooseLength(random));
      expectedByPair.get(sender.slot * NODE_COUNT + slot).add(message);
      sender.sendMessage(slot, message);
      network.injectRandomFault(network.getNode(random.nextInt(NODE_COUNT)));
      network.runFor(random.nextInt(4) == 0 ? random.nextLong(20 * MILLISECOND) : 0);
    }
    network.runFor(3 * SECOND);
    network.lossRate = 0;
    network.dropRule = (from, to, length) -> false;
    network.runFor(30 * SECOND);

    assertThat(expectedByPair).allMatch(ArrayDeque::isEmpty);
    for (Node node : network.nodes) {
      assertThat(node.rejections).allMatch(reason -> reason == RejectReason.NOT_LEASED);
      assertThat(node.links.getCounters().queuedBytes).isZero();
      assertThat(node.links.getCounters().stalledLinkCount).isZero();
      assertThat(node.links.getNextDeadlineNanos()).isEqualTo(Long.MAX_VALUE);
    }
  }

  @Test
  void deliversMessagesThatWereWrittenInPlaceEvenIfTheyExceedTheirAnnouncedLength() {
    LinkNetwork network = new LinkNetwork(1, NODE_COUNT);
    List<ArrayDeque<byte[]>> expectedByPair = expectMessages(network);
    Node sender = network.getNode(0);
    int inPlaceCount = 0;
    for (int length = 0; length < 2 * Records.MAX_SEGMENT_LENGTH; length++) {
      byte[] message = createMessage(network.random, length);
      expectedByPair.get(1).add(message);
      WireWriter writer = length % 3 == 0 ? null : sender.links.tryBeginMessage(1, 200);
      if (writer == null) {
        sender.sendMessage(1, message);
        network.runFor(length % 2 * MILLISECOND);
      } else {
        writer.writeRawBytes(message, 0, length);
        sender.links.endMessage(1, /* isReply= */ false);
        inPlaceCount++;
      }
    }
    sender.publishState();
    network.runFor(SECOND);

    assertThat(inPlaceCount).isGreaterThan(Records.MAX_SEGMENT_LENGTH);
    assertThat(expectedByPair).allMatch(ArrayDeque::isEmpty);
    assertThat(sender.links.getCounters().queuedBytes).isZero();
  }

  @Test
  void offersNoRoomInPlaceOnAStalledLink() {
    LinkNetwork network = new LinkNetwork(1, NODE_COUNT);
    Node sender = network.getNode(0);
    sender.sendMessage(1, new byte[1]);
    assertThat(sender.links.isClear(1)).isTrue();
    network.lossRate = 1;
    network.runFor(2 * SECOND);
    assertThat(sender.links.tryBeginMessage(1, 200)).isNull();
  }

  @Test
  void deliversEveryLengthAroundTheFragmentBoundariesAndTheLargestMessage() {
    LinkNetwork network = new LinkNetwork(1, NODE_COUNT);
    List<ArrayDeque<byte[]>> expectedByPair = expectMessages(network);
    for (int length = 0; length <= 3 * Records.MAX_SEGMENT_LENGTH; length++) {
      expectedByPair.get(1).add(createMessage(network.random, length));
    }
    expectedByPair.get(1).add(createMessage(network.random, Records.MAX_MESSAGE_LENGTH));
    expectedByPair.get(1).forEach(message -> network.getNode(0).sendMessage(1, message));

    network.runFor(2 * SECOND);

    assertThat(expectedByPair.get(1).size()).isZero();
    byte[] oversized = new byte[Records.MAX_MESSAGE_LENGTH + 1];
    assertThatIllegalArgumentException()
        .isThrownBy(() -> network.getNode(0).sendMessage(1, oversized));
  }

  @Test
  void completesABarrierOnlyAfterDeliveryAndWithoutTheLazyAckDelay() {
    LinkNetwork network = new LinkNetwork(1, 3);
    Node server = network.getNode(0);
    server.handler =
        (sender, message) -> {
          if (sender != 0) {
            server.sendMessage(sender, message);
          }
        };
    network.getNode(1).sendMessage(0, new byte[1]);
    network.runFor(5 * MILLISECOND);
    network.dropRule = (from, to, length) -> to == 2;
    server.sendMessage(2, new byte[1]);
    server.sendMessage(0, new byte[1]);
    AckBarrier barrier = server.links.createBarrier(/* isUrgent= */ true);

    network.runFor(15 * MILLISECOND);
    assertThat(barrier.isComplete()).isFalse();
    network.dropRule = (from, to, length) -> false;
    network.runFor(15 * MILLISECOND);

    assertThat(network.getNode(2).messages).hasSize(1);
    assertThat(barrier.isComplete()).isTrue();
  }

  @Test
  void boundsTheQueueOfASilentPeerAndKeepsOtherPeersOpen() {
    LinkNetwork network =
        new LinkNetwork(1, 3, Config.DEFAULT.with(LinkConfig.PEER_QUEUE, "64KiB"));
    network.dropRule = (from, to, length) -> to == 1;
    Node sender = network.getNode(0);
    assertThat(sender.links.hasCapacity(1, Records.MAX_MESSAGE_LENGTH)).isTrue();

    while (sender.links.hasCapacity(1, 1_000)) {
      sender.sendMessage(1, new byte[1_000]);
    }
    network.runFor(SECOND);

    assertThat(sender.links.getCounters().queuedBytes).isBetween(63L << 10, 65L << 10);
    assertThat(sender.links.hasCapacity(2, 1_000)).isTrue();
    assertThat(sender.links.isBacklogged(1)).isFalse();
    sender.sendMessage(1, new byte[512 << 10]);
    assertThat(sender.links.isBacklogged(1)).isTrue();
    assertThat(sender.links.isBacklogged(2)).isFalse();
  }

  @Test
  void refusesTheDominantFlowFirstWhenTheQueueIsSlow() {
    LinkNetwork network = new LinkNetwork(1, 2);
    network.nanosPerByte = 1_000; // Half of the offered bytes.
    Node sender = network.getNode(0);
    long[] maxDelayNanos = new long[1];
    network.getNode(1).handler =
        (slot, message) ->
            maxDelayNanos[0] =
                Math.max(maxDelayNanos[0], network.nowNanos - ByteBuffer.wrap(message).getLong());
    int dominantRefusalCount = 0;

    for (int i = 0; i < 50_000; i++) {
      long flow = i % 10 == 0 ? i : -1;
      if (sender.links.tryAdmitRequest(1, 200, flow)) {
        sender.sendMessage(1, ByteBuffer.allocate(200).putLong(network.nowNanos).array());
      } else {
        assertThat(flow).isEqualTo(-1);
        dominantRefusalCount++;
      }
      network.runFor(MILLISECOND / 10);
    }

    assertThat(dominantRefusalCount).isBetween(20_000, 35_000);
    assertThat(maxDelayNanos[0]).isLessThan(150 * MILLISECOND);
  }

  @Test
  void queuesASoleFlowThroughAShortPauseAndRefusesItDuringALongOne() {
    LinkNetwork network = new LinkNetwork(1, 2);
    network.getNode(1).pause(2 * SECOND);
    Node sender = network.getNode(0);
    long startNanos = network.nowNanos;

    while (sender.links.tryAdmitRequest(1, 1_000, 7)
        && network.nowNanos < startNanos + 2 * SECOND) {
      sender.sendMessage(1, new byte[1_000]);
      network.runFor(MILLISECOND);
    }

    assertThat(network.nowNanos - startNanos).isBetween(1_200 * MILLISECOND, 1_250 * MILLISECOND);
  }

  /** Returns a queue for each pair whose head the receiver compares with each message. */
  private static List<ArrayDeque<byte[]>> expectMessages(LinkNetwork network) {
    List<ArrayDeque<byte[]>> expectedByPair = new ArrayList<>();
    for (int i = 0; i < NODE_COUNT * NODE_COUNT; i++) {
      expectedByPair.add(new ArrayDeque<>());
    }
    for (Node node : network.nodes) {
      node.handler =
          (sender, message) -> {
            assertThat(network.nowNanos).isLessThan(node.leaseExpiryNanos);
            assertThat(
                    Arrays.equals(
                        message, expectedByPair.get(sender * NODE_COUNT + node.slot).poll()))
                .as("message from slot=%d to slot=%d is the next one sent", sender, node.slot)
                .isTrue();
          };
    }
    return expectedByPair;
  }

  private static int chooseLength(SeededRandom random) {
    int choice = random.nextInt(100);
    return random.nextInt(choice == 0 ? 100_000 : choice < 20 ? 3_000 : 200);
  }

  private static byte[] createMessage(SeededRandom random, int length) {
    byte[] message = new byte[length];
    random.nextBytes(message);
    return message;
  }
}
