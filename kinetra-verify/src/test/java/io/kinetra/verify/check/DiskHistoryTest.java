package io.kinetra.verify.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.event.MemberCause;
import io.kinetra.core.event.MemberStatus;
import io.kinetra.scenario.DiskState;
import io.kinetra.scenario.FaultEffect;
import io.kinetra.trace.NodeAddresses;
import io.kinetra.verify.model.DiskHistory;
import io.kinetra.verify.report.Report;
import io.kinetra.verify.report.Verdict;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the checkers require after nodes have restarted without their data. */
class DiskHistoryTest {
  private final ScriptedHistory history = new ScriptedHistory();

  @Test
  void requiresARecoveryWithoutAnOperatorIfOnlyAMinorityIsStale() {
    restartAll(DiskState.STALE, 2).assertRejected(45, "P5", "has no view");
  }

  @Test
  void requiresARecoveryFromAnEmptyDiskOnlyAfterTheOperatorHasActed() {
    Report waiting = restartAll(DiskState.EMPTY, 1).assertAccepted(60);
    assertThat(waiting.inconclusiveReasons()).anyMatch(reason -> reason.contains("type recover"));
    history.add(
        20,
        NodeAddresses.NO_NODE,
        writer ->
            writer.recordFault(ScriptedHistory.toNanos(20), 0, true, FaultEffect.Recover.TYPE));
    history.assertRejected(60, "P5", "has no view");
  }

  @ParameterizedTest
  @CsvSource({"EMPTY, 5, FAIL", "STALE, 2, FAIL", "STALE, 3, INCONCLUSIVE"})
  void excludesOnlyAQuorumOfStaleDisks(DiskState disk, int nodeCount, Verdict expected) {
    restartAll(disk, nodeCount).member(12, 0, 0, 1, 0, MemberStatus.ALIVE, MemberCause.VIEW);
    Report report = history.check(15);
    assertThat(report.verdict()).isEqualTo(expected);
    assertThat(report.toText()).contains("node=0 restarted with generation=1");
  }

  /** Restarts every node, the first {@code damagedCount} of them with {@code disk}. */
  private ScriptedHistory restartAll(DiskState disk, int damagedCount) {
    for (int node = 0; node < ScriptedHistory.NODE_COUNT; node++) {
      history.restart(10, node, node < damagedCount ? disk : DiskState.INTACT);
    }
    return history;
  }

  @Test
  void comparesAGenerationOnlyWithThoseOnTheSameDisk() {
    DiskHistory history = new DiskHistory();
    history.onGeneration(0, 0, 9_000, false);
    history.onStart(0, 0, /* isEmpty= */ true, new int[] {9_000});
    history.onGeneration(0, 0, 7_000, false);
    history.onGeneration(0, 0, 7_002, false);
    assertThat(history.hasGenerationFallen(0)).isFalse();

    history.onGeneration(0, 0, 7_001, false);
    assertThat(history.hasGenerationFallen(0)).isTrue();
  }

  @Test
  void comparesAGenerationWithTheLastOneThatTheDiskCouldStore() {
    DiskHistory history = new DiskHistory();
    history.onGeneration(0, 0, 10, false);
    history.onGeneration(0, 0, 900, true);

    history.onGeneration(0, 0, 20, true);
    assertThat(history.hasGenerationFallen(0)).isFalse();
    history.onGeneration(0, 0, 10, true);
    assertThat(history.hasGenerationFallen(0)).isTrue();
  }
}
