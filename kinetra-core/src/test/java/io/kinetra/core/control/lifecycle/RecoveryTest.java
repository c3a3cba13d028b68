package io.kinetra.core.control.lifecycle;

import static io.kinetra.core.control.Durations.MILLISECOND;
import static io.kinetra.core.control.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.config.Config;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.core.model.ViewNumbers;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Continuing after a majority of the processes is gone. */
class RecoveryTest {
  private static ControlCluster startWithCompleteSeedList(long seed) {
    return new ControlCluster(seed, 7, Config.DEFAULT).withCompleteSeedList().form();
  }

  @ParameterizedTest(name = "firstIndex={0}")
  @ValueSource(ints = {0, 2})
  void recoversByItselfOnceEverySeedAnswers(int firstIndex) {
    ControlCluster cluster = startWithCompleteSeedList(1);
    ClusterState before = cluster.get(0).getState();
    cluster.lossRate = 0.05;
    IntStream.range(firstIndex, firstIndex + 4).forEach(index -> cluster.start(index, new byte[0]));
    cluster.get(firstIndex + 4).crash();
    cluster.runFor(30 * SECOND);
    assertThat(cluster.listRunning()).noneMatch(ControlProcess::isLeased);

    cluster.start(firstIndex + 4, new byte[0]);
    cluster.waitUntilConverged(8 * SECOND);

    assertThat(cluster.listRunning())
        .allMatch(
            process ->
                process.getState().clusterId() == before.clusterId()
                    && process.getState().generation() > before.view().getNumber());
  }

  @Test
  void raisesViewNumbersAfterARestartOfAllNodesWithStaleDisks() {
    ControlCluster cluster = startWithCompleteSeedList(1);
    List<byte[]> staleHints = cluster.listRunning().stream().map(process -> process.hint).toList();
    for (int i = 0; i < 20; i++) {
      cluster.start(3, new byte[0]);
      cluster.waitUntilConverged(2 * SECOND);
    }
    int viewNumber = cluster.get(0).getState().view().getNumber();
    IntStream.range(0, 7)
        .forEach(index -> cluster.start(index, index == 0 ? new byte[0] : staleHints.get(index)));
    cluster.get(0).submit(new ControlCommand.Initialize());
    cluster.waitUntilConverged(5 * SECOND);
    assertThat(cluster.listRunning())
        .allMatch(process -> process.getState().generation() > viewNumber);
  }

  @Test
  void doesNotRecoverASplitThatCanHeal() {
    ControlCluster cluster = startWithCompleteSeedList(1);
    int generation = cluster.get(0).getState().generation();
    cluster.split(index -> index < 2);
    cluster.split(index -> index < 4);
    cluster.runFor(30 * SECOND);
    cluster.rules.clear();
    cluster.waitUntilConverged(6 * SECOND);
    assertThat(cluster.get(0).getState().generation()).isEqualTo(generation);
    assertThat(cluster.monitor.countEvictingViews()).isZero();
  }

  @ParameterizedTest(name = "coordinatorCount={0}")
  @ValueSource(ints = {1, 3})
  void recoversOnTheOperatorsCommand(int coordinatorCount) {
    ControlCluster cluster = ControlCluster.startFormed(1, 7);
    cluster.listRunning(index -> index < 4).forEach(ControlProcess::crash);
    cluster.runFor(30 * SECOND);
    assertThat(cluster.listRunning()).noneMatch(ControlProcess::isLeased);

    cluster
        .listRunning(index -> index >= 7 - coordinatorCount)
        .forEach(process -> process.confirmRecovery());
    cluster.waitUntilConverged(6 * SECOND);

    cluster.start(0, cluster.get(0).hint);
    cluster.waitUntilConverged(5 * SECOND);
  }

  @Test
  void ignoresRecoverInAWorkingCluster() {
    ControlCluster cluster = ControlCluster.startFormed(1, 5);
    int viewNumber = cluster.get(0).getState().view().getNumber();
    cluster.get(3).confirmRecovery();
    cluster.runFor(10 * SECOND);
    assertThat(cluster.listRunning())
        .allMatch(process -> process.getState().view().getNumber() == viewNumber);
  }

  @ParameterizedTest(name = "delayMillis={0}")
  @ValueSource(ints = {0, 2_000, 3_200, 3_600, 4_000})
  void recoversOnACommandThatPrecedesTheEndOfTheLeases(int delayMillis) {
    ControlCluster cluster = ControlCluster.startFormed(1, 7);
    cluster.runFor(2 * SECOND);
    cluster.listRunning(index -> index < 4).forEach(ControlProcess::crash);
    cluster.runFor(delayMillis * MILLISECOND);

    cluster.get(6).confirmRecovery();

    cluster.waitUntilConverged(12 * SECOND);
  }

  @Test
  void dropsTheCommandOnceAQuorumHasRenewedTheLease() {
    ControlCluster cluster = ControlCluster.startFormed(1, 5);
    cluster.get(3).confirmRecovery();
    cluster.runFor(2 * SECOND);

    cluster.split(index -> index == 3);
    cluster.runFor(30 * SECOND);

    assertThat(cluster.get(3).isLeased()).isFalse();
  }

  @Test
  void raisesTheTokenFloorOfAWorkingClusterOnInit() {
    ControlCluster cluster = ControlCluster.startFormed(1, 3);

    cluster.get(1).submit(new ControlCommand.Initialize(ViewNumbers.toLowestToken(50_000)));
    cluster.runFor(2 * SECOND);

    assertThat(cluster.listRunning())
        .allMatch(process -> process.getState().view().getNumber() > 50_000);
  }
}
