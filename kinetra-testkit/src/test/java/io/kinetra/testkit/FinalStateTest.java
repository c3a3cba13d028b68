package io.kinetra.testkit;

import static io.kinetra.testkit.ReplicatedCluster.READ;
import static io.kinetra.testkit.ReplicatedCluster.REPLICATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Outcome;
import io.kinetra.core.DataLoop;
import io.kinetra.core.data.ledger.FinalState;
import io.kinetra.scenario.DiskState;
import io.kinetra.sim.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  /** The holders query the host during the recovery's fence, in which it cannot write a row. */
  @SimulationTest(seedCount = 3)
  void continuesFromTheCopiesIfAHostCrashesBeforeItWritesItsFinalStates(SimulationRun run) {
    stopWithoutStore(run);
    counters.store.isDown = false;
    assertThat(statesByNode.get(2)).anyMatch(FinalState::isProven);

    restartNodes(0, 1, 2);
    cluster.runUntil(
        "the recovery",
        Duration.ofSeconds(10),
        () -> cluster.getProcesses().stream().allMatch(node -> node.getClusterState().isMember()));
    counters.runSeconds(2);
    cluster.crash(2);
    counters.runSeconds(25);

    assertStates(2);
  }

  @SimulationTest(seedCount = 2)
  void keepsTheStatesThroughAReleaseWithoutTheirKind(SimulationRun run) {
    stopWithoutStore(run);
    counters.store.isDown = false;
    counters.hasKind = false;
    restartNodes(0, 1, 2);
    counters.runSeconds(20);
    List<DataLoop> loops =
        cluster.getProcesses().stream().map(process -> process.getDataLoop()).toList();
    cluster.forceLeave(0, 1, 2);
    awaitExit(0, 1, 2);
    statesByNode.clear();
    loops.forEach(loop -> statesByNode.add(loop.listFinalStates()));

    counters.hasKind = true;
    restartNodes(0, 1, 2);
    counters.runSeconds(20);

    assertStates(2);
  }

  /** Node 2 is denied its names while the store is down, and again after an eviction. */
  @SimulationTest(seedCount = 1)
  void countsNoTimeWithoutALeaseAsThatOfAnotherOwner(SimulationRun run) {
    stopWithoutStore(run);
    restartNodes(0, 1);
    cluster.restart(2);
    counters.runSeconds(20);
    cluster.crash(2);
    counters.runSeconds(15);
    tellAllNames(1);
    restartNodes(2);
    tellAllNames(10);
    cluster.isolate(2);
    tellAllNames(5);
    counters.store.isDown = false;
    tellAllNames(25);

    cluster.heal();
    tellAllNames(30);

    assertStates(2);
  }

  private void tellAllNames(int seconds) {
    int message = counters.createMessage(READ);
    for (int step = 0; step < 10 * seconds; step++) {
      cluster.execute(
          0, system -> names.forEach(name -> system.tell(counters.kind.getRef(name), message)));
      cluster.runFor(Duration.ofMillis(100));
    }
  }

  @SimulationTest(seedCount = 2)
  void keepsNoStateAfterStopsWithTheStore(SimulationRun run) {
    cluster = counters.start(run.buildCluster(5));
    run.allowOutage(cluster);
    names = counters.startCounters(60);
    for (int[] nodes : new int[][] {{4}, {0, 1, 2, 3}}) {
      names.forEach(name -> counters.ask(name, REPLICATE));
      List<DataLoop> loops =
          IntStream.of(nodes).mapToObj(node -> cluster.getProcess(node).getDataLoop()).toList();

      cluster.forceLeave(nodes);
      awaitExit(nodes);

      loops.forEach(loop -> assertThat(loop.listFinalStates()).noneMatch(FinalState::hasState));
    }
  }

  private void awaitExit(int... nodes) {
    cluster.runUntil(
        "the exit",
        Duration.ofSeconds(20),
        () -> IntStream.of(nodes).noneMatch(cluster::isRunning));
  }

  /** The survivor of two hosts has no quorum, and the other returns during its forced drain. */
  @SimulationTest(seedCount = 3)
  void offersTheNewestStatesOfAStopThatARecoveryEnds(SimulationRun run) {
    counters.acceptsLoss = true;
    cluster = counters.start(run.buildCluster(2));
    run.allowOutage(cluster);
    names = counters.startCounters(12);
    counters.runSeconds(1);
    names.forEach(name -> assertThat(counters.ask(name, REPLICATE)).isEqualTo(2));
    cluster.crash(0);
    counters.runSeconds(6);
    DataLoop loop = cluster.getProcess(1).getDataLoop();
    cluster.forceLeave(1);
    counters.runSeconds(2);

    cluster.restart(0);
    awaitExit(1);
    cluster.restart(1).getProcess(1).getDataLoop().addFinalStates(loop.listFinalStates());
    counters.runSeconds(20);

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
  void reportsNoLossAfterAStopWithoutAQuorum(SimulationRun run) {
    cluster = counters.start(run.buildCluster(2));
    run.allowOutage(cluster);

    stopSurvivorWithoutQuorum();

    assertStates(2);
  }

  /** In between, that node has held newer copies, which a crash has lost. */
  @SimulationTest(seedCount = 3)
  void countsNoSecondReaderOfTheSameStatesAsASurvivor(SimulationRun run) {
    cluster = counters.start(run.buildCluster(2));
    run.allowOutage(cluster);
    stopSurvivorWithoutQuorum();
    names.forEach(name -> assertThat(counters.ask(name, REPLICATE)).isEqualTo(3));

    cluster.crash(0, 1);
    restartNodes(0, 1);
    counters.runSeconds(20);

    names.forEach(
        name -> assertThat(counters.tryAsk(name, READ)).isInstanceOf(Outcome.Refused.class));
  }

  @Test
  void drainsANodeWithAnIdleActorWhileTheStoreIsDown() {
    counters.definition = counters.definition.withIdleTimeout(Duration.ofSeconds(2));
    drainNodeInOutage(REPLICATE);
  }

  @Test
  void drainsANodeWithAStoppedActorWhileTheStoreIsDown() {
    drainNodeInOutage(context -> context.stop());
  }

  /** Every node is drained twice, so each state passes through successors that only finish it. */
  @ParameterizedTest(name = "isForced={0} hasFailed={1}")
  @CsvSource({"true,false", "false,false", "true,true"})
  void keepsTheStatesOfEndedActorsThroughARollingRestartWithoutTheStore(
      boolean isForced, boolean hasFailed) {
    try (SimulatedCluster started = counters.start(SimulatedCluster.builder(1, 4))) {
      cluster = started;
      names = counters.startCounters(20);
      counters.runSeconds(1);
      counters.store.isDown = true;
      names.forEach(name -> assertThat(counters.ask(name, REPLICATE)).isEqualTo(2));
      ReplicatedCluster.Script lastScript =
          context -> {
            if (hasFailed) {
              throw new IllegalStateException("the script fails");
            }
            context.stop();
          };
      names.forEach(name -> counters.tryAsk(name, lastScript));
      counters.hostsByName.clear();
      counters.runSeconds(8);

      for (int step = 0; step < 8; step++) {
        int node = step % 4;
        if (isForced) {
          cluster.forceLeave(node);
        } else {
          cluster.leave(node);
        }
        awaitExit(node);
        cluster.restart(DiskState.EMPTY, node);
        counters.runSeconds(10);
      }
      counters.store.isDown = false;
      counters.runSeconds(10);

      assertThat(counters.hostsByName).as("restarted names").hasSize(hasFailed ? names.size() : 0);
      assertStates(2);
    }
  }

  private void drainNodeInOutage(ReplicatedCluster.Script lastScript) {
    try (SimulatedCluster started = counters.start(SimulatedCluster.builder(1, 4))) {
      cluster = started;
      counters.startCounters(1);
      counters.runSeconds(1);
      counters.store.isDown = true;
      counters.ask("c0", lastScript);
      counters.runSeconds(8);
      int host = counters.hostsByName.get("c0");

      cluster.forceLeave(host);
      counters.runSeconds(15);

      assertThat(cluster.isRunning(host)).isFalse();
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
