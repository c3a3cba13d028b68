package io.kinetra.core.control.lifecycle;

import static io.kinetra.core.control.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.codec.WireVersions;
import io.kinetra.core.config.Config;
import io.kinetra.core.control.ControlConfig;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.core.model.Core;
import io.kinetra.core.model.MemberProfile;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class VoterTest {
  private static final MemberProfile GATEWAY =
      MemberProfile.of(List.of(), "", List.of("gateway"), /* hasStore= */ false);

  private static ControlCluster createCluster(
      long seed, int nodeCount, Config config, IntPredicate isHost) {
    ControlCluster cluster = new ControlCluster(seed, nodeCount, config);
    cluster.profiles = index -> isHost.test(index) ? MemberProfile.EMPTY_HOST : GATEWAY;
    return cluster;
  }

  private static ControlCluster startFormed(long seed, int nodeCount, IntPredicate isHost) {
    return createCluster(seed, nodeCount, Config.DEFAULT, isHost).form();
  }

  /** Crashes the selected nodes, and requires that the others evict them and keep their leases. */
  private static void assertSurvivesCrash(ControlCluster cluster, IntPredicate isCrashed) {
    List<ControlProcess> survivors = cluster.listRunning(isCrashed.negate());
    List<Integer> generations = listGenerations(survivors);
    cluster.listRunning(isCrashed).forEach(ControlProcess::crash);

    cluster.waitUntilConverged(8 * SECOND);
    cluster.runFor(10 * SECOND);

    assertThat(listGenerations(survivors)).isEqualTo(generations);
    assertThat(survivors).allMatch(process -> process.isLeased() && process.lapseCount == 0);
  }

  private static List<Integer> listGenerations(List<ControlProcess> processes) {
    return processes.stream().map(process -> process.getState().generation()).toList();
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 7, 60})
  void keepsThreeHostsServingWhenAllOtherMembersCrash(int nodeCount) {
    IntPredicate isHost = index -> index >= nodeCount - 3;
    ControlCluster cluster = startFormed(nodeCount, nodeCount, isHost);
    cluster.runFor(5 * SECOND);

    assertThat(cluster.listRunning())
        .allMatch(
            process ->
                isHost.test(
                    process.getStatus().proposer().getIpv4()
                        - ControlCluster.getAddress(0).getIpv4()));
    assertSurvivesCrash(cluster, isHost.negate());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void survivesTheLossOfOneOfThreeProcessesWhateverTheirCores(int lostProcess) {
    int[] firstIndexes = {0, 16, 18, 19};
    ControlCluster cluster = new ControlCluster(lostProcess, 19, Config.DEFAULT);
    cluster.profiles =
        index -> {
          int process = index < 16 ? 0 : index < 18 ? 1 : 2;
          int firstIndex = firstIndexes[process];
          return new MemberProfile(
              WireVersions.OLDEST,
              WireVersions.NEWEST,
              "",
              List.of(),
              MemberProfile.DEFAULT_ROLES,
              "",
              0,
              /* hasStore= */ false,
              "",
              new Core(index - firstIndex, firstIndexes[process + 1] - firstIndex));
        };
    cluster.form().runFor(5 * SECOND);

    assertSurvivesCrash(
        cluster,
        index -> index >= firstIndexes[lostProcess] && index < firstIndexes[lostProcess + 1]);
  }

  @ParameterizedTest
  @ValueSource(strings = {"exclusive", "available"})
  void leasesNothingOnASideWithoutAHost(String policy) {
    ControlCluster cluster =
        createCluster(1, 9, Config.DEFAULT.with(ControlConfig.POLICY, policy), index -> index >= 6)
            .form();
    List<ControlProcess> hosts = cluster.listRunning(index -> index >= 6);
    List<Integer> generations = listGenerations(hosts);

    ControlCluster.NetworkRule split = cluster.split(index -> index < 6);
    cluster.waitUntilConverged(8 * SECOND, index -> index >= 6);
    cluster.runFor(30 * SECOND);
    assertThat(cluster.listRunning(index -> index < 6)).noneMatch(ControlProcess::isLeased);

    cluster.rules.remove(split);
    cluster.waitUntilConverged(20 * SECOND);
    assertThat(listGenerations(hosts)).isEqualTo(generations);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void passesTheVotesOnWhenTheLastHostLeavesAndTheFirstReturns(long seed) {
    ControlCluster cluster = startFormed(seed, 7, index -> index < 2);
    cluster.lossRate = 0.03;
    List<ControlProcess> gateways = cluster.listRunning(index -> index >= 2);
    List<Integer> generations = listGenerations(gateways);

    cluster
        .listRunning(index -> index < 2)
        .forEach(host -> host.submit(new ControlCommand.Drain()));
    cluster.waitUntil("left", 5 * SECOND, () -> cluster.get(0).hasLeft && cluster.get(1).hasLeft);
    cluster.waitUntilConverged(5 * SECOND);
    assertThat(cluster.get(2).getState().view().getVoters().getCount()).isEqualTo(5);

    IntStream.range(0, 2).forEach(index -> cluster.start(index, new byte[0]));
    cluster.waitUntilConverged(10 * SECOND);
    assertThat(listGenerations(gateways)).isEqualTo(generations);
    assertSurvivesCrash(cluster, index -> index >= 2);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void waitsForTheSuccessorsOfTheLastHostBeforeItRecovers(long seed) {
    ControlCluster cluster = startFormed(seed, 4, index -> index == 0);
    cluster.seeds = List.of(ControlCluster.getAddress(0));
    cluster.get(0).submit(new ControlCommand.Drain());
    cluster.waitUntil("left", 5 * SECOND, () -> cluster.get(0).hasLeft);
    cluster.waitUntilConverged(5 * SECOND);

    ControlCluster.NetworkRule split = cluster.split(index -> index == 0);
    cluster.start(0, cluster.get(0).hint);
    cluster.runFor(30 * SECOND);
    assertThat(cluster.get(0).getState().isMember()).isFalse();

    cluster.rules.remove(split);
    cluster.waitUntilConverged(20 * SECOND);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void recoversWithoutTheMembersThatDoNotVote(long seed) {
    ControlCluster cluster = startFormed(seed, 9, index -> index % 3 == 1);
    cluster.runFor(SECOND);

    cluster.listRunning(index -> index != 0).forEach(ControlProcess::crash);
    IntStream.of(1, 4, 7).forEach(index -> cluster.start(index, cluster.get(index).hint));

    cluster.waitUntilConverged(20 * SECOND);
    assertThat(cluster.get(0).getState().view().getVoters().getCount()).isEqualTo(3);
  }

  @ParameterizedTest(name = "nodeCount={0} readOnlyCount={1}")
  @CsvSource({"2, 1, false", "4, 2, false", "4, 1, true"})
  void passesTheLastHostsVoteOnlyToAQuorumOfWritableDisks(
      int nodeCount, int readOnlyCount, boolean isVotePassed) {
    ControlCluster cluster = startFormed(1, nodeCount, index -> index == 0);
    cluster.runFor(SECOND);
    IntStream.rangeClosed(1, readOnlyCount)
        .forEach(index -> cluster.get(index).isDiskReadOnly = true);

    cluster.get(0).submit(new ControlCommand.Drain());
    cluster.waitUntil("left", 8 * SECOND, () -> cluster.get(0).hasLeft);
    cluster.runFor(SECOND);
    assertThat(cluster.get(1).getState().view().getVoters().isRestricted())
        .isNotEqualTo(isVotePassed);

    cluster.start(0, cluster.get(0).hint);
    cluster.waitUntilConverged(12 * SECOND);
  }

  /** After a restart, the gateway could admit another host beside one that its disk omits. */
  @Test
  void admitsNoHostWhileTheDisksThatHaveItsVoteAreReadOnly() {
    ControlCluster cluster = startFormed(1, 2, index -> index == 0);
    cluster.get(0).submit(new ControlCommand.Drain());
    cluster.waitUntil("left", 5 * SECOND, () -> cluster.get(0).hasLeft);
    cluster.runFor(SECOND);
    cluster.get(1).isDiskReadOnly = true;

    cluster.start(0, cluster.get(0).hint);
    cluster.runFor(30 * SECOND);

    assertThat(cluster.get(0).getState().isMember()).isFalse();
    assertThat(cluster.get(1).isLeased()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void passesTheLastHostsVoteToAMemberThatPauses(long seed) {
    ControlCluster cluster = startFormed(seed, 2, index -> index == 0);
    cluster.get(0).hasActors = true;
    cluster.get(0).submit(new ControlCommand.Drain());
    cluster.runFor(SECOND);

    cluster.get(1).pause(2 * SECOND);
    cluster.get(0).submit(new ControlCommand.Leave());
    cluster.waitUntil("left", 5 * SECOND, () -> cluster.get(0).hasLeft);

    cluster.waitUntilConverged(5 * SECOND);
  }
}
