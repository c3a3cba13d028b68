package io.kinetra.verify.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.event.ActorEvent;
import io.kinetra.core.model.View;
import io.kinetra.trace.Impairment;
import io.kinetra.trace.ProcessEvent;
import io.kinetra.trace.Records;
import io.kinetra.trace.WorkloadNames;
import io.kinetra.verify.report.FaultFigures;
import io.kinetra.verify.report.Report;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Node 0 calls one name, and node 3 or 4 is slow. */
class OverloadCheckerTest {
  private static final List<Integer> ALL_NODES = List.of(0, 1, 2, 3, 4);

  private final ScriptedHistory history = new ScriptedHistory();
  private long sequence;
  private long replyCount;

  private ScriptedHistory slowNode(int node, double endSeconds, double factor) {
    return history.impair(
        2,
        endSeconds,
        Impairment.of(
            Impairment.Kind.SLOW, ScriptedHistory.range(node, node + 1), new BitSet(), factor));
  }

  /** Makes ten calls a second, of which the first {@code answeredCount} succeed. */
  private ScriptedHistory callHost(
      int host, int firstSecond, int endSecond, int answeredCount, Refusal refusal) {
    for (int index = 10 * firstSecond; index < 10 * endSecond; index++) {
      double seconds = index / 10.0 + 0.05;
      if (index % 10 < answeredCount) {
        history
            .handle(seconds - 0.005, host, 1, sequence)
            .reply(seconds, host, 1, sequence, ++replyCount);
      } else {
        history.refuse(seconds, sequence, refusal);
      }
      sequence++;
    }
    return history;
  }

  @Test
  void acceptsASlowHostThatShedsAndReportsItsRefusals() {
    slowNode(3, 40, 100).actor(1, 3, 1, ActorEvent.STARTED);

    Report report = callHost(3, 5, 35, 2, Refusal.OVERLOADED).assertAccepted(40);

    assertThat(report.faults().overloadRefusalsByHost()).isEqualTo(Map.of(3, 240L));
    assertThat(report.failoverMaxSeconds()).isZero();
  }

  @Test
  void rejectsASlowHostWhoseAdmittedRequestsFail() {
    slowNode(3, 40, 100).actor(1, 3, 1, ActorEvent.STARTED);

    Report report =
        callHost(3, 5, 35, 6, Refusal.UNAVAILABLE)
            .assertRejected(40, "S9", "120 of the 300 traced requests that were admitted");

    assertThat(report.failoverMaxSeconds()).isZero();
  }

  @Test
  void rejectsASlowHostThatRefusesEverything() {
    slowNode(3, 40, 100).actor(1, 3, 1, ActorEvent.STARTED);
    callHost(3, 5, 35, 0, Refusal.OVERLOADED)
        .assertRejected(40, "S9", "300 of the 300 traced requests to slow hosts");
  }

  /** The host proves a capacity of 10 calls a second while it is slow, and then answers 1. */
  @Test
  void rejectsASlowHostThatAnswersATenthOfItsCapacity() {
    slowNode(3, 70, 100).actor(1, 3, 1, ActorEvent.STARTED);
    callHost(3, 5, 20, 10, Refusal.OVERLOADED);
    callHost(3, 20, 65, 1, Refusal.OVERLOADED).assertRejected(70, "S9", "");
  }

  @Test
  void rejectsRefusalsForTheNameOfAnotherHost() {
    slowNode(3, 40, 100).actor(1, 2, 1, ActorEvent.STARTED);
    callHost(2, 5, 35, 9, Refusal.OVERLOADED)
        .assertRejected(40, "S9", "neither slow nor returning");
  }

  @ParameterizedTest
  @CsvSource({"2, 0", "3, 0", "1, 1"})
  void acceptsRefusalsOnlyBesideAStoreFailureOfTheirHostOrASlowOne(
      int failingNode, long expectedViolationCount) {
    slowNode(3, 40, 100).actor(1, 2, 1, ActorEvent.STARTED);
    new ReplicationSteps(history).failStore(2, 38, failingNode);

    assertThat(callHost(2, 5, 35, 9, Refusal.OVERLOADED).check(40).violationCount())
        .isEqualTo(expectedViolationCount);
  }

