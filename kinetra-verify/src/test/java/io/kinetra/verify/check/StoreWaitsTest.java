package io.kinetra.verify.check;

import static io.kinetra.verify.check.ScriptedHistory.toNanos;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Refusal;
import io.kinetra.api.StopReason;
import io.kinetra.core.event.ActorEvent;
import io.kinetra.scenario.FaultEffect.StoreFailure;
import io.kinetra.scenario.TimelineEvent;
import io.kinetra.trace.FaultRecorder;
import io.kinetra.trace.NodeAddresses;
import io.kinetra.trace.ProcessEvent;
import io.kinetra.trace.ReplicaStep;
import io.kinetra.trace.ReplicaStep.Kind;
import io.kinetra.trace.ReplicaStep.Version;
import io.kinetra.trace.StateChange;
import io.kinetra.verify.report.Report;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A stalled store explains only the waits of a replicated name that needs it. */
class StoreWaitsTest {
  private final ScriptedHistory history =
      new ScriptedHistory().useReplicatedWorkload(/* mayFill= */ false);
  private final ReplicationSteps steps = new ReplicationSteps(history);

  StoreWaitsTest() {
    history.actor(1, 1, 1, ActorEvent.STARTED);
    addStep(2, Kind.RECEIVED);
  }

  @ParameterizedTest
  @CsvSource({"99, true", "38, true", "20, false"})
  void explainsAnOutageOnlyUntilTheUpgrade(double upgradeSeconds, boolean isExplained) {
    history.setWireVersion(0, 4).setWireVersion(upgradeSeconds, 6);

    assertThat(isOutageReported()).isEqualTo(!isExplained);
  }

  @ParameterizedTest
  @CsvSource({"3, 1, true", "30, 1, false", "3, 3, false"})
  void explainsAnOutageOnlyIfTheNameHasNotAnsweredSinceItsHostAndHolderFailed(
      double outputSeconds, int crashedNode, boolean isExplained) {
    steps.setPair(1, 1, 4, 2);
    history.process(5, crashedNode, ProcessEvent.CRASH).process(5, 4, ProcessEvent.CRASH);
    List<Integer> survivors = List.of(0, 2, 4 - crashedNode);
    history.changeView(9, survivors.stream().sorted().toList(), survivors).setWireVersion(9, 6);
    addStep(outputSeconds, Kind.RECEIVED);

    assertThat(isOutageReported()).isEqualTo(!isExplained);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptsARefusedCopyOnlyIfTheStatesCanFillAHolder(boolean mayFillHolders) {
    history.useReplicatedWorkload(mayFillHolders).setWireVersion(0, 6);
    addStep(40, Kind.UNCOPIED);

    assertThat(isOutageReported()).isEqualTo(!mayFillHolders);
  }

  @ParameterizedTest
  @CsvSource({"1, true", "2, true", "3, false"})
  void explainsAnOutageOnlyByAStoreFailureOfTheHostOrAHolder(int node, boolean isExplained) {
    steps.setPair(1, 1, 4, 2);
    TimelineEvent.OnNode failure =
        new TimelineEvent.SetStoreFailure(0, node, StoreFailure.Mode.CALLS);
    history.add(
        40,
        NodeAddresses.NO_NODE,
        writer -> {
          writer.recordFault(toNanos(40), 0, true, StoreFailure.TYPE);
          FaultRecorder.recordStep(writer, toNanos(40), failure);
        });

    assertThat(isOutageReportedForRefusals()).isEqualTo(!isExplained);
  }

  @Test
  void requiresTheStateOfAMoveOnceTheStoreIsBack() {
    stallMove().assertRejected(50, "S6", "no activation began with it");
  }

  @Test
  void leavesAMoveUndecidedIfTheRunEndsDuringItsStall() {
    Report report = stallMove().assertAccepted(25);

    assertThat(report.inconclusiveReasons())
        .anyMatch(reason -> reason.contains("waited for the store"));
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "0, 1"})
  void comparesAStateThatArrivesAfterTheStall(long inheritedCount, int violationCount) {
    stallMove().changeState(31, 2, 2, StateChange.Step.INHERITED, inheritedCount);

    assertThat(history.check(50).violations()).hasSize(violationCount);
  }

  @Test
  void rejectsTheShutdownOfAnActorThatIsStillGettingItsState() {
    history.stopActor(5, 1, 1, StopReason.SHUTDOWN).assertRejected(20, "S6", "was shut down");
  }

  @Test
  void leavesTheShutdownOfALostNameToS11() {
    addStep(3, Kind.REFUSED);
    history.stopActor(5, 1, 1, StopReason.SHUTDOWN);

    assertThat(history.check(20).violations()).allMatch(found -> found.invariant().equals("S11"));
  }

  /** The name has no backup at wire version 4, so it moves through the store. */
  private ScriptedHistory stallMove() {
    history.changeState(1, 1, 1, StateChange.Step.INHERITED, 0);
    history.handle(2, 1, 1, 0).reply(2.1, 1, 1, 0, 1);
    steps.stallStore(4, 30);
    return history.stopActor(5, 1, 1, StopReason.MIGRATED).actor(5.1, 2, 2, ActorEvent.STARTED);
  }

  private boolean isOutageReported() {
    steps.stallStore(40, 65);
    return isOutageReportedForRefusals();
  }

  private boolean isOutageReportedForRefusals() {
    for (int index = 0; index < 40; index++) {
      history.refuse(41 + index / 2.0, index, Refusal.UNAVAILABLE);
    }
    return history.check(66).violations().stream()
        .anyMatch(violation -> List.of("P4", "S7").contains(violation.invariant()));
  }

  private void addStep(double seconds, Kind kind) {
    ReplicaStep step = new ReplicaStep(kind, ScriptedHistory.NAME_ID, 0, new Version(1, 0, 0));
    history.atNode(seconds, 0, trace -> trace.recordReplicaStep(toNanos(seconds), step));
  }
}
