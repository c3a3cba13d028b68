package io.kinetra.verify.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import io.kinetra.api.StopReason;
import io.kinetra.core.event.ActorEvent;
import io.kinetra.core.event.MemberCause;
import io.kinetra.core.event.MemberStatus;
import io.kinetra.trace.LoadSample;
import io.kinetra.trace.ProcessEvent;
import io.kinetra.trace.StateChange;
import org.junit.jupiter.api.Test;

/** An actor moves from node 4 to node 1 at 25 s, and S6 is violated while all nodes are healthy. */
class MoveStrictnessTest {
  private final ScriptedHistory history =
      new ScriptedHistory()
          .useWorkload()
          .actor(1, 4, 1, ActorEvent.STARTED)
          .stopActor(25, 4, 1, StopReason.MIGRATED)
          .actor(25.1, 1, 2, ActorEvent.STARTED);

  @Test
  void rejectsAnUnknownOutcomeOfADrain() {
    loseOutcome();
    completeDrain().assertRejected(40, "S6", "ended as unknown");
  }

  @Test
  void rejectsAnUnknownOutcomeOfRebalancing() {
    loseOutcome().assertRejected(40, "S6", "");
  }

  @Test
  void rejectsAnUnknownOutcomeLongAfterAShortPause() {
    loseOutcome();
    completeDrain().assertRejectedDespite(40, "S6", "ended as unknown", this::pauseBystander);
  }

  @Test
  void rejectsALostStateLongAfterAShortPause() {
    history.assertRejectedDespite(40, "S6", "no activation began with it", this::pauseBystander);
  }

  @Test
  void rejectsAStateThatWasLostBeforeABystanderCrashed() {
    history.assertRejectedDespite(
        40, "S6", "no activation began with it", () -> history.process(33, 3, ProcessEvent.CRASH));
  }

  @Test
  void rejectsAnUnknownOutcomeShortlyAfterABystandersPause() {
    loseOutcome();
    completeDrain()
        .assertRejectedDespite(40, "S6", "ended as unknown", () -> history.pause(22, 22.1, 3));
  }

  @Test
  void rejectsALostStateDuringABystandersLongPause() {
    history.assertRejectedDespite(
        40, "S6", "no activation began with it", () -> history.pause(22, 26, 3));
  }

  @Test
  void rejectsAnUnknownOutcomeWithoutAKnownPathLongAfterABystandersPause() {
    long startNanos = ScriptedHistory.toNanos(25);
    history.changeState(25.1, 1, 2, StateChange.Step.INHERITED, 0);
    history.atNode(
        27,
        0,
        trace ->
            trace.recordRequest(
                ScriptedHistory.toNanos(27),
                0,
                ScriptedHistory.NAME_ID + 1,
                startNanos,
                startNanos,
                new Outcome.Unknown<>("timeout"),
                0));
    completeDrain()
        .assertRejectedDespite(40, "S6", "ended as unknown", () -> history.pause(7, 11, 3));
  }

  @Test
  void rejectsAnUntracedUnknownOutcomeOfADrain() {
    history
        .changeState(25.1, 1, 2, StateChange.Step.INHERITED, 0)
        .addLoadSample(25, LoadSample.UNKNOWN, 1);

    completeDrain().assertRejected(40, "S6", "ended as unknown");
  }

  /** A second drain, shortly after a pause, has much loss and traffic, and no unknown outcome. */
  @Test
  void rejectsAnUnknownOutcomeOfADrainBesideTheLossOfAnotherDrain() {
    loseOutcome();
    completeDrain()
        .assertRejectedDespite(
            100,
            "S6",
            "ended as unknown",
            () ->
                history
                    .pause(60, 60.1, 2)
                    .lose(61, 100, 0.05)
                    .addLoadSample(75, LoadSample.getCounterName(Refusal.UNAVAILABLE), 100_000)
                    .process(95, 3, ProcessEvent.STOP));
  }

  @Test
  void countsNoMoveAsCoverageWhoseLossAFaultWouldExplain() {
    history.changeState(25.1, 1, 2, StateChange.Step.INHERITED, 0);

    assertThat(history.check(40).coverage().moveCount()).isEqualTo(1);
    assertThat(history.pause(21, 24, 4).check(40).coverage().moveCount()).isZero();
  }

  /** The state arrives, but a request that is sent during the move times out. */
  private ScriptedHistory loseOutcome() {
    return history
        .changeState(25.1, 1, 2, StateChange.Step.INHERITED, 0)
        .endRequest(25, 27, 0, new Outcome.Unknown<>("timeout"), 0);
  }

  private ScriptedHistory completeDrain() {
    return history
        .evictLastNode(26)
        .member(26, 0, 4, 1, 0, MemberStatus.LEFT, MemberCause.VIEW)
        .process(26.1, 4, ProcessEvent.STOP);
  }

  private void pauseBystander() {
    history.pause(5, 5.1, 3);
  }
}
