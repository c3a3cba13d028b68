package io.kinetra.core.control.lifecycle;

import static io.kinetra.core.control.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.model.ControlCommand;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The nodes that stop together stay members on the disks; one that leaves earlier does not. */
class FullStopTest {
  private static void stopTogether(ControlCluster cluster) {
    cluster.listRunning().forEach(process -> process.submit(new ControlCommand.Drain()));
    cluster.runFor(5 * SECOND);
    assertThat(cluster.listRunning()).isEmpty();
  }

  private static void stopInSequence(ControlCluster cluster, IntStream indexes) {
    indexes.forEach(
        index -> {
          cluster.get(index).submit(new ControlCommand.Drain());
          cluster.runFor(2 * SECOND);
        });
  }

  private static void restartWithOwnDisk(ControlCluster cluster, IntStream indexes) {
    indexes.forEach(index -> cluster.start(index, cluster.get(index).hint));
  }

  @ParameterizedTest(name = "restoredIndex={0}")
  @ValueSource(ints = {0, 1, 2})
  void foundsNoSecondClusterFromOneBackupEvenOfTheOnlySeed(int restoredIndex) {
    ControlCluster cluster = ControlCluster.startFormed(1, 3);
    cluster.runFor(SECOND);
    stopTogether(cluster);
    byte[] backup = cluster.get(restoredIndex).hint;
    cluster.seeds = List.of(ControlCluster.getAddress(restoredIndex));
    restartWithOwnDisk(cluster, IntStream.range(0, 3));
    cluster.waitUntilConverged(8 * SECOND);

    cluster.split(index -> index == restoredIndex);
    cluster.start(restoredIndex, backup);
    cluster.runFor(30 * SECOND);

    assertThat(cluster.get(restoredIndex).getState().isMember()).isFalse();
    assertThat(cluster.get(restoredIndex).listMissingMembers()).hasSize(2);
  }

  @ParameterizedTest(name = "nodeCount={0} remainingCount={1}")
  @CsvSource({"4,2", "7,2", "40,2"})
  void continuesJustAfterASeedAndHalfOfTheNodesHaveLeft(int nodeCount, int remainingCount) {
    ControlCluster cluster = ControlCluster.startFormed(1, nodeCount);
    stopInSequence(cluster, IntStream.range(remainingCount, nodeCount));
    stopTogether(cluster);

    restartWithOwnDisk(cluster, IntStream.range(0, remainingCount));

    cluster.waitUntilConverged(8 * SECOND);
  }

  @Test
  void waitsForEveryNodeThatStoppedWithTheOthers() {
    ControlCluster cluster = ControlCluster.startFormed(1, 5);
    cluster.runFor(SECOND);
    stopTogether(cluster);

    restartWithOwnDisk(cluster, IntStream.range(0, 4));
    cluster.runFor(30 * SECOND);

    assertThat(cluster.listRunning())
        .extracting(ControlProcess::listMissingMembers)
        .containsOnly(List.of(ControlCluster.getAddress(4)));
    restartWithOwnDisk(cluster, IntStream.of(4));
    cluster.waitUntilConverged(8 * SECOND);
  }

  @Test
  void continuesAfterAGracefulStopThatFollowsAScaleIn() {
    ControlCluster cluster = ControlCluster.startFormed(1, 7);
    for (int index = 6; index >= 0; index--) {
      cluster.get(index).submit(new ControlCommand.Drain());
      cluster.runFor(index == 2 ? 310 * SECOND : 2 * SECOND);
    }
    restartWithOwnDisk(cluster, IntStream.of(0));
    cluster.runFor(20 * SECOND);
    assertThat(cluster.get(0).getState().isMember()).isFalse();

    restartWithOwnDisk(cluster, IntStream.of(1));

    cluster.waitUntilConverged(8 * SECOND);
  }

  /** Such disks may be backups, and the silent seed a member of a running cluster. */
  @ParameterizedTest(name = "nodeCount={0} restartCount={1} scaleInSeconds={2}")
  @CsvSource({"4,2,0", "3,1,310"})
  void refusesAClusterThatShrankToOneNodeUntilItsSilentSeedsAreDeclaredDead(
      int nodeCount, int restartCount, int scaleInSeconds) {
    ControlCluster cluster = ControlCluster.startFormed(1, nodeCount);
    stopInSequence(cluster, IntStream.range(restartCount, nodeCount));
    cluster.runFor(scaleInSeconds * SECOND);
    stopInSequence(cluster, IntStream.range(0, restartCount));

    restartWithOwnDisk(cluster, IntStream.range(0, restartCount));
    cluster.runFor(30 * SECOND);

    assertThat(cluster.listRunning()).noneMatch(ControlProcess::isLeased);
    assertThat(cluster.get(0).listMissingMembers())
        .isEqualTo(cluster.seeds.subList(restartCount, 3));
    cluster.get(0).confirmRecovery();
    cluster.waitUntilConverged(10 * SECOND);
  }
}
