package io.kinetra.core.control.lifecycle;

import static io.kinetra.core.control.Durations.MILLISECOND;
import static io.kinetra.core.control.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.config.Config;
import io.kinetra.core.control.lifecycle.ControlCluster.NetworkRule;
import io.kinetra.core.control.recovery.Blocker;
import io.kinetra.core.control.recovery.StoredState;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.ControlCommand;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Recovery from the members' disks, with three seeds that are not declared complete. */
class AutomaticRecoveryTest {
  private static final byte[] NO_HINT = new byte[0];

  private static void restartWithOwnDisk(ControlCluster cluster, IntStream indexes) {
    indexes.forEach(index -> cluster.start(index, cluster.get(index).hint));
  }

  private static void assertBlockedBy(ControlCluster cluster, int missingIndex) {
    cluster.runFor(30 * SECOND);
    assertThat(cluster.listRunning())
        .noneMatch(ControlProcess::isLeased)
        .extracting(process -> process.getStatus().blocker())
        .containsOnly(
            new Blocker(
                Blocker.Reason.MISSING_MEMBERS,
                1,
                List.of(ControlCluster.getAddress(missingIndex))));
  }

  @ParameterizedTest(name = "nodeCount={0} restartCount={1}")
  @CsvSource({"1,1", "2,2", "3,2", "3,3", "9,5", "9,9", "300,300"})
  void continuesAfterARestartOfTheMajority(int nodeCount, int restartCount) {
    ControlCluster cluster = ControlCluster.startFormed(1, nodeCount);
    cluster.runFor(SECOND);
    ClusterState before = cluster.get(0).getState();
    cluster.lossRate = 0.02;

    restartWithOwnDisk(cluster, IntStream.range(0, restartCount));
    cluster.waitUntilConverged(10 * SECOND);

    assertThat(cluster.listRunning())
        .extracting(ControlProcess::getState)
        .allMatch(
            state ->
                state.clusterId() == before.clusterId()
                    && state.generation() > before.view().getNumber());
  }

  @ParameterizedTest(name = "intervalMillis={0}")
  @ValueSource(ints = {0, 2_000})
  void continuesAfterAGracefulStopOfEveryNode(int intervalMillis) {
    ControlCluster cluster = ControlCluster.startFormed(1, 5);
    for (ControlProcess process : cluster.listRunning()) {
      process.submit(new ControlCommand.Drain());
      cluster.runFor(intervalMillis * MILLISECOND);
    }
    cluster.runFor(5 * SECOND);
    assertThat(cluster.listRunning()).isEmpty();

    restartWithOwnDisk(cluster, IntStream.range(0, 5));

    cluster.waitUntilConverged(8 * SECOND);
  }

  @Test
  void continuesWhenEveryDiskMovesToAnotherAddress() {
    ControlCluster cluster = new ControlCluster(1, 40, Config.DEFAULT);
    IntStream.range(0, 20).forEach(index -> cluster.start(index, NO_HINT));
    cluster.get(0).submit(new ControlCommand.Initialize());
    cluster.waitUntilConverged(5 * SECOND);
    cluster.runFor(SECOND);
    long clusterId = cluster.get(0).getState().clusterId();
    cluster.listRunning().forEach(ControlProcess::crash);

    cluster.seeds = IntStream.range(37, 40).mapToObj(ControlCluster::getAddress).toList();
    IntStream.range(0, 20).forEach(index -> cluster.start(20 + index, cluster.get(index).hint));

    cluster.waitUntilConverged(10 * SECOND);
    assertThat(cluster.get(25).getState().clusterId()).isEqualTo(clusterId);
  }

  @Test
  void namesTheMemberThatItWaitsFor() {
    ControlCluster cluster = ControlCluster.startFormed(1, 5);
    cluster.runFor(SECOND);
    cluster.get(4).crash();
    restartWithOwnDisk(cluster, IntStream.range(0, 4));
    assertBlockedBy(cluster, 4);
    assertThat(cluster.get(1).getStatus().blocker().describe())
        .contains("10.0.0.4:7400", "kinetra cluster recover");

    cluster.start(4, NO_HINT);
    assertBlockedBy(cluster, 4);

    cluster.get(2).confirmRecovery();
    cluster.waitUntilConverged(5 * SECOND);
  }

