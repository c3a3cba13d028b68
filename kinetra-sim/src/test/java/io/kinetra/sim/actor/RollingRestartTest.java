package io.kinetra.sim.actor;

import static io.kinetra.sim.actor.Ledger.getValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorRef;
import io.kinetra.api.Outcome;
import io.kinetra.api.Owner;
import io.kinetra.api.Placement;
import io.kinetra.api.Refusal;
import io.kinetra.core.model.ClusterState;
import io.kinetra.scenario.ScenarioReader;
import io.kinetra.sim.ScenarioRunner;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.sim.SimulationOptions;
import io.kinetra.sim.actor.Ledger.Append;
import io.kinetra.sim.actor.Ledger.Command;
import io.kinetra.verify.report.Report;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A graceful restart loses no request and delays none by more than 250 ms of virtual time. */
class RollingRestartTest {
  private static final double MAX_STALL_MILLIS = 250;

  private final Ledger ledger = new Ledger();

  private static void assertNoLossOrStall(String scenario) {
    Report report =
        ScenarioRunner.run(ScenarioReader.readText(scenario), SimulationOptions.DEFAULT);

    assertThat(report.violations()).isEmpty();
    assertThat(report.membership().evictionCount()).isZero();
    assertThat(report.latency().max()).isLessThanOrEqualTo(MAX_STALL_MILLIS);
    assertThat(report.requests().unknown()).isZero();
    assertThat(report.requests().refused())
        .isPositive()
        .isEqualTo(report.requests().refusedByRestartingCaller());
  }

  @Test
  void restartsThirtyNodesOfOneMachineTogether() {
    assertNoLossOrStall(
        """
        duration: 9s
        cluster: {nodes: 240, machines: 8}
        workload: {actors: 480000, lifetime: 33m, rate: 50, lookup_rate: 1, zipf: 0.8}
        faults:
          - {at: 1s, type: leave, nodes: {machines: [0]}, restart_after: 2s}
          - {at: 5s, type: leave, nodes: {machines: [1]}, restart_after: 2s}
        """);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void restartsEachNodeInTurnWhileActorsSendAndNamesChange(long seed) {
    assertNoLossOrStall(
        """
        seed: %d
        duration: 9s
        cluster: {nodes: 4}
        workload: {actors: 10000, lifetime: 20s, rate: 2000, zipf: 0.8, fan_out: 1, local_share: 0.3}
        faults:
          - {at: 1s, type: leave, nodes: [0], restart_after: 1s}
          - {at: 3s, type: leave, nodes: [1], restart_after: 1s}
          - {at: 5s, type: leave, nodes: [2], restart_after: 1s}
          - {at: 7s, type: leave, nodes: [3], restart_after: 1s}
        """
            .replace("%d", Long.toString(seed)));
  }

  @Test
  void answersForLiveActorsWhileTheirNewPrimaryStallsAfterJoining() {
    try (SimulatedCluster cluster = ledger.createBuilder(1, 4).start()) {
      List<ActorRef<Command, Long>> refs = ledger.createOn(cluster, 3, "match-", 100);
      cluster.leave(3).runFor(Duration.ofSeconds(2));
      cluster.restart(3).runFor(Duration.ofMillis(700));
      ClusterState state = cluster.getProcess(0).getClusterState();
      assertThat(state.view().getMemberCount()).isEqualTo(4);
      assertThat(state.settledViewNumber()).isEqualTo(state.view().getNumber());

      List<Outcome<Long>> outcomes = new ArrayList<>();
      cluster.pause(3);
      cluster.execute(
          0, system -> refs.forEach(ref -> system.ask(ref, new Append(1), outcomes::add)));
      cluster.runFor(Duration.ofMillis(50));

      assertThat(outcomes).hasSameSizeAs(refs).allMatch(outcome -> getValue(outcome) == 1);
    }
  }

  /** The paused member hosts the taken names, so no entry for them reaches the joiner. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void grantsOnlyFreeNamesInMovedShardsBeforeTheViewSettles(long seed) {
    try (SimulatedCluster cluster = ledger.createBuilder(seed, 6).start()) {
      cluster.leave(4).runFor(Duration.ofSeconds(2));
      List<ActorRef<Command, Long>> taken = ledger.createOn(cluster, 5, "taken-", 100);
      cluster.restart(4).runFor(Duration.ofMillis(2_300)).pause(5).runFor(Duration.ofSeconds(1));
      ClusterState state = cluster.getProcess(4).getClusterState();
      assertThat(state.view().getShardStep(state.selfSlot())).isEqualTo(1);
      assertThat(state.settledViewNumber()).isLessThan(state.view().getNumber());

      List<Outcome<Owner>> freeOutcomes = new ArrayList<>();
      List<Outcome<Owner>> takenOutcomes = new ArrayList<>();
      cluster.execute(
          0,
          system -> {
            for (ActorRef<Command, Long> ref : taken) {
              system.create(ref, Placement.LOCAL, takenOutcomes::add);
              system.create(
                  ledger.explicitKind.getRef("free-" + ref.getName()),
                  Placement.PRIMARY,
                  freeOutcomes::add);
            }
          });
      cluster.runFor(Duration.ofMillis(100));

      assertThat(freeOutcomes).anyMatch(outcome -> cluster.findNode(getValue(outcome).host()) == 4);
      cluster.resume(5).runFor(Duration.ofSeconds(1));
      assertThat(takenOutcomes)
          .hasSameSizeAs(taken)
          .containsOnly(new Outcome.Refused<>(Refusal.ALREADY_EXISTS));
    }
  }
}