  @ParameterizedTest
  @CsvSource({"2, 0", "3, 1"})
  void countsOnlyTheHostOfASlowHandlerAsSlow(int slowHost, long expectedViolationCount) {
    history.addSlowHandler(2, 40, slowHost, 0.5);
    history.actor(1, 2, 1, ActorEvent.STARTED);
    assertThat(callHost(2, 5, 35, 9, Refusal.OVERLOADED).check(40).violationCount())
        .isEqualTo(expectedViolationCount);
  }

  @Test
  void allowsFiveSecondsForTheRecovery() {
    slowNode(3, 20, 100).actor(1, 3, 1, ActorEvent.STARTED);

    callHost(3, 5, 25, 5, Refusal.OVERLOADED).assertAccepted(40);
    callHost(3, 25, 27, 5, Refusal.OVERLOADED).assertRejected(40, "S9", "neither slow");
  }

  @Test
  void rejectsTheEvictionOfAnOverloadedNode() {
    slowNode(4, 40, 300).evictLastNode(8).assertRejected(20, "S9", "only overloaded");
  }

  @Test
  void acceptsTheEvictionOfANodeThatCannotAnswerInTime() {
    slowNode(4, 40, 5_000).evictLastNode(8).assertAccepted(20);
  }

  @ParameterizedTest
  @CsvSource({"4, 0.8, 0", "4, 0.01, 1", "3, 0.8, 1"})
  void acceptsAnEvictionOnlyIfTheNodesOwnHandlerOutlastsTheTimeout(
      int slowHost, double handlerSeconds, int expectedViolationCount) {
    slowNode(4, 40, 126).addSlowHandler(2, 40, slowHost, handlerSeconds).evictLastNode(8);
    assertThat(history.check(20).violations())
        .filteredOn(violation -> violation.message().contains("only overloaded"))
        .hasSize(expectedViolationCount);
  }

  @Test
  void rejectsASlowHostThatAnswersLittleFromItsStart() {
    // At half its speed, the host can answer at least 5 calls a second.
    history.actor(1, 3, 1, ActorEvent.STARTED);
    history.impair(
        20, 70, Impairment.of(Impairment.Kind.SLOW, ScriptedHistory.range(3, 4), new BitSet(), 2));
    callHost(3, 5, 20, 10, Refusal.OVERLOADED);
    callHost(3, 20, 65, 1, Refusal.OVERLOADED).assertRejected(70, "S9", "");
  }

  @Test
  void rejectsACollapseBesideAnotherSlowHostOfTheMachine() {
    slowNode(1, 70, 10).useSockets(0).actor(1, 1, 1, ActorEvent.STARTED);
    callHost(1, 5, 20, 10, Refusal.OVERLOADED);
    callHost(1, 20, 65, 1, Refusal.OVERLOADED);
    long nameId = ScriptedHistory.NAME_ID + 1;
    ActorKey key = ActorKey.of(WorkloadNames.KIND_NAME, WorkloadNames.format(nameId));
    slowNode(2, 70, 10).actor(1, 2, key, 2, ActorEvent.STARTED);
    Outcome<String> reply = new Outcome.Ok<>("", ScriptedHistory.getAddress(2).toString(), 2);
    for (int index = 1; index <= 1_800; index++) {
      long counter = index;
      double seconds = 5 + index / 30.0;
      long timeNanos = ScriptedHistory.toNanos(seconds);
      long startNanos = ScriptedHistory.toNanos(seconds - 0.01);
      history.atNode(
          seconds - 0.005,
          2,
          trace ->
              trace.recordHandled(
                  ScriptedHistory.toNanos(seconds - 0.005), 3, counter - 1, 2, counter));
      history.atNode(
          seconds,
          3,
          trace ->
              trace.recordRequest(
                  timeNanos, counter - 1, nameId, startNanos, startNanos, reply, counter));
    }
    history.assertRejectedDespite(70, "S9", "had shown a capacity", () -> history.useSockets(0, 2));
  }

