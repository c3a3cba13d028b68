package io.kinetra.core.control.lifecycle;

import static io.kinetra.core.control.Durations.MILLISECOND;
import static io.kinetra.core.control.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.config.Config;
import io.kinetra.core.control.ControlConfig;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.core.model.ViewNumbers;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A process that restarts from an old disk learns the highest view number before any view. */
class RollbackInTurnTest {
  private static final int VIEW_NUMBER = 900_000;

  /** Too short for an election, so no view is founded between two restarts. */
  private static final long RESTART_INTERVAL_NANOS = 300 * MILLISECOND;

  /** Returns each node's hint from before its generation exceeded {@link #VIEW_NUMBER}. */
  private static List<byte[]> backUpAndRaiseGenerations(ControlCluster cluster) {
    cluster.runFor(SECOND);
    List<byte[]> backups = cluster.listRunning().stream().map(process -> process.hint).toList();
    cluster
        .get(0)
        .submit(new ControlCommand.RaiseTokenFloor(ViewNumbers.toLowestToken(VIEW_NUMBER)));
    cluster.runFor(2 * SECOND);
    cluster.listRunning().forEach(process -> cluster.start(process.index, process.hint));
    cluster.waitUntilConverged(10 * SECOND);
    cluster.runFor(SECOND);
    return backups;
  }

  private static void assertRecoversAbove(ControlCluster cluster, int generation) {
    cluster.waitUntilConverged(20 * SECOND);
    assertThat(cluster.listRunning())
        .allMatch(process -> process.getState().generation() > generation);
  }

  @ParameterizedTest(name = "nodeCount={0} wireVersion={1}")
  @CsvSource({"2,6", "3,6", "2,7", "3,7"})
  void raisesEveryGenerationAfterThreeRoundsOfRollbacks(int nodeCount, String wireVersion) {
    ControlCluster cluster =
        new ControlCluster(
                1, nodeCount, Config.DEFAULT.with(ControlConfig.MAX_WIRE_VERSION, wireVersion))
            .form();
    List<byte[]> backups = backUpAndRaiseGenerations(cluster);
    int generation = cluster.get(0).getState().generation();

    for (int count = 0; count < 3 * nodeCount; count++) {
      cluster.start(count % nodeCount, backups.get(count % nodeCount));
      cluster.runFor(RESTART_INTERVAL_NANOS);
    }

    assertRecoversAbove(cluster, generation);
  }

  @Test
  void repeatsItsFirstRequestIfThatIsLost() {
    ControlCluster cluster = ControlCluster.startFormed(1, 2);
    List<byte[]> backups = backUpAndRaiseGenerations(cluster);
    int generation = cluster.get(0).getState().generation();
    ControlCluster.NetworkRule split = cluster.split(index -> index == 0);
    cluster.start(0, backups.get(0));
    cluster.runFor(RESTART_INTERVAL_NANOS);
    cluster.rules.remove(split);
    cluster.runFor(RESTART_INTERVAL_NANOS);

    cluster.start(1, backups.get(1));

    assertRecoversAbove(cluster, generation);
  }

  @Test
  void keepsTheReportedNumberThroughARestart() {
    ControlCluster cluster = ControlCluster.startFormed(1, 2);
    List<byte[]> backups = backUpAndRaiseGenerations(cluster);
    int generation = cluster.get(0).getState().generation();
    cluster.start(0, backups.get(0));
    cluster.runFor(RESTART_INTERVAL_NANOS);

    cluster.start(0, cluster.get(0).hint);
    cluster.start(1, backups.get(1));

    assertRecoversAbove(cluster, generation);
  }
}
