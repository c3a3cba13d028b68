package io.kinetra.core.control.lifecycle;

import static io.kinetra.core.control.Durations.MILLISECOND;
import static io.kinetra.core.control.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.config.Config;
import io.kinetra.core.control.ControlConfig;
import io.kinetra.core.control.recovery.Blocker;
import io.kinetra.core.event.RejectReason;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.core.model.ViewNumbers;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** There is one cluster after its seeds have lost their disks. */
class ReplacedSeedTest {
  private static final byte[] NO_HINT = new byte[0];

  private static void setSeedCount(ControlCluster cluster, int seedCount) {
    cluster.seeds = IntStream.range(0, seedCount).mapToObj(ControlCluster::getAddress).toList();
  }

  private static ControlCluster startCluster(int nodeCount, int seedCount, String policy) {
    ControlCluster cluster =
        new ControlCluster(1, nodeCount, Config.DEFAULT.with(ControlConfig.POLICY, policy));
    setSeedCount(cluster, seedCount);
    cluster.form().runFor(SECOND);
    return cluster;
  }

  /** Founds another cluster on nodes 0 to 2, which the other nodes must not reach meanwhile. */
  private static long replaceCluster(ControlCluster cluster) {
    cluster.monitor.isEnabled = false;
    setSeedCount(cluster, 3);
    IntStream.range(0, 3).forEach(index -> cluster.start(index, NO_HINT));
    cluster.get(0).submit(new ControlCommand.Initialize(0));
    cluster.waitUntilConverged(15 * SECOND, index -> index < 3);
    return cluster.get(0).getState().clusterId();
  }

  @ParameterizedTest(name = "downtimeMillis={0}")
  @ValueSource(ints = {0, 1_000, 2_500, 3_500, 20_000})
  void rejoinsTheOnlySeedDespiteAnImmediateInit(int downtimeMillis) {
    ControlCluster cluster = startCluster(3, 1, "exclusive");
    long clusterId = cluster.get(0).getState().clusterId();
    cluster.get(0).crash();
    cluster.runFor(downtimeMillis * MILLISECOND);

    cluster.start(0, NO_HINT);
    cluster.get(0).submit(new ControlCommand.Initialize(0));

    cluster.waitUntilConverged(8 * SECOND);
    assertThat(cluster.get(0).getState().clusterId()).isEqualTo(clusterId);
  }

  @Test
  void rejoinsTheOnlySeedWithTheDiskOfAnEarlierCluster() {
    ControlCluster earlier = ControlCluster.startFormed(2, 1);
    earlier.runFor(SECOND);
    ControlCluster cluster = startCluster(3, 1, "exclusive");

    cluster.get(0).crash();
    cluster.runFor(10 * SECOND);
    cluster.start(0, earlier.get(0).hint);

    cluster.waitUntilConverged(15 * SECOND);
  }

  @ParameterizedTest(name = "downtimeSeconds={0}")
  @ValueSource(ints = {0, 3, 20})
  void recoversFromTheSurvivorsAfterEverySeedIsReplaced(int downtimeSeconds) {
    ControlCluster cluster = startCluster(5, 3, "exclusive");
    ClusterState before = cluster.get(3).getState();
    cluster.listRunning(index -> index < 3).forEach(ControlProcess::crash);
    cluster.runFor(downtimeSeconds * SECOND);
    IntStream.range(0, 3).forEach(index -> cluster.start(index, NO_HINT));
    cluster.get(0).submit(new ControlCommand.Initialize(0));
    cluster.runFor(20 * SECOND);
    assertThat(cluster.listRunning())
        .extracting(process -> process.getStatus().blocker().reason())
        .containsOnly(Blocker.Reason.MISSING_MEMBERS);

    cluster.get(0).confirmRecovery();

    cluster.waitUntilConverged(8 * SECOND);
    assertThat(cluster.get(0).getState().clusterId()).isEqualTo(before.clusterId());
    assertThat(cluster.get(0).getState().generation()).isGreaterThan(before.view().getNumber());
  }

