package io.kinetra.verify.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.event.ActorEvent;
import io.kinetra.core.model.Member;
import io.kinetra.core.model.MemberProfile;
import io.kinetra.core.model.View;
import io.kinetra.trace.Records;
import io.kinetra.verify.report.Report;
import io.kinetra.verify.report.Verdict;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OwnershipCheckerTest {
  private final ScriptedHistory history = new ScriptedHistory().actor(1, 4, 1, ActorEvent.STARTED);

  @Test
  void acceptsASuccessorAfterTheLeaseOfAFrozenHost() {
    freezeAndEvictHost().actor(21, 1, 2, ActorEvent.STARTED);
    history.actor(30, 4, 1, ActorEvent.SUSPENDED).actor(31, 4, 1, ActorEvent.LOST);
    assertThat(history.assertAccepted(35).actors().lostTakenCount()).isEqualTo(1);
  }

  @Test
  void rejectsASuccessorBeforeTheLeaseHasExpired() {
    Report report =
        freezeAndEvictHost()
            .actor(18, 1, 2, ActorEvent.STARTED)
            .assertRejected(25, "S1", "started while activation=4:1");
    assertThat(report.overlapCount()).isEqualTo(1);
  }

  @Test
  void acceptsAMissingStopOnlyAfterTheFlushedPartOfARecording() {
    history.add(5, 4, writer -> writer.recordNote(5_000_000_000L, 4, Records.UNFLUSHED_NOTE));

    history.actor(6, 1, 3, ActorEvent.STARTED).assertAccepted(10);
    history
        .actor(3, 1, 2, ActorEvent.STARTED)
        .actor(4, 1, 2, ActorEvent.STOPPED)
        .assertRejected(10, "S1", "started while");
  }

  @Test
  void allowsForTheClockErrorAndNoMore() {
    history
        .useSockets(0.002)
        .actor(5, 1, 2, ActorEvent.STARTED)
        .actor(5.003, 4, 1, ActorEvent.STOPPED)
        .assertAccepted(10);
    history.useSockets(0.001).assertRejected(10, "S1", "started while");
  }

  @Test
  void rejectsAHandlerThatRunsWithoutALease() {
    freezeAndEvictHost()
        .handle(30, 4, 1, 0)
        .assertRejected(31, "S1", "ran while node=4 held no lease");
  }

  @Test
  void rejectsAHandlerOfASuspendedActivation() {
    history
        .actor(2, 4, 1, ActorEvent.SUSPENDED)
        .handle(3, 4, 1, 0)
        .assertRejected(4, "S1", "while it was suspended");
  }

  @Test
  void rejectsAnAcceptedReplyOfAReplacedActivation() {
    freezeAndEvictHost()
        .handle(9, 4, 1, 0)
        .actor(21, 1, 2, ActorEvent.STARTED)
        .reply(22, 4, 1, 0, 1);
    history.assertRejected(25, "S1", "node=0 accepted the reply");
  }

  @Test
  void rejectsAFencingTokenThatDoesNotIncrease() {
    history
        .actor(2, 4, 1, ActorEvent.STOPPED)
        .actor(3, 1, 1, ActorEvent.STARTED)
        .assertRejected(4, "S1", "fencing token");
  }

  @Test
  void rejectsTwoViewsWithOneNumber() {
    View other =
        new View(
            1,
            99,
            1,
            List.of(
                new Member(
                    0, ScriptedHistory.getAddress(0), 1, 0, false, MemberProfile.EMPTY_HOST)));
    history.atNode(2, 0, trace -> trace.onView(ScriptedHistory.toNanos(2), View.EMPTY, other));
    history.assertRejected(3, "S1", "installed view number=1");
  }

  @Test
  void rejectsASuccessorOfAHostThatWasNotEvicted() {
    history
        .expireLease(5, 4)
        .actor(6, 1, 2, ActorEvent.STARTED)
        .assertRejected(7, "P4", "had not been evicted");
  }

  @Test
  void rejectsALossWithoutAnEviction() {
    history.actor(2, 4, 1, ActorEvent.LOST).assertRejected(3, "P4", "lost although");
  }

  @Test
  void acceptsTheResumptionOfANameThatNobodyTook() {
    freezeAndEvictHost()
        .actor(30, 4, 1, ActorEvent.SUSPENDED)
        .renewLease(31, 4)
        .actor(32, 4, 1, ActorEvent.RESUMED);
    assertThat(history.assertAccepted(35).actors().resumedCount()).isEqualTo(1);
  }

  @Test
  void rejectsAResumptionAfterAnotherOwnerThatHasStopped() {
    freezeAndEvictHost().actor(21, 1, 2, ActorEvent.STARTED).actor(22, 1, 2, ActorEvent.STOPPED);
    history
        .actor(30, 4, 1, ActorEvent.SUSPENDED)
        .renewLease(31, 4)
        .actor(32, 4, 1, ActorEvent.RESUMED);
    history.assertRejected(35, "S4", "resumed although another activation had started");
  }

  @Test
  void rejectsAResumptionAfterALoss() {
    freezeAndEvictHost().actor(30, 4, 1, ActorEvent.LOST).actor(31, 4, 1, ActorEvent.RESUMED);
    history.assertRejected(35, "S4", "event=resumed while it was not started or already ended");
  }

  private ScriptedHistory freezeAndEvictHost() {
    return history.pause(10, 30, 4).evictLastNode(16).expireLease(19, 4);
  }

  @Test
  void followsTheOrderOfOneNodesEventsWithinAnInstant() {
    history
        .actor(4, 4, 1, ActorEvent.SUSPENDED)
        .actor(5, 4, 1, ActorEvent.RESUMED)
        .actor(5, 4, 1, ActorEvent.STOPPED)
        .actor(5, 4, 2, ActorEvent.STARTED)
        .assertAccepted(10);
  }

  @Test
  void rejectsAStartBetweenAResumptionAndItsStopWithinAnInstant() {
    history
        .actor(4, 4, 1, ActorEvent.SUSPENDED)
        .actor(5, 4, 1, ActorEvent.RESUMED)
        .actor(5, 4, 2, ActorEvent.STARTED)
        .actor(5, 4, 1, ActorEvent.STOPPED)
        .assertRejected(10, "S1", "resumed while");
  }

  @Test
  void rejectsAResumptionThatFollowsItsSuccessorsStartWithinAnInstant() {
    history
        .actor(4, 4, 1, ActorEvent.SUSPENDED)
        .actor(5, 4, 2, ActorEvent.STARTED)
        .actor(5, 4, 1, ActorEvent.RESUMED)
        .actor(5, 4, 1, ActorEvent.STOPPED)
        .assertRejected(10, "S4", "resumed although");
  }

  @Test
  void ordersTwoStartsWithinTheClockErrorByTheirTokens() {
    history
        .useSockets(0.002)
        .actor(4, 4, 1, ActorEvent.STOPPED)
        .actor(5, 2, 3, ActorEvent.STARTED)
        .actor(5.001, 1, 2, ActorEvent.STARTED)
        .actor(5.003, 1, 2, ActorEvent.STOPPED)
        .assertAccepted(10);
    history.useSockets(0.001).assertRejected(10, "S1", "started while");
  }

  /** Node 4 is evicted, and admitted again at 8 s with a new lease. Its actor reports nothing. */
  @ParameterizedTest
  @CsvSource({
    "its data loop is blocked, 0.5, 12, PASS",
    "its data loop runs it under the new lease, 0.5, 8.5, FAIL",
    "its data loop continues and keeps it running, 0.5, 9.5, FAIL",
    "the generations are unrecorded, 99, 99, FAIL"
  })
  void countsALaterLeaseOnlyForTheTurnsOfItsGeneration(
      String description, double firstSeconds, double secondSeconds, Verdict expected) {
    ScriptedHistory rejoin = rejoinLastNode(firstSeconds, secondSeconds);

    assertThat(rejoin.check(11).verdict()).as(description).isEqualTo(expected);
  }

  @Test
  void acceptsABlockedDataLoopThatThenSuspendsItsActor() {
    rejoinLastNode(0.5, 9.5).actor(9.5, 4, 1, ActorEvent.SUSPENDED).assertAccepted(11);
  }

  @Test
  void rejectsAHandlerInATurnOfAnEndedGeneration() {
    rejoinLastNode(0.5, 12)
        .handle(8.5, 4, 1, 0)
        .assertRejected(11, "S1", "ran after the last lease of its generation=1");
  }

  @Test
  void leavesUnrecordedGenerationsUndecidedInAReplay() {
    assertThat(rejoinLastNode(99, 99).useReplay().assertAccepted(11).inconclusiveReasons())
        .anyMatch(reason -> reason.contains("turns is unrecorded"));
  }

  /** The data loop of node 4 adopts its first and its second generation at the two times. */
  private static ScriptedHistory rejoinLastNode(double firstSeconds, double secondSeconds) {
    ScriptedHistory rejoin = new ScriptedHistory().actor(1, 4, 1, ActorEvent.STARTED);
    rejoin.partition(2, 7, 4).expireLease(4, 4).evictLastNode(6);
    rejoin.changeView(8, List.of(0, 1, 2, 3, 4), List.of(0, 1, 2, 3, 4)).renewLease(8.1, 4);
    rejoin.atNode(
        firstSeconds, 4, trace -> trace.onGeneration(ScriptedHistory.toNanos(firstSeconds), 1));
    rejoin.atNode(
        secondSeconds, 4, trace -> trace.onGeneration(ScriptedHistory.toNanos(secondSeconds), 3));
    return rejoin.actor(9, 0, 2, ActorEvent.STARTED);
  }
}
