package io.kinetra.sim.actor;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorRef;
import io.kinetra.api.Outcome;
import io.kinetra.api.Placement;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.Ranking;
import io.kinetra.core.model.View;
import io.kinetra.scenario.DiskState;
import io.kinetra.scenario.FaultEffect;
import io.kinetra.scenario.ScenarioReader;
import io.kinetra.scenario.Selection;
import io.kinetra.sim.ScenarioRunner;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.sim.SimulationOptions;
import io.kinetra.sim.actor.Ledger.Command;
import io.kinetra.verify.report.Report;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The failover of a process whose witness reports its exit. */
class KillTest {
  private static final int NODE_COUNT = 7;
  private static final Duration FAILOVER_TIMEOUT = Duration.ofMillis(250);

  private final Ledger ledger = new Ledger();

  private static ClusterState getState(SimulatedCluster cluster, int node) {
    return cluster.getProcess(node).getClusterState();
  }

  private static int findNodeOfRank(SimulatedCluster cluster, int rank) {
    View view = cluster.getProcesses().get(0).getClusterState().view();
    return cluster.findNode(view.getHostName(Ranking.rankSlots(view)[rank]));
  }

  /** Repeats the creation of each name on {@code node}; returns how many have a successor then. */
  private long countSuccessors(
      SimulatedCluster cluster, int node, List<ActorRef<Command, Long>> refs, Duration duration) {
    for (int millis = 0; millis < duration.toMillis(); millis += 25) {
      cluster.execute(
          node, system -> refs.forEach(ref -> system.create(ref, Placement.PRIMARY, result -> {})));
      cluster.runFor(Duration.ofMillis(25));
    }
    return refs.stream().filter(ref -> ledger.findActors(ref).size() == 2).count();
  }

  @ParameterizedTest(name = "ranks {0} to {1}, {2}")
  @CsvSource({"4, 4, exclusive", "0, 0, exclusive", "0, 2, exclusive", "0, 0, available"})
  void freesTheNamesAtOnce(int firstRank, int lastRank, String policy) {
    try (SimulatedCluster cluster =
        ledger.createBuilder(1, NODE_COUNT).setConfig("ownership.policy", policy).start()) {
      int[] victims =
          IntStream.rangeClosed(firstRank, lastRank)
              .map(rank -> findNodeOfRank(cluster, rank))
              .toArray();
      int caller = findNodeOfRank(cluster, NODE_COUNT - 1);
      List<ActorRef<Command, Long>> refs = ledger.createOn(cluster, victims[0], "match-", 40);

      cluster.kill(victims);

      assertThat(countSuccessors(cluster, caller, refs, FAILOVER_TIMEOUT)).isEqualTo(refs.size());
      assertThat(getState(cluster, caller).fenceNanos()).isEqualTo(ClusterState.NO_FENCE);
    }
  }

  @Test
  void waitsForTheLeaseOfASilentCrash() {
    try (SimulatedCluster cluster = ledger.createBuilder(1, 5).start()) {
      List<ActorRef<Command, Long>> refs = ledger.createOn(cluster, 4, "silent-", 10);
      cluster.crash(4);

      assertThat(countSuccessors(cluster, 0, refs, Duration.ofSeconds(3))).isZero();
      assertThat(countSuccessors(cluster, 0, refs, Duration.ofSeconds(2))).isEqualTo(10);
    }
  }

  @Test
  void waitsForAMemberThatWouldStillAcceptTheEndedProcessesOutput() {
    try (SimulatedCluster cluster = ledger.createBuilder(1, NODE_COUNT).start()) {
      int host = findNodeOfRank(cluster, 3);
      int reader = findNodeOfRank(cluster, 4);
      int caller = findNodeOfRank(cluster, 5);
      List<ActorRef<Command, Long>> refs = ledger.createOn(cluster, host, "match-", 40);

      cluster.pause(reader).kill(host);

      assertThat(countSuccessors(cluster, caller, refs, Duration.ofSeconds(1))).isZero();
      cluster.resume(reader);
      assertThat(countSuccessors(cluster, caller, refs, FAILOVER_TIMEOUT)).isEqualTo(refs.size());
    }
  }

