package io.kinetra.verify.check;

import static io.kinetra.verify.check.ScriptedHistory.toNanos;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.DeadLetter;
import io.kinetra.api.Refusal;
import io.kinetra.api.StopReason;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.event.ActorEvent;
import io.kinetra.core.event.MemberCause;
import io.kinetra.core.event.MemberStatus;
import io.kinetra.core.model.Member;
import io.kinetra.core.model.MemberProfile;
import io.kinetra.core.model.View;
import io.kinetra.scenario.FaultEffect;
import io.kinetra.trace.EventType;
import io.kinetra.trace.Impairment;
import io.kinetra.trace.LedgerIds;
import io.kinetra.trace.LoadSample;
import io.kinetra.trace.NodeAddresses;
import io.kinetra.trace.ProcessEvent;
import io.kinetra.verify.report.OneWayMessages;
import io.kinetra.verify.report.Verdict;
import io.kinetra.verify.report.Violation;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 0 tells an actor on node 1. */
class OneWayCheckerTest {
  private static final ActorKey KEY = findKeyOutsideLastNode();

  private final ScriptedHistory history =
      new ScriptedHistory().actor(1, 1, KEY, 1, ActorEvent.STARTED);
  private final View firstView = history.getView();

  @Test
  void countsEachFate() {
    accept(2, 1);
    handle(2.1, 1);
    accept(3, 2);
    drop(3.1, 2, Refusal.OVERLOADED);
    history.refuse(3, 0, Refusal.OVERLOADED);
    accept(19, 3);
    assertThat(history.assertAccepted(20).oneWayMessages())
        .isEqualTo(new OneWayMessages(3, 1, new TreeMap<>(Map.of("overloaded", 1L)), 0, 1, 0));
  }

  @Test
  void countsAMessageBehindAMovingBacklogAsPending() {
    accept(2, 1);
    accept(2.1, 2);
    handle(15, 1);
    assertThat(history.assertAccepted(20).oneWayMessages().pending()).isEqualTo(1);
    history.assertRejected(26, "S10", "message_id=0-0-2");
  }

  @Test
  void countsAMessageBehindAnotherSendersBacklogAsPending() {
    accept(2, 1);
    history.atNode(3, 2, trace -> trace.recordOneWayAccepted(toNanos(3), KEY, 1));
    handle(15, 1);
    history.assertAccepted(20);
    history.assertRejected(26, "S10", "message_id=2-0-1");
  }

  @ParameterizedTest
  @CsvSource({"2.2, FAIL", "9, PASS"})
  void acceptsADropAsOverloadedBehindAStandingBacklog(double handledSeconds, Verdict expected) {
    accept(2, 1);
    accept(2.1, 2);
    handle(handledSeconds, 1);
    drop(10, 2, Refusal.OVERLOADED);
    assertThat(history.check(20).verdict()).isEqualTo(expected);
  }

  @Test
  void rejectsALossInAShortPause() {
    accept(2, 1);
    history
        .pause(1.9, 3.9, 1)
        .assertRejected(
            20,
            "S10",
            "message_id=0-0-1 to name=" + KEY.getName() + " was neither handled nor dropped");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void acceptsALossIfAnEndCrashed(int node) {
    accept(2, 1);
    assertThat(
            history
                .process(2.1, node, ProcessEvent.CRASH)
                .assertAccepted(14)
                .oneWayMessages()
                .unknown())
        .isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"6, 1", "6.5, 0", "5.5, 0"})
  void countsALeaveAsAFailureIfAViewEvictsTheNode(double leftSeconds, int expectedLostCount) {
    history.atNode(5, 4, trace -> trace.recordOneWayAccepted(toNanos(5), KEY, 1));
    history.evictLastNode(6).member(leftSeconds, 0, 4, 1, 0, MemberStatus.LEFT, MemberCause.VIEW);
    assertThat(history.process(7, 4, ProcessEvent.STOP).check(20).oneWayMessages().lost())
        .isEqualTo(expectedLostCount);
  }

