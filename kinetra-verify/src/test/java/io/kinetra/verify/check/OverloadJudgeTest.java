package io.kinetra.verify.check;

import static org.assertj.core.api.Assertions.assertThat;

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
class OverloadJudgeTest {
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
  @CsvSource({"2, 0", "3, 1"})
  void countsOnlyTheHostOfASlowHandlerAsSlow(int slowHost, long expectedViolationCount) {
    history.impair(
        2,
        40,
        Impairment.of(
            Impairment.Kind.SLOW_HANDLER, ScriptedHistory.range(0, 5), new BitSet(), 5e8));
    ActorKey slowKey = ActorKey.of(WorkloadNames.SLOW_KIND_PREFIX, "slow");
    history.atNode(
        2.1,
        slowHost,
        trace ->
            trace.onActor(
                ScriptedHistory.toNanos(2.1),
                WorkloadNames.SLOW_KIND_PREFIX,
                slowKey,
                9,
                1,
                ActorEvent.STARTED,
                null));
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

  @Test
  void rejectsAFailoverThatASlowNodeDelays() {
    slowNode(3, 40, 100).actor(1, 4, 1, ActorEvent.STARTED);
    history.process(10, 4, ProcessEvent.CRASH).evictLastNode(13);

    assertThat(callHost(4, 10, 17, 0, Refusal.UNAVAILABLE).assertAccepted(30).faults().failovers())
        .containsExactly(new FaultFigures.Failover(9.999, 1, 6.95));
    callHost(4, 17, 18, 0, Refusal.UNAVAILABLE).assertRejected(30, "S9", "beside slow nodes");
  }

  @Test
  void rejectsASlowFailoverOnlyByAFailureBeforeTheNextFault() {
    slowNode(3, 40, 100).actor(1, 4, 1, ActorEvent.STARTED);
    history.process(10, 4, ProcessEvent.CRASH).evictLastNode(16);
    history.impair(
        19,
        21,
        Impairment.of(
            Impairment.Kind.LOSS, ScriptedHistory.range(0, 1), ScriptedHistory.range(3, 4), 1));
    callHost(4, 10, 14, 0, Refusal.UNAVAILABLE);
    assertThat(callHost(4, 19, 20, 0, Refusal.UNAVAILABLE).assertAccepted(30).failoverMaxSeconds())
        .isEqualTo(9.95);
    callHost(4, 17, 18, 0, Refusal.UNAVAILABLE).assertRejected(30, "S9", "beside slow nodes");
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
        .containsExactly(new FaultFigures.Failover(4.999, 1, 8.95));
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
}