  @Test
  void waitsForNoMemberThatTheLastViewEvicted() {
    ControlCluster cluster = ControlCluster.startFormed(1, 3);
    cluster.get(0).crash();
    cluster.waitUntilConverged(10 * SECOND);
    cluster.runFor(SECOND);

    restartWithOwnDisk(cluster, IntStream.of(1, 2));

    cluster.waitUntilConverged(8 * SECOND);
  }

  /**
   * The old members crash after they have accepted an admission, and before they store its view.
   */
  @Test
  void waitsForANodeThatOnlyASyncedProposalLists() {
    ControlCluster cluster = new ControlCluster(1, 4, Config.DEFAULT);
    IntStream.range(0, 3).forEach(index -> cluster.start(index, NO_HINT));
    cluster.get(0).submit(new ControlCommand.Initialize());
    cluster.waitUntilConverged(5 * SECOND);
    cluster.runFor(SECOND);
    cluster.syncNanos = 300 * MILLISECOND;
    cluster.start(3, NO_HINT);
    cluster.waitUntil("proposed", SECOND, () -> cluster.get(0).getStatus().highestViewNumber() > 1);
    cluster.runFor(200 * MILLISECOND);
    assertThat(cluster.get(0).getState().view().getMemberCount()).isEqualTo(3);
    cluster.waitUntil("decided", SECOND, () -> cluster.get(0).getState().view().getNumber() > 1);

    cluster.get(3).crash();
    restartWithOwnDisk(cluster, IntStream.range(0, 3));

    assertThat(StoredState.decode(cluster.get(0).hint).members()).hasSize(3);
    assertBlockedBy(cluster, 3);
  }

  @Test
  void evictsAndReadmitsARestartWhileEveryDiskHangs() {
    ControlCluster cluster = ControlCluster.startFormed(1, 5);
    cluster.runFor(SECOND);
    cluster.syncNanos = 3_600 * SECOND;
    cluster.get(4).crash();
    restartWithOwnDisk(cluster, IntStream.of(3));
    cluster.waitUntilConverged(5 * SECOND);
  }

  /**
   * Every past content of one disk includes the founder's first view and the last before a stop.
   */
  @Test
  void foundsNoSecondClusterFromAnyPastStateOfOneDisk() {
    int stateCount = 1;
    for (int stateIndex = 0; stateIndex < stateCount; stateIndex++) {
      ControlCluster cluster = ControlCluster.startFormed(1, 5);
      for (int index = 4; index >= 0; index--) {
        cluster.get(index).submit(new ControlCommand.Drain());
        cluster.runFor(2 * SECOND);
      }
      restartWithOwnDisk(cluster, IntStream.range(0, 5));
      cluster.waitUntilConverged(8 * SECOND);
      stateCount = cluster.storedHints.size();
      ControlCluster.StoredHint stale = cluster.storedHints.get(stateIndex);

      cluster.split(index -> index == stale.index());
      cluster.start(stale.index(), stale.hint());
      cluster.runFor(20 * SECOND);

      assertThat(cluster.get(stale.index()).getState().isMember())
          .as("state %d", stateIndex)
          .isFalse();
    }
    assertThat(stateCount).isGreaterThan(20);
  }

  /**
   * Even disks that were rolled back together found nothing while the real cluster answers them.
   */
  @Test
  void recoversNothingWhileAMemberWithAQuorumAnswersJoinRequests() {
    ControlCluster cluster = new ControlCluster(1, 9, Config.DEFAULT);
    IntStream.range(0, 3).forEach(index -> cluster.start(index, NO_HINT));
    cluster.get(0).submit(new ControlCommand.Initialize());
    cluster.runFor(2 * SECOND);
    List<byte[]> backups = cluster.listRunning().stream().map(process -> process.hint).toList();
    IntStream.range(3, 9).forEach(index -> cluster.start(index, NO_HINT));
    cluster.waitUntilConverged(5 * SECOND);
    cluster.listRunning(index -> index < 3).forEach(ControlProcess::crash);
    cluster.waitUntilConverged(10 * SECOND);

    cluster.rules.add(
        (from, to, datagram) ->
            ControlCluster.describeType(datagram).equals("prepare") ? NetworkRule.DROP : 0);
    IntStream.range(0, 3).forEach(index -> cluster.start(index, backups.get(index)));
    cluster.runFor(30 * SECOND);

    assertThat(cluster.listRunning(index -> index < 3))
        .noneMatch(process -> process.getState().isMember());
  }

