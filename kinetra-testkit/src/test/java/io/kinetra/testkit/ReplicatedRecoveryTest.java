package io.kinetra.testkit;

import static io.kinetra.testkit.ReplicatedCluster.READ;
import static io.kinetra.testkit.ReplicatedCluster.REPLICATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import io.kinetra.scenario.DiskState;
import io.kinetra.sim.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Replicated actors through the automatic recovery from a lost quorum. */
class ReplicatedRecoveryTest {
  private final ReplicatedCluster counters = new ReplicatedCluster();
  private SimulatedCluster cluster;
  private List<String> names;

  private void startCounters(SimulationRun run, int nodeCount, int zoneCount) {
    cluster = counters.start(run.buildCluster(nodeCount).setZoneCount(zoneCount));
    names = counters.startCounters(10 * nodeCount);
    counters.runSeconds(1);
  }

  private void assertContinuesAfterRestart(int... nodes) {
    names.forEach(name -> counters.ask(name, REPLICATE));
    cluster.crash(nodes);
    counters.runSeconds(10);
    counters.listHostedNames(nodes).forEach(counters.hostsByName::remove);
    cluster.restart(nodes);
    counters.runSeconds(15);

    assertThat(counters.hostsByName).as("started without a message").containsOnlyKeys(names);
    names.forEach(name -> assertThat(counters.ask(name, REPLICATE)).as(name).isEqualTo(3));
  }

  @SimulationTest(seedCount = 3)
  void survivesTheCrashOfTheOlderOfTwoHosts(SimulationRun run) {
    startCounters(run, 2, 1);
    assertContinuesAfterRestart(0);
  }

  @Test
  void survivesTheCrashOfTheOlderOfTwoHostsUnderWireVersion6() {
    try (SimulatedCluster started =
        counters.start(SimulatedCluster.builder(1, 2).setConfig("wire.max_version", "6"))) {
      cluster = started;
      names = counters.startCounters(20);
      counters.runSeconds(1);

      assertContinuesAfterRestart(0);
    }
  }

  @SimulationTest(seedCount = 3)
  void survivesTheCrashOfTheZoneWithTheQuorum(SimulationRun run) {
    startCounters(run, 8, 2);
    assertContinuesAfterRestart(0, 1, 2, 3);
  }

  @Test
  @ExpectedToFail(
      value = "K11: after a recovery, a copy continues only once the row has been read",
      withExceptions = AssertionError.class)
  void continuesWithoutTheStoreAfterTheCrashOfTheOlderOfTwoHosts() {
    try (SimulatedCluster started = counters.start(SimulatedCluster.builder(1, 2))) {
      cluster = started;
      names = counters.startCounters(20);
      counters.runSeconds(1);
      counters.store.isDown = true;

      assertContinuesAfterRestart(0);
    }
  }

  /** No disk need have synced the eviction, so a recovery may not tell this from the last test. */
  @SimulationTest(seedCount = 3)
  void takesNoChangeBackThatTheFailedHostHadConfirmedInTheStore(SimulationRun run) {
    startCounters(run, 2, 1);
    run.allowOutage(cluster);
    cluster.isolate(1);
    counters.runSeconds(12);
    names.forEach(name -> assertThat(counters.ask(name, REPLICATE)).isEqualTo(2));
    counters.store.isDown = true;
    cluster.crash(0).heal().restart(0);
    counters.runSeconds(15);

    names.forEach(
        name -> assertThat(counters.tryAsk(name, READ)).isNotInstanceOf(Outcome.Ok.class));
    counters.store.isDown = false;
    counters.runSeconds(10);
    names.forEach(name -> assertThat(counters.ask(name, READ)).as(name).isEqualTo(2));
  }

  @SimulationTest(seedCount = 3)
  void reportsALossAfterTheCrashOfTwoMachinesOfThree(SimulationRun run) {
    startCounters(run, 3, 1);
    cluster.crash(0, 1);
    counters.runSeconds(10);
    cluster.restart(0, 1);
    counters.runSeconds(15);

    names.forEach(this::assertLost);
  }

  /** The survivors cannot tell this from the crash of the zone alone, but the disks can. */
  @SimulationTest(seedCount = 3)
  void distrustsSurvivorsThatTheFailedZoneHadEvicted(SimulationRun run) {
    startCounters(run, 4, 2);
    counters.store.isDown = true;
    cluster.isolate(2, 3);
    counters.runSeconds(12);
    names.forEach(name -> assertThat(counters.ask(name, REPLICATE)).isEqualTo(2));
    cluster.crash(0, 1).heal().restart(0, 1);
    counters.store.isDown = false;
    cluster.runFor(Duration.ofSeconds(25));

    names.forEach(this::assertLost);
  }

  /**
   * The store answers throughout, but would be the same if only the lost hosts had not reached it.
   */
  @Test
  void refusesAndKeepsEveryConfirmedChangeAfterTheLossOfThatDiskBesideAWorkingStore() {
    try (SimulatedCluster started = counters.start(SimulatedCluster.builder(1, 2))) {
      cluster = started;
      names = counters.startCounters(20);
      counters.runSeconds(1);
      names.forEach(name -> assertThat(counters.ask(name, REPLICATE)).isEqualTo(2));

      replaceFirstDiskAndRecover();

      names.forEach(this::assertLost);
      counters.acceptsLoss = true;
      counters.runSeconds(5);
      names.forEach(name -> assertThat(counters.ask(name, READ)).as(name).isEqualTo(2));
    }
  }

  /** The survivor cannot tell this from the schedule of the next test. */
  @SimulationTest(seedCount = 3)
  void refusesAndKeepsEveryConfirmedChangeIfTheOlderOfTwoHostsLosesItsDisk(SimulationRun run) {
    startCounters(run, 2, 1);
    run.allowOutage(cluster);
    counters.store.isDown = true;
    names.forEach(name -> assertThat(counters.ask(name, REPLICATE)).isEqualTo(2));

    replaceFirstDiskAndRecover();

    names.forEach(this::assertLost);
    counters.acceptsLoss = true;
    counters.runSeconds(5);
    names.forEach(name -> assertThat(counters.ask(name, READ)).as(name).isEqualTo(2));
  }

  @SimulationTest(seedCount = 3)
  void refusesIfTheOlderOfTwoHostsHadConfirmedChangesWithAThird(SimulationRun run) {
    startCounters(run, 3, 1);
    run.allowOutage(cluster);
    cluster.leave(2);
    counters.runSeconds(10);
    counters.store.isDown = true;
    List<String> hostedNames = counters.listHostedNames(0);
    cluster.isolate(1);
    cluster.restart(DiskState.EMPTY, 2);
    counters.runSeconds(15);
    hostedNames.forEach(name -> assertThat(counters.ask(name, REPLICATE)).isEqualTo(2));

    cluster.crash(2);
    replaceFirstDiskAndRecover();

    assertThat(hostedNames).isNotEmpty().allSatisfy(this::assertLost);
  }

  private void replaceFirstDiskAndRecover() {
    cluster.crash(0).heal().restart(DiskState.EMPTY, 0);
    counters.store.isDown = false;
    cluster.recover().runFor(Duration.ofSeconds(10));
  }

  private void assertLost(String name) {
    assertThat(counters.tryAsk(name, READ))
        .as(name)
        .isInstanceOfSatisfying(
            Outcome.Refused.class,
            refused -> assertThat(refused.reason()).isEqualTo(Refusal.STATE_LOST));
  }
}
