package io.kinetra.verify.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Outcome;
import io.kinetra.api.StopReason;
import io.kinetra.core.event.ActorEvent;
import io.kinetra.core.event.MemberCause;
import io.kinetra.core.event.MemberStatus;
import io.kinetra.scenario.TimelineEvent;
import io.kinetra.trace.FaultRecorder;
import io.kinetra.trace.NodeAddresses;
import io.kinetra.trace.ProcessEvent;
import io.kinetra.trace.ReplicaStep;
import io.kinetra.trace.ReplicaStep.Kind;
import io.kinetra.trace.ReplicaStep.Version;
import io.kinetra.trace.RunPhase;
import io.kinetra.trace.StateChange;
import io.kinetra.verify.report.Report;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MoveCheckerTest {
  private static final Version LAST_VERSION = new Version(1, 7, 1);

  private final ScriptedHistory history =
      new ScriptedHistory()
          .useWorkload()
          .actor(1, 4, 1, ActorEvent.STARTED)
          .handle(2, 4, 1, 0)
          .reply(2.1, 4, 1, 0, 1)
          .evictLastNode(6)
          .member(6, 0, 4, 1, 0, MemberStatus.LEFT, MemberCause.VIEW)
          .process(6.1, 4, ProcessEvent.STOP);

  @Test
  void acceptsAMoveWithAllState() {
    assertThat(move(1).assertAccepted(20).coverage().moveCount()).isEqualTo(1);
  }

  @Test
  void doesNotTakeAnEarlierDuplicateForTheSuccessor() {
    history.useAvailablePolicy().useWorkload().actor(3, 2, 9, ActorEvent.STARTED);
    assertThat(move(1).assertAccepted(20).coverage().moveCount()).isEqualTo(1);
  }

  @Test
  void rejectsAMoveWithOldState() {
    move(0).assertRejected(20, "S6", "had counted 1 messages");
  }

  @Test
  void rejectsASuccessorWithoutState() {
    history.stopActor(5, 4, 1, StopReason.MIGRATED).actor(7, 1, 2, ActorEvent.STARTED);
    history.assertRejected(20, "S6", "no activation began with it");
  }

  @ParameterizedTest
  @ValueSource(doubles = {5.1, 7})
  void rejectsAReplicatedSuccessorWithoutStateDespiteALaterCrashOffItsPath(double startSeconds) {
    startReplicatedSuccessor(startSeconds).process(14, 2, ProcessEvent.CRASH);
    history.assertRejected(20, "S6", "no activation began with it");
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "0, 1"})
  void comparesTheStateBehindASuccessorThatMovedOnWithoutIt(
      long inheritedCount, int violationCount) {
    startReplicatedSuccessor(5.1).stopActor(5.2, 1, 2, StopReason.MIGRATED);
    history.actor(5.3, 2, 3, ActorEvent.STARTED);
    history.changeState(5.4, 2, 3, StateChange.Step.INHERITED, inheritedCount);

    assertThat(history.check(20).violations()).hasSize(violationCount);
  }

  @ParameterizedTest
  @CsvSource({"3, 5.3, 1", "1, 5.3, 0", "3, 5.6, 0"})
  void acceptsAPauseOffThePathOnlyIfOneHopIsSlow(
      int pausedNode, double startSeconds, int violationCount) {
    startReplicatedSuccessor(5.1).stopActor(5.2, 1, 2, StopReason.MIGRATED);
    history.actor(startSeconds, 2, 3, ActorEvent.STARTED).pause(2.5, 5.05, pausedNode);
    history.changeState(startSeconds + 0.1, 2, 3, StateChange.Step.INHERITED, 0);

    assertThat(history.check(20).violations()).hasSize(violationCount);
  }

  @Test
  void acceptsAReplicatedSuccessorWithoutStateIfItsHostCrashes() {
    startReplicatedSuccessor(5.1).process(8, 1, ProcessEvent.CRASH).assertAccepted(20);
  }

  @Test
  void acceptsAMoveBeforeTheLoadToAMachineWhoseTraceIsLost(@TempDir Path directory)
      throws IOException {
    move(1).removeEvents(1).removeEvents(NodeAddresses.NO_NODE);
    history.add(
        20,
        NodeAddresses.NO_NODE,
        writer -> writer.recordPhase(ScriptedHistory.toNanos(20), RunPhase.MEASUREMENT_START));
    history.check(21, 1, directory);
    Report report = RunChecker.check(List.of(directory));
    assertThat(report.violations()).isEmpty();
    assertThat(report.warnings())
        .anyMatch(text -> text.startsWith("events of nodes 1 are missing"));
  }

  @Test
  void reportsAnOverlapIfTheSuccessorsStartComesFirst() {
    history
        .actor(4, 1, 2, ActorEvent.STARTED)
        .changeState(5.1, 1, 2, StateChange.Step.INHERITED, 1);
    history.stopActor(5, 4, 1, StopReason.MIGRATED).assertRejected(20, "S1", "started while");
  }

  @Test
  void rejectsAShutdownWhileAnotherNodeServes() {
    history.stopActor(5, 4, 1, StopReason.SHUTDOWN).assertRejected(20, "S6", "was shut down");
  }

  @Test
  void acceptsAShutdownOnlyIfEveryOtherNodeIsLeaving() {
    history.stopActor(5, 4, 1, StopReason.SHUTDOWN);
    IntStream.of(0, 1, 2).forEach(this::beginLeave);
    history.assertRejected(20, "S6", "was shut down");
    beginLeave(3);
    history.assertAccepted(20);
  }

  @Test
  void acceptsLostStateIfTheTargetMayHaveCrashed() {
    history.stopActor(5, 4, 1, StopReason.MIGRATED).process(5.1, 1, ProcessEvent.CRASH);
    history.assertAccepted(20);
  }

  @Test
  void rejectsAnUnknownOutcomeDuringAMove() {
    move(1).lose(0.5, 30, 0.001).endRequest(5, 7, 1, new Outcome.Unknown<>("timeout"), 0);
    history.assertRejected(20, "S6", "ended as unknown during a planned move");
  }

  @Test
  void acceptsASuccessorThatFinishesWithTheLastState() {
    moveStoppingActor();
    addStep(5.2, 1, Kind.RESTORED, 0, LAST_VERSION);
    history.stopActor(6.2, 1, 2, StopReason.FINISHED);

    assertThat(history.assertAccepted(20).coverage().moveCount()).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"1, false", "2, true"})
  void requiresTheLastStateAtTheEndOfTwoMoves(int restoringNode, boolean isAccepted) {
    moveStoppingActor();
    history.stopActor(5.3, 1, 2, StopReason.MIGRATED).actor(5.4, 2, 3, ActorEvent.STARTED);
    addStep(restoringNode == 1 ? 5.2 : 5.5, restoringNode, Kind.RESTORED, 0, LAST_VERSION);
    history.stopActor(6.5, 2, 3, StopReason.FINISHED);

    assertThat(history.check(20).violations().isEmpty()).isEqualTo(isAccepted);
  }

  @Test
  void rejectsASuccessorThatFinishesWithoutAState() {
    moveStoppingActor();
    assertFinishRejected();
  }

  @Test
  void rejectsASuccessorThatFinishesWithAnOlderState() {
    moveStoppingActor();
    addStep(5.2, 1, Kind.RESTORED, 0, new Version(1, 6, 1));
    assertFinishRejected();
  }

  @Test
  void rejectsASuccessorThatFinishesAnActorThatHasNotStopped() {
    startReplicatedSuccessor(5.1);
    addStep(5.2, 1, Kind.RESTORED, 0, LAST_VERSION);
    assertFinishRejected();
  }

  @Test
  void rejectsASuccessorThatFinishesAfterAReportedLoss() {
    moveStoppingActor();
    addStep(5.2, 1, Kind.RESTORED, 0, LAST_VERSION);
    addStep(5.21, 1, Kind.DOUBTED, 0, LAST_VERSION);
    assertFinishRejected();
  }

  @Test
  void acceptsAMovedLastWriteIfTheNextStartHasIt() {
    moveLastWriteAndStartAgain(LAST_VERSION);
    history.assertAccepted(20);
  }

  @Test
  void rejectsAMovedLastWriteIfTheNextStartHasAnOlderState() {
    moveLastWriteAndStartAgain(new Version(1, 6, 1));
    history.assertRejected(20, "S6", "the next start had an older state");
  }

  private void moveLastWriteAndStartAgain(Version startVersion) {
    addStep(4, 4, Kind.STOPPING, 1, LAST_VERSION);
    history
        .useReplicatedWorkload(/* mayFill= */ false)
        .stopActor(4.5, 4, 1, StopReason.FINISHED)
        .actor(4.6, 4, 2, ActorEvent.STARTED)
        .stopActor(5, 4, 2, StopReason.MIGRATED)
        .actor(5.1, 1, 3, ActorEvent.STARTED)
        .stopActor(6.2, 1, 3, StopReason.FINISHED)
        .actor(17, 2, 4, ActorEvent.STARTED);
    addStep(17.1, 2, Kind.STARTED, 4, startVersion);
  }

  private void assertFinishRejected() {
    history.stopActor(6.2, 1, 2, StopReason.FINISHED);
    history.assertRejected(20, "S6", "no activation began with it");
  }

  private void moveStoppingActor() {
    addStep(4, 4, Kind.STOPPING, 1, LAST_VERSION);
    startReplicatedSuccessor(5.1);
  }

  private void addStep(double seconds, int node, Kind kind, long fencingToken, Version version) {
    ReplicaStep step = new ReplicaStep(kind, ScriptedHistory.NAME_ID, fencingToken, version);
    history.atNode(
        seconds, node, trace -> trace.recordReplicaStep(ScriptedHistory.toNanos(seconds), step));
  }

  private ScriptedHistory startReplicatedSuccessor(double startSeconds) {
    return history
        .useReplicatedWorkload(/* mayFill= */ false)
        .stopActor(5, 4, 1, StopReason.MIGRATED)
        .actor(startSeconds, 1, 2, ActorEvent.STARTED);
  }

  private void beginLeave(int node) {
    history.add(
        3,
        NodeAddresses.NO_NODE,
        writer ->
            FaultRecorder.recordStep(
                writer, ScriptedHistory.toNanos(3), new TimelineEvent.Leave(0, node, false)));
  }

  private ScriptedHistory move(long inheritedCount) {
    return history
        .stopActor(5, 4, 1, StopReason.MIGRATED)
        .actor(5.1, 1, 2, ActorEvent.STARTED)
        .changeState(5.1, 1, 2, StateChange.Step.INHERITED, inheritedCount);
  }
}
