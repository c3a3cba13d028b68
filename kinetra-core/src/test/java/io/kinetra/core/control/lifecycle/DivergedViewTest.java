package io.kinetra.core.control.lifecycle;

import static io.kinetra.core.control.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.config.Config;
import io.kinetra.core.control.ControlConfig;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.View;
import io.kinetra.core.model.ViewNumbers;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
    cluster.get(1).confirmRecovery();

    assertMergeAfterHeal(cluster);
  }

  @ParameterizedTest(name = "nodeCount={0}")
  @ValueSource(ints = {3, 40})
  void mergesAfterAForcedRecoveryBesideARunningQuorum(int nodeCount) {
    ControlCluster cluster = startCluster(1, nodeCount, "exclusive");
    cluster.split(index -> index == 0);
    cluster.runFor(10 * SECOND);
    cluster.get(0).confirmRecovery();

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

    cluster.get(3).confirmRecovery();
    cluster.runFor(20 * SECOND);

    assertThat(cluster.get(3).isLeased()).isTrue();
    assertThat(cluster.get(0).getState().generation()).isEqualTo(1);
    cluster.waitUntilConverged(0, index -> index < 3);
  }

  @Test
  void givesAnAddressDifferentGenerationsOnTwoSides() {
    TwoAdmissions run = admitOnTwoSides(1, 50_000);

    assertThat(run.cluster().get(4).getState().generation()).isNotEqualTo(run.firstGeneration());
  }

  /**
   * Near the highest number a side skips at most 35, which makes equal numbers frequent. No rule
   * can exclude them, so the two processes must still be told apart.
   */
  @Test
  void tellsApartTwoProcessesThatTwoSidesHaveGivenOneGeneration() {
    int collisionCount = 0;
    for (int seed = 1; seed <= 200; seed++) {
      TwoAdmissions run = admitOnTwoSides(seed, View.MAX_NUMBER - (1 << 20));
      ControlProcess second = run.cluster().get(4);
      if (second.getState().generation() == run.firstGeneration()) {
        collisionCount++;
        assertThat(getJoinId(second, 4)).isNotEqualTo(run.firstJoinId());

        run.cluster().rules.clear();
        run.cluster().waitUntilConverged(25 * SECOND);

        assertThat(run.cluster().listRunning())
            .as("seed=%d", seed)
            .allMatch(process -> getJoinId(process, 4) == getJoinId(second, 4))
            .noneMatch(process -> getJoinId(process, 4) == run.firstJoinId());
      }
    }
    assertThat(collisionCount).isPositive();
  }

  private static int getJoinId(ControlProcess observer, int index) {
    View view = observer.getState().view();
    return view.getJoinId(view.findSlot(ControlCluster.getAddress(index)));
  }

  private record TwoAdmissions(ControlCluster cluster, int firstGeneration, int firstJoinId) {}

  /** Admits node 4 on one side, and then with an empty disk on the other. */
  private static TwoAdmissions admitOnTwoSides(int seed, int floorViewNumber) {
    ControlCluster cluster = startCluster(seed, 5, "available");
    cluster.get(4).crash();
    cluster.split(index -> index < 2 || index == 4);
    cluster.runFor(20 * SECOND);
    cluster
        .listRunning()
        .forEach(
            process ->
                process.submit(
                    new ControlCommand.RaiseTokenFloor(
                        ViewNumbers.toLowestToken(floorViewNumber))));
    cluster.runFor(5 * SECOND);
    cluster.start(4, new byte[0]);
    cluster.runFor(5 * SECOND);
    int generation = cluster.get(4).getState().generation();
    int joinId = getJoinId(cluster.get(4), 4);

    cluster.rules.clear();
    cluster.split(index -> index < 2);
    cluster.seeds = List.of(ControlCluster.getAddress(2));
    cluster.start(4, new byte[0]);
    cluster.waitUntil("the second admission", 5 * SECOND, () -> cluster.get(4).isLeased());
    return new TwoAdmissions(cluster, generation, joinId);
  }

  @ParameterizedTest(name = "declaredCount={0}")
  @ValueSource(ints = {0, 1})
  void refusesARecoveryBesideARunningQuorumThatIsNotDeclaredDead(int declaredCount) {
    ControlCluster cluster = startCluster(1, 3, "exclusive");
    cluster.split(index -> index == 0);
    cluster.runFor(10 * SECOND);
    List<NodeAddress> missing = cluster.get(0).listMissingMembers();
    assertThat(missing)
        .containsExactlyInAnyOrder(ControlCluster.getAddress(1), ControlCluster.getAddress(2));

    cluster.get(0).submit(new ControlCommand.DeclareDead(missing.subList(0, declaredCount)));
    cluster.get(0).submit(new ControlCommand.Recover());
    cluster.runFor(30 * SECOND);

    assertThat(cluster.listRunning())
        .filteredOn(ControlProcess::isLeased)
        .containsExactly(cluster.get(1), cluster.get(2));
  }

  /** With node 0 as the only seed, its disk and inputs would be those of a cluster of one. */
  @Test
  void refusesARolledBackViewOfOneWhileASeedIsSilent() {
    ControlCluster cluster = new ControlCluster(1, 3, Config.DEFAULT);
    cluster.seeds = List.of(ControlCluster.getAddress(0));
    cluster.start(0, new byte[0]);
    cluster.get(0).submit(new ControlCommand.Initialize());
    cluster.runFor(5 * SECOND);
    byte[] backup = cluster.get(0).hint;
    cluster.seeds = List.of(ControlCluster.getAddress(0), ControlCluster.getAddress(1));
    IntStream.of(1, 2).forEach(index -> cluster.start(index, new byte[0]));
    cluster.runFor(5 * SECOND);

    cluster.split(index -> index == 0);
    cluster.start(0, backup);
    cluster.runFor(20 * SECOND);

    assertThat(cluster.get(0).listMissingMembers()).containsExactly(ControlCluster.getAddress(1));
    assertThat(cluster.listRunning())
        .filteredOn(ControlProcess::isLeased)
        .containsExactly(cluster.get(1), cluster.get(2));
  }
}
