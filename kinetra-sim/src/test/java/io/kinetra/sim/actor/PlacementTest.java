package io.kinetra.sim.actor;

import static io.kinetra.sim.actor.Ledger.getValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorRef;
import io.kinetra.api.StopReason;
import io.kinetra.scenario.FaultEffect;
import io.kinetra.scenario.Selection;
import io.kinetra.sim.ClusterBuilder;
import io.kinetra.sim.EventLog;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.sim.actor.Ledger.Append;
import io.kinetra.sim.actor.Ledger.Command;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Moves without a drain, through the public API. */
class PlacementTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final Ledger ledger = new Ledger();

  private static int findHost(SimulatedCluster cluster, ActorRef<?, ?> ref) {
    return cluster.findNode(getValue(cluster.lookup(0, ref)).host());
  }

  private static List<Integer> getActorCounts(SimulatedCluster cluster) {
    return cluster.getProcesses().stream()
        .map(process -> process.getDataLoop().getStatus().actorCount())
        .toList();
  }

  private static long countMoves(SimulatedCluster cluster) {
    return cluster.getEvents().getActorChanges().stream()
        .map(EventLog.ActorChange::stopReason)
        .filter(StopReason.MIGRATED::equals)
        .count();
  }

  private List<ActorRef<Command, Long>> startSessions(
      SimulatedCluster cluster, String prefix, int count) {
    List<ActorRef<Command, Long>> refs =
        IntStream.range(0, count).mapToObj(i -> ledger.onDemandKind.getRef(prefix + i)).toList();
    cluster.execute(0, system -> refs.forEach(ref -> system.tell(ref, new Append(1))));
    cluster.runFor(Duration.ofSeconds(1));
    return refs;
  }

  private void placeNear(
      SimulatedCluster cluster, ActorRef<Command, Long> ref, ActorRef<?, ?> anchor) {
    ledger.startScripts.put(ref.getName(), context -> context.placeNear(anchor));
    getValue(cluster.ask(0, ref, ledger.createScript(context -> context.placeNear(anchor))));
  }

  private void startTalking(
      SimulatedCluster cluster, ActorRef<Command, Long> ref, List<ActorRef<Command, Long>> peers) {
    Consumer<ActorContext<Command, Long>> script =
        context ->
            context.scheduleAtFixedRate(
                200_000_000,
                (skippedCount, latenessNanos) ->
                    peers.forEach(peer -> context.tell(peer, new Append(0))));
    ledger.startScripts.put(ref.getName(), script);
    getValue(
        cluster.ask(
            0,
            ref,
            ledger.createScript(context -> context.runAsStart(() -> script.accept(context)))));
  }

  @Test
  void fillsNewNodesWithTheActorsOfTheirShards() {
    try (SimulatedCluster cluster = ledger.createBuilder(1, 3).setSpareNodeCount(3).start()) {
      List<ActorRef<Command, Long>> refs = startSessions(cluster, "session-", 3_000);

      cluster.restart(3, 4, 5).runFor(Duration.ofSeconds(30));

      assertThat(getActorCounts(cluster))
          .allSatisfy(count -> assertThat(count).isBetween(400, 600));
      long moveCount = countMoves(cluster);
      assertThat(moveCount).isLessThan(1_800);
      cluster.execute(0, system -> refs.forEach(ref -> system.tell(ref, new Append(2))));
      cluster.runFor(Duration.ofSeconds(30));
      assertThat(countMoves(cluster)).isEqualTo(moveCount);
      assertThat(cluster.getProcess(0).getDataLoop().getStatus().routing().bounceCount())
          .isLessThan(500);
      for (int i = 0; i < refs.size(); i += 30) {
        assertThat(ledger.getLatestActor(refs.get(i)).values).containsExactly(1L, 2L);
      }
    }
  }

  /** Node 0 answers too late for a move, and is the primary of some member of most groups. */
  @Test
  void splitsNoGroupThatASlowPrimaryDelays() {
    try (SimulatedCluster cluster = ledger.createBuilder(1, 4).setSpareNodeCount(1).start()) {
      List<List<ActorRef<Command, Long>>> groups = new ArrayList<>();
      for (int index = 0; index < 120; index++) {
        List<ActorRef<Command, Long>> group =
            ledger.createOn(cluster, index % 4, "match" + index + "-", 4);
        group.subList(1, 4).forEach(member -> placeNear(cluster, member, group.get(0)));
        groups.add(group);
      }
      assertThat(countMoves(cluster.runFor(Duration.ofSeconds(2)))).isZero();
      cluster.inject(new FaultEffect.Delay(200_000_000, 0, Selection.ofNodes(0), Selection.ALL));

      cluster.restart(4).runFor(Duration.ofSeconds(30));

      assertThat(getActorCounts(cluster).get(4)).isPositive();
      for (List<ActorRef<Command, Long>> group : groups) {
        assertThat(group.stream().map(ref -> ledger.findActors(ref).size()).distinct())
            .as("the numbers of activations in group=%s", group)
            .hasSize(1);
      }
    }
  }

  @Test
  void evensOutARollingRestart() {
    try (SimulatedCluster cluster = ledger.createBuilder(1, 5).start()) {
      startSessions(cluster, "session-", 2_000);

      for (int node = 0; node < 5; node++) {
        int leaving = node;
        cluster.leave(node).runUntil("the drain", TIMEOUT, () -> !cluster.isRunning(leaving));
        cluster.restart(node).runFor(Duration.ofMillis(10)).runUntilConverged(TIMEOUT);
      }
      cluster.runFor(Duration.ofSeconds(40));

      assertThat(getActorCounts(cluster))
          .allSatisfy(count -> assertThat(count).isBetween(320, 480));
    }
  }

  @Test
  void leavesIdleActorsWhereTheyAreBesideAHotOne() {
    try (SimulatedCluster cluster = ledger.createBuilder(1, 4).start()) {
      ActorRef<Command, Long> hot = startSessions(cluster, "session-", 800).get(0);
      Command script = ledger.createScript(context -> {});

      cluster.execute(
          0,
          system ->
              system.scheduleAtFixedRate(
                  1_000_000, (skippedCount, latenessNanos) -> system.tell(hot, script)));
      cluster.runFor(Duration.ofSeconds(60));

      // At most the differences between the nodes' numbers of actors are evened out.
      assertThat(countMoves(cluster)).isLessThan(30);
    }
  }

  @Test
  void neverStopsAnActorWithoutState() {
    try (SimulatedCluster cluster = ledger.createBuilder(1, 2).setSpareNodeCount(1).start()) {
      startSessions(cluster, "immovable-", 1_000);

      cluster.restart(2).runFor(Duration.ofSeconds(30));

      assertThat(cluster.getEvents().getActorChanges()).hasSize(1_000);
    }
  }

  @Test
  void movesNoStateToAnotherApplicationVersion() {
    ClusterBuilder builder =
        ledger
            .createBuilder(1, 2)
            .setSpareNodeCount(1)
            .addNodeApplication(
                node -> application -> application.setVersion(node < 2 ? "1" : "2"));
    try (SimulatedCluster cluster = builder.start()) {
      startSessions(cluster, "session-", 1_000);

      cluster.restart(2).runFor(Duration.ofSeconds(30));

      assertThat(countMoves(cluster)).isZero();
    }
  }

  @Test
  void keepsAnActorWithItsAnchorThroughADrain() {
    try (SimulatedCluster cluster = ledger.createBuilder(1, 6).start()) {
      ActorRef<Command, Long> match = ledger.createOn(cluster, 1, "match-", 1).get(0);
      List<ActorRef<Command, Long>> sessions = startSessions(cluster, "session-", 8);

      sessions.forEach(session -> placeNear(cluster, session, match));
      cluster.runFor(Duration.ofSeconds(2));
      assertThat(sessions).allSatisfy(ref -> assertThat(findHost(cluster, ref)).isEqualTo(1));

      long moveCount = countMoves(cluster);
      cluster.leave(1).runFor(Duration.ofSeconds(10));
      int host = findHost(cluster, match);
      assertThat(sessions).allSatisfy(ref -> assertThat(findHost(cluster, ref)).isEqualTo(host));
      assertThat(countMoves(cluster)).isEqualTo(moveCount + 9);
    }
  }

  @Test
  void followsAnAnchorThatStartsMuchLater() {
    try (SimulatedCluster cluster = ledger.createBuilder(1, 3).start()) {
      ActorRef<Command, Long> session = ledger.createOn(cluster, 2, "session-", 1).get(0);
      placeNear(cluster, session, ledger.explicitKind.getRef("match-0"));

      ledger.createOn(cluster.runFor(Duration.ofSeconds(20)), 1, "match-", 1);

      assertThat(findHost(cluster.runFor(Duration.ofSeconds(2)), session)).isEqualTo(1);
    }
  }

  @Test
  void letsAMatchFinishWithItsSessionsWhileADrainMovesTheRest() {
    try (SimulatedCluster cluster = ledger.createBuilder(1, 3).start()) {
      List<ActorRef<Command, Long>> refs = ledger.createOn(cluster, 1, "actor-", 4);
      ActorRef<Command, Long> match = refs.get(0);
      ActorRef<Command, Long> endless = refs.get(1);
      ActorRef<Command, Long> session = refs.get(2);
      placeNear(cluster, session, match);
      for (ActorRef<Command, Long> ref : List.of(match, endless)) {
        getValue(
            cluster.ask(
                0,
                ref,
                ledger.createScript(
                    context -> context.setDrainGracePeriod(Duration.ofMinutes(1)))));
      }

      cluster.leave(1).runFor(Duration.ofSeconds(40));
      assertThat(refs.stream().map(ref -> findHost(cluster, ref) == 1))
          .containsExactly(true, true, true, false);

      getValue(cluster.ask(0, match, ledger.createScript(ActorContext::stop)));
      assertThat(findHost(cluster.runFor(Duration.ofSeconds(1)), session)).isNotEqualTo(1);
      assertThat(findHost(cluster, endless)).isEqualTo(1);

      cluster.runUntil("the drain", Duration.ofSeconds(21), () -> !cluster.isRunning(1));
      assertThat(ledger.getLatestActor(endless).callbacks).containsExactly("start MIGRATED");
    }
  }

  @Test
  void bringsACycleOfAnchorsToRest() {
    try (SimulatedCluster cluster = ledger.createBuilder(1, 6).start()) {
      List<ActorRef<Command, Long>> refs =
          IntStream.range(0, 3)
              .mapToObj(i -> ledger.createOn(cluster, i, "ring" + i, 1).get(0))
              .toList();

      IntStream.range(0, 3).forEach(i -> placeNear(cluster, refs.get(i), refs.get((i + 1) % 3)));
      cluster.runFor(Duration.ofSeconds(40));

      assertThat(refs.stream().map(ref -> findHost(cluster, ref)).distinct()).hasSize(1);
      assertThat(countMoves(cluster)).isLessThanOrEqualTo(6);
    }
  }

  @Test
  void usesTheAnchorsMachineIfItsNodeLacksTheKind() {
    ClusterBuilder builder =
        SimulatedCluster.builder(1, 4)
            .setMachineCount(2)
            .addNodeApplication(
                node ->
                    application ->
                        application.addKind(node == 3 ? ledger.explicitKind : ledger.onDemandKind));
    try (SimulatedCluster cluster = builder.start()) {
      ActorRef<Command, Long> match = ledger.createOn(cluster, 3, "match-", 1).get(0);
      List<ActorRef<Command, Long>> sessions = startSessions(cluster, "session-", 8);

      sessions.forEach(session -> placeNear(cluster, session, match));
      cluster.runFor(Duration.ofSeconds(3));

      assertThat(sessions).allSatisfy(ref -> assertThat(findHost(cluster, ref)).isEqualTo(2));
    }
  }

  @Test
  void movesListenersToTheActorThatBroadcastsToThem() {
    try (SimulatedCluster cluster = ledger.createBuilder(1, 6).start()) {
      ActorRef<Command, Long> match = ledger.createOn(cluster, 1, "match-", 1).get(0);
      List<ActorRef<Command, Long>> sessions = startSessions(cluster, "session-", 8);

      startTalking(cluster, match, sessions);
      cluster.runFor(Duration.ofSeconds(15));

      assertThat(sessions).allSatisfy(ref -> assertThat(findHost(cluster, ref)).isEqualTo(1));
      assertThat(countMoves(cluster)).isLessThanOrEqualTo(8);
    }
  }

  @Test
  void gathersAGroupInWhichAllTalkToAll() {
    try (SimulatedCluster cluster = ledger.createBuilder(1, 6).start()) {
      List<ActorRef<Command, Long>> refs =
          IntStream.range(0, 4)
              .mapToObj(i -> ledger.createOn(cluster, i, "party" + i, 1).get(0))
              .toList();

      refs.forEach(
          ref ->
              startTalking(cluster, ref, refs.stream().filter(peer -> !peer.equals(ref)).toList()));
      cluster.runFor(Duration.ofSeconds(60));

      assertThat(refs.stream().map(ref -> findHost(cluster, ref)).distinct()).hasSize(1);
      assertThat(countMoves(cluster)).isLessThanOrEqualTo(8);
    }
  }
}
