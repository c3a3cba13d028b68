package io.kinetra.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.model.ControlCommand;
import io.kinetra.sim.SimulatedCluster;
import java.time.Duration;

/** One node has another store than the cluster's, or cannot reach it. */
class UnusableStoreTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final FailingStore store = new FailingStore();

  @SimulationTest(seedCount = 2)
  void keepsTheStoreIdThroughARecoveryWhileOnlyAnotherStoreAnswers(SimulationRun run) {
    FailingStore otherStore = new FailingStore();
    store.storeId = 1L << 32;
    otherStore.storeId = 2L << 32;
    Deployment deployment = new Deployment(store);
    SimulatedCluster cluster = run.startCluster(3, deployment).runFor(Duration.ofSeconds(2));
    store.isDown = true;
    deployment.install(otherStore, 2);

    cluster.crash(1, 2).runFor(Duration.ofSeconds(6));
    cluster.getProcess(0).sendCommand(new ControlCommand.Recover());
    cluster
        .runUntilConverged(TIMEOUT)
        .restart(2)
        .runUntilConverged(TIMEOUT)
        .runFor(Duration.ofSeconds(3));
    store.isDown = false;
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(cluster.getProcess(0).getClusterState().view().getStoreId())
        .isEqualTo(store.storeId);
  }
}
