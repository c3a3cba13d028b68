package io.kinetra.core.control.lifecycle;

import static io.kinetra.core.control.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.config.Config;
import io.kinetra.core.control.recovery.Blocker;
import io.kinetra.core.event.RejectReason;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.core.model.NodeAddress;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** No node founds a second cluster or joins another deployment's. */
class OneClusterTest {
  private static final byte[] NO_HINT = new byte[0];
  private static final int NEW_INDEX = 6;

  private static List<NodeAddress> listAddresses(int... indexes) {
    return IntStream.of(indexes).mapToObj(ControlCluster::getAddress).toList();
  }

  /** Forms one cluster of nodes 0 to 2, and one of nodes 3 to 5. */
  private static ControlCluster startTwoClusters(String firstName, String secondName) {
    ControlCluster cluster = new ControlCluster(1, 7, Config.DEFAULT);
    cluster.monitor.isEnabled = false;
    for (int first : new int[] {0, 3}) {
      cluster.clusterName = first == 0 ? firstName : secondName;
      cluster.seeds = listAddresses(first, first + 1, first + 2);
      IntStream.range(first, first + 3).forEach(index -> cluster.start(index, NO_HINT));
      cluster.get(first).submit(new ControlCommand.Initialize());
    }
    cluster.runFor(3 * SECOND);
    assertThat(cluster.listRunning()).allMatch(ControlProcess::isLeased);
    cluster.clusterName = firstName;
    cluster.seeds = listAddresses(3, 0);
    return cluster;
  }

  @Test
  void foundsNothingWhileASeedIsSilent() {
    ControlCluster cluster = ControlCluster.startFormed(1, 3);
    long clusterId = cluster.get(0).getState().clusterId();
    cluster.split(index -> index == 2);
    cluster.start(2, NO_HINT);

    cluster.get(2).submit(new ControlCommand.Initialize());
    cluster.runFor(60 * SECOND);

    assertThat(cluster.get(2).getState().isMember()).isFalse();
    assertThat(cluster.get(2).getStatus().blocker())
        .isEqualTo(new Blocker(Blocker.Reason.SILENT_SEEDS, 2, listAddresses(0, 1)));
    cluster.rules.clear();
    cluster.waitUntilConverged(5 * SECOND);
    assertThat(cluster.get(2).getState().clusterId()).isEqualTo(clusterId);
  }

  @Test
  void foundsTheClusterWhenTheLastSeedStarts() {
    ControlCluster cluster = new ControlCluster(1, 3, Config.DEFAULT);
    IntStream.of(0, 1).forEach(index -> cluster.start(index, NO_HINT));
    cluster.get(0).submit(new ControlCommand.Initialize());
    cluster.runFor(60 * SECOND);
    assertThat(cluster.listRunning()).noneMatch(process -> process.getState().isMember());

    cluster.start(2, NO_HINT);

    cluster.waitUntilConverged(2 * SECOND);
    assertThat(cluster.listRunning())
        .noneMatch(process -> process.rejections.contains(RejectReason.FOREIGN_CLUSTER));
  }

  @Test
  void takesNoFounderThatHasYetToLearnTheClusterIdForAForeignNode() {
    ControlCluster cluster = new ControlCluster(1, 3, Config.DEFAULT);
    cluster.rules.add(
        (from, to, datagram) ->
            ControlCluster.describeType(datagram).equals("discovery_reply") ? SECOND : 0);

    cluster.form();

    assertThat(cluster.listRunning())
        .flatExtracting(process -> process.rejections)
        .doesNotContain(RejectReason.FOREIGN_CLUSTER);
  }

  @Test
  void recoversNoClusterThatEveryDiskHasForgotten() {
    ControlCluster cluster = ControlCluster.startFormed(1, 3);
    cluster.monitor.isEnabled = false;
    IntStream.of(0, 1).forEach(index -> cluster.start(index, NO_HINT));
    cluster.runFor(SECOND);
    cluster.start(2, NO_HINT);
    cluster.runFor(SECOND);

    cluster.get(1).confirmRecovery();
    cluster.runFor(20 * SECOND);

    assertThat(cluster.listRunning())
        .noneMatch(process -> process.getState().isMember())
        .allMatch(process -> process.getStatus().blocker().reason() == Blocker.Reason.NO_CLUSTER);
  }

  @Test
  void joinsNeitherOfTwoClustersAmongItsSeeds() {
    ControlCluster cluster = startTwoClusters("", "");
    cluster.get(0).pause(2 * SECOND);
    cluster.start(NEW_INDEX, NO_HINT);
    cluster.runFor(30 * SECOND);

    assertThat(cluster.get(NEW_INDEX).getState().isMember()).isFalse();
    assertThat(cluster.get(NEW_INDEX).getStatus().blocker())
        .isEqualTo(new Blocker(Blocker.Reason.SEVERAL_CLUSTERS, 2, listAddresses(3, 0)));
  }

  @Test
  void joinsTheClusterWithItsName() {
    ControlCluster cluster = startTwoClusters("production", "staging");
    cluster.start(NEW_INDEX, NO_HINT);
    cluster.waitUntilConverged(2 * SECOND, index -> index < 3 || index == NEW_INDEX);
  }

  @Test
  void joinsNoClusterWithAnotherNameEvenWithOneOfItsDisks() {
    ControlCluster cluster = startTwoClusters("production", "staging");
    cluster.seeds = listAddresses(3);
    cluster.start(NEW_INDEX, cluster.get(4).hint);
    cluster.runFor(30 * SECOND);

    assertThat(cluster.get(NEW_INDEX).getState().isMember()).isFalse();
    assertThat(cluster.get(NEW_INDEX).getStatus().blocker().reason())
        .isEqualTo(Blocker.Reason.OTHER_NAME);
  }

  @Test
  void staysWithTheClusterOnItsDiskWhileThatIsDown() {
    ControlCluster cluster = startTwoClusters("", "");
    long clusterId = cluster.get(0).getState().clusterId();
    cluster.listRunning(index -> index < 3).forEach(ControlProcess::crash);
    cluster.start(2, cluster.get(2).hint);
    cluster.runFor(60 * SECOND);
    assertThat(cluster.get(2).getState().isMember()).isFalse();

    IntStream.of(0, 1).forEach(index -> cluster.start(index, cluster.get(index).hint));

    cluster.waitUntilConverged(8 * SECOND, index -> index < 3);
    assertThat(cluster.get(2).getState().clusterId()).isEqualTo(clusterId);
  }
}
