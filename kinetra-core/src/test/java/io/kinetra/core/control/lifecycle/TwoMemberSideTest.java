package io.kinetra.core.control.lifecycle;

import static io.kinetra.core.control.Durations.MILLISECOND;
import static io.kinetra.core.control.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.config.Config;
import io.kinetra.core.control.ControlConfig;
import io.kinetra.core.control.lifecycle.ControlCluster.NetworkRule;
import io.kinetra.core.event.Impairment;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Evictions in a view of two under {@code available}, where no third member is a witness. */
class TwoMemberSideTest {
  private static ControlCluster startTwoMembers() {
    ControlCluster cluster =
        new ControlCluster(1, 2, Config.DEFAULT.with(ControlConfig.POLICY, "available")).form();
    cluster.runFor(2 * SECOND);
    return cluster;
  }

  @ParameterizedTest(name = "stuckIndex={0}")
  @ValueSource(ints = {0, 1})
  void evictsTheMemberWhoseDataLoopIsStuck(int stuckIndex) {
    ControlCluster cluster = startTwoMembers();

    cluster.get(stuckIndex).isDataLoopStuck = true;

    cluster.waitUntilConverged(11 * SECOND, index -> index != stuckIndex);
    assertThat(cluster.get(1 - stuckIndex).getState().generation()).isEqualTo(1);
  }

  @ParameterizedTest(name = "faultMillis={0}")
  @ValueSource(ints = {3_000, 6_000, 20_000})
  void evictsNeitherMemberForAPathThatImpairsBoth(int faultMillis) {
    ControlCluster cluster = startTwoMembers();
    NetworkRule sizeFilter = (from, to, datagram) -> datagram.length > 500 ? NetworkRule.DROP : 0;

    cluster.rules.add(sizeFilter);
    cluster.runFor(faultMillis * MILLISECOND);
    cluster.rules.remove(sizeFilter);
    cluster.runFor(15 * SECOND);

    assertThat(cluster.monitor.countEvictingViews()).isZero();
    assertThat(cluster.listRunning()).allMatch(process -> process.impairment == Impairment.NONE);
  }

  @ParameterizedTest(name = "lossPercent={0}")
  @ValueSource(ints = {80, 85, 90, 95, 100})
  void keepsTheYoungerMemberWhenTheOlderOneReceivesLittle(int lossPercent) {
    ControlCluster cluster = startTwoMembers();
    NetworkRule inboundCut =
        (from, to, datagram) ->
            to == 0 && cluster.random.nextInt(100) < lossPercent ? NetworkRule.DROP : 0;

    cluster.rules.add(inboundCut);
    for (int step = 0; step < 200; step++) {
      cluster.runFor(100 * MILLISECOND);
      assertThat(cluster.get(1).getState().generation()).as("step=%d", step).isEqualTo(1);
    }

    assertThat(cluster.get(1).isLeased()).isTrue();
    cluster.rules.remove(inboundCut);
    cluster.waitUntilConverged(6 * SECOND);
  }

  @ParameterizedTest(name = "pauseMillis={0}")
  @ValueSource(ints = {3_800, 10_000})
  void endsTheGenerationOfAYoungerMemberThatWasEvictedInAPause(int pauseMillis) {
    ControlCluster cluster = startTwoMembers();

    cluster.get(1).pause(pauseMillis * MILLISECOND);
    cluster.runFor((pauseMillis + 10) * MILLISECOND);

    assertThat(cluster.get(1).getState().generation()).isNotEqualTo(1);
    cluster.waitUntilConverged(6 * SECOND);
  }
}