  @ParameterizedTest
  @CsvSource({"true, 1002, 1, 1", "true, 2002, 1, 0", "false, 2002, 1, 1", "true, 2002, 2, 1"})
  void countsALeaveAsAFailureIfAnotherSideEvictsTheNodeLater(
      boolean isAvailable, long viewId, int installerGeneration, int expectedLostCount) {
    (isAvailable ? history.useAvailablePolicy() : history)
        .changeView(6, List.of(0, 1, 2, 3), List.of(0, 1, 2));
    history.member(6, 0, 4, 1, 0, MemberStatus.LEFT, MemberCause.VIEW);
    Member installer =
        new Member(
            3,
            ScriptedHistory.getAddress(3),
            installerGeneration,
            3,
            false,
            MemberProfile.EMPTY_HOST);
    List<Member> members =
        List.of(firstView.getMember(0), firstView.getMember(1), firstView.getMember(2), installer);
    View lateView = new View(2, viewId, 5, members);
    history.atNode(8, 3, trace -> trace.onView(toNanos(8), firstView, lateView));
    accept(5, 4, new View(1, 2_000, 5, List.of(firstView.getMember(1))), 1);
    assertThat(history.process(7, 4, ProcessEvent.STOP).check(60).oneWayMessages().lost())
        .isEqualTo(expectedLostCount);
  }

  @ParameterizedTest
  @CsvSource({
    "the sender has used it, 0, 2, false, 0",
    "only another sender has used it, 2, 2, false, 1",
    "the sender uses it only after the loss, 0, 8, false, 1",
    "the sender has used an earlier generation, 0, 2, true, 1"
  })
  void acceptsALossOnlyIfARouteCanLeadToTheFormerPrimary(
      String description, int sender, double seconds, boolean hasRejoined, int expectedLostCount) {
    history.evictLastNode(0.3).changeView(0.4, List.of(0, 1, 2, 3, 4), List.of(0, 1, 2, 3, 4));
    View currentView = history.getView();
    View source = hasRejoined ? firstView : currentView;
    View primaryView = new View(source.getNumber(), 2_000, 5, List.of(source.getMember(4)));
    accept(seconds, sender, primaryView, 9);
    history.atNode(
        seconds, 1, trace -> trace.recordOneWayHandled(toNanos(seconds), KEY, sender, 9, 1));
    accept(3, 0, currentView, 1);
    accept(4, 0, currentView, 2);
    handle(4.1, 2);
    assertThat(history.process(3.5, 4, ProcessEvent.CRASH).check(16).oneWayMessages().lost())
        .as(description)
        .isEqualTo(expectedLostCount);
  }

  @ParameterizedTest
  @CsvSource({"6, 0", "4, 1"})
  void acceptsALossAtAFormerPrimaryOnlyDuringItsTransition(
      double viewSeconds, int expectedLostCount) {
    View formerView = new View(1, 2_000, 5, List.of(firstView.getMember(4)));
    history.atNode(
        20,
        0,
        trace -> {
          trace.getRecentViews().onView(toNanos(viewSeconds), formerView, firstView);
          trace.recordOneWayAccepted(toNanos(20), KEY, 1);
        });
    accept(21, 2);
    handle(21.1, 2);
    assertThat(history.process(20.5, 4, ProcessEvent.CRASH).check(33).oneWayMessages().lost())
        .isEqualTo(expectedLostCount);
  }

  @Test
  void rejectsALossIfOnlyABystanderCrashed() {
    accept(3, 1);
    history
        .process(2, 4, ProcessEvent.CRASH)
        .evictLastNode(6)
        .assertRejected(40, "S10", "no node on its path had failed");
  }

  @ParameterizedTest
  @CsvSource({"0, 9, 0", "2, 9, 1", "0, 2.5, 1"})
  void acceptsALossOnlyWhileItsSendersRouteLeadsToTheFailedNode(
      int routedNode, double endSeconds, int expectedLostCount) {
    accept(1.5, 9);
    handle(1.6, 9);
    history.atNode(
        1.7, routedNode, trace -> trace.onRoute(toNanos(1.7), KEY, ScriptedHistory.getAddress(4)));
    history.atNode(
        endSeconds,
        routedNode,
        trace -> trace.onRoute(toNanos(endSeconds), KEY, ScriptedHistory.getAddress(1)));
    accept(3, 1);
    history.process(2, 4, ProcessEvent.CRASH).evictLastNode(6);
    assertThat(history.check(40).oneWayMessages().lost()).isEqualTo(expectedLostCount);
  }

