package io.kinetra.verify.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import io.kinetra.core.event.ActorEvent;
import io.kinetra.verify.trace.ProcessEvent;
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
  void excusesAFailureUnderOverload() {
    refuseEachSecond(41, 41).refuse(42, 1, Refusal.OVERLOADED).assertAccepted(60);
  }

  private ScriptedHistory refuseEachSecond(int firstSecond, int lastSecond) {
    for (int second = firstSecond; second <= lastSecond; second++) {
      history.refuse(second, second - firstSecond, Refusal.UNAVAILABLE);
    }
    return history;
  }
}
