package io.kinetra.verify.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.event.MemberCause;
import io.kinetra.core.event.MemberStatus;
import io.kinetra.scenario.DiskState;
import io.kinetra.scenario.TimelineEvent;
import io.kinetra.trace.FaultRecorder;
import io.kinetra.trace.Impairment;
import io.kinetra.trace.NodeAddresses;
import io.kinetra.trace.ProcessEvent;
import io.kinetra.verify.report.Report;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FalseDeathCheckerTest {
  private final ScriptedHistory history = new ScriptedHistory();

  @Test
  void rejectsAVerdictOnAHealthyNodeUnderLossAndPauses() {
    history.lose(1, 100, 0.05).pause(18, 20, 4).markDead(21, 0, 4).markDead(21.1, 1, 4);
    assertThat(history.assertRejected(25, "S2", "observer=0 marked node=4").falseDeathCount())
        .isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"0.3, 5.1, 1", "2, 5.1, 1", "2, 4.9, 0"})
  void rejectsAVerdictOnce5SecondsHavePassedSinceAFault(
      double maxPauseSeconds, double healthySeconds, int falseDeathCount) {
    history.setMaxPause(1, maxPauseSeconds).lose(2, 10, 1).markDead(10 + healthySeconds, 0, 4);

    assertThat(history.check(25).falseDeathCount()).isEqualTo(falseDeathCount);
  }

  @Test
  void rejectsTheEvictionOfAHealthyNode() {
    Report report =
        history.evictLastNode(20).assertRejected(25, "S2", "node=4 generation=1 was evicted");
    assertThat(report.membership().healthyEvictionCount()).isEqualTo(1);
  }

  @Test
  void rejectsARecoveryWhenOnlyAReplacedProcessKnewTheViewWithAQuorum() {
    removeTwoNodesAndRestartTheProposer(List.of(0))
        .recover(20, 0)
        .assertRejected(22, "S2", "node=1 generation=1 was evicted");
  }

  @Test
  void rejectsARecoveryWhenASurvivorKnowsTheViewWithAQuorum() {
    removeTwoNodesAndRestartTheProposer(List.of(0, 1))
        .recover(20, 0)
        .assertRejected(22, "S2", "node=1 generation=1 was evicted");
  }

  @Test
  void rejectsARecoveryWhenTheSurvivorsAreAQuorumOfTheViewThatTheyKnow() {
    restart(7, 4).changeView(8, List.of(0, 1, 2, 3), List.of(0));
    restart(9, 0).recover(20, 0).assertRejected(22, "S2", "node=1 generation=1 was evicted");
  }

  @Test
  void rejectsARecoveryWhenTheSurvivorsAreHalfOfTheirViewWithItsOldestGeneration() {
    restart(3, 4).evictLastNode(4);
    restart(7, 3).changeView(8, List.of(0, 1, 2), List.of(2));
    restart(9, 2).recover(20, 2).assertRejected(22, "S2", "node=0 generation=1 was evicted");
  }

  @Test
  void acceptsARecoveryWhenTheViewWithAQuorumWasLostWithItsOnlyDisk() {
    removeTwoNodesAndRestartTheProposer(List.of(0));
    emptyDisk(9.1, 0).recover(20, 1).assertAccepted(22);
  }

  @Test
  void rejectsARecoveryAfterALostDiskWhenASurvivorKnowsTheView() {
    removeTwoNodesAndRestartTheProposer(List.of(0, 1));
    emptyDisk(9.1, 0).recover(20, 1).assertRejected(22, "S2", "node=1 generation=1 was evicted");
  }

  private ScriptedHistory emptyDisk(double seconds, int node) {
    TimelineEvent.Restart restart = new TimelineEvent.Restart(0, node, DiskState.EMPTY, false);
    return history.add(
        seconds,
        NodeAddresses.NO_NODE,
        writer -> FaultRecorder.recordStep(writer, ScriptedHistory.toNanos(seconds), restart));
  }

  private ScriptedHistory removeTwoNodesAndRestartTheProposer(List<Integer> observers) {
    restart(7, 3);
    restart(7, 4).changeView(8, List.of(0, 1, 2), observers);
    return restart(9, 0);
  }

  private ScriptedHistory restart(double seconds, int node) {
    return history
        .process(seconds, node, ProcessEvent.CRASH)
        .process(seconds + 0.1, node, ProcessEvent.START);
  }

  @Test
  void countsAnEvictionButNotAGracefulStop() {
    history.evictLastNode(20).member(20, 0, 4, 1, 0, MemberStatus.LEFT, MemberCause.VIEW);
    history.process(21, 3, ProcessEvent.CRASH).changeView(24, List.of(0, 1, 2), List.of(0, 1, 2));
    assertThat(history.assertAccepted(30).membership().evictionCount()).isEqualTo(1);
  }

  @Test
  void acceptsVerdictsAcrossASplitAndTheEvictionOfTheMinority() {
    history
        .partition(10, 100, 4)
        .markDead(15, 0, 4)
        .markDead(15, 4, 0)
        .evictLastNode(17)
        .assertAccepted(25);
  }

  @Test
  void acceptsTheOwnViewOfASmallerSideUnderTheAvailablePolicy() {
    history
        .useAvailablePolicy()
        .partition(40, 100, 4)
        .changeView(45, List.of(4), List.of(4))
        .assertAccepted(50);
  }

  @Test
  void acceptsTheOwnViewOfANodeThatReturnsFromAPauseUnderTheAvailablePolicy() {
    history
        .useAvailablePolicy()
        .pause(35, 44, 4)
        .changeView(45, List.of(4), List.of(4))
        .assertAccepted(50);
  }

  @Test
  void acceptsTheRemovalOfAGenerationThatHasMergedOnlyUnderTheAvailablePolicy() {
    history.member(19, 4, 4, 1, 0, MemberStatus.DEAD, MemberCause.VIEW).evictLastNode(20);

    history.assertRejected(22, "S2", "node=4 generation=1 was evicted");
    history.useAvailablePolicy().assertAccepted(22);
  }

  @Test
  void rejectsTheEvictionOfAHealthyNodeUnderTheAvailablePolicy() {
    history
        .useAvailablePolicy()
        .evictLastNode(40)
        .assertRejected(45, "S2", "node=4 generation=1 was evicted");
  }

  @Test
  void rejectsAVerdictWithinTheMajority() {
    history
        .partition(10, 100, 3)
        .markDead(15, 0, 1)
        .assertRejected(25, "S2", "observer=0 marked node=1");
  }

  @Test
  void rejectsAVerdictThatSpreadsAfterTheHeal() {
    history.partition(10, 20, 4).member(26, 0, 4, 1, 0, MemberStatus.DEAD, MemberCause.GOSSIP);
    history.assertRejected(27, "S2", "cause=gossip");
  }

  @Test
  void acceptsAVerdictOnAGenerationThatItsNodeEndedButNotItsEviction() {
    history
        .member(19, 4, 4, 1, 0, MemberStatus.DEAD, MemberCause.VIEW)
        .markDead(22, 0, 4)
        .assertAccepted(23);
    history.evictLastNode(24).assertRejected(25, "S2", "was evicted");
  }

  @ParameterizedTest
  @CsvSource({"0.3, 0.3, 1", "0.3, 0.46, 0", "2, 2.2, 1", "2, 2.3, 0"})
  void allowsARealProcessAnEighthMoreThanMaxPause(
      double maxPauseSeconds, double pausedSeconds, int healthyEvictionCount) {
    history.useSockets(0).setMaxPause(1, maxPauseSeconds).pause(20 - pausedSeconds, 23, 4);

    assertThat(history.evictLastNode(20).check(25).membership().healthyEvictionCount())
        .isEqualTo(healthyEvictionCount);
  }

  @Test
  void treatsBackToBackPausesAsOneLongPause() {
    history.pause(16, 18, 4).pause(18.01, 20, 4).markDead(20, 0, 4).assertAccepted(25);
  }

  @Test
  void rejectsAVerdictAfterTwoPausesWithAShortRunBetweenThem() {
    history.pause(16, 18, 4).pause(18.1, 20, 4).markDead(20, 0, 4);
    history.assertRejected(25, "S2", "marked node=4");
  }

  @Test
  void rejectsAnEvictionAfterRepeatedShortPauses() {
    history.evictLastNode(20).assertRejectedDespite(25, "S2", "was evicted", this::repeatPauses);
  }

  @Test
  void rejectsAVerdictAfterRepeatedShortPauses() {
    history.markDead(20, 0, 4).assertRejectedDespite(25, "S2", "marked node=4", this::repeatPauses);
  }

  /** Node 4 alternates pauses of 0.7 s with 0.5 s of running. */
  private void repeatPauses() {
    for (int index = 0; index < 6; index++) {
      history.pause(13 + 1.2 * index, 13.7 + 1.2 * index, 4);
    }
  }

  @Test
  void doesNotApplyAboveTheLossLimit() {
    history.lose(1, 100, 0.03).lose(1, 100, 0.03).markDead(20, 0, 4).assertAccepted(25);
  }

  @ParameterizedTest
  @CsvSource({
    "2, 0.5, true",
    "2, 0.51, false",
    "5, 0.5, true",
    "0.4, 0.5, true",
    "0.3, 0.35, true",
    "0.3, 0.36, false"
  })
  void countsADelayedNodeAsHealthyUnlessNoLeaseCanCoverItsRoundTrip(
      double maxPauseSeconds, double delaySeconds, boolean isHealthy) {
    Impairment delay =
        Impairment.of(
            Impairment.Kind.DELAY,
            ScriptedHistory.range(4, 5),
            ScriptedHistory.range(0, 4),
            ScriptedHistory.toNanos(delaySeconds));
    history.setMaxPause(1, maxPauseSeconds).impair(2, 30, delay).evictLastNode(20);

    assertThat(history.check(25).membership().healthyEvictionCount()).isEqualTo(isHealthy ? 1 : 0);
  }
}