  @Test
  void rejectsALossIfTheRouteLedToAnEarlierGenerationOfTheFailedNode() {
    accept(1.5, 9);
    handle(1.6, 9);
    history.atNode(
        1.7, 0, trace -> trace.onRoute(toNanos(1.7), KEY, ScriptedHistory.getAddress(4)));
    history.evictLastNode(2).changeView(3, List.of(0, 1, 2, 3, 4), List.of(0, 1, 2, 3, 4));
    accept(30, 0, history.getView(), 1);
    accept(31, 0, history.getView(), 2);
    handle(31.1, 2);

    assertThat(history.process(30.5, 4, ProcessEvent.CRASH).check(45).oneWayMessages().lost())
        .isEqualTo(1);
  }

  @Test
  void rejectsALossIfTheRouteLedToALaterGenerationOfTheFailedNode() {
    accept(3, 1);
    history.process(2, 4, ProcessEvent.CRASH).evictLastNode(6);
    history.process(6.5, 4, ProcessEvent.START);
    history.changeView(7, List.of(0, 1, 2, 3, 4), List.of(0, 1, 2, 3, 4)).renewLease(7, 4);

    history.assertRejectedDespite(
        60,
        "S10",
        "no node on its path had failed",
        () ->
            history.atNode(
                8, 0, trace -> trace.onRoute(toNanos(8), KEY, ScriptedHistory.getAddress(4))));
  }

  @Test
  void rejectsALossBesideAnotherNodesSlowHandler() {
    accept(2, 1);

    history.assertRejectedDespite(
        20, "S10", "neither handled nor dropped", () -> history.addSlowHandler(1, 30, 4, 0.5));
  }

  @Test
  void rejectsALossBeforeTheCrashOfItsHost() {
    accept(2, 1);
    accept(2.1, 2);
    handle(2.2, 2);
    history
        .process(4, 1, ProcessEvent.CRASH)
        .assertRejected(14, "S10", "the later message_id=0-0-2 was handled");
  }

  @ParameterizedTest
  @CsvSource({"5.9, 11, 0", "5.9, 7, 1", "6.9, 11, 1"})
  void datesAFailureFromThePauseThatEndsInIt(
      double startSeconds, double endSeconds, int expectedLostCount) {
    int backup = ShardTable.EMPTY.advanceTo(firstView).findBackup(ShardTable.getShard(KEY));
    accept(6, 1);
    accept(6.1, 2);
    handle(6.2, 2);
    history.pause(startSeconds, endSeconds, backup).process(10, backup, ProcessEvent.CRASH);
    assertThat(history.check(20).oneWayMessages().lost()).isEqualTo(expectedLostCount);
  }

  @Test
  void acceptsAnOvertakenMessageThatMayHaveWaitedBehindABadLink() {
    accept(2, 1);
    accept(2.1, 2);
    handle(2.2, 2);
    history.lose(1.5, 3, 0.9).process(4, 1, ProcessEvent.CRASH).assertAccepted(14);
  }

  @Test
  void rejectsAMessageThatIsHandledAndDropped() {
    accept(2, 1);
    handle(2.1, 1);
    drop(2.2, 1, Refusal.OVERLOADED);
    history.assertRejected(20, "S10", "ended twice");
  }

  @Test
  void rejectsReorderedMessages() {
    accept(2, 1);
    accept(2.1, 2);
    handle(2.2, 2);
    handle(2.3, 1);
    history.assertRejected(20, "S3", "was handled after the later message_id=0-0-2");
  }

  @Test
  void acceptsAnEndThatAnotherClockPutsFirst() {
    handle(2, 1);
    accept(2.01, 1);
    history.useSockets(0.02).assertAccepted(20);
  }

