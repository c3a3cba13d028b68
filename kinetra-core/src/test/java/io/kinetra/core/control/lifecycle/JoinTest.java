package io.kinetra.core.control.lifecycle;

import static io.kinetra.core.control.Durations.MILLISECOND;
import static io.kinetra.core.control.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.config.Config;
import io.kinetra.core.config.TimeoutConfig;
import io.kinetra.core.control.lifecycle.ControlCluster.NetworkRule;
import io.kinetra.core.event.MemberStatus;
import io.kinetra.core.event.RejectReason;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.ControlCommand;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Founding, joining, restarting and leaving. */
class JoinTest {
  private static final byte[] NO_HINT = new byte[0];

  @Test
  void formsNoClusterWithoutInitialize() {
    ControlCluster cluster = new ControlCluster(1, 3, Config.DEFAULT).withCompleteSeedList();
    cluster.startAll();
    cluster.runFor(60 * SECOND);
    assertThat(cluster.listRunning()).noneMatch(process -> process.getState().isMember());
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void foundsOneClusterWhenEveryNodeIsInitialized(long seed) {
    ControlCluster cluster = new ControlCluster(seed, 5, Config.DEFAULT).withCompleteSeedList();
    cluster.lossRate = 0.05;
    cluster.startAll();
    for (ControlProcess process : cluster.listRunning()) {
      cluster.schedule(
          cluster.random.nextLong(2 * MILLISECOND),
          () -> process.submit(new ControlCommand.Initialize()));
    }
    cluster.waitUntilConverged(10 * SECOND);
  }

  @Test
  void ignoresInitializeOnARestartedNode() {
    ControlCluster cluster = ControlCluster.startFormed(1, 3);
    long clusterId = cluster.get(1).getState().clusterId();
    cluster.start(0, NO_HINT);
    cluster.get(0).submit(new ControlCommand.Initialize());
    cluster.waitUntilConverged(10 * SECOND);
    assertThat(cluster.get(0).getState().clusterId()).isEqualTo(clusterId);
  }

  @Test
  void batchesTheJoinsOfAColdStart() {
    ControlCluster cluster = new ControlCluster(1, 1_200, Config.DEFAULT);
    cluster.lossRate = 0.05;
    cluster.form();
    assertThat(cluster.get(0).getState().view().getNumber()).isLessThan(25);
    assertThat(cluster.monitor.countEvictingViews()).isZero();
    assertThat(cluster.listRunning()).allMatch(process -> process.getState().deadSlots().isEmpty());
  }

  @Test
  void endsThePredecessorInTheViewThatAdmitsARestart() {
    ControlCluster cluster = ControlCluster.startFormed(1, 5);
    ClusterState before = cluster.get(3).getState();
    cluster.start(3, NO_HINT);
    cluster.waitUntilConverged(SECOND);
    ControlProcess restarted = cluster.get(3);
    ClusterState after = restarted.getState();
    assertThat(after.generation()).isEqualTo(before.view().getNumber() + 1);
    assertThat(after.selfSlot()).isEqualTo(before.selfSlot());
    assertThat(restarted.convertToRunNanos(after.fenceNanos()) - cluster.getNowNanos())
        .isBetween(3 * SECOND, 4_100 * MILLISECOND);
  }

  @ParameterizedTest(name = "nextLockId={0}")
  @ValueSource(longs = {7, 8, 0})
  void setsNoFenceOnlyForAPredecessorThatHeldTheSameLock(long nextLockId) {
    ControlCluster cluster = new ControlCluster(1, 5, Config.DEFAULT);
    cluster.lockId = 7;
    cluster.form().runFor(SECOND);
    cluster.monitor.isEnabled = nextLockId != 7;
    cluster.lockId = nextLockId;

    cluster.start(3, cluster.get(3).hint);
    cluster.waitUntilConverged(SECOND);

    assertThat(cluster.listRunning())
        .allMatch(
            process ->
                (process.getState().fenceNanos() == ClusterState.NO_FENCE) == (nextLockId == 7));
  }

  @ParameterizedTest(name = "nodeCount={0}")
  @ValueSource(ints = {3, 100})
  void replacesAnEndedLeaderWithoutWaitingForItsAcks(int nodeCount) {
    ControlCluster cluster = new ControlCluster(1, nodeCount, Config.DEFAULT);
    cluster.lockId = 7;
    cluster.form().runFor(2 * SECOND);
    cluster.monitor.isEnabled = false;

    cluster.start(0, cluster.get(0).hint);

    cluster.waitUntilConverged(600 * MILLISECOND);
  }

  @Test
  void fencesAMemberThatJoinedAfterTheEndedProcess() {
    ControlCluster cluster = new ControlCluster(1, 5, Config.DEFAULT);
    cluster.lockId = 7;
    cluster.form().runFor(SECOND);
    byte[] oldHint = cluster.get(3).hint;
    cluster.lockId = 8;
    cluster.start(3, oldHint);
    cluster.runFor(10 * SECOND);
    cluster.lockId = 7;

    cluster.start(3, oldHint);
    cluster.waitUntilConverged(SECOND);

    ControlProcess observer = cluster.get(0);
    assertThat(observer.convertToRunNanos(observer.getState().fenceNanos()))
        .isGreaterThan(cluster.getNowNanos());
  }

  @ParameterizedTest(name = "delayMillis={0}")
  @ValueSource(ints = {0, 2, 5, 50, 103, 105})
  void leavesNoMemberBehindWhenItIsStoppedWhileJoining(int delayMillis) {
    ControlCluster cluster = ControlCluster.startFormed(1, 5);
    cluster.get(4).submit(new ControlCommand.Drain());
    cluster.runFor(2 * SECOND);
    cluster.start(4, cluster.get(4).hint);
    cluster.runFor(delayMillis * MILLISECOND);

    cluster.get(4).submit(new ControlCommand.Drain());
    cluster.waitUntil("left", 3 * SECOND, () -> cluster.get(4).hasLeft);
    cluster.runFor(10 * SECOND);

    assertThat(cluster.get(0).getState().view().getMemberCount()).isEqualTo(4);
    assertThat(cluster.get(0).getState().fenceNanos()).isEqualTo(ClusterState.NO_FENCE);
  }

  @Test
  void ignoresEveryReplayedDatagramOfEarlierProcesses() {
    ControlCluster cluster = new ControlCluster(1, 5, Config.DEFAULT);
    List<Runnable> replays = new ArrayList<>();
    NetworkRule recorder =
        (from, to, datagram) -> {
          if (from == 3 || to == 3) {
            replays.add(() -> cluster.get(to).deliver(ControlCluster.getAddress(from), datagram));
          }
          return 0;
        };
    cluster.rules.add(recorder);
    cluster.form();
    for (int i = 0; i < 3; i++) {
      cluster.start(3, NO_HINT);
      cluster.waitUntilConverged(5 * SECOND);
    }
    cluster.rules.clear();
    long viewId = cluster.get(3).getState().view().getId();

    for (Runnable replay : replays) {
      cluster.schedule(cluster.random.nextLong(3 * SECOND), replay);
    }
    cluster.runFor(10 * SECOND);

    assertThat(cluster.listRunning())
        .allMatch(p -> p.isLeased() && p.getState().view().getId() == viewId);
  }

  @Test
  void joinsThroughItsHintWhenAllSeedsAreGone() {
    ControlCluster cluster = ControlCluster.startFormed(1, 9);
    IntStream.range(0, 3).forEach(index -> cluster.get(index).crash());
    cluster.waitUntilConverged(10 * SECOND);
    cluster.start(8, cluster.get(8).hint);
    cluster.waitUntilConverged(5 * SECOND);
  }

  @Test
  void joinsWithACorruptHint() {
    ControlCluster cluster = ControlCluster.startFormed(1, 3);
    byte[] hint = cluster.get(2).hint.clone();
    hint[3] ^= 1;
    cluster.start(2, hint);
    cluster.waitUntilConverged(2 * SECOND);
  }

  @Test
  void joinsWithTheHintOfAClusterThatIsGone() {
    byte[] oldHint = ControlCluster.startFormed(2, 3).get(2).hint;
    ControlCluster cluster = ControlCluster.startFormed(1, 3);
    cluster.start(2, oldHint);
    cluster.waitUntilConverged(15 * SECOND);
  }

  @Test
  void joinsWhenItCannotReachTheLeader() {
    ControlCluster cluster = ControlCluster.startFormed(1, 5);
    cluster.rules.add(
        (from, to, datagram) -> from * to == 0 && from + to == 4 ? NetworkRule.DROP : 0);
    cluster.start(4, NO_HINT);
    cluster.waitUntilConverged(6 * SECOND);
  }

  @Test
  void refusesANodeWithAnotherLeaseDuration() {
    ControlCluster cluster = ControlCluster.startFormed(1, 3);
    cluster.config = Config.DEFAULT.with(TimeoutConfig.LEASE_DURATION, "8s");
    cluster.start(2, NO_HINT);
    cluster.runFor(10 * SECOND);
    assertThat(cluster.get(2).getState().isMember()).isFalse();
    assertThat(cluster.get(2).rejections).contains(RejectReason.INCOMPATIBLE_VERSION);
    assertThat(cluster.get(0).rejections).contains(RejectReason.INCOMPATIBLE_VERSION);
  }

  @Test
  void neverFusesWithAClusterThatTakesOverAFreedAddress() {
    ControlCluster cluster = ControlCluster.startFormed(1, 6);
    cluster.get(4).crash();
    cluster.get(5).crash();
    cluster.monitor = new SafetyMonitor(1, /* isAvailable= */ true);
    cluster.seeds = List.of(ControlCluster.getAddress(5));
    cluster.start(4, NO_HINT);
    cluster.start(5, NO_HINT);
    cluster.runFor(15 * SECOND);
    assertThat(cluster.get(4).getState().isMember()).isFalse();

    cluster.get(5).submit(new ControlCommand.Initialize());
    cluster.runFor(30 * SECOND);

    cluster.waitUntilConverged(0, index -> index < 4);
    cluster.waitUntilConverged(0, index -> index >= 4);
    assertThat(cluster.get(4).getState().clusterId())
        .isNotEqualTo(cluster.get(0).getState().clusterId());
    assertThat(cluster.get(4).rejections).contains(RejectReason.FOREIGN_CLUSTER);
    assertThat(cluster.get(4).getStatus().rejectedDatagramCount())
        .isEqualTo(cluster.get(4).rejections.size());
  }

  @ParameterizedTest(name = "index={0}")
  @ValueSource(ints = {0, 1})
  void removesALeaverWithoutAFence(int index) {
    ControlCluster cluster = ControlCluster.startFormed(1, 2);
    cluster.get(index).submit(new ControlCommand.Drain());
    cluster.waitUntil("left", SECOND, () -> cluster.get(index).hasLeft);
    cluster.waitUntilConverged(SECOND);
    assertThat(cluster.get(1 - index).getState().fenceNanos()).isEqualTo(ClusterState.NO_FENCE);
  }

  @Test
  void stopsEveryNodeWhenAllDrainAtOnce() {
    ControlCluster cluster = ControlCluster.startFormed(1, 40);
    cluster.listRunning().forEach(process -> process.submit(new ControlCommand.Drain()));
    cluster.waitUntil("stopped", 2 * SECOND, () -> cluster.listRunning().isEmpty());
  }

  @Test
  void stopsANonMemberAtOnce() {
    ControlCluster cluster = new ControlCluster(1, 1, Config.DEFAULT);
    cluster.startAll();
    cluster.get(0).submit(new ControlCommand.Drain());
    assertThat(cluster.get(0).hasLeft).isTrue();
  }

  @Test
  void answersPingsWhileItDownloadsItsView() {
    ControlCluster cluster = ControlCluster.startFormed(1, 5);
    cluster.rules.add(
        (from, to, datagram) ->
            ControlCluster.describeType(datagram).equals("snapshot_page") ? NetworkRule.DROP : 0);
    cluster.start(4, NO_HINT);

    cluster.runFor(4 * SECOND);

    assertThat(cluster.get(4).getState().isMember()).isFalse();
    assertThat(cluster.listRunning(index -> index < 4))
        .flatMap(process -> process.getStatus().members())
        .hasSize(20)
        .allMatch(member -> member.status() == MemberStatus.ALIVE);
  }

  @Test
  void keepsSettlingBesideAddressesInCrashLoops() {
    ControlCluster cluster = ControlCluster.startFormed(1, 5);
    for (int round = 0; round < 4; round++) {
      int settledNumber = cluster.get(0).getState().settledViewNumber();
      for (int i = 0; i < 10; i++) {
        cluster.start(3 + i % 2, NO_HINT);
        cluster.runFor(50 * MILLISECOND);
        cluster.get(3 + i % 2).crash();
        cluster.runFor(650 * MILLISECOND);
      }
      assertThat(cluster.get(0).getState().settledViewNumber()).isGreaterThan(settledNumber);
    }
    cluster.start(3, NO_HINT);
    cluster.start(4, NO_HINT);

    cluster.waitUntilConverged(7 * SECOND);
  }

  @ParameterizedTest(name = "nodeCount={0}")
  @ValueSource(ints = {2, 5})
  void removesALeaderThatLeavesWhileAllOtherMembersDrain(int nodeCount) {
    ControlCluster cluster = ControlCluster.startFormed(1, nodeCount);
    for (ControlProcess process : cluster.listRunning()) {
      process.hasActors = true;
      process.submit(new ControlCommand.Drain());
    }
    cluster.runFor(3 * SECOND);

    cluster.get(0).submit(new ControlCommand.Leave());

    cluster.waitUntil("left", 3 * SECOND, () -> cluster.get(0).hasLeft);
    cluster.waitUntilConverged(SECOND);
    assertThat(cluster.get(1).getState().fenceNanos()).isEqualTo(ClusterState.NO_FENCE);
  }
}