  @Test
  void rejectsRefusalsOfAnotherActorBesideAHandlerOfOneMillisecond() {
    slowNode(3, 40, 2).actor(1, 2, 1, ActorEvent.STARTED);
    callHost(2, 5, 35, 1, Refusal.OVERLOADED)
        .assertRejectedDespite(
            40, "S9", "neither slow", () -> history.addSlowHandler(2, 40, 2, 0.001));
  }

  @Test
  void rejectsAFailoverThatASlowNodeDelays() {
    slowNode(3, 40, 100).actor(1, 4, 1, ActorEvent.STARTED);
    history.process(10, 4, ProcessEvent.CRASH).evictLastNode(13);

    assertThat(callHost(4, 10, 17, 0, Refusal.UNAVAILABLE).assertAccepted(30).faults().failovers())
        .containsExactly(new FaultFigures.Failover(9.999, 1, 6.95));
    callHost(4, 17, 18, 0, Refusal.UNAVAILABLE).assertRejected(30, "S9", "beside slow nodes");
  }

  /** A link is lost from 19 s on, and node 0 makes no call between 14 s and then. */
  @ParameterizedTest
  @CsvSource({
    "0, 2, 2, 16, 0",
    "1, 2, 0, 16, 1",
    "0, 2, 2, 18, 1",
    "0, 1, 2, 16, 1",
    "1, 2, 2, 16, 1"
  })
  void acceptsALateFailureOnlyBehindALaterFaultOnItsOwnPath(
      int linkSource,
      int linkTarget,
      int primary,
      double evictionSeconds,
      int expectedViolationCount) {
    crashHostBesideSlowNode(evictionSeconds);
    loseLink(19, linkSource, linkTarget);
    callHost(4, 10, 14, 0, Refusal.UNAVAILABLE);
    refuseThroughPrimary(19.5, primary);

    assertThat(history.check(30).violationCount()).isEqualTo(expectedViolationCount);
    callHost(4, 17, 18, 0, Refusal.UNAVAILABLE).assertRejected(30, "S9", "beside slow nodes");
  }

  /** In the caller's view, nodes 1 and 2 are the name's primary and backup, in either order. */
  @ParameterizedTest
  @CsvSource({"1, 2, 0", "1, 3, 1", "2, 3, 1"})
  void acceptsALateFailureBehindALinkOfThePrimaryOnlyIfItLeadsToABackup(
      int linkSource, int linkTarget, int expectedViolationCount) {
    crashHostBesideSlowNode(16);
    loseLink(19, linkSource, linkTarget);
    callHost(4, 10, 14, 0, Refusal.UNAVAILABLE);
    history.endRequestThroughReplicas(
        19.5, 19.5, sequence++, new Outcome.Refused<>(Refusal.UNAVAILABLE), List.of(1, 2));

    assertThat(history.check(30).violationCount()).isEqualTo(expectedViolationCount);
  }

  /** The limit ends at 17 s, and the link is lost before the first call after it. */
  @ParameterizedTest
  @CsvSource({"0, 1", "1, 2", "0, 2"})
  void rejectsFailuresThatContinueAcrossTheLimitDespiteALaterFault(int linkSource, int linkTarget) {
    crashHostBesideSlowNode(14);
    for (int index = 0; index < 140; index++) {
      refuseThroughPrimary(10.05 + index / 10.0, 2);
    }
    history.actor(24.1, 2, 2, ActorEvent.STARTED);

    history.assertRejectedDespite(
        40, "S9", "beside slow nodes", () -> loseLink(17.02, linkSource, linkTarget));
  }

  /** The limit ends at 17 s. Node 2 is the primary, and -1 stands for a trace without it. */
  @ParameterizedTest
  @CsvSource({"2, 2, 0", "2, 1, 1", "-1, 2, 1"})
  void acceptsASlowReplyAfterTheLimitOnlyBehindALaterFaultOfItsPrimary(
      int primary, int linkTarget, int expectedViolationCount) {
    crashHostBesideSlowNode(16);
    callHost(4, 10, 14, 0, Refusal.UNAVAILABLE);
    loseLink(19, 0, linkTarget);
    refuseThroughPrimary(19.5, linkTarget);
    history.actor(20, 1, 2, ActorEvent.STARTED).handle(20.1, 1, 2, sequence);
    history.endRequestThroughReplicas(
        19.1,
        20.2,
        sequence++,
        new Outcome.Ok<>("", ScriptedHistory.getAddress(1).toString(), 2),
        primary < 0 ? List.of() : List.of(primary));

    Report report = history.check(30);

    assertThat(report.violations())
        .filteredOn(violation -> violation.invariant().equals("S9"))
        .hasSize(expectedViolationCount);
  }