  @ParameterizedTest
  @CsvSource({"1.2, FAIL", "6, PASS"})
  void acceptsADropOnlyIfTheStoreHasFailed(double stallSeconds, Verdict expected) {
    stallStore(stallSeconds);
    accept(2.1, 1);
    drop(3, 1, Refusal.UNAVAILABLE);
    assertThat(history.check(20).verdict()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "'accepted=2 message_hash=5', 'handled=2 message_hash=-5', ",
    "'accepted=300 message_hash=5', 'handled=299 dropped_overloaded=1 message_hash=-5', ",
    "'accepted=2 message_hash=5', 'handled=1 message_hash=-3', S10",
    "'accepted=2 message_hash=5', 'handled=2 message_hash=-6', S10",
    "'accepted=2 message_hash=5', 'handled=1 dropped_unavailable=1 message_hash=-5', S10",
    "'handed_over=1 state_hash=5', 'inherited=1 state_hash=-5', ",
    "'handed_over=2 state_hash=5', 'inherited=1 state_hash=-3', S6",
    "'handed_over=1 state_hash=5', 'inherited=1 state_hash=-4', S6"
  })
  void balancesTheLedger(String sent, String ended, String expectedInvariant) {
    count(0, sent);
    count(1, ended);
    assertThat(history.check(20).violations().stream().map(Violation::invariant).findAny())
        .isEqualTo(Optional.ofNullable(expectedInvariant));
    history.process(3.5, 1, ProcessEvent.CRASH).assertAccepted(16);
  }

  @ParameterizedTest
  @CsvSource({"60, PASS", "10, FAIL"})
  void limitsTheLossThatOneFailedNodeExplains(int handledCount, Verdict expected) {
    IntStream.range(0, 5).forEach(node -> count(node, "accepted=100 handled=" + handledCount));
    history.process(3.5, 4, ProcessEvent.CRASH).evictLastNode(6);
    assertThat(history.check(45).verdict()).isEqualTo(expected);
  }

  @Test
  void rejectsTheDropOfTheOnlyMessageAsOverloadedAfterAShortPause() {
    history.pause(1.9, 3.4, 1);
    accept(2, 1);
    drop(3.5, 1, Refusal.OVERLOADED);
    history.assertRejected(20, "S10", "");
  }

  @Test
  void rejectsTheDropOfTheOnlyUntracedMessageAsOverloaded() {
    count(0, "accepted=1 message_hash=5");
    count(1, "dropped_overloaded=1 message_hash=-5");
    history.assertRejected(20, "S10", "");
  }

  @Test
  void rejectsADropBesideASlowBystander() {
    assertDropRejectedDespite(
        Impairment.of(Impairment.Kind.SLOW, ScriptedHistory.range(4, 5), new BitSet(), 2));
  }

  @Test
  void rejectsADropBesideABystandersBadLink() {
    assertDropRejectedDespite(
        Impairment.of(
            Impairment.Kind.LOSS, ScriptedHistory.range(4, 5), ScriptedHistory.range(3, 4), 0.1));
  }

  @Test
  void rejectsAnUntracedDropBeforeABystanderSlowsDown() {
    count(0, "accepted=1 message_hash=5");
    count(1, "dropped_unavailable=1 message_hash=-5");
    Impairment slowness =
        Impairment.of(Impairment.Kind.SLOW, ScriptedHistory.range(4, 5), new BitSet(), 2);
    history.assertRejectedDespite(
        60, "S10", "were dropped", () -> history.impair(10, 11, slowness));
  }

  /** A crash can lose messages or its own counts, but node 4 has reported that it accepted none. */
  @Test
  void rejectsASurplusOfUntracedEndsBeforeABystanderCrashes() {
    count(0, "accepted=2 message_hash=5");
    count(1, "handled=3 message_hash=-8");
    count(4, "accepted=0");
    history.assertRejectedDespite(
        60,
        "S10",
        "3 were handled or dropped",
        () -> history.process(10, 4, ProcessEvent.CRASH).evictLastNode(14));
  }

