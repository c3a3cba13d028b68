package io.kinetra.core.control.lifecycle;

import static io.kinetra.core.control.Durations.MILLISECOND;
import static io.kinetra.core.control.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.config.Config;
import io.kinetra.core.control.ControlConfig;
import io.kinetra.core.control.lifecycle.ControlCluster.NetworkRule;
import io.kinetra.core.control.recovery.Blocker;
import io.kinetra.core.control.recovery.StoredState;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.core.model.ViewNumbers;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator's recovery continues without the declared members only, and outranks their views. */
class DeclaredDeadTest {
  /** Recovers node 0 alone, while nodes 1 and 2 have evicted it and serve behind a partition. */
  private static ControlCluster recoverBesideAQuorum(int seed) {
    ControlCluster cluster = ControlCluster.startFormed(seed, 3);
    cluster.monitor.isEnabled = false;
    cluster.runFor(SECOND);
    cluster.split(index -> index == 0);
    cluster.runFor(10 * SECOND);
    cluster.get(0).confirmRecovery();
    cluster.runFor(10 * SECOND);
    assertThat(cluster.listRunning()).allMatch(ControlProcess::isLeased);
    return cluster;
  }

  private static void restartWithOwnDisk(ControlCluster cluster, IntStream indexes) {
    indexes.forEach(index -> cluster.start(index, cluster.get(index).hint));
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(ints = {1, 2, 3, 4})
  void endsTheDeclaredMembersAlthoughTheirViewHasAHigherNumber(int seed) {
    ControlCluster cluster = recoverBesideAQuorum(seed);
    cluster.get(1).submit(new ControlCommand.RaiseTokenFloor(ViewNumbers.toLowestToken(900_000)));
    cluster.runFor(5 * SECOND);
    int generation = cluster.get(0).getState().generation();

    cluster.lossRate = 0.05;
    cluster.rules.clear();
    cluster.waitUntilConverged(15 * SECOND);

    assertThat(cluster.get(0).getState().generation()).isEqualTo(generation);
    assertThat(cluster.get(1).getState().generation()).isGreaterThan(900_000);
  }

  @ParameterizedTest(name = "isRestarted={0}")
  @ValueSource(booleans = {false, true})
  void neverRecoversTheOldClusterAfterMeetingTheRecoveredOne(boolean isRestarted) {
    ControlCluster cluster = recoverBesideAQuorum(1);
    cluster.rules.clear();
    // Node 2 never hears from node 0, and node 1 is not admitted.
    cluster.rules.add(
        (from, to, datagram) ->
            from + to == 2
                    || (to == 0 && ControlCluster.describeType(datagram).equals("join_request"))
                ? NetworkRule.DROP
                : 0);
    cluster.waitUntil("ended", 5 * SECOND, () -> !cluster.get(1).getState().isMember());
    cluster.split(index -> index == 0);
    cluster.runFor(10 * MILLISECOND);

    if (isRestarted) {
      restartWithOwnDisk(cluster, IntStream.of(1, 2));
    }
    cluster.runFor(60 * SECOND);

    assertThat(cluster.listRunning())
        .filteredOn(ControlProcess::isLeased)
        .containsExactly(cluster.get(0));
    cluster.rules.clear();
    cluster.waitUntilConverged(10 * SECOND);
  }

  @Test
  void recoversTheRecoveredClusterAfterARestartOfBothSides() {
    ControlCluster cluster = recoverBesideAQuorum(1);
    cluster.get(1).submit(new ControlCommand.RaiseTokenFloor(ViewNumbers.toLowestToken(900_000)));
    cluster.runFor(5 * SECOND);

    cluster.rules.clear();
    restartWithOwnDisk(cluster, IntStream.range(0, 3));
    cluster.waitUntilConverged(10 * SECOND);
    cluster.runFor(SECOND);

    assertThat(cluster.listRunning())
        .extracting(process -> StoredState.decode(process.hint))
        .allMatch(state -> state.recoveryEpoch() == 1 && state.viewNumber() > 900_000);
  }

  @Test
  void appliesADeclarationToOneCommandOnly() {
    ControlCluster cluster = recoverBesideAQuorum(1);
    cluster.rules.clear();
    cluster.waitUntilConverged(15 * SECOND);
    cluster.split(index -> index == 0);
    cluster.runFor(10 * SECOND);

    cluster.get(0).submit(new ControlCommand.Recover());
    cluster.runFor(30 * SECOND);

    assertThat(cluster.get(0).isLeased()).isFalse();
  }

  @Test
  void refusesIfAnotherMemberFallsSilentAfterTheConfirmation() {
    ControlCluster cluster = ControlCluster.startFormed(1, 5);
    cluster.listRunning(index -> index < 3).forEach(ControlProcess::crash);
    cluster.runFor(10 * SECOND);

    cluster.get(3).confirmRecovery();
    cluster.get(4).crash();
    cluster.runFor(30 * SECOND);

    assertThat(cluster.get(3).isLeased()).isFalse();
    assertThat(cluster.get(3).listMissingMembers()).hasSize(4);
  }

  @Test
  void checksACommandAgainstTheNewestViewOfAnyResponder() {
    ControlCluster cluster = new ControlCluster(1, 4, Config.DEFAULT);
    IntStream.range(0, 3).forEach(index -> cluster.start(index, new byte[0]));
    cluster.get(0).submit(new ControlCommand.Initialize());
    cluster.runFor(2 * SECOND);
    byte[] backup = cluster.get(0).hint;
    cluster.start(3, new byte[0]);
    cluster.runFor(3 * SECOND);
    cluster.listRunning().forEach(ControlProcess::crash);
    cluster.start(0, backup);
    restartWithOwnDisk(cluster, IntStream.of(1));
    cluster.runFor(5 * SECOND);

    cluster.get(0).submit(new ControlCommand.DeclareDead(List.of(ControlCluster.getAddress(2))));
    cluster.get(0).submit(new ControlCommand.Recover());
    cluster.runFor(45 * SECOND);
    assertThat(cluster.listRunning()).noneMatch(ControlProcess::isLeased);

    cluster.get(0).confirmRecovery();
    cluster.waitUntilConverged(8 * SECOND);
  }

  @Test
  void listsAndDeclaresHundredsOfMembers() {
    ControlCluster cluster = ControlCluster.startFormed(1, 300);
    cluster.listRunning(index -> index < 280).forEach(ControlProcess::crash);
    cluster.runFor(15 * SECOND);
    assertThat(cluster.get(280).listMissingMembers().size()).isEqualTo(280);

    cluster.get(290).confirmRecovery();

    cluster.waitUntilConverged(10 * SECOND);
  }

  @Test
  void tellsAnEarlierReleaseWhyItCannotJoin() {
    ControlCluster cluster = recoverBesideAQuorum(1);
    cluster.get(1).crash();
    cluster.rules.clear();
    cluster.config = Config.DEFAULT.with(ControlConfig.MAX_WIRE_VERSION, "6");

    cluster.start(2, new byte[0]);
    cluster.runFor(15 * SECOND);

    assertThat(cluster.get(2).getStatus().blocker().reason())
        .isEqualTo(Blocker.Reason.WIRE_VERSION);
  }

  /** Without a quorum, the two drains wait. The seal ends both memberships. */
  @ParameterizedTest(name = "seed={0}")
  @ValueSource(ints = {1, 2, 3, 4})
  void carriesOutTheCommandWhileTheCoordinatorAndAnotherNodeAreStopping(int seed) {
    ControlCluster cluster = ControlCluster.startFormed(seed, 5);
    cluster.runFor(SECOND);
    IntStream.range(2, 5).forEach(index -> cluster.get(index).crash());
    cluster.runFor(10 * SECOND);
    IntStream.of(0, 1).forEach(index -> cluster.get(index).submit(new ControlCommand.Drain()));
    cluster.runFor(5 * SECOND);

    cluster.get(0).confirmRecovery();
    cluster.runFor(20 * SECOND);

    assertThat(cluster.listRunning()).as("the drains have ended").isEmpty();
    restartWithOwnDisk(cluster, IntStream.of(0, 1));
    cluster.waitUntilConverged(15 * SECOND);
  }
}
