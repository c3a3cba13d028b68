package io.kinetra.verify.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import io.kinetra.core.event.ActorEvent;
import io.kinetra.trace.Impairment;
import io.kinetra.trace.ProcessEvent;
import io.kinetra.verify.report.Verdict;
import java.util.BitSet;
import org.junit.jupiter.api.Test;

class AvailabilityCheckerTest {
  private final ScriptedHistory history =
      new ScriptedHistory().process(10, 4, ProcessEvent.CRASH).evictLastNode(16);

  @Test
  void measuresFailoverUntilTheSuccessorStarts() {
    history.actor(1, 4, 1, ActorEvent.STARTED).actor(20.5, 1, 2, ActorEvent.STARTED);
    assertThat(refuseEachSecond(11, 20).assertAccepted(60).failoverMaxSeconds()).isEqualTo(10.5);
  }

  @Test
  void attributesACallInFlightToTheFaultThatHitIt() {
    history
        .pause(1, 2, 1)
        .actor(1, 4, 1, ActorEvent.STARTED)
        .endRequest(9.999, 11.999, 0, new Outcome.Unknown<>("timeout"), 0);
    assertThat(history.refuse(13, 1, Refusal.UNAVAILABLE).assertAccepted(60).failoverMaxSeconds())
        .isEqualTo(3);
  }

  @Test
  void doesNotCountAFailureOnALossyLinkAsFailover() {
    history.lose(20, 100, 0.03).actor(1, 2, 1, ActorEvent.STARTED);
    assertThat(refuseEachSecond(45, 45).assertAccepted(60).failoverMaxSeconds()).isZero();
  }

  @Test
  void acceptsAnOutageOfALiveNameWithinTheBound() {
    history.actor(1, 2, 1, ActorEvent.STARTED);
    refuseEachSecond(11, 25).assertAccepted(60);
  }

  @Test
  void rejectsALiveNameThatStaysUnroutable() {
    history.actor(1, 2, 1, ActorEvent.STARTED);
    refuseEachSecond(11, 28).assertRejected(60, "P4", "ran on a healthy host");
  }

  @Test
  void rejectsAFailureInASettledCluster() {
    refuseEachSecond(41, 41)
        .assertRejected(60, "P5", "name=session-7 did not answer node=0 (unavailable)");
  }

  @Test
  void allowsOneFailureForEachOverloadedRefusal() {
    refuseEachSecond(41, 41).refuse(42, 1, Refusal.OVERLOADED).assertAccepted(60);
    history.refuse(43, 2, Refusal.UNAVAILABLE).assertRejected(60, "P5", "did not answer");
  }

  @Test
  void rejectsMoreFailuresThanSlightLossExplains() {
    history.lose(5, 100, 0.001);
    refuseEachSecond(41, 42).assertRejected(60, "P5", "did not answer");
  }

  @Test
  void acceptsAFailureThatBurstsOfLossExplain() {
    BitSet all = ScriptedHistory.range(0, ScriptedHistory.NODE_COUNT);
    history.impair(5, 100, new Impairment(Impairment.Kind.LOSS, all, all, 0.003, 2, 0));
    refuseEachSecond(41, 42).assertAccepted(60);
  }

  @Test
  void rejectsANameWithoutAnOwnerThatAQuorumCannotReach() {
    refuseEachSecond(11, 29).assertRejected(35, "S7", "a quorum had been well connected");
  }

  @Test
  void rejectsANameWhoseHostIsNeitherReachableNorEvicted() {
    history.actor(1, 3, 1, ActorEvent.STARTED);
    history.impair(
        10,
        100,
        Impairment.of(
            Impairment.Kind.CUT, ScriptedHistory.range(0, 2), ScriptedHistory.range(3, 4), 1));
    refuseEachSecond(11, 29).assertRejected(35, "S7", "no new fault since time_ns=10000000000");
  }

  @Test
  void continuesAnOutageAcrossTheFaultOfItsOwnHost() {
    refuseEachSecond(11, 29).process(20, 3, ProcessEvent.CRASH).assertRejected(33, "S7", "");
    history.actor(19.5, 3, 1, ActorEvent.STARTED).assertRejected(33, "S7", "");
  }

  @Test
  void endsAnOutageWithAReply() {
    history.actor(1, 2, 1, ActorEvent.STARTED).handle(20.4, 2, 1, 19).reply(20.5, 2, 1, 19, 1);
    refuseEachSecond(11, 29).assertAccepted(35);
  }

  @Test
  void requiresNoAnswerWithoutAQuorum() {
    history.lose(10, 100, 0.5);
    assertThat(refuseEachSecond(11, 29).assertAccepted(35).verdict())
        .isEqualTo(Verdict.INCONCLUSIVE);
  }

  @Test
  void distinguishesAnOutageFromAnOverload() {
    assertThat(history.lose(10, 100, 0.5).check(35).inconclusiveReasons())
        .isNotEmpty()
        .allMatch(CoverageChecker::isOutageReason);
    assertThat(
            new ScriptedHistory().refuse(41, 0, Refusal.OVERLOADED).check(60).inconclusiveReasons())
        .isNotEmpty()
        .noneMatch(CoverageChecker::isOutageReason);
  }

  private ScriptedHistory refuseEachSecond(int firstSecond, int lastSecond) {
    for (int second = firstSecond; second <= lastSecond; second++) {
      history.refuse(second, second - firstSecond, Refusal.UNAVAILABLE);
    }
    return history;
  }
}