  @Test
  void rejectsADropBesideAnotherActorsSlowHandler() {
    assertDropRejectedDespite(() -> history.addSlowHandler(1.5, 3, 1, 0.5));
  }

  @Test
  void rejectsADropBesideABystandersEviction() {
    assertDropRejectedDespite(
        () -> history.process(0.5, 4, ProcessEvent.CRASH).evictLastNode(2.05));
  }

  @Test
  void rejectsADropInAPlannedMoveBesideASlowBystander() {
    history.atNode(
        2.02,
        1,
        trace ->
            trace.onActor(
                toNanos(2.02), "kind", KEY, 1, 1, ActorEvent.STOPPED, StopReason.MIGRATED));
    history.actor(2.05, 2, KEY, 2, ActorEvent.STARTED);
    assertDropRejectedDespite(this::slowBystander);
  }

  @Test
  void rejectsADropBesideAStalledStoreThatTheActorDoesNotUse() {
    history.useWorkload();
    assertDropRejectedDespite(() -> stallStore(6));
  }

  @Test
  void rejectsADropUnderAnUnreachedBandwidthLimit() {
    BitSet allNodes = ScriptedHistory.range(0, ScriptedHistory.NODE_COUNT);
    assertDropRejectedDespite(Impairment.of(Impairment.Kind.BANDWIDTH, allNodes, allNodes, 1e9));
  }

  @Test
  void rejectsADropAsOverloadedInAShortPauseUnderLightLoad() {
    history.pause(1.9, 3.4, 1);
    accept(2, 1);
    drop(3.5, 1, Refusal.OVERLOADED);
    history.assertRejectedDespite(
        20, "S10", "nor any load", () -> count(0, "accepted=300 handled=300"));
  }

  @Test
  void rejectsAnUntracedDropBesideASlowBystander() {
    dropUntraced(Refusal.UNAVAILABLE, "dropped_unavailable=1 recorded_drops=1");

    history.assertRejectedDespite(60, "S10", "were dropped", this::slowBystander);
  }

  @Test
  void rejectsAnUntracedDropAsOverloadedInAnIdleClusterBesideASlowBystander() {
    dropUntraced(Refusal.OVERLOADED, "dropped_overloaded=1 recorded_overload_drops=1");

    history.assertRejectedDespite(60, "S10", "were dropped", this::slowBystander);
  }

  @Test
  void passesAnUntracedDropBesideItsSlowHost() {
    dropUntraced(Refusal.UNAVAILABLE, "dropped_unavailable=1 recorded_drops=1");
    history.impair(
        1.5, 3, Impairment.of(Impairment.Kind.SLOW, ScriptedHistory.range(1, 2), new BitSet(), 2));

    assertThat(history.check(60).verdict()).isEqualTo(Verdict.PASS);
  }

  /** The trace has reached its limit on such events, or release 0.3.0 wrote it. */
  @Test
  void leavesAnUntracedDropWithoutAnEventUndecidedBesideAnyFault() {
    count(0, "accepted=1 message_hash=5");
    count(1, "dropped_unavailable=1 message_hash=-5");
    history.assertRejected(60, "S10", "were dropped");

    slowBystander();

    assertThat(history.assertAccepted(60).inconclusiveReasons())
        .singleElement()
        .asString()
        .contains("lacks the targets of 1 one-way messages");
  }

  /** Node 0 drops a message of second 2. */
  private void dropUntraced(Refusal reason, String counters) {
    count(0, "accepted=1 " + counters);
    DeadLetter letter = new DeadLetter("relay", KEY, new byte[0], reason, "");
    history.atNode(
        2.1,
        0,
        trace -> {
          trace.getRecentViews().onView(0, View.EMPTY, firstView);
          trace.recordOneWayDropped(
              toNanos(2.1), 0, LedgerIds.createId(0, 1, 2, false), letter, /* isCounted= */ true);
        });
  }

