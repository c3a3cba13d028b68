package io.kinetra.testkit;

import static io.kinetra.testkit.ReplicatedCluster.READ;
import static io.kinetra.testkit.ReplicatedCluster.REPLICATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.data.ledger.FinalState;
import io.kinetra.sim.SimulatedCluster;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A node keeps the newest state that it has through evictions, recoveries and stops. */
class RetainedStateTest {
  private final ReplicatedCluster counters = new ReplicatedCluster();
  private final Map<Integer, List<FinalState>> statesByNode = new HashMap<>();
  private SimulatedCluster cluster;
  private List<String> names;

  private void startCounters(SimulationRun run, int nodeCount) {
    startCounters(run, nodeCount, 10 * nodeCount);
  }

  private void startCounters(SimulationRun run, int nodeCount, int nameCount) {
    cluster = counters.start(run.buildCluster(nodeCount));
    run.allowOutage(cluster);
    names = counters.startCounters(nameCount);
    counters.runSeconds(1);
  }

  private void replicateAll() {
    names.forEach(name -> assertThat(counters.ask(name, REPLICATE)).isEqualTo(2));
  }

  private void assertStates(long expected) {
    assertThat(names).isNotEmpty();
    names.forEach(name -> assertThat(counters.ask(name, READ)).as(name).isEqualTo(expected));
  }

  private int[] listHolders(int host) {
    var state = cluster.getProcess(host).getClusterState();
    return state.view().getPair(state.selfSlot()).holders().stream()
        .mapToInt(holder -> cluster.findNode(state.view().getHostName(holder.slot())))
        .toArray();
  }

  /** Ends the processes as their drivers do at the timeout of a forced drain. */
  private void exitNodes(int... nodes) {
    for (int node : nodes) {
      if (cluster.isRunning(node)) {
        statesByNode.put(node, cluster.getProcess(node).getDataLoop().listFinalStates());
        cluster.crash(node);
      }
    }
  }

  private void stopNodes(int seconds, int... nodes) {
    cluster.forceLeave(nodes);
    counters.runSeconds(seconds);
    exitNodes(nodes);
  }

  private void restartNodes(int... nodes) {
    for (int node : nodes) {
      List<FinalState> states = statesByNode.getOrDefault(node, List.of());
      cluster.restart(node).getProcess(node).getDataLoop().addFinalStates(states);
    }
  }

  /** The other holder takes the names over with doubtful copies, and waits for the store. */
  private void evictHostBesideCrashedHolder() {
    names = counters.listHostedNames(4);
    int holder = listHolders(4)[0];
    replicateAll();
    cluster.crash(holder).isolate(4);
    counters.runSeconds(12);
    cluster.heal().restart(holder);
  }

  @SimulationTest(seedCount = 2)
  void keepsAReturnedStateThroughAnOutageBeyondTheReclaimWindow(SimulationRun run) {
    startCounters(run, 5);
    counters.store.isDown = true;
    evictHostBesideCrashedHolder();

    counters.runSeconds(330);
    counters.store.isDown = false;
    counters.runSeconds(15);

    assertStates(2);
  }

  @SimulationTest(seedCount = 2)
  void keepsAReturnedStateWhileOnlySavesFail(SimulationRun run) {
    startCounters(run, 5);
    counters.store.isSaveFailing = true;
    evictHostBesideCrashedHolder();

    counters.runSeconds(40);
    counters.store.isSaveFailing = false;
    counters.runSeconds(15);

    assertStates(2);
  }

  @SimulationTest(seedCount = 2)
  void keepsAReturnedStateThroughAStop(SimulationRun run) {
    startCounters(run, 5);
    counters.store.isDown = true;
    evictHostBesideCrashedHolder();
    counters.runSeconds(6);

    stopNodes(3, 0, 1, 2, 3, 4);
    counters.store.isDown = false;
    restartNodes(0, 1, 2, 3, 4);
    counters.runSeconds(25);

    assertStates(2);
  }

  @SimulationTest(seedCount = 3)
  void keepsTheSurvivingStatesThroughASecondRecovery(SimulationRun run) {
    startCounters(run, 2);
    counters.store.isDown = true;
    replicateAll();

    for (int round = 0; round < 2; round++) {
      cluster.crash(0);
      counters.runSeconds(10);
      cluster.restart(0);
      counters.runSeconds(20);
    }
    counters.store.isDown = false;
    counters.runSeconds(15);

    assertStates(2);
  }

  @SimulationTest(seedCount = 2)
  void keepsADoubtfulCopyThroughAStopWhileSavesFail(SimulationRun run) {
    startCounters(run, 5);
    names = counters.listHostedNames(4);
    int[] holders = listHolders(4);
    replicateAll();
    counters.store.isSaveFailing = true;
    cluster.crash(4, holders[0]);
    counters.runSeconds(12);
    cluster.restart(4, holders[0]);
    counters.runSeconds(8);

    stopNodes(8, holders[1]);
    counters.store.isSaveFailing = false;
    restartNodes(holders[1]);
    counters.runSeconds(20);

    counters.acceptsLoss = true;
    assertStates(2);
  }

