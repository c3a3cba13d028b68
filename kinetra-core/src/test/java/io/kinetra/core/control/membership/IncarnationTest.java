package io.kinetra.core.control.membership;

import static io.kinetra.core.control.membership.TestNetwork.MILLISECOND;
import static io.kinetra.core.control.membership.TestNetwork.SECOND;
import static io.kinetra.core.event.MemberStatus.ALIVE;
import static io.kinetra.core.event.MemberStatus.DEAD;
import static io.kinetra.core.event.MemberStatus.LEFT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import io.kinetra.core.config.Config;
import io.kinetra.core.event.RejectReason;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.wire.MemberEntry;
import io.kinetra.core.wire.MembershipMessages.Ack;
import io.kinetra.core.wire.MembershipMessages.DeathNotice;
import io.kinetra.core.wire.MembershipMessages.Ping;
import it.unimi.dsi.fastutil.objects.ObjectSet;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Statements apply only to the incarnation that they name, and death is final for it. */
class IncarnationTest {
  private final RecordingTransport transport = new RecordingTransport();
  private final TestNode node = new TestNode(0, 1, Config.DEFAULT, transport);
  private final Membership membership = node.membership;
  private long nowNanos = SECOND;

  @Test
  void accusationOfPreviousGenerationIsIgnored() {
    node.applyView(nowNanos, TestNode.createView(1, 1, 1));
    node.applyView(nowNanos, TestNode.createView(1, 1, 2));

    node.receiveGossip(nowNanos, 1, List.of(new MemberEntry(2, 1, 9, true)));

    assertThat(node.changes).containsExactly(new TestNode.Change(nowNanos, 2, 1, 0, DEAD));
    assertThat(membership.getTable().getStatus(2)).isEqualTo(ALIVE);
  }

  @Test
  void restartedProcessDoesNotAnswerProbesOfItsPredecessor() {
    node.applyView(nowNanos, TestNode.createView(2, 1, 1));

    receivePing(1, 0, new MemberEntry(0, 1, 0, false));

    assertThat(transport.datagrams).isEmpty();
    assertThat(node.rejections).containsExactly(RejectReason.WRONG_GENERATION);
  }

  @Test
  void laggingPeerCannotRestoreRemovedMember() {
    node.applyView(nowNanos, TestNode.createView(1, 1, 1));
    List<MemberEntry> entries =
        List.of(new MemberEntry(2, 1, 5, false), new MemberEntry(2, 0, 6, false));
    node.receiveGossip(nowNanos, 1, entries);
    membership.applyView(
        nowNanos,
        TestNode.CLUSTER_ID,
        TestNode.createView(1, 1, 0),
        0,
        ObjectSet.of(NodeAddress.ofIpv4(0, 3)));

    node.receiveGossip(nowNanos, 1, entries);

    assertThat(node.changes).extracting(TestNode.Change::status).containsExactly(ALIVE, LEFT);
    assertThat(membership.getTable().getStatus(2)).isEqualTo(LEFT);
  }

  @Test
  void removedGenerationThatReturnsInAnotherHistoryMustRefute() {
    node.applyView(nowNanos, TestNode.createView(1, 1, 1));
    node.applyView(nowNanos, TestNode.createView(1, 1, 0));
    node.applyView(nowNanos, TestNode.createView(1, 1, 3));

    node.applyView(nowNanos, TestNode.createView(1, 1, 1));

    assertThat(membership.getHandler().noteContact(nowNanos, 2, 0)).isFalse();
    assertThat(membership.getHandler().noteContact(nowNanos, 2, 1)).isTrue();
    answerProbe(2, 1);
    assertThat(membership.getTable().getStatus(2)).isEqualTo(ALIVE);
  }

  @Test
  void deadIncarnationStaysRejectedAfterItsMemberRefutes() {
    node.applyView(nowNanos, TestNode.createView(1, 1));
    runFor(6 * SECOND);
    assertThat(membership.getTable().getDeadRefutations()).containsOnly(entry(1, 0));
    assertThat(membership.getTable().getDeadSlots().toIntArray()).containsExactly(1);
    transport.datagrams.clear();

    receivePing(1, 0, new MemberEntry(0, 1, 0, false));
    assertThat(transport.findMessages(DeathNotice.class)).hasSize(1);
    receivePing(1, 1, new MemberEntry(0, 1, 0, false));
    answerProbe(1, 1);
    receivePing(1, 0, new MemberEntry(0, 1, 0, false));

    assertThat(membership.getTable().getStatus(1)).isEqualTo(ALIVE);
    assertThat(membership.getTable().getDeadSlots().toIntArray()).isEmpty();
    assertThat(transport.findMessages(Ack.class)).hasSize(1);
    assertThat(node.rejections)
        .containsExactly(RejectReason.DEAD_INCARNATION, RejectReason.DEAD_INCARNATION);
  }

  @Test
  void delayedAliveDoesNotUndoLaterDeath() {
    node.applyView(nowNanos, TestNode.createView(1, 1, 1));
    for (int refutation : new int[] {1, 10}) {
      membership.getHandler().noteContact(nowNanos, 2, refutation);
      answerProbe(2, refutation);
      runFor(8 * SECOND);
    }

    assertThat(membership.getHandler().noteContact(nowNanos, 2, 2)).isFalse();

    assertThat(membership.getTable().getStatus(2)).isEqualTo(DEAD);
    assertThat(membership.getTable().getRefutation(2)).isEqualTo(10);
  }

  @Test
  void delayedRefutationOfACrashedMemberDoesNotReviveIt() {
    node.applyView(nowNanos, TestNode.createView(1, 1));
    runFor(6 * SECOND);

    membership.getHandler().noteContact(nowNanos, 1, 1);
    runFor(8 * SECOND);

    assertThat(node.changes).extracting(TestNode.Change::status).doesNotContain(ALIVE);
  }

  @Test
  void ackOfPingBeforeTheSilenceDoesNotEndTheProbe() {
    node.applyView(nowNanos, TestNode.createView(1, 1));

    for (int i = 0; i < 30; i++) {
      runFor(100 * MILLISECOND);
      membership.getHandler().handleMessage(nowNanos, 1, 0, new Ack(Prober.NO_NONCE, -1));
    }

    assertThat(membership.getTable().getStatus(1)).isNotEqualTo(ALIVE);
  }

  /** Waits for a tick, and answers its ping of {@code slot} if there is one. */
  private void answerProbe(int slot, int refutation) {
    runFor(125 * MILLISECOND);
    for (Ping ping : transport.findMessages(Ping.class)) {
      if (ping.target().slot() == slot) {
        membership
            .getHandler()
            .handleMessage(nowNanos, slot, refutation, new Ack(ping.nonce(), -1));
      }
    }
  }

  private void runFor(long durationNanos) {
    long endNanos = nowNanos + durationNanos;
    membership.poll(nowNanos, /* isLeased= */ false);
    while (membership.getNextDeadlineNanos() <= endNanos) {
      membership.poll(membership.getNextDeadlineNanos(), /* isLeased= */ false);
    }
    nowNanos = endNanos;
  }

  private void receivePing(int senderSlot, int senderRefutation, MemberEntry target) {
    membership
        .getHandler()
        .handleMessage(nowNanos, senderSlot, senderRefutation, new Ping(1, -1, target));
  }
}