  private void crashHostBesideSlowNode(double evictionSeconds) {
    slowNode(3, 40, 10).actor(1, 4, 1, ActorEvent.STARTED);
    history.process(10, 4, ProcessEvent.CRASH).evictLastNode(evictionSeconds);
  }

  private void loseLink(double startSeconds, int source, int target) {
    history.impair(
        startSeconds,
        24,
        Impairment.of(
            Impairment.Kind.LOSS,
            ScriptedHistory.range(source, source + 1),
            ScriptedHistory.range(target, target + 1),
            1));
  }

  private void refuseThroughPrimary(double seconds, int primary) {
    history.endRequestThroughPrimary(
        seconds, seconds, sequence++, new Outcome.Refused<>(Refusal.UNAVAILABLE), primary);
  }

  @Test
  void rejectsAnEvictionLongAfterTheNodesLastSlowHandlerHasEnded() {
    slowNode(4, 40, 100).addSlowHandler(2, 4, 4, 0.03).evictLastNode(12);

    history.assertRejected(20, "S9", "only overloaded");
  }

  @Test
  void rejectsRefusalsBesideAShortHandlerOnAnOtherwiseIdleCluster() {
    history.addSlowHandler(2, 40, 2, 0.02).actor(1, 2, 1, ActorEvent.STARTED);

    callHost(2, 5, 25, 9, Refusal.OVERLOADED).assertRejected(30, "S9", "neither slow");
  }

  @Test
  void datesTheLossOfASlowHostFromTheFaultThatCutItOff() {
    slowNode(4, 12, 100).actor(1, 4, 1, ActorEvent.STARTED).partition(10, 30, 4).evictLastNode(13);

    assertThat(callHost(4, 10, 14, 0, Refusal.UNAVAILABLE).assertAccepted(20).faults().failovers())
        .containsExactly(new FaultFigures.Failover(9.999, 1, 3.95));
  }

  @Test
  void datesALossFromAnEarlierImpairmentDuringWhichTheHostDidNotAnswer() {
    history.impair(
        5,
        30,
        Impairment.of(
            Impairment.Kind.LOSS, ScriptedHistory.range(4, 5), ScriptedHistory.range(0, 4), 0.9));
    history.actor(1, 4, 1, ActorEvent.STARTED).partition(10, 30, 4).evictLastNode(13);
    assertThat(callHost(4, 5, 14, 0, Refusal.UNAVAILABLE).assertAccepted(20).faults().failovers())
        .containsExactly(new FaultFigures.Failover(4.999, 1, 8.9));
  }

  @Test
  void datesTheLossOfAPausedHostFromItsPauseDespiteAnotherFaultInItsFirstSeconds() {
    history.actor(1, 4, 1, ActorEvent.STARTED).pause(10, 25, 4).evictLastNode(13);
    loseLink(11.5, 1, 2);

    assertThat(callHost(4, 10, 14, 0, Refusal.UNAVAILABLE).check(30).faults().failovers())
        .containsExactly(new FaultFigures.Failover(9.999, 1, 3.95));
  }

  @Test
  void leavesOutTheTimeInWhichALossyHostMayHaveAnswered() {
    history.impair(
        5,
        60,
        Impairment.of(
            Impairment.Kind.LOSS, ScriptedHistory.range(4, 5), ScriptedHistory.range(0, 4), 0.5));
    history
        .actor(1, 4, 1, ActorEvent.STARTED)
        .refuse(6, sequence++, Refusal.UNAVAILABLE)
        .evictLastNode(50);

    assertThat(callHost(4, 48, 51, 0, Refusal.UNAVAILABLE).check(70).faults().failovers())
        .containsExactly(new FaultFigures.Failover(4.999, 1, 2.9));
  }

