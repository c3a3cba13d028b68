package io.kinetra.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.sim.SimulatedCluster;
import java.time.Duration;

class RandomFaultRepairTest {
  /** About one schedule in seven loses a majority's disks. */
  @SimulationTest(seedCount = 30, repeatedSeedCount = 0)
  void leavesAClusterThatConvergesAndStaysUp(SimulationRun run) {
    SimulatedCluster cluster = run.startCluster(3);

    run.runWithRandomFaults(cluster, Duration.ofSeconds(20));
    var processes = cluster.runUntilConverged(Duration.ofSeconds(60)).getProcesses();

    assertThat(cluster.runFor(Duration.ofSeconds(10)).getProcesses())
        .hasSize(3)
        .isEqualTo(processes);
  }
}
