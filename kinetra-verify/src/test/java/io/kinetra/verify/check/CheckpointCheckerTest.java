package io.kinetra.verify.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.event.ActorEvent;
import io.kinetra.trace.StateChange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CheckpointCheckerTest {
  private final ScriptedHistory history =
      new ScriptedHistory()
          .useAvailablePolicy()
          .actor(1, 4, 10, ActorEvent.STARTED)
          .changeState(1.1, 4, 10, StateChange.Step.RESTORED, 0)
          .changeState(2, 4, 10, StateChange.Step.SAVED, 5);

  @ParameterizedTest
  @ValueSource(longs = {5, 6})
  void acceptsARestoreOfTheDurableVersionOrOfALaterSave(long version) {
    assertThat(restore(20, version).assertAccepted(20).coverage().restoreCount()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(longs = {9, 10, 20})
  void rejectsARestoreOfAnOlderVersionWhateverItsToken(long fencingToken) {
    restore(fencingToken, 4).assertRejected(20, "S5", "version=5 of name=session-7");
  }

  @Test
  void rejectsADurableSaveThatASuccessorHasAlreadyMissed() {
    restore(20, 5)
        .changeState(12, 4, 10, StateChange.Step.SAVED, 6)
        .assertRejected(20, "S5", "restored version=5");
  }

  @Test
  void acceptsALateReportOfASaveThatTheSuccessorRestored() {
    restore(20, 6)
        .changeState(11, 1, 20, StateChange.Step.SAVED, 7)
        .changeState(12, 4, 10, StateChange.Step.SAVED, 6)
        .assertAccepted(20);
  }

  private ScriptedHistory restore(long fencingToken, long version) {
    return history
        .actor(10, 1, fencingToken, ActorEvent.STARTED)
        .changeState(10.1, 1, fencingToken, StateChange.Step.RESTORED, version);
  }
}