  @Test
  void countsNoEvictedMemberOfAnEarlierViewTowardsAQuorum() {
    ControlCluster cluster = ControlCluster.startFormed(1, 3);
    for (int isolatedIndex : new int[] {1, 2}) {
      cluster.rules.clear();
      cluster.split(index -> index == isolatedIndex);
      cluster.runFor(9 * SECOND);
    }
    restartWithOwnDisk(cluster, IntStream.of(0));
    cluster.rules.clear();
    cluster.waitUntilConverged(10 * SECOND);
  }

  @Test
  void needsOneProcessForEachMemberThatHasACopyOfOneDisk() {
    ControlCluster cluster = new ControlCluster(1, 3, Config.DEFAULT);
    cluster.start(0, NO_HINT);
    cluster.runFor(SECOND);
    IntStream.of(1, 2).forEach(index -> cluster.start(index, cluster.get(0).hint));
    cluster.get(0).submit(new ControlCommand.Initialize());
    cluster.waitUntilConverged(5 * SECOND);
    cluster.runFor(SECOND);

    cluster.split(index -> index == 2);
    restartWithOwnDisk(cluster, IntStream.of(2));
    cluster.runFor(20 * SECOND);

    assertThat(cluster.get(2).getState().isMember()).isFalse();
  }

  @ParameterizedTest(name = "nodeCount={0}")
  @ValueSource(ints = {3, 5})
  void continuesAfterAGracefulStopWithoutASeedThatHasLeft(int nodeCount) {
    ControlCluster cluster = ControlCluster.startFormed(1, nodeCount);
    cluster.get(2).submit(new ControlCommand.Drain());
    cluster.runFor(2 * SECOND);
    cluster.listRunning().forEach(process -> process.submit(new ControlCommand.Drain()));
    cluster.runFor(5 * SECOND);

    restartWithOwnDisk(cluster, IntStream.range(0, nodeCount).filter(index -> index != 2));

    cluster.waitUntilConverged(15 * SECOND);
  }

  @Test
  void foundsNoSecondClusterFromAMinorityOfTheBackupsOfAGracefulStop() {
    ControlCluster cluster = ControlCluster.startFormed(1, 5);
    for (int index = 4; index >= 0; index--) {
      cluster.get(index).submit(new ControlCommand.Drain());
      cluster.runFor(2 * SECOND);
    }
    List<byte[]> backups = List.of(cluster.get(0).hint, cluster.get(1).hint);
    restartWithOwnDisk(cluster, IntStream.range(0, 5));
    cluster.waitUntilConverged(8 * SECOND);

    cluster.split(index -> index < 2);
    IntStream.of(0, 1).forEach(index -> cluster.start(index, backups.get(index)));
    cluster.runFor(20 * SECOND);

    assertThat(cluster.listRunning(index -> index < 2)).noneMatch(ControlProcess::isLeased);
  }

  @Test
  void continuesJustAfterAMemberHasChangedItsAddress() {
    assertRecoveryAfterAddressChange(1, SECOND);
  }

  /** The directory's lock id is 1 before the change; it differs on another machine. */
  private static void assertRecoveryAfterAddressChange(long newLockId, long admissionTimeoutNanos) {
    ControlCluster cluster = new ControlCluster(1, 4, Config.DEFAULT);
    cluster.lockId = 1;
    IntStream.range(0, 3).forEach(index -> cluster.start(index, NO_HINT));
    cluster.get(0).submit(new ControlCommand.Initialize());
    cluster.runFor(2 * SECOND);
    cluster.get(2).crash();
    cluster.lockId = newLockId;
    cluster.start(3, cluster.get(2).hint);
    cluster.waitUntil("admitted", admissionTimeoutNanos, cluster.get(3)::isLeased);

    cluster.lockId = 1;
    restartWithOwnDisk(cluster, IntStream.of(0, 1));
    cluster.lockId = newLockId;
    restartWithOwnDisk(cluster, IntStream.of(3));

    cluster.waitUntilConverged(8 * SECOND);
  }

