package io.kinetra.testkit;

import static io.kinetra.testkit.ReplicatedCluster.READ;
import static io.kinetra.testkit.ReplicatedCluster.REPLICATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.data.ledger.FinalState;
import io.kinetra.sim.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The states that a full stop leaves in the data directories, because the store is down. */
class FinalStateTest {
  private static final int NODE_COUNT = 3;

  private final ReplicatedCluster counters = new ReplicatedCluster();
  private final List<List<FinalState>> statesByNode = new ArrayList<>();
  private SimulatedCluster cluster;
  private List<String> names;

  private void stopWithoutStore(SimulationRun run) {
    stopWithoutStore(run, 30);
  }

  private void stopWithoutStore(SimulationRun run, int nameCount) {
    cluster = counters.start(run.buildCluster(NODE_COUNT));
    names = counters.startCounters(nameCount);
    counters.runSeconds(1);
    counters.store.isDown = true;
    names.forEach(name -> assertThat(counters.ask(name, REPLICATE)).isEqualTo(2));
    stopAtTheTimeout();
  }

  /** A simulated process has no timeout for its forced drain. */
  private void stopAtTheTimeout() {
    cluster.forceLeave(IntStream.range(0, NODE_COUNT).toArray());
    counters.runSeconds(30);
    statesByNode.clear();
    for (int node = 0; node < NODE_COUNT; node++) {
      statesByNode.add(cluster.getProcess(node).getDataLoop().listFinalStates());
      cluster.crash(node);
    }
  }

  private void restartNodes(int... nodes) {
    for (int node : nodes) {
      cluster.restart(node).getProcess(node).getDataLoop().addFinalStates(statesByNode.get(node));
    }
  }

  private void assertStates(long expected) {
    names.forEach(name -> assertThat(counters.ask(name, READ)).as(name).isEqualTo(expected));
  }

  @SimulationTest(seedCount = 3)
  void completesTheRowsWithoutStartingTheActors(SimulationRun run) {
    counters.acceptsLoss = true;
    stopWithoutStore(run);
    counters.hostsByName.clear();

    counters.store.isDown = false;
    restartNodes(0, 1, 2);
    counters.runSeconds(20);

    assertThat(counters.hostsByName).isEmpty();
    assertStates(2);
    assertThat(counters.acceptedStates).isEmpty();
  }

  @SimulationTest(seedCount = 1)
  void stopsMoreActorsThanADrainHasInTransit(SimulationRun run) {
    stopWithoutStore(run, 6_000);

    counters.store.isDown = false;
    restartNodes(0, 1, 2);
    counters.runSeconds(20);

    assertStates(2);
  }

  @SimulationTest(seedCount = 3)
  void keepsTheStatesThroughASecondStopWithoutTheStore(SimulationRun run) {
    stopWithoutStore(run);
    restartNodes(0, 1, 2);
    counters.runSeconds(20);
    stopAtTheTimeout();

    restartNodes(0, 1, 2);
    counters.runSeconds(40);
    counters.store.isDown = false;
    counters.runSeconds(10);

    assertStates(2);
  }

  /** The older of two hosts crashes, and the other is stopped without a quorum. */
  private void stopSurvivorWithoutQuorum() {
    names = counters.startCounters(12);
    counters.runSeconds(1);
    names.forEach(name -> assertThat(counters.ask(name, REPLICATE)).isEqualTo(2));
    cluster.crash(0);
    counters.runSeconds(6);
    cluster.forceLeave(1);
    counters.runSeconds(30);
    statesByNode.add(List.of());
    statesByNode.add(cluster.getProcess(1).getDataLoop().listFinalStates());
    cluster.crash(1);
    restartNodes(0, 1);
    counters.runSeconds(20);
  }

  @SimulationTest(seedCount = 3)
  void offersTheNewestStatesAfterAStopWithoutAQuorum(SimulationRun run) {
    counters.acceptsLoss = true;
    cluster = counters.start(run.buildCluster(2));
    run.allowOutage(cluster);

    stopSurvivorWithoutQuorum();

    assertStates(2);
  }

  @Test
  @ExpectedToFail(
      value = "only a running process counts as the survivor of a recovery",
      withExceptions = AssertionError.class)
  void reportsNoLossAfterAStopWithoutAQuorum() {
    try (SimulatedCluster started = counters.start(SimulatedCluster.builder(1, 2))) {
      cluster = started;

      stopSurvivorWithoutQuorum();

      assertStates(2);
    }
  }

  @SimulationTest(seedCount = 3)
  void takesBackNoLaterChangeWhenTheSameStatesAreReadAgain(SimulationRun run) {
    stopWithoutStore(run);
    counters.store.isDown = false;
    restartNodes(0, 1, 2);
    counters.runSeconds(20);
    names.forEach(name -> assertThat(counters.ask(name, REPLICATE)).isEqualTo(3));

    cluster.crash(2);
    restartNodes(2);
    counters.runSeconds(30);

    assertStates(3);
    assertThat(cluster.getProcess(2).getDataLoop().listFinalStates())
        .noneMatch(FinalState::isProven);
  }
}
