package io.kinetra.verify.check;

import io.kinetra.core.event.MemberCause;
import io.kinetra.core.event.MemberStatus;
import io.kinetra.core.event.RejectReason;
import io.kinetra.trace.ProcessEvent;
import org.junit.jupiter.api.Test;

class FinalityCheckerTest {
  private final ScriptedHistory history = new ScriptedHistory().pause(1, 9, 4).markDead(8, 0, 4);

  @Test
  void acceptsARejectionThatFollowsItsDeliveryInTheNextBlock() {
    ScriptedHistory rejected = new ScriptedHistory().partition(1, 20, 1).markDead(5, 0, 3);
    // The checker's batch ends between the two, so the writer cannot amend the delivery.
    rejected
        .deliver(6, 3, 0)
        .atNode(
            8,
            0,
            trace ->
                trace.onDatagramRejected(
                    ScriptedHistory.toNanos(8),
                    ScriptedHistory.getAddress(3),
                    RejectReason.DEAD_INCARNATION));
    rejected.assertAccepted(10);
  }

  @Test
  void acceptsAHigherRefutation() {
    history
        .member(10, 0, 4, 1, 1, MemberStatus.ALIVE, MemberCause.GOSSIP)
        .deliver(11, 4, 1)
        .assertAccepted(20);
  }

  @Test
  void rejectsARevivedIncarnation() {
    history
        .member(10, 0, 4, 1, 0, MemberStatus.ALIVE, MemberCause.GOSSIP)
        .assertRejected(20, "P3", "incarnation=(1, 0) to alive");
  }

  @Test
  void rejectsTrafficFromADeadIncarnationAfterItsRefutation() {
    history.member(10, 0, 4, 1, 1, MemberStatus.ALIVE, MemberCause.GOSSIP);
    history.deliver(11, 4, 0).assertRejected(20, "P3", "accepted a data datagram from node=4");
  }

  @Test
  void acceptsTheRejectionOfSuchTraffic() {
    history.deliver(11, 4, 0);
    history.atNode(
        11,
        0,
        trace ->
            trace.onDatagramRejected(
                ScriptedHistory.toNanos(11),
                ScriptedHistory.getAddress(4),
                RejectReason.DEAD_INCARNATION));
    history.assertAccepted(20);
  }

  @Test
  void allowsOnlyTheHandoffTimeOnSockets() {
    history.useSockets(0).deliver(8.1, 4, 0).assertAccepted(20);
    history.deliver(8.5, 4, 0).assertRejected(20, "P3", "accepted a data datagram");
  }

  @Test
  void forgetsTheOldSidesGenerationsOnlyWhenMergingUnderTheAvailablePolicy() {
    history.member(10, 0, 0, 1, 0, MemberStatus.DEAD, MemberCause.VIEW);
    history
        .member(11, 0, 4, 1, 0, MemberStatus.ALIVE, MemberCause.VIEW)
        .member(11, 0, 0, 2, 0, MemberStatus.ALIVE, MemberCause.VIEW);
    history.assertRejected(20, "P3", "set member=4");
    history.useAvailablePolicy().assertAccepted(20);
    history
        .pause(11, 15, 4)
        .markDead(14, 0, 4)
        .member(16, 0, 4, 1, 0, MemberStatus.ALIVE, MemberCause.VIEW)
        .assertRejected(20, "P3", "set member=4");
  }

  @Test
  void rejectsARestartWithTheOldGeneration() {
    history.process(10, 3, ProcessEvent.CRASH).process(11, 3, ProcessEvent.START);
    history
        .member(12, 3, 3, 1, 5, MemberStatus.ALIVE, MemberCause.VIEW)
        .assertRejected(20, "P3", "node=3 restarted with generation=1");
    history.useAvailablePolicy().assertRejected(20, "P3", "node=3 restarted with generation=1");
  }
}