  @SimulationTest(seedCount = 2)
  void offersTheCopiesOfAHolderThatWasEvicted(SimulationRun run) {
    startCounters(run, 7);
    names = counters.listHostedNames(6);
    int[] holders = listHolders(6);
    replicateAll();

    cluster.crash(6, holders[1]).isolate(holders[0]);
    counters.runSeconds(15);
    cluster.heal();
    counters.runSeconds(20);

    counters.acceptsLoss = true;
    assertStates(2);
  }

  @SimulationTest(seedCount = 1)
  void provesTheStatesOfActorsThatStillRunAtTheTimeoutOfAFullStop(SimulationRun run) {
    startCounters(run, 3, 6_000);
    replicateAll();

    cluster.forceLeave(0, 1, 2);
    cluster.runUntil("half of the stops", Duration.ofSeconds(5), () -> counters.stopCount >= 3_000);
    assertThat(counters.stopCount).isLessThan(names.size());
    exitNodes(0, 1, 2);
    restartNodes(0, 1, 2);
    counters.runSeconds(25);

    assertStates(2);
  }

  /** The delays cover the time from the first node's drain view until after the demotions. */
  static IntStream listExitDelayMicros() {
    return IntStream.range(0, 12).map(index -> 200 * index);
  }

  private void assertStatesAfterFullStop(int exitDelayMicros, Runnable beforeExit) {
    try (SimulatedCluster started = counters.start(SimulatedCluster.builder(1, 3))) {
      cluster = started;
      names = counters.startCounters(30);
      counters.runSeconds(1);
      replicateAll();

      cluster.forceLeave(0, 1, 2);
      // The steps of runUntil are longer than the window.
      for (int step = 0; step < 20_000 && counters.stopCount == 0; step++) {
        cluster.runFor(Duration.ofNanos(50_000));
      }
      assertThat(counters.stopCount).isBetween(1, names.size() - 1);
      cluster.runFor(Duration.ofNanos(1_000L * exitDelayMicros));
      beforeExit.run();
      exitNodes(0, 1, 2);
      restartNodes(0, 1, 2);
      counters.runSeconds(25);

      assertStates(2);
    }
  }

  @ParameterizedTest
  @MethodSource("listExitDelayMicros")
  void provesTheStatesOfAFullStopWhoseLastViewIsNotInTheHints(int exitDelayMicros) {
    assertStatesAfterFullStop(exitDelayMicros, () -> {});
  }

  @ParameterizedTest
  @MethodSource("listExitDelayMicros")
  void provesTheStatesOfAFullStopWhoseHintsHaveDifferentViews(int exitDelayMicros) {
    assertStatesAfterFullStop(
        exitDelayMicros, () -> cluster.pause(1, 2).runFor(Duration.ofMillis(100)));
  }

  @SimulationTest(seedCount = 2)
  void provesTheStatesOfAFullStopWhoseDataLoopsHaveMissedTheLastView(SimulationRun run) {
    startCounters(run, 3);
    replicateAll();
    counters.store.isDown = true;
    for (int node = 0; node < 3; node++) {
      statesByNode.put(node, cluster.getProcess(node).getDataLoop().listFinalStates());
    }

    cluster.forceLeave(0, 1, 2).runFor(Duration.ofMillis(500)).crash(0, 1, 2);
    counters.store.isDown = false;
    restartNodes(0, 1, 2);
    counters.runSeconds(25);

    assertStates(2);
  }

  @SimulationTest(seedCount = 2)
  void offersTheHoldersCopiesIfAHostsFinalStatesAreMissing(SimulationRun run) {
    startCounters(run, 3);
    counters.store.isDown = true;
    replicateAll();

    stopNodes(10, 0, 1, 2);
    statesByNode.remove(2);
    counters.store.isDown = false;
    restartNodes(0, 1, 2);
    counters.runSeconds(25);

    counters.acceptsLoss = true;
    assertStates(2);
  }

  private void startOutageBeforeUpgrade(SimulationRun run) {
    cluster = counters.start(run.buildCluster(3).setConfig("wire.max_version", "6"));
    run.allowOutage(cluster);
    names = counters.startCounters(30);
    counters.runSeconds(1);
    replicateAll();
    counters.store.isDown = true;
  }

  private List<FinalState> listStatesForRelease040() {
    return statesByNode.values().stream()
        .flatMap(List::stream)
        .filter(state -> state.hasState() && !state.isSupplementary())
        .toList();
  }

  /** Release 0.4.0 starts whichever state of a name claims it first. */
  private void assertRelease040ReadsOnlyProvenStates() {
    assertThat(listStatesForRelease040()).allMatch(FinalState::isProven);
    assertThat(listStatesForRelease040().stream().map(state -> state.remnant().key()).distinct())
        .hasSameSizeAs(names);
  }

