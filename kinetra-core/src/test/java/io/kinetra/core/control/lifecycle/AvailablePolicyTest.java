package io.kinetra.core.control.lifecycle;

import static io.kinetra.core.control.Durations.MILLISECOND;
import static io.kinetra.core.control.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.config.Config;
import io.kinetra.core.control.ControlConfig;
import io.kinetra.core.control.lifecycle.ControlCluster.NetworkRule;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every side of a split keeps its views and leases, and the smaller one rejoins. */
class AvailablePolicyTest {
  private static final Config CONFIG = Config.DEFAULT.with(ControlConfig.POLICY, "available");

  @ParameterizedTest(name = "winners={0}..{1}")
  @CsvSource({"0, 19", "0, 29", "10, 39", "1, 39", "0, 38"})
  void servesOnBothSidesAndMergesTheSmallerOne(int first, int last) {
    ControlCluster cluster = new ControlCluster(1, 40, CONFIG).form();
    IntPredicate wins = index -> index >= first && index <= last;
    cluster.lossRate = 0.05;
    NetworkRule split = cluster.split(wins);
    cluster.waitUntilConverged(15 * SECOND, wins);
    int evictionNumber = cluster.get(first).getState().view().getNumber();
    cluster.waitUntilConverged(20 * SECOND, wins.negate());
    int loserNumber = cluster.listRunning(wins.negate()).get(0).getState().view().getNumber();

    cluster.rules.remove(split);
    cluster.waitUntilConverged(6 * SECOND);

    assertThat(cluster.listRunning(wins))
        .allMatch(process -> process.getState().generation() < evictionNumber);
    assertThat(cluster.listRunning(wins.negate()))
        .allMatch(
            process ->
                process.getState().generation() > loserNumber
                    && process.getState().evictionViewNumber() == evictionNumber);
  }

  @Test
  void rejoinsAboveTheHigherViewNumberOfTheLosingSide() {
    ControlCluster cluster = new ControlCluster(1, 9, CONFIG).form();
    NetworkRule split = cluster.split(index -> index < 3);
    cluster.waitUntilConverged(15 * SECOND, index -> index < 3);
    for (int i = 0; i < 5; i++) {
      cluster.start(2, new byte[0]);
      cluster.waitUntilConverged(5 * SECOND, index -> index < 3);
    }
    int loserNumber = cluster.get(0).getState().view().getNumber();
    assertThat(cluster.get(8).getState().view().getNumber()).isLessThan(loserNumber);
    cluster.rules.remove(split);
    cluster.waitUntilConverged(6 * SECOND);
    assertThat(cluster.listRunning(index -> index < 3))
        .allMatch(process -> process.getState().generation() > loserNumber);
  }

  @Test
  void joinsItsSeedsRatherThanFoundingTheClusterOfAStaleHint() {
    byte[] oldHint = new ControlCluster(2, 3, CONFIG).form().get(2).hint;
    ControlCluster cluster = new ControlCluster(1, 3, CONFIG).form();
    cluster.start(2, oldHint);
    cluster.waitUntilConverged(15 * SECOND);
  }

  @Test
  void foundsASideAfterARestartInIsolation() {
    ControlCluster cluster = new ControlCluster(1, 3, CONFIG).form();
    NetworkRule split = cluster.split(index -> index == 2);
    cluster.start(2, cluster.get(2).hint);
    cluster.waitUntilConverged(8 * SECOND, index -> index == 2);
    cluster.rules.remove(split);
    cluster.waitUntilConverged(5 * SECOND);
    assertThat(cluster.get(0).getState().generation()).isEqualTo(1);
  }

  /**
   * The members of the larger side have then marked different members dead, and must still agree on
   * a leader.
   */
  @Test
  void mergesAfterAShortSplitThatCutsOffTheLeader() {
    for (int seed = 1; seed <= 100; seed++) {
      ControlCluster cluster = new ControlCluster(seed, 13, CONFIG);
      cluster.machineCount = 2;
      cluster.form();
      long sideMask = cluster.random.nextLong() & cluster.random.nextLong() | 1;
      NetworkRule split = cluster.split(index -> (sideMask >>> index & 1) != 0);
      cluster.runFor(3 * SECOND + cluster.random.nextLong(2 * SECOND));

      cluster.rules.remove(split);
      cluster.runFor(SECOND);

      cluster.waitUntilConverged(15 * SECOND);
    }
  }

  @Test
  void mergesThreeSides() {
    ControlCluster cluster = new ControlCluster(1, 30, CONFIG).form();
    cluster.split(index -> index < 10);
    cluster.split(index -> index < 20);
    cluster.runFor(20 * SECOND);
    assertThat(cluster.listRunning())
        .allMatch(
            process -> process.isLeased() && process.getState().view().getMemberCount() == 10);
    cluster.rules.clear();
    cluster.waitUntilConverged(10 * SECOND);
  }

  @Test
  void letsNoDeafNodeDisturbTheOthers() {
    ControlCluster cluster = new ControlCluster(1, 12, CONFIG).form();
    cluster.rules.add((from, to, datagram) -> to == 0 ? NetworkRule.DROP : 0);
    cluster.runFor(60 * SECOND);
    cluster.rules.clear();
    cluster.waitUntilConverged(5 * SECOND);
    assertThat(cluster.listRunning(index -> index != 0))
        .allMatch(process -> process.getState().generation() < 8 && process.lapseCount == 0);
  }

  @Test
  void splitsNoClusterUnderLossAndPauses() {
    ControlCluster cluster = new ControlCluster(1, 30, CONFIG).form();
    long viewId = cluster.get(0).getState().view().getId();
    cluster.lossRate = 0.05;
    cluster.pauseContinuously(300 * MILLISECOND, 120 * SECOND);
    cluster.runFor(125 * SECOND);
    assertThat(cluster.listRunning())
        .allMatch(process -> process.getState().view().getId() == viewId);
  }
}