  /** The name may have been able to answer from 14 s on, unless its calls have failed since. */
  @ParameterizedTest
  @CsvSource({"14, 3.95, 3.95", "16, 9.95, 0"})
  void countsFailuresAfterTheNextCrashForThatCrash(
      int firstEndSeconds, double expectedFirstSeconds, double expectedSecondSeconds) {
    history.actor(1, 4, 1, ActorEvent.STARTED).process(10, 4, ProcessEvent.CRASH).evictLastNode(13);
    history.process(16, 3, ProcessEvent.CRASH).changeView(19, List.of(0, 1, 2), List.of(0, 1, 2));
    callHost(4, 10, firstEndSeconds, 0, Refusal.UNAVAILABLE);

    assertThat(callHost(4, 16, 20, 0, Refusal.UNAVAILABLE).check(30).faults().failovers())
        .extracting(FaultFigures.Failover::failoverSeconds)
        .containsExactly(expectedFirstSeconds, expectedSecondSeconds);
  }

  @Test
  void rejectsAJoinerThatMakesANameUnavailable() {
    history.actor(1, 2, 1, ActorEvent.STARTED).process(2, 4, ProcessEvent.CRASH).evictLastNode(5);
    history.process(20, 4, ProcessEvent.START).changeView(21, ALL_NODES, ALL_NODES);

    Report report =
        callHost(2, 22, 24, 8, Refusal.UNAVAILABLE).assertRejected(40, "S9", "nor returning");

    assertThat(report.faults().returns())
        .containsExactly(new FaultFigures.Return(19.999, 1, 0, 20, 4, 0));
  }

  @Test
  void acceptsAViewWithTheSameMembersThatSpreadsAsTheClusterMustHaveSettled() {
    history.pause(9, 10, 4);
    View previous = history.getView();
    View next = history.changeView(39.5, ALL_NODES, List.of(0, 1, 2, 3)).getView();
    history.assertRejected(60, "P5", "different views");

    history.atNode(40.5, 4, trace -> trace.onView(ScriptedHistory.toNanos(40.5), previous, next));

    assertThat(history.assertAccepted(60).convergenceMaxSeconds()).isZero();
  }

  @Test
  void countsConvergenceFromTheOpeningOfTheSocketsAndReportsTheStart() {
    history.process(2, 4, ProcessEvent.CRASH).evictLastNode(5);
    history
        .process(20, 4, ProcessEvent.START)
        .changeView(55, ALL_NODES, ALL_NODES)
        .renewLease(55, 4);
    history.assertRejected(90, "P5", "has not joined");

    history.add(
        30,
        4,
        writer -> writer.recordNote(ScriptedHistory.toNanos(30), 4, Records.SOCKETS_OPEN_NOTE));

    assertThat(history.assertAccepted(90).faults().returns().get(0).startSeconds()).isEqualTo(10);
  }

  @Test
  void rejectsALateTimeoutDespiteAFaultInItsLastInstant() {
    crashHostBesideSlowNode(14);
    for (int index = 0; index < 60; index++) {
      refuseThroughPrimary(10.05 + index / 10.0, 2);
    }
    history.endRequestThroughReplicas(
        17.05, 19.05, sequence++, new Outcome.Unknown<>("timeout", false), List.of(2));
    history.actor(24.1, 2, 2, ActorEvent.STARTED);

    history.assertRejectedDespite(40, "S9", "beside slow nodes", () -> loseLink(19.04, 0, 2));
  }

  @Test
  void rejectsALateTimeoutThatHadWaitedForAlmostASecondBeforeAFault() {
    crashHostBesideSlowNode(14);
    for (int index = 0; index < 60; index++) {
      refuseThroughPrimary(10.05 + index / 10.0, 2);
    }
    history.endRequestThroughReplicas(
        17.05, 19.05, sequence++, new Outcome.Unknown<>("timeout", false), List.of(2));
    history.actor(24.1, 2, 2, ActorEvent.STARTED);

    history.assertRejectedDespite(40, "S9", "beside slow nodes", () -> loseLink(18, 0, 2));
  }
}
