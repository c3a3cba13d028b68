package io.kinetra.verify.check;

import static io.kinetra.verify.check.ScriptedHistory.toNanos;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.event.ActorEvent;
import io.kinetra.core.model.Member;
import io.kinetra.core.model.MemberProfile;
import io.kinetra.core.model.View;
import io.kinetra.scenario.DiskState;
import io.kinetra.trace.ProcessEvent;
import io.kinetra.trace.Records;
import io.kinetra.trace.WorkloadNames;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What violates a promise in a run is undecided in a replay that lacks the evidence. */
class ReplayStrictnessTest {
  private static final List<Integer> ALL_NODES = List.of(0, 1, 2, 3, 4);

  private static final long OTHER_CLUSTER_ID = 78;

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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leavesAClusterThatIsFoundedAnewUndecided(boolean lacksOrigins) {
    if (lacksOrigins) {
      history.omitViewOrigins();
    }
    View founded = new View(1, 2_001, 5, List.of(history.getView().getMember(0)));
    history.installView(10, 0, View.EMPTY, founded, OTHER_CLUSTER_ID);
    history.useReplay().assertRejected(11, "S1", "another node installed");
    ALL_NODES.forEach(node -> history.restart(8, node, DiskState.EMPTY));
    assertThat(history.assertAccepted(11).inconclusiveReasons())
        .anyMatch(reason -> reason.contains("founded anew"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void rejectsAFoundingByANodeWithItsDiskOrBesideAQuorumOfDisks(int emptyDiskCount) {
    View founded = new View(1, 2_001, 5, List.of(history.getView().getMember(0)));
    history.atNode(10, 0, trace -> trace.onView(toNanos(10), View.EMPTY, founded));
    ALL_NODES.forEach(
        node ->
            history.restart(8, node, node < emptyDiskCount ? DiskState.EMPTY : DiskState.INTACT));

    history.useReplay().assertRejected(11, "S1", "another node installed");
  }

  /**
   * The view with the lower number is new, so the one with the higher number evicted nobody of it.
   */
  @ParameterizedTest
  @CsvSource({"false, true", "true, true", "true, false"})
  void rejectsAMoveFromAMemberOfAForkedView(boolean entersByRecovery, boolean hasForkParent) {
    if (entersByRecovery) {
      history.removeEvents(0).process(0, 0, ProcessEvent.START).renewLease(5, 0);
    }
    View parent = hasForkParent ? history.getView() : View.EMPTY;
    Member joiner =
        new Member(4, ScriptedHistory.getAddress(4), 2, 4, false, MemberProfile.EMPTY_HOST);
    View fork = new View(2, 2_002, 5, List.of(joiner));
    history.recover(5, 0).atNode(6, 4, trace -> trace.onView(toNanos(6), parent, fork));
    ActorKey key =
        ActorKey.of(WorkloadNames.KIND_NAME, WorkloadNames.format(ScriptedHistory.NAME_ID));
    history.atNode(
        7, 4, trace -> trace.onActor(toNanos(7), "kind", key, 1, 2, ActorEvent.STARTED, null));
    history.expireLease(8, 4).actor(9, 0, 2, ActorEvent.STARTED);

    history.assertRejectedDespite(10, "P4", "had not been evicted", history::useReplay);
  }

  /** Node 4 has joined either a fork, or a view before the recovery that it installs late. */
  @Test
  void leavesAnAdmissionByAViewBelowTheRecordedOnesUndecided() {
    List.of(1, 4).forEach(node -> history.removeEvents(node).process(0, node, ProcessEvent.START));
    Member founder = history.recover(5, 0).getView().getMember(0);
    Member peer =
        new Member(1, ScriptedHistory.getAddress(1), 4_098, 1, false, MemberProfile.EMPTY_HOST);
    View later = new View(4_099, 3_000, 5, List.of(founder, peer));
    Member joiner =
        new Member(4, ScriptedHistory.getAddress(4), 2, 4, false, MemberProfile.EMPTY_HOST);
    View earlier = new View(2, 2_002, 5, List.of(joiner));
    history.atNode(5.5, 1, trace -> trace.onView(toNanos(5.5), View.EMPTY, later));
    history.atNode(6, 4, trace -> trace.onView(toNanos(6), View.EMPTY, earlier));
    history.atNode(6, 4, trace -> trace.onLease(toNanos(6), 1, toNanos(8)));
    ActorKey key =
        ActorKey.of(WorkloadNames.KIND_NAME, WorkloadNames.format(ScriptedHistory.NAME_ID));
    history.atNode(
        7, 4, trace -> trace.onActor(toNanos(7), "kind", key, 1, 2, ActorEvent.STARTED, null));
    history.actor(9, 0, 2, ActorEvent.STARTED).assertRejected(10, "P4", "had not been evicted");

    assertThat(history.useReplay().assertAccepted(10).inconclusiveReasons())
        .anyMatch(reason -> reason.contains("lacks members of view number=2"));
  }

  /** Node 4 was frozen in view 2, with which its recording begins. */
  @ParameterizedTest
  @CsvSource({
    "the later view descends from it, 77, 2002, 5.5, ",
    "its recording begins first, 77, 2002, 6.5, ",
    "the later view descends from a fork, 77, 2999, 5.5, descends from it",
    "a fork begins second, 77, 2999, 6.5, descends from it",
    "the later view is of another cluster, 78, 2999, 5.5, cluster_id=000000000000004e",
    "another cluster begins second, 78, 2999, 6.5, cluster_id=000000000000004e",
    "release 0.3.0 has recorded it, 0, 2002, 5.5, descends from it"
  })
  void takesAFrozenNodeForEvictedOnlyByADescendantOfItsView(
      String description,
      long clusterId,
      long ancestorId,
      double laterSeconds,
      String expectedReason) {
    ALL_NODES.forEach(node -> history.removeEvents(node).process(0, node, ProcessEvent.START));
    Member peer =
        new Member(1, ScriptedHistory.getAddress(1), 1, 1, false, MemberProfile.EMPTY_HOST);
    Member frozen =
        new Member(4, ScriptedHistory.getAddress(4), 1, 4, false, MemberProfile.EMPTY_HOST);
    View earlier = new View(2, 2_002, 5, List.of(peer, frozen));
    View ancestor = new View(2, ancestorId, 5, List.of(peer));
    View parent = new View(3, 3_000, 5, List.of(peer));
    View later = new View(4, 4_000, 5, List.of(peer));
    history.installView(laterSeconds, 1, View.EMPTY, later, clusterId, parent, ancestor);
    history.installView(6, 4, View.EMPTY, earlier, ScriptedHistory.CLUSTER_ID);
    if (clusterId == 0) {
      history.omitViewOrigins();
    }

    List<String> reasons =
        history.useReplay().check(10).inconclusiveReasons().stream()
            .filter(reason -> reason.contains("view"))
            .toList();

    if (expectedReason == null) {
      assertThat(reasons).as(description).isEmpty();
    } else {
      assertThat(reasons).as(description).anyMatch(reason -> reason.contains(expectedReason));
    }
  }

  @Test
  void rejectsARepeatedViewNumberOfOneClusterAlthoughAllDisksWereLost() {
    View repeated = new View(1, 2_001, 5, List.of(history.getView().getMember(0)));
    ALL_NODES.forEach(node -> history.restart(8, node, DiskState.EMPTY));
    history.installView(10, 0, View.EMPTY, repeated, ScriptedHistory.CLUSTER_ID);

    history.useReplay().assertRejected(11, "S1", "another node installed");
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

  @ParameterizedTest
  @CsvSource({"STALE, false", "EMPTY, true"})
  void takesARepeatedViewAboveNumber1ForAFoundingOnlyOnEmptyDisks(
      DiskState disk, boolean isFounding) {
    history.omitViewOrigins().evictLastNode(2);
    Member founder =
        new Member(0, ScriptedHistory.getAddress(0), 2, 0, false, MemberProfile.EMPTY_HOST);
    ALL_NODES.forEach(node -> history.restart(8, node, node == 0 ? disk : DiskState.EMPTY));
    history.installView(10, 0, View.EMPTY, new View(2, 2_002, 5, List.of(founder)), 0).useReplay();

    if (isFounding) {
      assertThat(history.assertAccepted(11).inconclusiveReasons())
          .anyMatch(reason -> reason.contains("founded anew"));
    } else {
      history.assertRejected(11, "S1", "another node installed");
    }
  }
}
