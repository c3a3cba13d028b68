package io.kinetra.verify.check;

import io.kinetra.core.event.ActorEvent;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Nodes 1 and 2 share a machine and its clock. The other machine's clock errs by up to 25 ms. */
class ClockStrictnessTest {
  private static final int MACHINE_COUNT = 2;

  private final ScriptedHistory history = new ScriptedHistory().useSockets(0, MACHINE_COUNT);

  @Test
  void rejectsAnOverlapOnOneMachine() {
    history
        .actor(1, 1, 1, ActorEvent.STARTED)
        .actor(5, 2, 2, ActorEvent.STARTED)
        .actor(5.04, 1, 1, ActorEvent.STOPPED);
    history.assertRejectedDespite(10, "S1", "started while", this::addClockError);
  }

  @Test
  void rejectsAFallingTokenOnOneMachine() {
    history.actor(5, 1, 3, ActorEvent.STARTED).actor(5.01, 1, 3, ActorEvent.STOPPED);
    history.actor(5.02, 2, 2, ActorEvent.STARTED).actor(5.03, 2, 2, ActorEvent.STOPPED);
    history.assertRejectedDespite(10, "S1", "token", this::addClockError);
  }

  @Test
  @ExpectedToFail(
      value = "F97: a replay does not know which processes share a clock (S1)",
      withExceptions = AssertionError.class)
  void rejectsAnOverlapOnOneMachineInAReplay() {
    addClockError();
    history.actor(1, 1, 1, ActorEvent.STARTED).actor(5.01, 1, 1, ActorEvent.STOPPED);
    history.actor(5, 2, 2, ActorEvent.STARTED);
    history.assertRejectedDespite(
        10, "S1", "started while", () -> history.useReplay(0.025, MACHINE_COUNT));
  }

  @Test
  void rejectsTwoLastingOwnersWhoseStartsAreWithinTheClockError() {
    history.useReplay(0.025, MACHINE_COUNT);
    history.actor(1, 2, 2, ActorEvent.STARTED);
    history.actor(1.01, 1, 1, ActorEvent.STARTED);
    history.assertRejected(10, "S1", "while");
  }

  private void addClockError() {
    history.useSockets(0.025, MACHINE_COUNT);
  }
}
