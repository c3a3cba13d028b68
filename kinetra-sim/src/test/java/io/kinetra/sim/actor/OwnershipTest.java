package io.kinetra.sim.actor;

import static io.kinetra.sim.actor.Ledger.getValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorRef;
import io.kinetra.api.Outcome;
import io.kinetra.api.Owner;
import io.kinetra.api.Placement;
import io.kinetra.api.Refusal;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.sim.actor.Ledger.Append;
import io.kinetra.sim.actor.Ledger.Command;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One owner per name through failures. The cluster's checkers verify S1 in every test as well. */
class OwnershipTest {
  private static final Duration CONVERGENCE_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration FENCE_WAIT = Duration.ofSeconds(5);

  private final Ledger ledger = new Ledger();

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void stopsAFrozenOwnerBeforeItsSuccessorStartsAndNamesTheWinner(long seed) {
    try (SimulatedCluster cluster = ledger.createBuilder(seed, 5).start()) {
      List<ActorRef<Command, Long>> refs = ledger.createOn(cluster, 4, "match-", 20);

      cluster.pause(4).runFor(Duration.ofSeconds(12));
      List<Owner> winners =
          refs.stream().map(ref -> getValue(cluster.create(0, ref, Placement.LOCAL))).toList();
      cluster.resume(4).runUntilConverged(CONVERGENCE_TIMEOUT).runFor(Duration.ofSeconds(1));

      for (int i = 0; i < refs.size(); i++) {
        Ledger.LedgerActor loser = ledger.findActors(refs.get(i)).get(0);
        assertThat(loser.callbacks).containsExactly("start CREATED", "suspend", "stop LOST");
        assertThat(loser.winner).isEqualTo(winners.get(i));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void resumesAnEvictedActorOnlyIfNobodyOwnedItsNameInBetween(long seed) {
    try (SimulatedCluster cluster = ledger.createBuilder(seed, 5).start()) {
      List<ActorRef<Command, Long>> untouched = ledger.createOn(cluster, 4, "untouched-", 20);
      List<ActorRef<Command, Long>> borrowed = ledger.createOn(cluster, 4, "borrowed-", 20);
      untouched.forEach(ref -> getValue(cluster.ask(0, ref, new Append(1))));

      cluster.isolate(3, 4);
      cluster.runFor(Duration.ofSeconds(15));
      for (ActorRef<Command, Long> ref : borrowed) {
        getValue(cluster.create(1, ref, Placement.PRIMARY));
        getValue(cluster.ask(1, ref, ledger.createScript(ActorContext::stop)));
      }
      cluster.heal().runUntilConverged(CONVERGENCE_TIMEOUT).runFor(Duration.ofSeconds(1));

      for (ActorRef<Command, Long> ref : untouched) {
        assertThat(getValue(cluster.ask(0, ref, new Append(2)))).isEqualTo(2);
        // The balancer may move an actor once it has resumed.
        assertThat(
                ledger.findActors(ref).stream()
                    .flatMap(actor -> actor.callbacks.stream())
                    .collect(Collectors.joining(", ")))
            .matches("start CREATED, suspend, resume(, stop MIGRATED, start MIGRATED)?");
      }
      for (ActorRef<Command, Long> ref : borrowed) {
        assertThat(ledger.findActors(ref).get(0).callbacks).endsWith("suspend", "stop LOST");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void deniesAReclaimWhoseProofCrashedWithItsPrimary(long seed) {
    try (SimulatedCluster cluster = ledger.createBuilder(seed, 5).start()) {
      List<ActorRef<Command, Long>> refs = ledger.createOn(cluster, 4, "match-", 40);

      cluster.pause(4).runFor(Duration.ofSeconds(12));
      refs.forEach(ref -> getValue(cluster.create(3, ref, Placement.LOCAL)));
      cluster.crash(3).runFor(Duration.ofSeconds(12));
      cluster.resume(4).runUntilConverged(CONVERGENCE_TIMEOUT).runFor(FENCE_WAIT);

      assertThat(refs)
          .allSatisfy(
              ref ->
                  assertThat(ledger.findActors(ref).get(0).callbacks)
                      .endsWith("suspend", "stop LOST"));
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void deniesAReclaimAfterTheWindow(long seed) {
    try (SimulatedCluster cluster =
        ledger.createBuilder(seed, 3).setConfig("registry.reclaim_window", "10s").start()) {
      ActorRef<Command, Long> ref = ledger.createOn(cluster, 2, "match-", 1).get(0);

      cluster.pause(2).runFor(Duration.ofSeconds(30));
      cluster.resume(2).runUntilConverged(CONVERGENCE_TIMEOUT).runFor(FENCE_WAIT);

      assertThat(ledger.getLatestActor(ref).callbacks).endsWith("suspend", "stop LOST");
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void refusesCallersAndHoldsTimersOnASideWithoutAQuorum(long seed) {
    try (SimulatedCluster cluster = ledger.createBuilder(seed, 3).start()) {
      ActorRef<Command, Long> ref = ledger.createOn(cluster, 0, "match-", 1).get(0);
      List<String> timerRuns = new ArrayList<>();
      cluster.ask(
          0,
          ref,
          ledger.createScript(
              context -> context.schedule(8_000_000_000L, () -> timerRuns.add("ran"))));

      cluster.partition(new int[] {0}, new int[] {1}, new int[] {2});
      cluster.runFor(Duration.ofSeconds(10));
      assertThat(cluster.ask(0, ref, new Append(1)))
          .isEqualTo(new Outcome.Refused<>(Refusal.UNAVAILABLE));
      assertThat(timerRuns).isEmpty();

      cluster.heal().runUntilConverged(CONVERGENCE_TIMEOUT).runFor(FENCE_WAIT);
      assertThat(timerRuns).hasSize(1);
      assertThat(getValue(cluster.ask(1, ref, new Append(1)))).isEqualTo(1);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void neverReportsALiveNameAsFreeWhileAJoinerAwaitsItsEntries(long seed) {
    try (SimulatedCluster cluster = ledger.createBuilder(seed, 4).setSpareNodeCount(1).start()) {
      List<ActorRef<Command, Long>> refs = ledger.createOn(cluster, 3, "match-", 50);
      List<Outcome<Owner>> outcomes = new ArrayList<>();

      cluster.pause(3).restart(4);
      for (int step = 0; step < 40; step++) {
        if (step == 19) {
          cluster.resume(3);
        }
        cluster.execute(
            0, system -> refs.forEach(ref -> system.create(ref, Placement.PRIMARY, outcomes::add)));
        cluster.runFor(Duration.ofMillis(100));
      }
      cluster.runUntilConverged(CONVERGENCE_TIMEOUT).runFor(Duration.ofSeconds(2));

      assertThat(outcomes).hasSize(2_000).noneMatch(Outcome.Ok.class::isInstance);
      for (ActorRef<Command, Long> ref : refs) {
        assertThat(ledger.findActors(ref))
            .filteredOn(actor -> !actor.callbacks.contains("start MIGRATED"))
            .hasSize(1);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void keepsLiveNamesReachableWhileTheirPrimaryIsDead(long seed) {
    try (SimulatedCluster cluster =
        ledger.createBuilder(seed, 5).setConfig("placement.enabled", "false").start()) {
      List<ActorRef<Command, Long>> refs = ledger.createOn(cluster, 0, "match-", 200);
      cluster.runFor(Duration.ofMillis(100)).crash(4);

      // Each name is new to the caller, and the lookups span detection, eviction and the fence.
      for (ActorRef<Command, Long> ref : refs) {
        assertThat(cluster.findNode(getValue(cluster.lookup(1, ref)).host())).isZero();
        cluster.runFor(Duration.ofMillis(50));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void keepsLiveNamesReachableWhileTheirPrimaryIsDeadAndPlacementMovesThem(long seed) {
    try (SimulatedCluster cluster = ledger.createBuilder(seed, 5).start()) {
      List<ActorRef<Command, Long>> refs = ledger.createOn(cluster, 0, "match-", 200);
      cluster.runFor(Duration.ofMillis(100)).crash(4);

      for (ActorRef<Command, Long> ref : refs) {
        assertThat(cluster.findNode(getValue(cluster.lookup(1, ref)).host())).isBetween(0, 3);
        cluster.runFor(Duration.ofMillis(50));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void forgetsACachedRouteWithItsHostsGeneration(long seed) {
    try (SimulatedCluster cluster = ledger.createBuilder(seed, 4).start()) {
      List<ActorRef<Command, Long>> refs = ledger.createOn(cluster, 3, "match-", 20);
      refs.forEach(ref -> getValue(cluster.ask(0, ref, new Append(1))));

      cluster
          .crash(3)
          .restart(3)
          .runFor(Duration.ofSeconds(1))
          .runUntilConverged(CONVERGENCE_TIMEOUT);
      cluster.runFor(FENCE_WAIT);

      assertThat(refs)
          .allSatisfy(
              ref ->
                  assertThat(cluster.lookup(0, ref))
                      .isEqualTo(new Outcome.Refused<>(Refusal.NOT_FOUND)));
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void discardsALookupReplyThatArrivesAfterItsHostsDeath(long seed) {
    try (SimulatedCluster cluster =
        ledger.createBuilder(seed, 4).setConfig("actor.request_timeout", "20s").start()) {
      ActorRef<Command, Long> ref = ledger.createOn(cluster, 3, "match-", 1).get(0);
      getValue(cluster.lookup(0, ref));
      List<Outcome<Owner>> outcomes = new ArrayList<>();

      cluster.pause(3).execute(0, system -> system.lookup(ref, outcomes::add));
      cluster.runFor(Duration.ofSeconds(6)).resume(3).runFor(Duration.ofSeconds(15));

      assertThat(outcomes).singleElement().isInstanceOf(Outcome.Refused.class);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void movesOnlyTheJoinersShareOfTheDirectoryAndNoActor(long seed) {
    try (SimulatedCluster cluster =
        ledger
            .createBuilder(seed, 4)
            .setConfig("placement.enabled", "false")
            .setSpareNodeCount(1)
            .start()) {
      cluster.execute(
          0,
          system ->
              IntStream.range(0, 5_000)
                  .forEach(
                      i -> system.tell(ledger.onDemandKind.getRef("session-" + i), new Append(i))));
      cluster.runFor(Duration.ofSeconds(1)).restart(4).runFor(Duration.ofSeconds(1));
      cluster.runUntilConverged(CONVERGENCE_TIMEOUT);

      assertThat(cluster.getProcess(4).getDataLoop().getStatus().actorCount()).isZero();
      assertThat(cluster.getProcess(4).getDataLoop().getStatus().directoryEntryCount())
          .isBetween(900, 1_100);
      assertThat(
              cluster.getProcesses().stream()
                  .mapToInt(p -> p.getDataLoop().getStatus().directoryEntryCount())
                  .sum())
          .isEqualTo(5_000);
    }
  }
}
