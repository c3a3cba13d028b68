package io.kinetra.verify.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.event.MemberCause;
import io.kinetra.core.event.MemberStatus;
import io.kinetra.trace.ProcessEvent;
import io.kinetra.verify.report.Report;
import io.kinetra.verify.report.Violation;
import org.junit.jupiter.api.Test;

class DetectionCheckerTest {
  private final ScriptedHistory history = new ScriptedHistory().process(10, 4, ProcessEvent.CRASH);

  @Test
  void measuresTheLastObserver() {
    Report report =
        history.markDead(14, 0, 4).markDead(15, 1, 4).evictLastNode(17).assertAccepted(60);
    assertThat(report.detectionMaxSeconds()).isEqualTo(7);
    assertThat(report.coverage().detectionCount()).isEqualTo(4);
  }

  @Test
  void rejectsLateDetectionAtTheLossLimit() {
    history
        .lose(1, 100, 0.05)
        .evictLastNode(25.5)
        .assertRejected(30, "P2", "marked node=4 generation=1 dead 15.500 s after its crash");
  }

  @Test
  void rejectsMissingDetectionOnASideWithoutAMajority() {
    history.partition(5, 100, 3).assertRejected(26, "P2", "observer=3 had not marked node=4");
  }

  @Test
  void rejectsLateDetectionByAnObserverThatPausedForTwoSeconds() {
    markDeadExceptAtNode3()
        .pause(12, 14, 3)
        .markDead(26, 3, 4)
        .assertRejected(30, "P2", "observer=3");
  }

  @Test
  void exemptsAnObserverThatPausedLonger() {
    Report report = markDeadExceptAtNode3().pause(12, 25, 3).markDead(26, 3, 4).assertAccepted(30);
    assertThat(report.detectionMaxSeconds()).isEqualTo(4);
  }

  @Test
  void doesNotApplyAboveTheLossLimit() {
    assertThat(history.lose(1, 100, 0.2).evictLastNode(28).assertAccepted(30).detectionMaxSeconds())
        .isEqualTo(18);
  }

  @Test
  void countsARevivalOfTheCrashedGeneration() {
    markDeadExceptAtNode3().markDead(14, 3, 4);
    history
        .member(15, 3, 4, 1, 1, MemberStatus.ALIVE, MemberCause.GOSSIP)
        .assertRejected(30, "P2", "observer=3 had not marked");
  }

  @Test
  void exemptsAnEvictedObserverOnlyUntilItRejoins() {
    markDeadExceptAtNode3()
        .member(12, 3, 3, 1, 0, MemberStatus.DEAD, MemberCause.VIEW)
        .assertAccepted(39);
    history.member(20, 3, 3, 2, 0, MemberStatus.ALIVE, MemberCause.VIEW);
    history.assertRejected(36, "P2", "observer=3 had not marked node=4 generation=1 dead 16.000 s");
  }

  @Test
  void doesNotExemptAReusedGeneration() {
    history
        .process(11, 4, ProcessEvent.START)
        .member(12, 4, 4, 1, 0, MemberStatus.ALIVE, MemberCause.VIEW);
    assertThat(history.check(30).violations())
        .extracting(Violation::invariant)
        .containsOnly("P2", "P3");
  }

  private ScriptedHistory markDeadExceptAtNode3() {
    return history.markDead(14, 0, 4).markDead(14, 1, 4).markDead(14, 2, 4);
  }

  @Test
  void allowsNoMoreTimeAtTheHighestMaxPause() {
    history.setMaxPause(1, 5).evictLastNode(25.5).assertRejected(30, "P2", "15.500 s after");
  }
}
