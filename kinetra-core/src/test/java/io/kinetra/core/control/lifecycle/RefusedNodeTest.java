package io.kinetra.core.control.lifecycle;

import static io.kinetra.core.control.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.config.Config;
import io.kinetra.core.config.TimeoutConfig;
import io.kinetra.core.control.ControlConfig;
import io.kinetra.core.control.recovery.Blocker;
import io.kinetra.core.model.Contract;
import io.kinetra.core.model.ControlCommand;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 2 restarts under {@code available}, with settings that differ from the members'. */
class RefusedNodeTest {
  private static ControlCluster restartWithOtherSettings(String policy) {
    ControlCluster cluster =
        new ControlCluster(1, 3, Config.DEFAULT.with(ControlConfig.POLICY, policy)).form();
    cluster.runFor(SECOND);
    cluster.config =
        Config.DEFAULT
            .with(ControlConfig.POLICY, "available")
            .with(TimeoutConfig.LEASE_DURATION, "5s");
    cluster.start(2, cluster.get(2).hint);
    return cluster;
  }

  private static void assertRefused(ControlCluster cluster) {
    assertThat(cluster.get(2).getState().isMember()).isFalse();
    assertThat(cluster.get(2).getStatus().blocker().reason())
        .isEqualTo(Blocker.Reason.OTHER_SETTINGS);
    cluster.waitUntilConverged(0, index -> index < 2);
  }

  @ParameterizedTest(name = "policy={0}")
  @ValueSource(strings = {"exclusive", "available"})
  void foundsNoSideEvenIfItIsCutOffAfterTheRefusal(String policy) {
    ControlCluster cluster = restartWithOtherSettings(policy);
    cluster.runFor(30 * SECOND);
    assertRefused(cluster);

    cluster.split(index -> index == 2);
    cluster.runFor(30 * SECOND);

    assertThat(cluster.get(2).getState().isMember()).isFalse();
  }

  @ParameterizedTest(name = "policy={0}")
  @ValueSource(strings = {"exclusive", "available"})
  void servesNothingOnceASplitFromBeforeItsStartHeals(String policy) {
    ControlCluster cluster = restartWithOtherSettings(policy);
    cluster.monitor.isEnabled = false;
    cluster.split(index -> index == 2);
    cluster.runFor(30 * SECOND);

    cluster.rules.clear();
    cluster.runFor(2 * SECOND);

    assertRefused(cluster);
    cluster.runFor(30 * SECOND);
    assertRefused(cluster);
  }

  @ParameterizedTest(name = "policy={0}")
  @ValueSource(strings = {"exclusive", "available"})
  void continuesOnceEveryNodeHasTheNewSettings(String policy) {
    ControlCluster cluster = restartWithOtherSettings(policy);
    cluster.runFor(30 * SECOND);

    IntStream.of(0, 1).forEach(index -> cluster.start(index, cluster.get(index).hint));

    cluster.waitUntilConverged(10 * SECOND);
  }

  @ParameterizedTest(name = "isGraceful={0} policy={1}")
  @CsvSource({"false,exclusive", "false,available", "true,exclusive", "true,available"})
  void recoversWithTheSettingsOfMostNodesAfterAFullStop(boolean isGraceful, String policy) {
    ControlCluster cluster = ControlCluster.startFormed(1, 5);
    for (int index = 4; index >= 0; index--) {
      if (isGraceful) {
        cluster.get(index).submit(new ControlCommand.Drain());
      }
      cluster.runFor(2 * SECOND);
    }

    IntStream.range(1, 5).forEach(index -> cluster.start(index, cluster.get(index).hint));
    cluster.config =
        Config.DEFAULT.with(ControlConfig.POLICY, policy).with(TimeoutConfig.LEASE_DURATION, "5s");
    cluster.start(0, cluster.get(0).hint);

    cluster.waitUntilConverged(8 * SECOND, index -> index > 0);
    cluster.runFor(30 * SECOND);
    assertThat(cluster.get(0).getStatus().blocker().reason())
        .isEqualTo(Blocker.Reason.OTHER_SETTINGS);
  }

  @Test
  void recoversAlthoughNoTypesHaveAMajority() {
    ControlCluster cluster = ControlCluster.startFormed(1, 3);
    cluster.runFor(SECOND);
    cluster.contracts = index -> List.of(new Contract("value-" + index, false, new byte[1]));

    IntStream.range(0, 3).forEach(index -> cluster.start(index, cluster.get(index).hint));

    cluster.waitUntilConverged(20 * SECOND);
  }

  @Test
  void endsNoMemberOfALargerViewThatLacksItsQuorum() {
    ControlCluster cluster = ControlCluster.startFormed(1, 4);
    cluster.monitor.isEnabled = false;
    cluster.runFor(SECOND);
    cluster.config = Config.DEFAULT.with(ControlConfig.POLICY, "available");
    cluster.split(index -> index == 3);
    cluster.start(3, cluster.get(3).hint);
    cluster.runFor(20 * SECOND);
    cluster.rules.add(
        (from, to, datagram) -> Math.max(from, to) < 3 ? ControlCluster.NetworkRule.DROP : 0);
    cluster.runFor(8 * SECOND);

    cluster.rules.remove(0);
    cluster.runFor(3 * SECOND);
    cluster.rules.clear();
    cluster.runFor(10 * SECOND);

    assertThat(cluster.listRunning())
        .extracting(process -> process.getState().generation())
        .containsExactly(1, 1, 1, 0);
  }

  @Test
  void recoversWithTheSettingsOfMostNodesOnCommand() {
    ControlCluster cluster = ControlCluster.startFormed(1, 5);
    cluster.runFor(SECOND);
    cluster.get(4).crash();
    IntStream.range(1, 4).forEach(index -> cluster.start(index, cluster.get(index).hint));
    cluster.config = Config.DEFAULT.with(TimeoutConfig.LEASE_DURATION, "5s");
    cluster.start(0, cluster.get(0).hint);
    cluster.runFor(5 * SECOND);

    cluster.get(0).confirmRecovery();
    cluster.runFor(30 * SECOND);

    assertThat(cluster.listRunning(index -> index > 0)).allMatch(ControlProcess::isLeased);
  }
}
