package io.kinetra.sim.actor;

import static io.kinetra.sim.actor.Ledger.getValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorRef;
import io.kinetra.api.Outcome;
import io.kinetra.core.model.View;
import io.kinetra.scenario.ScenarioReader;
import io.kinetra.sim.ScenarioRunner;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.sim.SimulationOptions;
import io.kinetra.sim.actor.Ledger.Append;
import io.kinetra.sim.actor.Ledger.Command;
import io.kinetra.verify.report.FaultFigures;
import io.kinetra.verify.report.Report;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A new process joins without shards, and takes them in three views. */
class SlowStartTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  private final Ledger ledger = new Ledger();

  private static View getView(SimulatedCluster cluster) {
    return cluster.getProcess(0).getClusterState().view();
  }

  private static int runUntilMember(SimulatedCluster cluster, int node) {
    cluster.runUntil(
        "an admission", TIMEOUT, () -> cluster.getProcess(node).getClusterState().isMember());
    return cluster.getProcess(node).getClusterState().selfSlot();
  }

  @Test
  void takesShardsInThreeViewsWhileEveryNameAnswers() {
    try (SimulatedCluster cluster = ledger.createBuilder(1, 4).start()) {
      List<ActorRef<Command, Long>> refs = ledger.createOn(cluster, 1, "match-", 40);
      cluster.crash(3).runUntilConverged(TIMEOUT).restart(3);
      int slot = runUntilMember(cluster, 3);
      int admissionViewNumber = getView(cluster).getNumber();
      assertThat(getView(cluster).getShardStep(slot)).isZero();

      for (int round = 0; round < 200; round++) {
        List<Outcome<Long>> outcomes = new ArrayList<>();
        cluster.execute(
            round % 3,
            system -> refs.forEach(ref -> system.ask(ref, new Append(1), outcomes::add)));
        cluster.runFor(Duration.ofMillis(50));
        long expectedCount = round + 1;
        assertThat(outcomes).hasSameSizeAs(refs).allMatch(next -> getValue(next) == expectedCount);
      }

      assertThat(getView(cluster).isStarting(slot)).isFalse();
      assertThat(getView(cluster).getNumber()).isEqualTo(admissionViewNumber + 3);
    }
  }

  @Test
  void getsNoShardsIfItFallsBehindWhileTheLeaderCollectsRequests() {
    try (SimulatedCluster cluster = ledger.createBuilder(1, 4).start()) {
      int slot = runUntilMember(cluster.crash(3).runUntilConverged(TIMEOUT).restart(3), 3);
      List<ActorRef<Command, Long>> refs =
          ledger.createOn(cluster.runFor(Duration.ofMillis(500)), 3, "match-", 40);

      // It asks for the first step after 1.5 s, and the leader waits for a second more.
      cluster.runFor(Duration.ofMillis(1_100)).setCpuFactor(3, 300);
      cluster.execute(
          0,
          system ->
              system.scheduleAtFixedRate(
                  Duration.ofMillis(2),
                  (skippedCount, latenessNanos) ->
                      refs.forEach(ref -> system.ask(ref, new Append(1), outcome -> {}))));

      assertThat(getView(cluster.runFor(Duration.ofSeconds(2))).getShardStep(slot)).isZero();
      cluster.setCpuFactor(3, 1);
      cluster.runUntil("all shards", TIMEOUT, () -> !getView(cluster).isStarting(slot));
    }
  }

  /** The machine is slow from its return on, or only once it holds its shards again. */
  @ParameterizedTest
  @ValueSource(strings = {"13s", "23s"})
  void keepsOtherNamesAnsweringWhileAReturnedMachineIsOverloaded(String slowTime) {
    String scenario =
        """
        duration: 33s
        cluster: {nodes: 16, machines: 4}
        config: {placement.enabled: false}
        workload: {actors: 40000, rate: 1200, zipf: 0, traced_share: 0.2}
        faults:
          - {at: 1s, type: crash, nodes: {machines: [3]}, restart_after: 12s}
          - {at: %s, type: slow, nodes: {machines: [3]}, factor: 100}
        """
            .formatted(slowTime);

    Report report =
        ScenarioRunner.run(ScenarioReader.readText(scenario), SimulationOptions.DEFAULT);
    assertThat(report.violations()).isEmpty();
    assertThat(report.refusals()).containsKey("overloaded");
    FaultFigures.Return figures = report.faults().returns().get(0);
    assertThat(figures.failedCount() + figures.overloadedCount())
        .isLessThan(figures.requestCount() / 1_000);
  }

  @Test
  void doesNotWaitForAJoinerToFlushWhatWasSentToItsPredecessor() {
    try (SimulatedCluster cluster = ledger.createBuilder(1, 4).start()) {
      List<ActorRef<Command, Long>> refs =
          IntStream.range(0, 40)
              .mapToObj(index -> ledger.onDemandKind.getRef("match-" + index))
              .toList();
      refs.forEach(ref -> cluster.ask(0, ref, new Append(1)));
      runUntilMember(cluster.crash(3).runUntilConverged(TIMEOUT).restart(3), 3);

      List<Outcome<Long>> outcomes = new ArrayList<>();
      cluster.pause(3);
      cluster.execute(
          0, system -> refs.forEach(ref -> system.ask(ref, new Append(1), outcomes::add)));
      cluster.runFor(Duration.ofMillis(50));

      assertThat(outcomes).hasSameSizeAs(refs).hasOnlyElementsOfType(Outcome.Ok.class);
    }
  }

  /** There are too few actors for the load rule. */
  @Test
  void movesBusyActorsBackWithTheirShards() {
    try (SimulatedCluster cluster = ledger.createBuilder(1, 4).start()) {
      Supplier<List<String>> listHosts =
          () ->
              IntStream.range(0, 40)
                  .mapToObj(index -> ledger.onDemandKind.getRef("match-" + index))
                  .map(ref -> ((Outcome.Ok<Long>) cluster.ask(0, ref, new Append(1))).host())
                  .toList();
      List<String> originalHosts = listHosts.get();
      cluster.crash(3).runUntilConverged(TIMEOUT).restart(3);
      assertThat(listHosts.get()).isNotEqualTo(originalHosts);

      for (int round = 0; round < 100; round++) {
        cluster.runFor(Duration.ofMillis(100));
        listHosts.get();
      }

      assertThat(listHosts.get()).isEqualTo(originalHosts);
    }
  }

  @Test
  void redirectsFewCallsWhileActorsFollowTheirShards() {
    try (SimulatedCluster cluster = ledger.createBuilder(1, 120).start()) {
      List<ActorRef<Command, Long>> refs =
          IntStream.range(0, 2_000)
              .mapToObj(index -> ledger.onDemandKind.getRef("match-" + index))
              .toList();
      cluster.partition(IntStream.range(0, 80).toArray(), IntStream.range(80, 120).toArray());
      cluster.runFor(Duration.ofSeconds(8));
      refs.forEach(ref -> cluster.ask(79, ref, new Append(1)));
      IntStream.range(0, 15).forEach(caller -> cluster.lookup(caller, refs.get(0)));
      cluster.heal().runUntil("a rejoin", TIMEOUT, () -> getView(cluster).getMemberCount() == 120);

      // No caller asks a name twice, so no route is cached.
      List<Outcome<Long>> outcomes = new ArrayList<>();
      for (int round = 0; round < 300; round++) {
        List<ActorRef<Command, Long>> targets =
            refs.subList(round % 20 * 100, round % 20 * 100 + 100);
        cluster
            .execute(
                round / 20,
                system -> targets.forEach(ref -> system.ask(ref, new Append(1), outcomes::add)))
            .runFor(Duration.ofMillis(50));
      }

      assertThat(outcomes).hasSize(30_000).hasOnlyElementsOfType(Outcome.Ok.class);
      assertThat(outcomes.subList(28_000, 30_000))
          .filteredOn(next -> cluster.findNode(((Outcome.Ok<Long>) next).host()) >= 80)
          .hasSizeGreaterThan(600);
      assertThat(
              IntStream.range(0, 15)
                  .mapToLong(
                      caller ->
                          cluster
                              .getProcess(caller)
                              .getDataLoop()
                              .getStatus()
                              .routing()
                              .bounceCount()))
          .allMatch(count -> count < 100);
    }
  }

  @Test
  void startsANewAddressSlowlyOnlyAfterTheClusterHasFormed() {
    try (SimulatedCluster cluster = ledger.createBuilder(1, 4).setSpareNodeCount(2).start()) {
      int earlySlot = runUntilMember(cluster.restart(4), 4);
      assertThat(getView(cluster).isStarting(earlySlot)).isFalse();

      int lateSlot = runUntilMember(cluster.runFor(Duration.ofSeconds(6)).restart(5), 5);
      assertThat(getView(cluster).isStarting(lateSlot)).isTrue();
    }
  }

  @Test
  void returnsItsShardsAtOnceToAProcessThatRejoins() {
    try (SimulatedCluster cluster = ledger.createBuilder(1, 4).start()) {
      int slot = cluster.getProcess(3).getClusterState().selfSlot();
      cluster.pause(3).runUntil("an eviction", TIMEOUT, () -> !getView(cluster).isOccupied(slot));
      cluster.resume(3).runUntil("a rejoin", TIMEOUT, () -> getView(cluster).isOccupied(slot));

      assertThat(getView(cluster).isStarting(slot)).isFalse();
    }
  }

  @Test
  void endsASlowStartThatWouldLeaveAllShardsToHalfOfTheMembers() {
    try (SimulatedCluster cluster = ledger.createBuilder(1, 3).start()) {
      int slot = runUntilMember(cluster.crash(2).restart(2), 2);
      assertThat(getView(cluster).isStarting(slot)).isTrue();

      cluster.leave(1).runFor(Duration.ofSeconds(1));

      assertThat(getView(cluster).isStarting(slot)).isFalse();
    }
  }
}
