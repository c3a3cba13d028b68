package io.kinetra.core.data.link;

import static io.kinetra.core.data.link.LinkNetwork.MILLISECOND;
import static io.kinetra.core.data.link.LinkNetwork.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.data.link.LinkNetwork.Node;
import io.kinetra.core.event.RejectReason;
import io.kinetra.core.random.SeededRandom;
import it.unimi.dsi.fastutil.ints.Int2IntMaps;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

/** Which datagrams a link layer accepts, and what happens to links when the view changes. */
class LinkAdmissionTest {
  private final LinkNetwork network = new LinkNetwork(1, 2);
  private final Node sender = network.getNode(0);
  private final Node receiver = network.getNode(1);

  @Test
  void rejectsForeignIncompatibleAndTruncatedDatagrams() {
    byte[] datagram = captureDatagram(new byte[10]);
    byte[] incompatible = datagram.clone();
    incompatible[0] = 99;
    byte[] foreign = datagram.clone();
    foreign[1]++;

    receiver.receive(0, incompatible);
    receiver.receive(0, foreign);
    receiver.receive(0, Arrays.copyOf(datagram, datagram.length - 1));
    receiver.receive(5, datagram);

    assertThat(receiver.messages).isEmpty();
    assertThat(receiver.rejections)
        .containsExactly(
            RejectReason.INCOMPATIBLE_VERSION,
            RejectReason.FOREIGN_CLUSTER,
            RejectReason.MALFORMED,
            RejectReason.NOT_A_MEMBER);
  }

  @Test
  void rejectsThePreviousGenerationOfEitherEnd() {
    byte[] datagram = captureDatagram(new byte[10]);

    installView(receiver, 2, 2, 1);
    receiver.receive(0, datagram);
    installView(receiver, 3, 1, 3);
    receiver.receive(0, datagram);

    assertThat(receiver.messages).isEmpty();
    assertThat(receiver.rejections)
        .containsExactly(RejectReason.NOT_A_MEMBER, RejectReason.WRONG_GENERATION);
  }

  @Test
  void withholdsBufferedDataFromADeadIncarnationAndContinuesAfterItsRefutation() {
    byte[] first = captureDatagram(new byte[] {1});
    receiver.receive(0, captureDatagram(new byte[] {2}));
    receiver.deadRefutations = Int2IntMaps.singleton(0, 0);
    receiver.publishState();

    receiver.receive(0, first);
    network.runFor(5 * SECOND);
    assertThat(receiver.messages).isEmpty();
    assertThat(receiver.rejections).containsOnly(RejectReason.DEAD_INCARNATION);
    sender.refutation = 1;
    sender.publishState();
    network.runFor(20 * MILLISECOND);

    assertThat(receiver.messages).containsExactly(new byte[] {1}, new byte[] {2});
    assertThat(receiver.lastSenderRefutation).isEqualTo(1);
  }

  @Test
  void neitherSendsNorAcceptsWhileUnleasedAndResumesAtOnce() {
    receiver.leaseExpiryNanos = network.nowNanos;
    receiver.publishState();
    sender.sendMessage(1, new byte[1]);
    receiver.sendMessage(1, new byte[2]);
    receiver.sendMessage(0, new byte[3]);

    network.runFor(5 * SECOND);
    assertThat(receiver.links.getCounters().sentDatagramCount).isZero();
    assertThat(receiver.messages).isEmpty();
    assertThat(receiver.rejections).containsOnly(RejectReason.NOT_LEASED);
    receiver.leaseExpiryNanos = Long.MAX_VALUE;
    receiver.publishState();
    network.runFor(20 * MILLISECOND);

    assertThat(receiver.messages).hasSize(2);
    assertThat(sender.messages).hasSize(1);
  }

  @Test
  void neverDeliversAnOldQueueToTheNextGeneration() {
    captureDatagram(new byte[] {1});
    AckBarrier barrier = sender.links.createBarrier(/* isUrgent= */ true);
    assertThat(barrier.isComplete()).isFalse();

    installView(sender, 2, 1, 2);
    installView(receiver, 2, 1, 2);
    assertThat(barrier.isComplete()).isTrue();
    assertThat(sender.links.getCounters().queuedBytes).isZero();
    sender.sendMessage(1, new byte[] {2});
    network.runFor(SECOND);

    assertThat(receiver.messages).containsExactly(new byte[] {2});
  }

  @Test
  void survivesMutatedDatagrams() {
    SeededRandom random = new SeededRandom(1);
    int rejectedCount = 0;
    int deliveredCount = 0;
    for (int round = 0; round < 300; round++) {
      LinkNetwork fuzzed = new LinkNetwork(round, 3);
      fuzzed.lossRate = 0.2;
      fuzzed.dropRule =
          (from, to, length) -> from + to == 1 && fuzzed.nowNanos > SECOND + 50 * MILLISECOND;
      for (int step = 0; step < 100; step++) {
        Node source = fuzzed.getNode(random.nextInt(3));
        source.sendMessage(
            random.nextInt(3), new byte[random.nextInt(random.nextInt(8) == 0 ? 4_000 : 20)]);
        fuzzed.runFor(5 * MILLISECOND);
        byte[] datagram = mutate(random, source.lastDatagram);
        fuzzed.getNode(random.nextInt(3)).receive(source.slot, datagram);
      }
      rejectedCount += fuzzed.getNode(0).rejections.size();
      deliveredCount += fuzzed.getNode(0).messages.size();
    }
    assertThat(rejectedCount).isGreaterThan(1_000);
    assertThat(deliveredCount).isGreaterThan(1_000);
  }

  private static byte[] mutate(SeededRandom random, byte[] datagram) {
    byte[] mutated =
        Arrays.copyOf(datagram, random.nextInt(5) == 0 ? random.nextInt(1_500) : datagram.length);
    for (int i = random.nextInt(3); i >= 0 && mutated.length > 0; i--) {
      mutated[random.nextInt(Math.min(mutated.length, 64))] ^= (byte) (1 << random.nextInt(8));
    }
    return mutated;
  }

  /** Sends a message whose first transmission is lost, and returns that datagram. */
  private byte[] captureDatagram(byte[] message) {
    network.lossRate = 1;
    sender.sendMessage(1, message);
    network.runFor(0);
    network.lossRate = 0;
    return sender.lastDatagram;
  }

  private static void installView(Node node, int number, int... generations) {
    node.view = LinkNetwork.createView(number, generations);
    node.publishState();
  }
}
