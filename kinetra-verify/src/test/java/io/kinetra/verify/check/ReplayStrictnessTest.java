package io.kinetra.verify.check;

import static io.kinetra.verify.check.ScriptedHistory.toNanos;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.event.ActorEvent;
import io.kinetra.core.model.View;
import io.kinetra.trace.ProcessEvent;
import io.kinetra.trace.Records;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What violates a promise in a run is undecided in a replay that lacks the evidence. */
class ReplayStrictnessTest {
  private static final List<Integer> ALL_NODES = List.of(0, 1, 2, 3, 4);

  private final ScriptedHistory history = new ScriptedHistory();

  @Test
  void leavesAStartAfterTheLastRecordedLeaseUndecided() {
    history
        .expireLease(5, 1)
        .actor(5.5, 1, 1, ActorEvent.STARTED)
        .assertRejected(6, "S1", "held no lease");
    history
        .useReplay()
        .add(5, 1, writer -> writer.recordNote(toNanos(5), 1, Records.UNFLUSHED_NOTE));
    assertThat(history.assertAccepted(6).inconclusiveReasons())
        .singleElement()
        .asString()
        .contains("last recorded lease");
    history.renewLease(5.9, 1).assertRejected(6, "S1", "held no lease");
  }

  @Test
  void leavesAClusterThatIsFoundedAnewUndecided() {
    View founded = new View(1, 2_001, 5, List.of(history.getView().getMember(0)));
    history.atNode(10, 0, trace -> trace.onView(toNanos(10), View.EMPTY, founded));
    history.useReplay().assertRejected(11, "S1", "another node installed");
    ALL_NODES.forEach(
        node -> history.process(8, node, ProcessEvent.CRASH).process(9, node, ProcessEvent.START));
    assertThat(history.assertAccepted(11).inconclusiveReasons())
        .anyMatch(reason -> reason.contains("founded anew"));
  }

  @Test
  void rejectsARecoveryThatRepeatsAViewNumber() {
    View previous = history.changeView(5, ALL_NODES, ALL_NODES).getView();
    View recovered = new View(previous.getNumber(), 2_002, 5, List.of(previous.getMember(0)));
    ALL_NODES.forEach(
        node -> history.process(8, node, ProcessEvent.CRASH).process(9, node, ProcessEvent.START));
    history.atNode(10, 0, trace -> trace.onView(toNanos(10), View.EMPTY, recovered));
    history.useReplay().assertRejected(11, "S1", "another node installed");
  }

  @Test
  void leavesALateRecoveryOfUnknownDisksUndecided() {
    ALL_NODES.forEach(
        node ->
            history.removeEvents(node).process(0, node, ProcessEvent.START).renewLease(45, node));
    history.changeView(44, List.of(), List.of()).changeView(45, ALL_NODES, ALL_NODES);
    history.assertRejected(120, "P5", "has no view");
    assertThat(history.useReplay().assertAccepted(120).inconclusiveReasons())
        .singleElement()
        .asString()
        .contains("whether its disks were intact");
  }
}
