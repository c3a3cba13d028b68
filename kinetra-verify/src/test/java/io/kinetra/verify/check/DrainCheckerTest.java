package io.kinetra.verify.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Refusal;
import io.kinetra.core.data.migration.Drain;
import io.kinetra.core.event.ActorEvent;
import io.kinetra.trace.Impairment;
import io.kinetra.trace.ProcessEvent;
import io.kinetra.trace.ReplicaStep;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DrainCheckerTest {
  private static final String MESSAGE = "failed, although another node could have taken its actors";

  private final ScriptedHistory history = new ScriptedHistory();
  private final ReplicationSteps steps = new ReplicationSteps(history);

  @Test
  void rejectsAFailureInAWorkingCluster() {
    failDrain(4, 1).assertRejected(50, "S6", MESSAGE);
  }

  @ParameterizedTest
  @CsvSource({"true, 1, 0", "false, 1, 1", "true, 5, 1"})
  void acceptsACancelledCoreOnlyBesideOneThatHasFailed(
      boolean hasFailedCore, int machineCount, int violationCount) {
    history.useSockets(0, machineCount);
    if (hasFailedCore) {
      failDrain(4, 0);
    }
    startDrain(3);
    history.atNode(
        41,
        3,
        trace -> trace.onDrainFailure(ScriptedHistory.toNanos(41), 1, Drain.OTHER_CORE_CAUSE));

    assertThat(history.check(50).violations()).hasSize(violationCount);
  }

  @Test
  void rejectsAFailureLongAfterAFault() {
    failDrain(4, 1).partition(11, 18, 4).assertRejected(50, "S6", MESSAGE);
  }

  @Test
  void acceptsAFailureSoonAfterAFault() {
    failDrain(4, 1).partition(11, 24, 4).assertAccepted(50);
  }

  @Test
  void rejectsAFailureIfTheFirstFaultCameAfter15Seconds() {
    failDrain(4, 1).process(35, 1, ProcessEvent.CRASH).assertRejected(41, "S6", MESSAGE);
  }

  @Test
  void rejectsAFailureBesideAFaultThatImpairsNoHost() {
    Impairment duplication =
        Impairment.of(
            Impairment.Kind.DUPLICATE,
            ScriptedHistory.range(0, 1),
            ScriptedHistory.range(1, 2),
            0.1);

    failDrain(4, 1).impair(11, 24, duplication).assertRejected(50, "S6", MESSAGE);
  }

  @ParameterizedTest
  @CsvSource({"4, 0", "3, 1"})
  void acceptsAStallOnlyIfAnActorOfTheNodeMayNeedTheStore(int host, int violationCount) {
    history.actor(1, host, 1, ActorEvent.STARTED);
    steps.stallStore(8, 45);

    assertThat(failDrain(4, 1).check(50).violations()).hasSize(violationCount);
  }

  @ParameterizedTest
  @CsvSource({"4, 0", "3, 1"})
  void acceptsAStoreFailureOnlyOfTheDrainingNode(int failingNode, int violationCount) {
    history.actor(1, 4, 1, ActorEvent.STARTED);
    steps.failStore(8, 45, failingNode);

    assertThat(failDrain(4, 1).check(50).violations()).hasSize(violationCount);
  }

  @Test
  void rejectsAStallAsTheCauseForActorsWithoutAStore() {
    history.useWorkload().actor(1, 4, 1, ActorEvent.STARTED);
    steps.stallStore(8, 45);

    failDrain(4, 1).assertRejected(50, "S6", MESSAGE);
  }

  @ParameterizedTest
  @CsvSource({"2, 1", "46, 0"})
  void acceptsAStallOnlyForAReplicatedActorThatHasNotBegunToServe(
      double outputSeconds, int violationCount) {
    history.useReplicatedWorkload(/* mayFill= */ false).setWireVersion(0, 6);
    steps.stallStore(8, 45);
    ReplicaStep output =
        new ReplicaStep(
            ReplicaStep.Kind.RECEIVED,
            ScriptedHistory.NAME_ID,
            0,
            new ReplicaStep.Version(1, 0, 0));
    history
        .actor(1, 4, 1, ActorEvent.STARTED)
        .atNode(
            outputSeconds,
            0,
            trace -> trace.recordReplicaStep(ScriptedHistory.toNanos(outputSeconds), output));

    assertThat(failDrain(4, 1).check(50).violations()).hasSize(violationCount);
  }

  @Test
  void acceptsAFailureOnlyIfEveryOtherNodeIsLeaving() {
    IntStream.of(0, 1, 2).forEach(this::startDrain);
    failDrain(4, 1).assertRejected(50, "S6", MESSAGE);

    startDrain(3);
    history.assertAccepted(50);
  }

  @Test
  void acceptsOnlyAnApplicationsImmovableActors() {
    failDrain(4, 0).assertAccepted(50);

    history.useWorkload().assertRejected(50, "S6", MESSAGE);
  }

  @Test
  void appliesS7ToTheNodeOnceItsDrainHasFailed() {
    startDrain(0);
    history.partition(38, 39, 4);
    IntStream.range(41, 65)
        .forEach(second -> history.refuse(second, second - 41, Refusal.UNAVAILABLE));
    history.assertAccepted(75);

    failDrain(0, 0).assertRejected(75, "S7", "a quorum had been well connected");
  }

  private void startDrain(int node) {
    history.atNode(
        10, node, trace -> trace.onDrainStart(ScriptedHistory.toNanos(10), /* isForced= */ false));
  }

  private ScriptedHistory failDrain(int node, int movableCount) {
    startDrain(node);
    return history.atNode(
        40,
        node,
        trace -> trace.onDrainFailure(ScriptedHistory.toNanos(40), movableCount, "timeout"));
  }
}