  @Test
  void ignoresANoticeThatArrivesAfterTheSuccessorsAdmission() {
    try (SimulatedCluster cluster = ledger.createBuilder(1, 5).start()) {
      long delayNanos = Duration.ofSeconds(9).toNanos();
      cluster.inject(new FaultEffect.Delay(delayNanos, 0, Selection.ofNodes(4), Selection.ALL));
      cluster.kill(4).runFor(FAILOVER_TIMEOUT).heal().restart(DiskState.EMPTY, 4);
      cluster.runFor(Duration.ofSeconds(6));
      int generation = getState(cluster, 4).generation();
      ActorRef<Command, Long> ref = ledger.createOn(cluster, 4, "match-", 1).get(0);

      cluster.runFor(Duration.ofSeconds(6));

      assertThat(getState(cluster, 4).generation()).isEqualTo(generation);
      assertThat(cluster.lookup(0, ref)).isInstanceOf(Outcome.Ok.class);
    }
  }

  @ParameterizedTest(name = "isWitnessed={0}")
  @CsvSource({"true, 150", "false, 700"})
  void losesNoCallOfTheNeighborsOfARestartedRouter(boolean isWitnessed, int maxLatencyMillis) {
    try (SimulatedCluster cluster =
        ledger
            .createBuilder(1, 8)
            .setMachineCount(2)
            .setConfig("link.router_threshold", "0")
            .start()) {
      int router = findRouter(cluster, 4);
      int caller = findRouter(cluster, 0) == 2 ? 1 : 2;
      int neighbor = router == 7 ? 6 : 7;
      ActorRef<Command, Long> ref = ledger.createOn(cluster, neighbor, "match-", 1).get(0);
      List<Long> latencies = new ArrayList<>();
      for (int step = 0; step < 400; step++) {
        long startNanos = cluster.getNowNanos();
        cluster.execute(
            caller,
            system ->
                system.lookup(
                    ref,
                    outcome ->
                        latencies.add(
                            outcome instanceof Outcome.Ok
                                ? cluster.getNowNanos() - startNanos
                                : Long.MAX_VALUE)));
        if (step == 200) {
          // The sender learns of the removal first, so its first question takes the old route.
          cluster.inject(
              new FaultEffect.Delay(
                  10_000_000, 0, Selection.ALL, Selection.ofNodes(findRouter(cluster, 0))));
          var unused = isWitnessed ? cluster.kill(router) : cluster.crash(router);
        } else if (step == 300) {
          cluster.restart(router);
        }
        cluster.runFor(Duration.ofMillis(10));
      }
      cluster.runFor(Duration.ofSeconds(1));

      assertThat(latencies).hasSize(400).allMatch(nanos -> nanos < maxLatencyMillis * 1_000_000L);
    }
  }

  private static int findRouter(SimulatedCluster cluster, int node) {
    ClusterState state = getState(cluster, node);
    return cluster.findNode(
        state.view().getHostName(state.view().listSlots(state::isOnOwnMachine).getInt(0)));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "cluster: {nodes: 16, machines: 4, node_cores: 4}, workload: {actors: 48, rate: 300}",
        "cluster: {nodes: 6, machines: 6}, workload: {actors: 60, rate: 500, match: {size: 2, tick_rate: 30, replicated: true}}"
      })
  void keepsEveryPromiseUnderLoad(String setup) {
    String faults = "faults: [{at: 5s, type: crash, nodes: [0], witnessed: true}]";
    Report report =
        ScenarioRunner.run(
            ScenarioReader.readText("{duration: 8s, " + setup + ", " + faults + "}"),
            SimulationOptions.DEFAULT);

    assertThat(report.violations()).isEmpty();
    assertThat(report.failoverMaxSeconds()).isBetween(0.01, FAILOVER_TIMEOUT.toMillis() / 1e3);
    assertThat(report.requests().refused()).isZero();
  }
}
