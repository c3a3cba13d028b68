package io.kinetra.verify.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.event.ActorEvent;
import io.kinetra.core.model.View;
import io.kinetra.trace.Impairment;
import io.kinetra.trace.ProcessEvent;
import io.kinetra.verify.report.Report;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConvergenceCheckerTest {
  private static final List<Integer> ALL = List.of(0, 1, 2, 3, 4);

  @Test
  void allowsANewViewOfTheSameMembersOnlyTheTimeToSpread() {
    ScriptedHistory settled =
        new ScriptedHistory().changeView(40, List.of(0, 1, 2, 3, 4), List.of(0, 1));
    settled.assertAccepted(44);
    settled.assertRejected(46, "P5", "have different views");
  }

  private final ScriptedHistory history = new ScriptedHistory();

  @Test
  void measuresTheTimeFromTheHealToTheRejoin() {
    Report report =
        history.partition(10, 50, 4).evictLastNode(17).changeView(53, ALL, ALL).assertAccepted(100);
    assertThat(report.convergenceMaxSeconds()).isBetween(3.0, 3.05);
    assertThat(report.coverage().settledSeconds()).isBetween(29.0, 31.0);
  }

  @Test
  void allowsALeavingNodeOneSampleBetweenItsRemovalAndItsEnd() {
    assertThat(violatesP5(/* isLeaving= */ true, 41.001)).isFalse();
    assertThat(violatesP5(/* isLeaving= */ true, 41.051)).isTrue();
    assertThat(violatesP5(/* isLeaving= */ false, 41.001)).isTrue();
  }

  private static boolean violatesP5(boolean isLeaving, double endSeconds) {
    ScriptedHistory removal = new ScriptedHistory();
    if (isLeaving) {
      removal.atNode(
          40, 4, trace -> trace.onDrainStart(ScriptedHistory.toNanos(40), /* isForced= */ true));
    }
    removal.evictLastNode(40.999).process(endSeconds, 4, ProcessEvent.STOP);
    return removal.check(45).violations().stream()
        .anyMatch(violation -> violation.invariant().equals("P5"));
  }

  @Test
  void rejectsANodeThatNeverRejoins() {
    history
        .partition(10, 20, 4)
        .evictLastNode(17)
        .assertRejected(51, "P5", "member=4 dead or absent; expected live");
  }

  @Test
  void rejectsATableThatDisagreesWithTheView() {
    history
        .pause(1, 9, 4)
        .markDead(8, 2, 4)
        .assertRejected(40, "P5", "the table of node=2 has member=4");
  }

  @Test
  void appliesToMembersWithReadOnlyDisks() {
    makeDisksReadOnly()
        .pause(1, 9, 4)
        .markDead(8, 2, 4)
        .assertRejected(40, "P5", "the table of node=2 has member=4");
  }

  @Test
  void appliesToTheMembersWhileReadOnlyDisksBlockAnAdmission() {
    makeDisksReadOnly().partition(10, 20, 4).evictLastNode(17).markDead(18, 2, 3);

    history.assertRejected(59, "P5", "the table of node=2 has member=3");
  }

  @Test
  void requiresAnAdmissionOnlyWithWritableDisks() {
    makeDisksReadOnly().partition(10, 20, 4).evictLastNode(17).assertAccepted(59);
    history.assertRejected(91, "P5", "member=4 dead or absent; expected live");
  }

  @Test
  void appliesToTheMajorityOfAPermanentSplit() {
    history
        .partition(10, 1_000, 4)
        .assertRejected(41, "P5", "member=4 live with generation=1; expected dead");
  }

  @Test
  void doesNotApplyWithoutAQuorum() {
    for (int node = 2; node < 5; node++) {
      history.process(10, node, ProcessEvent.CRASH).markDead(15, 0, node).markDead(15, 1, node);
    }
    assertThat(history.assertAccepted(100).coverage().settledSeconds()).isZero();
  }

  @Test
  void doesNotApplyToASideThatIsAQuorumOnlyOfAViewThatItMissed() {
    history.partition(10, 1_000, 2).changeView(10.1, List.of(0, 1, 2), List.of(2));
    assertThat(history.check(100).violations())
        .noneMatch(violation -> violation.invariant().equals("P5"));
    history.atNode(
        11, 0, trace -> trace.onView(ScriptedHistory.toNanos(11), View.EMPTY, history.getView()));
    history.assertRejected(100, "P5", "member=2");
  }

  @Test
  void rejectsAnActorThatStaysSuspended() {
    history.actor(1, 4, 1, ActorEvent.STARTED).pause(2, 8, 4).actor(8, 4, 1, ActorEvent.SUSPENDED);
    history.assertRejected(40, "P5", "node=4 has suspended actors");
  }

  @Test
  void rejectsAMissingLease() {
    history.expireLease(10, 3).assertRejected(40, "P5", "node=3 holds no lease");
  }

  @Test
  void requiresTheLosingDuplicateToStop() {
    history
        .useAvailablePolicy()
        .partition(10, 20, 4)
        .actor(1, 4, 1, ActorEvent.STARTED)
        .actor(18, 0, 2, ActorEvent.STARTED);
    history.assertRejected(60, "P5", "still had activation=4:1 and activation=0:2");
    Report report = history.actor(24, 4, 1, ActorEvent.LOST).assertAccepted(60);
    assertThat(report.overlapCount()).isEqualTo(1);
    assertThat(report.convergenceMaxSeconds()).isEqualTo(4);
  }

  private ScriptedHistory makeDisksReadOnly() {
    return history.impair(
        1,
        60,
        Impairment.of(
            Impairment.Kind.READ_ONLY_DISK, ScriptedHistory.range(0, 3), new BitSet(), 1));
  }
}