  @ParameterizedTest(name = "policy={0} seedCount={1}")
  @CsvSource({"exclusive,3", "available,3", "exclusive,5", "available,5"})
  void joinsWithTwoDisksOfAnEarlierCluster(String policy, int seedCount) {
    ControlCluster cluster = startCluster(5, seedCount, policy);
    cluster.listRunning().forEach(ControlProcess::crash);
    long clusterId = replaceCluster(cluster);

    setSeedCount(cluster, seedCount);
    IntStream.of(3, 4).forEach(index -> cluster.start(index, cluster.get(index).hint));

    cluster.waitUntilConverged(15 * SECOND);
    assertThat(cluster.get(4).getState().clusterId()).isEqualTo(clusterId);
  }

  @Test
  void joinsWithEveryDiskOfAnEarlierView() {
    ControlCluster cluster = startCluster(5, 3, "exclusive");
    cluster
        .listRunning(index -> index < 3)
        .forEach(process -> process.submit(new ControlCommand.Drain()));
    cluster.runFor(5 * SECOND);
    cluster.listRunning().forEach(ControlProcess::crash);
    replaceCluster(cluster);

    IntStream.of(3, 4).forEach(index -> cluster.start(index, cluster.get(index).hint));

    cluster.waitUntilConverged(15 * SECOND);
  }

  @Test
  void recoversNoClusterBesideTheOneOfItsSeeds() {
    ControlCluster cluster = startCluster(5, 3, "exclusive");
    cluster.split(index -> index < 3);
    replaceCluster(cluster);
    cluster.rules.clear();
    cluster.runFor(10 * SECOND);

    cluster.get(3).confirmRecovery();
    cluster.runFor(20 * SECOND);

    assertThat(cluster.listRunning(index -> index >= 3))
        .noneMatch(ControlProcess::isLeased)
        .extracting(process -> process.getStatus().blocker().reason())
        .containsOnly(Blocker.Reason.SUPERSEDED_CLUSTER);
  }

  @Test
  void waitsUntilTheMembersCanHaveResolvedTheNewAddressOfTheSeed() {
    ControlCluster cluster = startCluster(4, 1, "exclusive");
    cluster.get(3).submit(new ControlCommand.Drain());
    cluster.runFor(2 * SECOND);
    cluster.get(0).crash();
    cluster.seeds = List.of(ControlCluster.getAddress(3));

    cluster.start(3, NO_HINT);
    cluster.get(3).submit(new ControlCommand.Initialize(0, false, 35 * SECOND));
    cluster.runFor(35 * SECOND);
    cluster
        .listRunning()
        .forEach(process -> process.submit(new ControlCommand.UpdateSeeds(cluster.seeds)));

    cluster.waitUntilConverged(3 * SECOND);
  }

  /** Nothing remembers the earlier generations, so only the cluster id tells the members apart. */
  @Test
  void refusesAnEqualGenerationOfTheEarlierCluster() {
    ControlCluster cluster = new ControlCluster(1, 3, Config.DEFAULT);
    List<byte[]> earlierDatagrams = new ArrayList<>();
    cluster.form().runFor(SECOND);
    cluster.rules.add(
        (from, to, datagram) -> {
          if (from == 1 && to == 0) {
            earlierDatagrams.add(datagram);
          }
          return 0;
        });
    cluster.runFor(3 * SECOND);
    cluster.rules.clear();
    ClusterState earlier = cluster.get(1).getState();
    long clusterId = replaceCluster(cluster);
    assertThat(clusterId).isNotEqualTo(earlier.clusterId());
    assertThat(cluster.get(1).getState().generation()).isEqualTo(earlier.generation());
    cluster.get(0).rejections.clear();

    earlierDatagrams.forEach(
        datagram -> cluster.get(0).deliver(ControlCluster.getAddress(1), datagram));

    assertThat(cluster.get(0).rejections)
        .hasSameSizeAs(earlierDatagrams)
        .containsOnly(RejectReason.FOREIGN_CLUSTER);
  }

  @Test
  @ExpectedToFail(
      value = "F5: a founder without the store learns the store's floor only from a member",
      withExceptions = AssertionError.class)
  void givesTheFoundersOfANewClusterAGenerationAboveTheFloorOfTheStore() {
    ControlCluster cluster = startCluster(3, 3, "exclusive");
    replaceCluster(cluster);

    cluster.get(0).submit(new ControlCommand.RaiseTokenFloor(ViewNumbers.toLowestToken(50_000)));
    cluster.runFor(10 * SECOND);

    assertThat(cluster.get(0).getState().generation()).isGreaterThan(50_000);
  }
}