  @SimulationTest(seedCount = 2)
  void hidesTheHoldersCopiesFromRelease040AfterEachStopInAnOutage(SimulationRun run) {
    startOutageBeforeUpgrade(run);

    stopNodes(5, 0, 1, 2);
    assertRelease040ReadsOnlyProvenStates();

    restartNodes(0, 1, 2);
    counters.runSeconds(20);
    stopNodes(5, 0, 1, 2);
    assertRelease040ReadsOnlyProvenStates();
  }

  @SimulationTest(seedCount = 2)
  void hidesTheHoldersCopiesFromRelease040AfterTheyHaveClaimedTheirNames(SimulationRun run) {
    startOutageBeforeUpgrade(run);

    stopNodes(5, 0, 1, 2);

    // Node 2 runs without its file, which it has again for the rollback. Without their
    // views, the other nodes cannot prove their copies.
    List<FinalState> absentStates = statesByNode.remove(2);
    statesByNode.replaceAll(
        (node, states) -> states.stream().map(state -> state.withView(null)).toList());
    counters.store.isDown = false;
    counters.store.isSaveFailing = true;
    restartNodes(0, 1, 2);
    counters.runSeconds(25);
    stopNodes(5, 0, 1, 2);
    statesByNode.put(2, absentStates);

    assertRelease040ReadsOnlyProvenStates();
  }

  @SimulationTest(seedCount = 2)
  void hidesTheCopiesOfStoppedHostsFromRelease040AfterTheirQuorumHasEnded(SimulationRun run) {
    startOutageBeforeUpgrade(run);
    cluster.forceLeave(0, 1, 2);
    counters.runSeconds(5);
    exitNodes(0, 1);
    counters.runSeconds(10);

    exitNodes(2);

    assertRelease040ReadsOnlyProvenStates();
  }

  @SimulationTest(seedCount = 2)
  void givesRelease040TheCopiesOfAHolderWithoutALease(SimulationRun run) {
    startOutageBeforeUpgrade(run);

    cluster.crash(0, 1);
    counters.runSeconds(10);
    exitNodes(2);

    assertThat(listStatesForRelease040()).hasSameSizeAs(names);
  }

  private void stopOnlyHostWithUnsavedChanges(SimulationRun run, int nameCount) {
    startCounters(run, 1, nameCount);
    counters.store.isDown = true;
    int message = counters.createMessage(context -> context.setState(2L));
    cluster.execute(
        0, system -> names.forEach(name -> system.tell(counters.kind.getRef(name), message)));
    counters.runSeconds(1);
    stopNodes(20, 0);
    counters.store.isDown = false;
    restartNodes(0);
  }

  @SimulationTest(seedCount = 1)
  void limitsTheActivationsThatWriteFinalStates(SimulationRun run) {
    stopOnlyHostWithUnsavedChanges(run, 5_000);
    counters.store.isSaveFailing = true;
    counters.runSeconds(10);

    assertThat(cluster.getProcess(0).getDataLoop().getActorCount()).isBetween(1, 4_096);
    counters.store.isSaveFailing = false;
    counters.runSeconds(10);
    assertStates(2);
  }

  @SimulationTest(seedCount = 2)
  void writesAFinalStateIntoACompleteRow(SimulationRun run) {
    stopOnlyHostWithUnsavedChanges(run, 10);
    counters.runSeconds(20);

    assertStates(2);
  }

  @SimulationTest(seedCount = 2)
  void leavesACompleteRowOfALaterActivationUnchanged(SimulationRun run) {
    stopOnlyHostWithUnsavedChanges(run, 10);
    counters.runSeconds(20);
    names.forEach(name -> counters.ask(name, context -> context.persist(1L)));

    cluster.crash(0);
    restartNodes(0);
    counters.runSeconds(20);

    assertStates(1);
  }

  @SimulationTest(seedCount = 3)
  void continuesAfterADrainBesideTheCrashOfTheZoneWithTheQuorum(SimulationRun run) {
    cluster = counters.start(run.buildCluster(4).setZoneCount(2));
    run.allowOutage(cluster);
    names = counters.startCounters(40);
    counters.runSeconds(1);
    replicateAll();

    cluster.leave(2).runFor(Duration.ofMillis(2)).crash(0, 1);
    counters.runSeconds(5);
    cluster.restart(0, 1);
    counters.runSeconds(25);

    assertStates(2);
    assertThat(cluster.isRunning(2)).isFalse();
  }

  @SimulationTest(seedCount = 3)
  void continuesAfterTwoOfThreeHostsStopWithoutTheStore(SimulationRun run) {
    startCounters(run, 3);
    counters.store.isDown = true;
    replicateAll();

    stopNodes(30, 0, 1);
    counters.runSeconds(10);
    restartNodes(0, 1);
    counters.runSeconds(20);
    counters.store.isDown = false;
    counters.runSeconds(15);

    assertStates(2);
  }
}