  private void slowBystander() {
    history.impair(
        1.5, 3, Impairment.of(Impairment.Kind.SLOW, ScriptedHistory.range(4, 5), new BitSet(), 2));
  }

  private void stallStore(double stallSeconds) {
    for (double seconds : List.of(2.0, 2 + stallSeconds)) {
      history.add(
          seconds,
          NodeAddresses.NO_NODE,
          writer ->
              writer.recordFault(toNanos(seconds), 0, seconds == 2, FaultEffect.StoreStall.TYPE));
    }
  }

  private void assertDropRejectedDespite(Impairment impairment) {
    assertDropRejectedDespite(() -> history.impair(1.5, 3, impairment));
  }

  private void assertDropRejectedDespite(Runnable irrelevantChange) {
    accept(2, 1);
    drop(2.1, 1, Refusal.UNAVAILABLE);
    history.assertRejectedDespite(60, "S10", "was dropped", irrelevantChange);
  }

  /** Returns a name whose primary and backups are not on node 4. */
  private static ActorKey findKeyOutsideLastNode() {
    ShardTable shards = ShardTable.EMPTY.advanceTo(new ScriptedHistory().getView());
    return IntStream.range(0, 100)
        .mapToObj(index -> ActorKey.of("relay", "relay-" + index))
        .filter(
            key ->
                shards.getPrimary(ShardTable.getShard(key)) != 4
                    && IntStream.range(0, 3)
                        .noneMatch(rank -> shards.findBackup(ShardTable.getShard(key), rank) == 4))
        .findFirst()
        .orElseThrow();
  }

  private void accept(double seconds, long id) {
    accept(seconds, 0, firstView, id);
  }

  private void accept(double seconds, int sender, View view, long id) {
    history.atNode(
        seconds,
        sender,
        trace -> {
          trace.getRecentViews().onView(0, View.EMPTY, view);
          trace.recordOneWayAccepted(toNanos(seconds), KEY, id);
        });
  }

  private void handle(double seconds, long id) {
    history.atNode(seconds, 1, trace -> trace.recordOneWayHandled(toNanos(seconds), KEY, 0, id, 1));
  }

  private void drop(double seconds, long id, Refusal reason) {
    DeadLetter letter = new DeadLetter("relay", KEY, new byte[0], reason, "");
    history.atNode(
        seconds,
        1,
        trace ->
            trace.recordOneWayDropped(toNanos(seconds), 0, id, letter, /* isCounted= */ false));
  }

  private void count(int node, String assignments) {
    LoadSample sample = new LoadSample(2, new TreeMap<>(), new TreeMap<>());
    for (String assignment : assignments.split(" ")) {
      String[] parts = assignment.split("=");
      sample.counters().put(parts[0], Long.parseLong(parts[1]));
    }
    history.atNode(3.2, node, trace -> trace.recordSample(EventType.LEDGER, toNanos(3.2), sample));
  }

  @Test
  void rejectsALossIfTheRouteWasSetAfterTheEviction() {
    accept(3, 1);
    history.process(2, 4, ProcessEvent.CRASH).evictLastNode(6);

    history.assertRejectedDespite(
        60,
        "S10",
        "no node on its path had failed",
        () ->
            history.atNode(
                8, 0, trace -> trace.onRoute(toNanos(8), KEY, ScriptedHistory.getAddress(4))));
  }

  @Test
  void rejectsALossIfTheRouteWasSetAfterItsSenderInstalledTheEviction() {
    accept(3, 1);
    View first = history.getView();
    history.process(2, 4, ProcessEvent.CRASH).changeView(6, List.of(0, 1, 2, 3), List.of(0, 1, 2));
    View next = history.getView();
    history.atNode(7.5, 3, trace -> trace.onView(toNanos(7.5), first, next));
    history.member(7.5, 3, 4, 1, 0, MemberStatus.DEAD, MemberCause.VIEW);

    history.assertRejectedDespite(
        60,
        "S10",
        "no node on its path had failed",
        () ->
            history.atNode(
                8, 0, trace -> trace.onRoute(toNanos(8), KEY, ScriptedHistory.getAddress(4))));
  }
}
