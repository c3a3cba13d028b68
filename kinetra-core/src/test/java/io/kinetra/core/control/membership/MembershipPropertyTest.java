package io.kinetra.core.control.membership;

import static io.kinetra.core.control.membership.TestNetwork.MILLISECOND;
import static io.kinetra.core.control.membership.TestNetwork.SECOND;
import static io.kinetra.core.event.MemberStatus.ALIVE;
import static io.kinetra.core.event.MemberStatus.DEAD;
import static io.kinetra.core.event.MemberStatus.SUSPECT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.config.Config;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.random.SeededRandom;
import io.kinetra.core.transport.DatagramHeader;
import io.kinetra.core.transport.Transport;
import io.kinetra.core.wire.ControlMessage;
import io.kinetra.core.wire.ControlMessageType;
import io.kinetra.core.wire.MemberEntry;
import java.util.ArrayList;
import java.util.List;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;

/** Properties of the merge and of the decoders, over generated input. */
class MembershipPropertyTest {
  private static final int MEMBER_COUNT = 6;

  @Provide
  Arbitrary<List<MemberEntry>> entries() {
    return Combinators.combine(
            Arbitraries.integers().between(2, MEMBER_COUNT),
            Arbitraries.integers().between(1, 2),
            Arbitraries.integers().between(0, 10),
            Arbitraries.of(true, false))
        .as(
            (slot, generation, refutation, isAccused) ->
                new MemberEntry(slot, generation, refutation, isAccused))
        .list()
        .ofMaxSize(40);
  }

  @Property(seed = "1", tries = 500)
  void anyDeliveryOrderWithDuplicatesGivesTheHighestEntry(
      @ForAll("entries") List<MemberEntry> entries, @ForAll long shuffleSeed) {
    List<MemberEntry> deliveries = new ArrayList<>(entries);
    deliveries.addAll(entries.subList(0, entries.size() / 2));
    SeededRandom random = new SeededRandom(shuffleSeed);
    TestNode node = createNode(new RecordingTransport());

    while (!deliveries.isEmpty()) {
      node.receiveGossip(SECOND, 1, List.of(deliveries.remove(random.nextInt(deliveries.size()))));
    }

    for (int slot = 2; slot < MEMBER_COUNT; slot++) {
      int expectedRank = findHighestRank(entries, slot);
      assertThat(node.membership.getTable().getRefutation(slot)).isEqualTo(expectedRank / 2);
      assertThat(node.membership.getTable().getStatus(slot))
          .isEqualTo(expectedRank % 2 == 0 ? ALIVE : SUSPECT);
    }
  }

  @Property(seed = "2", tries = 300)
  void arbitraryMessagesNeverStopTheDetectorOrReviveDeadIncarnation(@ForAll long seed) {
    SeededRandom random = new SeededRandom(seed);
    RecordingTransport transport = new RecordingTransport();
    TestNode node = createNode(transport);
    long nowNanos = SECOND;
    int malformedCount = 0;

    for (int i = 0; i < 500; i++) {
      nowNanos += random.nextLong(100 * MILLISECOND);
      if (i == 400) {
        node.applyView(nowNanos, TestNode.createView(0, 1, 1, 1, 1, 1));
      }
      malformedCount += deliverRandomMessage(node, nowNanos, random) ? 0 : 1;
      node.membership.poll(nowNanos, /* isLeased= */ false);
      assertThat(node.membership.getNextDeadlineNanos()).isGreaterThan(nowNanos);
    }

    assertThat(malformedCount).isBetween(1, 499);
    assertStatusOnlyAdvances(node.changes);
    for (byte[] datagram : transport.datagrams) {
      WireReader reader = new WireReader().wrap(datagram);
      assertThat(new DatagramHeader().tryRead(reader)).isTrue();
      assertThat(ControlMessage.read(reader).getType().isMembership()).isTrue();
      assertThat(datagram.length).isLessThanOrEqualTo(Transport.BASE_DATAGRAM_LENGTH);
    }
  }

  private static TestNode createNode(Transport transport) {
    TestNode node = new TestNode(0, 1, Config.DEFAULT, transport);
    node.applyView(SECOND, TestNode.createUniformView(MEMBER_COUNT));
    return node;
  }

  private static int findHighestRank(List<MemberEntry> entries, int slot) {
    return entries.stream()
        .filter(entry -> entry.slot() == slot && entry.generation() == 1)
        .mapToInt(entry -> 2 * entry.refutation() + (entry.isAccused() ? 1 : 0))
        .max()
        .orElse(0);
  }

  /** Returns false if the message was malformed. Small numbers dominate, so that many decode. */
  private static boolean deliverRandomMessage(TestNode node, long nowNanos, SeededRandom random) {
    WireWriter body =
        new WireWriter().writeByte(random.nextInt(ControlMessageType.PATH_PROBE_ACK.getCode() + 2));
    for (int count = random.nextInt(14); count > 0; count--) {
      body.writeVarLong(drawNumber(random));
    }

    int refutation = (int) drawNumber(random) & Integer.MAX_VALUE;
    try {
      ControlMessage message = ControlMessage.read(new WireReader().wrap(body.toByteArray()));
      node.membership
          .getHandler()
          .handleMessage(nowNanos, random.nextInt(MEMBER_COUNT + 1), refutation, message);
      node.membership
          .getHandler()
          .handleNonMemberMessage(
              nowNanos,
              NodeAddress.ofIpv4(0, random.nextInt(MEMBER_COUNT + 2)),
              random.nextInt(2),
              refutation,
              message);

      return true;
    } catch (MalformedMessageException e) {
      return false;
    }
  }

  private static long drawNumber(SeededRandom random) {
    return switch (random.nextInt(100)) {
      case 0 -> random.nextLong();
      case 1 -> Integer.MAX_VALUE - random.nextInt(3);
      case 2 -> Long.MAX_VALUE;
      default -> random.nextInt(random.nextInt(2) == 0 ? 2 : MEMBER_COUNT + 2);
    };
  }

  private static void assertStatusOnlyAdvances(List<TestNode.Change> changes) {
    long[] ranks = new long[MEMBER_COUNT];
    for (TestNode.Change change : changes) {
      long rank = 3L * change.refutation() + List.of(ALIVE, SUSPECT, DEAD).indexOf(change.status());
      assertThat(rank).as("%s", change).isGreaterThan(ranks[change.slot()]);
      ranks[change.slot()] = rank;
    }
  }
}
