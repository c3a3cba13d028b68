package io.kinetra.verify.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Refusal;
import io.kinetra.api.StopReason;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.event.ActorEvent;
import io.kinetra.scenario.DiskState;
import io.kinetra.scenario.FaultEffect;
import io.kinetra.trace.LoadSample;
import io.kinetra.trace.NodeAddresses;
import io.kinetra.trace.ProcessEvent;
import io.kinetra.trace.ReplicaStep;
import io.kinetra.trace.ReplicaStep.Kind;
import io.kinetra.trace.ReplicaStep.Version;
import io.kinetra.trace.WorkloadNames;
import io.kinetra.verify.report.Violation;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicaCheckerTest {
  private static final String UNANNOUNCED = "was told of no loss";
  private static final String UNEXPLAINED = "has lost its state, although";

  private final ScriptedHistory history =
      new ScriptedHistory().useReplicatedWorkload(/* mayFill= */ false);
  private final ReplicationSteps steps = new ReplicationSteps(history);

  ReplicaCheckerTest() {
    steps.setPair(0.5, 4, 3, 2);
    history.actor(1, 4, 10, ActorEvent.STARTED);
    addStep(1, Kind.STARTED, 10, Version.INITIAL);
    addStep(2, Kind.RECEIVED, 0, new Version(10, 5, 0));
    addStep(3, Kind.RECEIVED, 0, new Version(10, 0, 2));
  }

  private ScriptedHistory addStep(double seconds, Kind kind, long token, Version version) {
    ReplicaStep step = new ReplicaStep(kind, 7, token, version);
    return history.atNode(
        seconds, 0, trace -> trace.recordReplicaStep(ScriptedHistory.toNanos(seconds), step));
  }

  private void crash(double seconds, int node) {
    history.process(seconds, node, ProcessEvent.CRASH);
  }

  private List<String> listMessages(double endSeconds) {
    return history.check(endSeconds).violations().stream()
        .filter(violation -> violation.invariant().equals("S11"))
        .map(Violation::message)
        .toList();
  }

  @ParameterizedTest
  @CsvSource({"10, 5, 2", "10, 6, 3", "15, 0, 0"})
  void acceptsAStartWithTheReceivedStateOrALaterOne(long writer, long ticks, long replies) {
    addStep(10, Kind.STARTED, 20, new Version(writer, ticks, replies));

    assertThat(history.assertAccepted(20).coverage().restoreCount()).isOne();
  }

  @ParameterizedTest
  @CsvSource({"0, 0, 0", "10, 4, 2", "10, 5, 1", "9, 99, 99"})
  void rejectsAnUnannouncedBlankOrOlderStart(long writer, long ticks, long replies) {
    addStep(10, Kind.STARTED, 20, new Version(writer, ticks, replies))
        .assertRejected(20, "S11", UNANNOUNCED);
  }

  @Test
  void rejectsALateOutputThatASuccessorHasMissed() {
    addStep(10, Kind.STARTED, 20, new Version(10, 5, 2));
    addStep(12, Kind.RECEIVED, 0, new Version(10, 6, 0)).assertRejected(20, "S11", UNANNOUNCED);
  }

  @Test
  void rejectsARefusalWithoutAnyFailure() {
    history.refuse(10, 0, Refusal.STATE_LOST).assertRejected(20, "S11", UNEXPLAINED);
  }

  @Test
  void rejectsALossAfterOneFailure() {
    crash(5, 4);
    addStep(10, Kind.ACCEPTED, 20, Version.INITIAL);

    assertThat(listMessages(12)).singleElement().asString().contains(UNEXPLAINED);
  }

  @Test
  void acceptsAnAnnouncedOlderStateAfterTwoFailures() {
    crash(5, 4);
    crash(6, 3);
    addStep(10, Kind.ACCEPTED, 20, Version.INITIAL);
    addStep(11, Kind.STARTED, 30, Version.INITIAL);

    assertThat(listMessages(12)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"4, 2, 0", "4, 1, 1", "3, 2, 1", "1, 3, 1"})
  void acceptsALossOnlyIfTheHostAndOneOfItsHoldersHaveFailed(
      int firstNode, int secondNode, int violationCount) {
    crash(5, firstNode);
    crash(6, secondNode);
    addStep(10, Kind.REFUSED, 0, Version.INITIAL);

    assertThat(listMessages(12)).hasSize(violationCount);
  }

  @Test
  void rejectsALossAfterTheFailureOfAFormerHolder() {
    steps.setPair(4, 4, 2, 1);
    crash(5, 4);
    crash(6, 3);
    addStep(10, Kind.REFUSED, 0, Version.INITIAL);

    assertThat(listMessages(12)).singleElement().asString().contains("together with a holder");
  }

  @ParameterizedTest
  @CsvSource({"10, 0", "20, 1"})
  void countsAFormerHostUntilItsSuccessorHasAnOutput(long writerToken, int violationCount) {
    history.stopActor(4, 4, 10, StopReason.MIGRATED).actor(4.1, 1, 20, ActorEvent.STARTED);
    addStep(4.2, Kind.RECEIVED, 0, new Version(writerToken, 5, 2));
    crash(5, 4);
    crash(6, 3);
    addStep(10, Kind.REFUSED, 0, Version.INITIAL);

    assertThat(listMessages(12)).hasSize(violationCount);
  }

  @ParameterizedTest
  @CsvSource({"4, 0", "1, 1"})
  void judgesAnInputActorByItsOwnHost(int host, int violationCount) {
    history.actor(2, host, ActorKey.of("inputs", "workload-input-2"), 11, ActorEvent.STARTED);
    crash(5, 4);
    crash(6, 3);
    ReplicaStep step =
        new ReplicaStep(Kind.REFUSED, WorkloadNames.getInputActorId(2), 0, Version.INITIAL);
    history.atNode(10, 0, trace -> trace.recordReplicaStep(ScriptedHistory.toNanos(10), step));

    assertThat(listMessages(12)).hasSize(violationCount);
  }

  @Test
  void countsNoSurvivorOfARecoveryAsFailed() {
    crash(5, 4);
    steps.recoverMembers(9, List.of(0, 1, 2, 3));
    addStep(10, Kind.REFUSED, 0, Version.INITIAL);

    assertThat(listMessages(12)).singleElement().asString().contains(UNEXPLAINED);
  }

  @Test
  void countsAMemberThatWasHiddenFromARecoveryAsFailed() {
    crash(5, 4);
    history.partition(5, 20, 3);
    steps.recoverMembers(9, List.of(0, 1, 2));
    addStep(10, Kind.REFUSED, 0, Version.INITIAL);

    assertThat(listMessages(12)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"5.5, 1", "8.5, 0"})
  void countsAMemberThatWasFrozenWithoutAQuorumAsFailed(double resumeSeconds, int violationCount) {
    history.useSockets(0, 3).useReplicatedWorkload(/* mayFill= */ false).pause(5, resumeSeconds, 4);
    crash(5, 2);
    crash(5, 3);
    steps.recoverMembers(9, List.of(0, 1, 4));
    addStep(10, Kind.REFUSED, 0, Version.INITIAL);

    assertThat(listMessages(12)).hasSize(violationCount);
  }

  @ParameterizedTest
  @CsvSource({"6, 6.001, 1", "6, 7.9, 1", "6, 8.5, 0", "8.999, 9.001, 1"})
  void countsAMemberAsFailedOnlyAfterACutLongerThanTheMaxPause(
      double startSeconds, double endSeconds, int violationCount) {
    history.useSockets(0, 3).useReplicatedWorkload(/* mayFill= */ false);
    history.partition(startSeconds, endSeconds, 4);
    crash(5, 2);
    crash(5, 3);
    steps.recoverMembers(9, List.of(0, 1, 4));
    addStep(10, Kind.REFUSED, 0, Version.INITIAL);

    assertThat(listMessages(12)).hasSize(violationCount);
  }

  /** The first of two machines has three of the five voters. */
  @ParameterizedTest
  @CsvSource({"2, 1", "5, 0"})
  void countsTheCrashOfTheMachineWithTheQuorumAsSingle(int machineCount, int violationCount) {
    history.useSockets(0, machineCount).useReplicatedWorkload(/* mayFill= */ false);
    IntStream.range(0, 3).forEach(node -> crash(8, node));
    steps.recoverMembers(12, List.of(3, 4));
    ReplicaStep step = new ReplicaStep(Kind.REFUSED, 7, 0, Version.INITIAL);
    history.atNode(13, 3, trace -> trace.recordReplicaStep(ScriptedHistory.toNanos(13), step));

    assertThat(listMessages(14)).hasSize(violationCount);
  }

  @Test
  void rejectsALossBeforeTheSecondFailure() {
    crash(5, 4);
    addStep(10, Kind.REFUSED, 0, Version.INITIAL);
    crash(11, 3);

    assertThat(listMessages(12)).singleElement().asString().contains(UNEXPLAINED);
  }

  @ParameterizedTest
  @CsvSource({"64, 0", "66, 1"})
  void countsAFurtherFailureAsSingleAfter60Seconds(double seconds, int violationCount) {
    crash(5, 4);
    history.evictLastNode(9);
    crash(seconds, 3);
    addStep(70, Kind.REFUSED, 0, Version.INITIAL);

    assertThat(listMessages(72)).hasSize(violationCount);
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "2, 0"})
  void needsAGreaterFailureForAnUntracedRefusal(int crashCount, int violationCount) {
    IntStream.range(0, crashCount).forEach(index -> crash(5 + index, 4 - index));
    history.addLoadSample(7, LoadSample.getCounterName(Refusal.STATE_LOST), 1);
    assertThat(listMessages(12)).hasSize(violationCount);
  }

  @ParameterizedTest
  @CsvSource({
    "2, EMPTY, true, 5, 0",
    "2, EMPTY, true, 4, 1",
    "2, EMPTY, false, 5, 1",
    "2, INTACT, true, 5, 1",
    "5, EMPTY, true, 5, 1"
  })
  void acceptsARefusalOfTheLatestStateOnlyAfterAQuorumHasLostItsDisks(
      int voterCount, DiskState disk, boolean isRecovered, long tickCount, int violationCount) {
    List<Integer> voters = IntStream.range(0, voterCount).boxed().toList();
    IntStream.range(voterCount, ScriptedHistory.NODE_COUNT).forEach(node -> crash(4, node));
    history.changeView(8, voters, voters);
    addStep(90, Kind.STARTED, 20, new Version(10, 5, 2));
    history.restart(95, 0, disk);
    if (isRecovered) {
      history.add(
          99,
          NodeAddresses.NO_NODE,
          writer ->
              writer.recordFault(ScriptedHistory.toNanos(99), 0, true, FaultEffect.Recover.TYPE));
    }
    addStep(100, Kind.REFUSED, 0, new Version(10, tickCount, 2));
    assertThat(listMessages(102)).hasSize(violationCount);
  }

  @Test
  void rejectsTheLossOfAnInputActorWithoutAFailure() {
    ReplicaStep step =
        new ReplicaStep(Kind.REFUSED, WorkloadNames.getInputActorId(2), 0, Version.INITIAL);
    history
        .atNode(10, 0, trace -> trace.recordReplicaStep(ScriptedHistory.toNanos(10), step))
        .assertRejected(12, "S11", "name=workload-input-2 " + UNEXPLAINED);
  }
}
