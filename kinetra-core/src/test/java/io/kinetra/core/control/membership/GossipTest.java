package io.kinetra.core.control.membership;

import static io.kinetra.core.control.membership.TestNetwork.MILLISECOND;
import static io.kinetra.core.control.membership.TestNetwork.SECOND;
import static io.kinetra.core.event.MemberStatus.DEAD;
import static io.kinetra.core.event.MemberStatus.SUSPECT;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.config.Config;
import io.kinetra.core.transport.Transport;
import io.kinetra.core.wire.MemberEntry;
import io.kinetra.core.wire.MembershipMessages.Gossip;
import io.kinetra.core.wire.MembershipMessages.Ping;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Gossip stays within its limits, ends by itself, and is repaired by anti-entropy. */
class GossipTest {
  @Test
  void accusationsOfHundredsStayWithinTheBudgetAndEndWithoutDeath() {
    TestNetwork network = new TestNetwork(400, 1);
    network.lossRate = 0.05;
    for (int slot = 1; slot <= 4; slot++) {
      deliverGossip(network, slot, createEntries(100, 400, 0, true));
    }

    for (int i = 0; i < 10; i++) {
      long previousByteCount = network.getSentByteCount(50);
      network.runFor(SECOND);
      // The gossip budget is 32 KiB; the rest is datagram overhead, probes and anti-entropy.
      assertThat(network.getSentByteCount(50) - previousByteCount).isLessThan(48 * 1_024);
    }

    assertThat(network.findChanges(slot -> true, DEAD)).isEmpty();
    assertThat(network.isConverged()).isTrue();
    assertIdle(network);
  }

  @Test
  void outdatedEntriesAreNotRelayed() {
    TestNetwork network = new TestNetwork(50, 1);
    deliverGossip(network, 1, createEntries(9, 10, 0, true));
    network.runFor(3 * SECOND);
    deliverGossip(network, 2, createEntries(9, 10, 1, true));
    network.runFor(3 * SECOND);
    int suspicionCount = network.findChanges(slot -> true, SUSPECT).size();

    for (int slot = 10; slot < 50; slot++) {
      deliverGossip(network, slot, createEntries(9, 10, slot % 2, slot % 3 == 0));
    }

    assertIdle(network);
    assertThat(network.findChanges(slot -> true, SUSPECT)).hasSize(suspicionCount);
    assertThat(network.nodes.get(9).membership.getTable().getOwnRefutation()).isEqualTo(2);
    assertThat(network.isConverged()).isTrue();
  }

  @Test
  void antiEntropyRepairsWhatTheFullQueueDropped() {
    Config config = Config.DEFAULT.with(MembershipConfig.GOSSIP_QUEUE_LIMIT, "2");
    TestNetwork network = new TestNetwork(100, 1, config);
    TestNetwork networkWithoutRepair =
        new TestNetwork(100, 1, config.with(MembershipConfig.SYNC_INTERVAL, "1h"));

    for (TestNetwork subject : List.of(network, networkWithoutRepair)) {
      deliverGossip(subject, 1, createEntries(2, 100, 0, true));
      subject.runFor(10 * SECOND);
    }

    assertThat(network.isConverged()).isTrue();
    assertThat(networkWithoutRepair.isConverged()).isFalse();
  }

  @Test
  void queueHoldsItsLimitAndOneUpdatePerSlot() {
    GossipQueue queue =
        new GossipQueue(Config.DEFAULT.with(MembershipConfig.GOSSIP_QUEUE_LIMIT, "8"));
    queue.addAccusation(0);
    queue.addRefutation(0);
    assertThat(queue.size()).isEqualTo(1);

    for (int slot = 1; slot < 100; slot++) {
      queue.addAccusation(slot);
      queue.addRefutation(100 + slot);
      assertThat(queue.size()).isLessThanOrEqualTo(8);
    }

    assertThat(queue.accusations).containsKey(99);
    assertThat(queue.refutations).containsKey(199).hasSizeGreaterThan(queue.accusations.size());
  }

  @Test
  void refutationsComeFirstAndAccusationsKeepTheirShare() {
    RecordingTransport transport = new RecordingTransport();
    TestNode node = new TestNode(0, 1, Config.DEFAULT, transport);
    node.applyView(SECOND, TestNode.createUniformView(2_000));
    node.receiveGossip(SECOND, 1, createEntries(1_000, 2_000, 0, true));
    node.membership.poll(SECOND, /* isLeased= */ false);
    node.receiveGossip(SECOND, 1, createEntries(2, 1_000, 1, false));

    node.membership.poll(SECOND + 125 * MILLISECOND, /* isLeased= */ false);

    List<MemberEntry> entries = transport.findMessages(Gossip.class).get(0).entries();
    long accusationCount = entries.stream().filter(MemberEntry::isAccused).count();
    assertThat(entries.get(0).isAccused()).isFalse();
    assertThat(accusationCount).isBetween(30L, entries.size() / 4L);
  }

  @Test
  void thousandsOfAccusationsAreVerifiedWithinTheProbeBudget() {
    RecordingTransport transport = new RecordingTransport();
    TestNode node = new TestNode(0, 1, Config.DEFAULT, transport);
    node.applyView(SECOND, TestNode.createUniformView(2_000));
    node.receiveGossip(SECOND, 1, createEntries(10, 2_000, 0, true));
    Set<Integer> pingedSlots = new HashSet<>();

    for (int tick = 0; tick < 33; tick++) {
      int previousCount = pingedSlots.size();
      node.membership.poll(SECOND + tick * 125 * MILLISECOND, /* isLeased= */ false);
      transport.findMessages(Ping.class).forEach(ping -> pingedSlots.add(ping.target().slot()));
      assertThat(pingedSlots.size() - previousCount).isLessThanOrEqualTo(2_000 / 32 + 1);
    }

    assertThat(pingedSlots).containsAll(IntStream.range(10, 2_000).boxed().toList());
    assertThat(transport.datagrams)
        .allMatch(datagram -> datagram.length <= Transport.BASE_DATAGRAM_LENGTH);
  }

  private static List<MemberEntry> createEntries(
      int startSlot, int endSlot, int refutation, boolean isAccused) {
    return IntStream.range(startSlot, endSlot)
        .mapToObj(slot -> new MemberEntry(slot, 1, refutation, isAccused))
        .toList();
  }

  private static void deliverGossip(TestNetwork network, int slot, List<MemberEntry> entries) {
    network.nodes.get(slot).receiveGossip(network.nowNanos, 0, entries);
    network.pollNode(slot);
  }

  /**
   * An idle node sends two pings and two acks per second, and four datagrams of a trial every ten
   * seconds.
   */
  private static void assertIdle(TestNetwork network) {
    network.lossRate = 0;
    long previousCount = network.datagramCount;
    network.runFor(2 * SECOND);
    assertThat(network.datagramCount - previousCount).isLessThan(19L * network.nodes.size() / 2);
  }
}
