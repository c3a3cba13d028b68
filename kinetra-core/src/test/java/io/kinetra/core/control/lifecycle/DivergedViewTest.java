package io.kinetra.core.control.lifecycle;

import static io.kinetra.core.control.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.config.Config;
import io.kinetra.core.control.ControlConfig;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.core.model.ViewNumbers;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two views of a cluster whose only seed is node 0 become one when the network heals. */
class DivergedViewTest {
  private static ControlCluster startCluster(int seed, int nodeCount, String policy) {
    ControlCluster cluster =
        new ControlCluster(seed, nodeCount, Config.DEFAULT.with(ControlConfig.POLICY, policy));
    cluster.seeds = List.of(ControlCluster.getAddress(0));
    cluster.monitor.isEnabled = false;
    cluster.form().runFor(SECOND);
    return cluster;
  }

  private static void assertMergeAfterHeal(ControlCluster cluster) {
    cluster.runFor(20 * SECOND);
    assertThat(cluster.listRunning()).allMatch(ControlProcess::isLeased);
    cluster.rules.clear();
    cluster.waitUntilConverged(25 * SECOND);
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void mergesWithALastMemberThatReturnsAfterAForcedRecovery(int seed) {
    ControlCluster cluster = startCluster(seed, 3 * seed, "exclusive");
    for (int index = cluster.size() - 1; index >= 0; index--) {
      cluster.get(index).submit(new ControlCommand.Drain());
      cluster.runFor(2 * SECOND);
    }
    cluster.split(index -> index == 0);
    IntStream.range(0, cluster.size())
        .forEach(index -> cluster.start(index, cluster.get(index).hint));
    cluster.runFor(5 * SECOND);
    cluster.get(1).submit(new ControlCommand.Recover());

    assertMergeAfterHeal(cluster);
  }

  @ParameterizedTest(name = "nodeCount={0}")
  @ValueSource(ints = {3, 40})
  void mergesAfterAForcedRecoveryBesideARunningQuorum(int nodeCount) {
    ControlCluster cluster = startCluster(1, nodeCount, "exclusive");
    cluster.split(index -> index == 0);
    cluster.runFor(10 * SECOND);
    cluster.get(0).submit(new ControlCommand.Recover());

    assertMergeAfterHeal(cluster);
  }

  @ParameterizedTest(name = "splitSeconds={0}")
  @ValueSource(ints = {0, 20})
  void mergesSidesThatHaveBothRestartedWithoutASeed(int splitSeconds) {
    ControlCluster cluster = startCluster(1, 3, "available");
    cluster.get(0).crash();
    cluster.runFor(10 * SECOND);
    cluster.split(index -> index == 1);
    for (int restartCount = 0; restartCount < 2; restartCount++) {
      cluster.runFor(splitSeconds * SECOND);
      IntStream.of(1, 2).forEach(index -> cluster.start(index, cluster.get(index).hint));
    }

    assertMergeAfterHeal(cluster);
  }

  @ParameterizedTest(name = "isDrained={0}")
  @ValueSource(booleans = {true, false})
  void ignoresAFormerMemberThatIsRecoveredUnderAnotherName(boolean isDrained) {
    ControlCluster cluster = startCluster(1, 4, "exclusive");
    if (isDrained) {
      cluster.get(3).submit(new ControlCommand.Drain());
      cluster.runFor(2 * SECOND);
    }
    cluster.clusterName = "staging";
    cluster.seeds = List.of(ControlCluster.getAddress(3));
    cluster.start(3, cluster.get(3).hint);
    cluster.runFor(5 * SECOND);

    cluster.get(3).submit(new ControlCommand.Recover());
    cluster.runFor(20 * SECOND);

    assertThat(cluster.get(3).isLeased()).isTrue();
    assertThat(cluster.get(0).getState().generation()).isEqualTo(1);
    cluster.waitUntilConverged(0, index -> index < 3);
  }

  @Test
  void givesAnAddressDifferentGenerationsOnTwoSides() {
    ControlCluster cluster = startCluster(1, 5, "available");
    cluster.get(4).crash();
    cluster.split(index -> index < 2 || index == 4);
    cluster.runFor(20 * SECOND);
    cluster
        .listRunning()
        .forEach(
            process ->
                process.submit(
                    new ControlCommand.RaiseTokenFloor(ViewNumbers.toLowestToken(50_000))));
    cluster.runFor(5 * SECOND);
    cluster.start(4, new byte[0]);
    cluster.runFor(5 * SECOND);
    int generation = cluster.get(4).getState().generation();

    cluster.rules.clear();
    cluster.split(index -> index < 2);
    cluster.seeds = List.of(ControlCluster.getAddress(2));
    cluster.start(4, new byte[0]);
    cluster.runFor(5 * SECOND);

    assertThat(cluster.get(4).getState().generation()).isNotEqualTo(generation);
  }

  @Test
  @ExpectedToFail(
      value = "F3: a forced recovery cannot tell members behind a split from dead ones",
      withExceptions = AssertionError.class)
  void servesNothingBesideARunningQuorumBeforeTheHeal() {
    ControlCluster cluster = startCluster(1, 3, "exclusive");
    cluster.split(index -> index == 0);
    cluster.runFor(10 * SECOND);

    cluster.get(0).submit(new ControlCommand.Recover());
    cluster.runFor(10 * SECOND);

    assertThat(cluster.get(0).isLeased()).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "F3: a directory that is rolled back to a view of one recovers beside its cluster",
      withExceptions = AssertionError.class)
  void servesNothingFromARolledBackViewOfOneBesideARunningQuorum() {
    ControlCluster cluster = new ControlCluster(1, 3, Config.DEFAULT);
    cluster.seeds = List.of(ControlCluster.getAddress(0));
    cluster.monitor.isEnabled = false;
    cluster.start(0, new byte[0]);
    cluster.get(0).submit(new ControlCommand.Initialize());
    cluster.runFor(5 * SECOND);
    byte[] backup = cluster.get(0).hint;
    IntStream.of(1, 2).forEach(index -> cluster.start(index, new byte[0]));
    cluster.runFor(5 * SECOND);

    cluster.split(index -> index == 0);
    cluster.start(0, backup);
    cluster.runFor(20 * SECOND);

    assertThat(cluster.listRunning())
        .filteredOn(ControlProcess::isLeased)
        .containsExactly(cluster.get(1), cluster.get(2));
  }
}