  @Test
  void recoversNoHalfOfAStoppedClusterBesideTheForcedRecoveryOfTheOther() {
    ControlCluster cluster = ControlCluster.startFormed(1, 4);
    for (int index = 3; index >= 0; index--) {
      cluster.get(index).submit(new ControlCommand.Drain());
      cluster.runFor(2 * SECOND);
    }
    restartWithOwnDisk(cluster, IntStream.of(2, 3));
    cluster.get(2).confirmRecovery();
    cluster.waitUntilConverged(15 * SECOND);

    cluster.split(index -> index < 2);
    restartWithOwnDisk(cluster, IntStream.of(0, 1));
    cluster.runFor(20 * SECOND);

    assertThat(cluster.listRunning(index -> index < 2)).noneMatch(ControlProcess::isLeased);
  }

  @Test
  void continuesJustAfterADirectoryHasMovedToAnotherMachine() {
    assertRecoveryAfterAddressChange(2, 5 * SECOND);
  }

  @Test
  void recoversNoMajorityOfAStoppedClusterBesideTheForcedRecoveryOfTheRest() {
    for (int intervalMillis : new int[] {0, 2_000}) {
      ControlCluster cluster = ControlCluster.startFormed(1, 5);
      for (int index = 0; index < 5; index++) {
        cluster.get(index).submit(new ControlCommand.Drain());
        cluster.runFor(intervalMillis * MILLISECOND);
      }
      cluster.runFor(5 * SECOND);
      int lastIndex =
          IntStream.range(0, 5)
              .boxed()
              .max(
                  Comparator.comparingInt(
                      index -> StoredState.decode(cluster.get(index).hint).viewNumber()))
              .orElseThrow();
      int seedIndex = lastIndex == 1 ? 2 : 1;
      restartWithOwnDisk(cluster, IntStream.of(seedIndex));
      cluster.get(seedIndex).confirmRecovery();
      cluster.waitUntilConverged(15 * SECOND);

      cluster.split(index -> index == seedIndex);
      restartWithOwnDisk(cluster, IntStream.range(0, 5).filter(index -> index != seedIndex));
      cluster.runFor(30 * SECOND);

      assertThat(cluster.listRunning())
          .as("intervalMillis=%d", intervalMillis)
          .filteredOn(ControlProcess::isLeased)
          .containsExactly(cluster.get(seedIndex));
    }
  }

  @Test
  @ExpectedToFail(
      value = "F67: just after half of the nodes have left, a graceful stop needs every seed",
      withExceptions = AssertionError.class)
  void continuesAfterAGracefulStopWithoutHalfOfItsFormerMembers() {
    ControlCluster cluster = ControlCluster.startFormed(1, 4);
    for (int index = 3; index >= 0; index--) {
      cluster.get(index).submit(new ControlCommand.Drain());
      cluster.runFor(2 * SECOND);
    }

    restartWithOwnDisk(cluster, IntStream.of(0, 1));

    cluster.waitUntilConverged(30 * SECOND);
  }

  @Test
  @ExpectedToFail(
      value = "F67: just after a seed has left, a stop of one node after another needs that seed",
      withExceptions = AssertionError.class)
  void continuesAfterASequentialStopWithoutASeedThatHasLeft() {
    ControlCluster cluster = ControlCluster.startFormed(1, 5);
    for (int index = 0; index < 5; index++) {
      cluster.get(index).submit(new ControlCommand.Drain());
      cluster.runFor(2 * SECOND);
    }

    restartWithOwnDisk(cluster, IntStream.range(1, 5));

    cluster.waitUntilConverged(30 * SECOND);
  }
}
