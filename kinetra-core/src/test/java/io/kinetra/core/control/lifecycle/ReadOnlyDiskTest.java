package io.kinetra.core.control.lifecycle;

import static io.kinetra.core.control.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.config.Config;
import io.kinetra.core.control.ControlConfig;
import io.kinetra.core.control.lifecycle.ControlCluster.NetworkRule;
import io.kinetra.core.control.recovery.Blocker;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.core.model.NodePhase;
import io.kinetra.core.model.ViewNumbers;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A member whose disk completes no write blocks neither evictions nor a recovery. */
class ReadOnlyDiskTest {
  private static final byte[] NO_HINT = new byte[0];
  private static final int JOINER_INDEX = 3;

  private static ControlCluster startThreeMembers(Config config, int readOnlyIndex) {
    ControlCluster cluster = new ControlCluster(1, 4, config);
    IntStream.range(0, 3).forEach(index -> cluster.start(index, NO_HINT));
    cluster.get(0).submit(new ControlCommand.Initialize());
    cluster.runFor(2 * SECOND);
    cluster.get(readOnlyIndex).isDiskReadOnly = true;
    return cluster;
  }

  /** A member crashes instead of sending its datagram number {@code sentCount} of phase 2. */
  @ParameterizedTest(name = "crashIndex={0} sentCount={1}")
  @CsvSource({"2,0", "2,1", "0,1", "0,2", "0,3"})
  void evictsAMemberThatCrashesDuringAnAdmission(int crashIndex, int sentCount) {
    ControlCluster cluster = startThreeMembers(Config.DEFAULT, 1);
    AtomicInteger count = new AtomicInteger();
    cluster.rules.add(
        (from, to, datagram) -> {
          if (from == crashIndex
              && ControlCluster.describeType(datagram).startsWith("accept")
              && count.getAndIncrement() >= sentCount) {
            cluster.get(crashIndex).crash();
            return NetworkRule.DROP;
          }
          return 0;
        });
    cluster.start(JOINER_INDEX, NO_HINT);
    cluster.runFor(10 * SECOND);

    assertThat(cluster.listRunning(index -> index != JOINER_INDEX))
        .hasSize(2)
        .allMatch(ControlProcess::isLeased)
        .allMatch(
            process ->
                process.getState().view().findSlot(ControlCluster.getAddress(crashIndex)) < 0);
  }

  @Test
  void admitsWithoutAQuorumOfDisksUnderTheAvailablePolicy() {
    ControlCluster cluster =
        startThreeMembers(Config.DEFAULT.with(ControlConfig.POLICY, "available"), 0);
    cluster.get(2).pause(12 * SECOND);

    cluster.runFor(12 * SECOND);

    cluster.waitUntilConverged(8 * SECOND);
  }

  @Test
  void evictsWhileAnAdmissionWaitsForTheDiskOfTheOldestMember() {
    ControlCluster cluster = startThreeMembers(Config.DEFAULT, 0);
    cluster.get(2).crash();
    cluster.waitUntilConverged(6 * SECOND);
    cluster.start(JOINER_INDEX, NO_HINT);
    cluster.runFor(8 * SECOND);
    assertThat(cluster.get(JOINER_INDEX).getState().isMember()).isFalse();

    cluster.get(1).crash();

    cluster.waitUntilConverged(7 * SECOND, index -> index == 0);
  }

  @Test
  void formsASideWithoutItsDisk() {
    ControlCluster cluster =
        startThreeMembers(Config.DEFAULT.with(ControlConfig.POLICY, "available"), 2);
    cluster.get(0).submit(new ControlCommand.RaiseTokenFloor(ViewNumbers.toLowestToken(1_000)));
    cluster.runFor(2 * SECOND);

    cluster.split(index -> index == 2);

    cluster.waitUntilConverged(12 * SECOND, index -> index == 2);
  }

  @ParameterizedTest(name = "readOnlyIndex={0}")
  @ValueSource(ints = {0, 2})
  void recoversWithoutAnOperator(int readOnlyIndex) {
    ControlCluster cluster = startThreeMembers(Config.DEFAULT, readOnlyIndex);

    IntStream.range(0, 3)
        .filter(index -> index != readOnlyIndex)
        .forEach(index -> cluster.start(index, cluster.get(index).hint));

    cluster.waitUntilConverged(12 * SECOND);
  }

  @Test
  void recoversWithoutAReturningNodeWhoseDiskIsReadOnly() {
    ControlCluster cluster = startThreeMembers(Config.DEFAULT, 2);
    cluster.get(2).crash();
    cluster.waitUntilConverged(6 * SECOND);
    cluster.get(1).crash();
    cluster.waitUntilConverged(7 * SECOND);
    cluster.runFor(SECOND);

    IntStream.range(0, 3).forEach(index -> cluster.start(index, cluster.get(index).hint));
    IntStream.of(1, 2).forEach(index -> cluster.get(index).isDiskReadOnly = true);

    cluster.waitUntil("a lease", 25 * SECOND, () -> cluster.get(0).isLeased());
  }

  @Test
  void namesTheDisksIfMostAreReadOnlyAndRecoversOnCommand() {
    ControlCluster cluster = startThreeMembers(Config.DEFAULT, 1);
    cluster.get(2).isDiskReadOnly = true;
    IntStream.of(0, 1).forEach(index -> cluster.start(index, cluster.get(index).hint));
    cluster.get(1).isDiskReadOnly = true;
    cluster.runFor(20 * SECOND);
    assertThat(cluster.get(0).getStatus().blocker())
        .isEqualTo(
            new Blocker(
                Blocker.Reason.UNWRITABLE_DISKS,
                2,
                List.of(ControlCluster.getAddress(1), ControlCluster.getAddress(2))));

    cluster.waitUntil(
        "unsealed", 10 * SECOND, () -> cluster.get(1).getStatus().phase() == NodePhase.JOINING);
    cluster.get(1).confirmRecovery();

    cluster.waitUntilConverged(15 * SECOND);
  }

  @Test
  void recoversBesideTheReadOnlyDiskOfAFormerMember() {
    ControlCluster cluster = startThreeMembers(Config.DEFAULT, 0);
    for (int index : new int[] {0, 2, 1}) {
      cluster.get(index).submit(new ControlCommand.Drain());
      cluster.waitUntil("left", 3 * SECOND, () -> cluster.get(index).hasLeft);
    }
    cluster.runFor(SECOND);

    IntStream.range(0, 3).forEach(index -> cluster.start(index, cluster.get(index).hint));
    cluster.get(0).isDiskReadOnly = true;

    cluster.waitUntilConverged(12 * SECOND);
  }

  @Test
  void waitsForTheReadOnlyDiskOfTheLastMember() {
    ControlCluster cluster = startThreeMembers(Config.DEFAULT, 0);
    cluster.get(0).isDiskReadOnly = false;
    for (int index : new int[] {1, 2, 0}) {
      cluster.get(index).submit(new ControlCommand.Drain());
      cluster.waitUntil("left", 3 * SECOND, () -> cluster.get(index).hasLeft);
    }
    cluster.runFor(SECOND);

    IntStream.range(0, 3).forEach(index -> cluster.start(index, cluster.get(index).hint));
    cluster.get(0).isDiskReadOnly = true;
    cluster.runFor(20 * SECOND);

    assertThat(cluster.listRunning()).noneMatch(process -> process.getState().isMember());
  }
}
