package io.kinetra.core.control.lifecycle;

import static io.kinetra.core.control.Durations.MILLISECOND;
import static io.kinetra.core.control.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.config.Config;
import io.kinetra.core.config.TimeoutConfig;
import io.kinetra.core.control.lifecycle.ControlCluster.NetworkRule;
import io.kinetra.core.event.Impairment;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.NodePhase;
import java.util.List;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Who is evicted, when, and how they return. */
class EvictionTest {
  @ParameterizedTest(name = "nodeCount={0} index={1}")
  @CsvSource({"3, 0", "3, 2", "12, 0", "12, 7", "100, 0", "100, 99"})
  void evictsACrashedNodeWithinFiveSeconds(int nodeCount, int index) {
    ControlCluster cluster = ControlCluster.startFormed(1, nodeCount);
    cluster.lossRate = 0.05;
    cluster.runFor(2 * SECOND);
    cluster.get(index).crash();
    cluster.waitUntilConverged(5 * SECOND);
    assertThat(cluster.listRunning()).allMatch(process -> process.lapseCount == 0);
  }

  /** Without the leader's evidence, its successor would need until 6 s after the crash. */
  @ParameterizedTest(name = "pauseSeconds={0}")
  @ValueSource(ints = {2, 60})
  void continuesAnEvictionWhenTheLeaderPauses(int pauseSeconds) {
    long totalNanos = 0;
    for (int seed = 1; seed <= 20; seed++) {
      ControlCluster cluster = ControlCluster.startFormed(seed, 12);
      cluster.runFor(2 * SECOND);
      cluster.get(7).crash();
      cluster.schedule(2_500 * MILLISECOND, () -> cluster.get(0).pause(pauseSeconds * SECOND));
      totalNanos +=
          cluster.waitUntil(
              "evicted", 10 * SECOND, () -> cluster.get(1).getState().view().getMemberCount() < 12);
    }
    assertThat(totalNanos / 20).isLessThan(5 * SECOND);
  }

  @ParameterizedTest(name = "nodeCount={0}")
  @ValueSource(ints = {3, 100})
  void evictsNobodyUnderLossAndPauses(int nodeCount) {
    ControlCluster cluster = ControlCluster.startFormed(1, nodeCount);
    int viewNumber = cluster.get(0).getState().view().getNumber();
    cluster.lossRate = 0.05;
    cluster.pauseContinuously(nodeCount == 3 ? 3 * SECOND : 300 * MILLISECOND, 180 * SECOND);
    cluster.runFor(185 * SECOND);
    assertThat(cluster.listRunning())
        .allMatch(
            process ->
                process.getState().view().getNumber() == viewNumber && process.lapseCount == 0);
  }

  @Test
  void evictsPausedNodesWithATimeoutBelowThePause() {
    Config config = Config.DEFAULT.with(TimeoutConfig.EVICTION_TIMEOUT, "600ms");
    ControlCluster cluster = new ControlCluster(1, 20, config).form();
    cluster.pauseContinuously(SECOND, 10 * SECOND);
    cluster.runFor(10 * SECOND);
    assertThat(cluster.monitor.countEvictingViews()).isPositive();
  }

  @ParameterizedTest(name = "seed={0} survivors={1}..{2}")
  @CsvSource({"1, 0, 99", "2, 0, 99", "3, 99, 199", "4, 99, 199"})
  void evictsOneSideOfASplitInOneViewAndTakesItBack(long seed, int first, int last) {
    ControlCluster cluster = ControlCluster.startFormed(seed, 200);
    IntPredicate survives = index -> index >= first && index <= last;
    List<ClusterState> before =
        cluster.listRunning().stream().map(ControlProcess::getState).toList();
    cluster.lossRate = 0.05;
    cluster.pauseContinuously(300 * MILLISECOND, 30 * SECOND);
    cluster.runFor(5 * SECOND);

    NetworkRule split = cluster.split(survives);
    cluster.waitUntilConverged(15 * SECOND, survives);
    int evictionNumber = cluster.get(first).getState().view().getNumber();
    cluster.runFor(15 * SECOND);

    assertThat(cluster.monitor.countEvictingViews()).isEqualTo(1);
    assertThat(cluster.listRunning(survives)).allMatch(process -> process.lapseCount == 0);
    assertThat(cluster.listRunning(survives.negate())).noneMatch(ControlProcess::isLeased);

    cluster.rules.remove(split);
    cluster.waitUntilConverged(10 * SECOND);
    for (ControlProcess process : cluster.listRunning()) {
      ClusterState state = process.getState();
      assertThat(state.selfSlot()).isEqualTo(before.get(process.index).selfSlot());
      assertThat(state.evictionViewNumber())
          .isEqualTo(survives.test(process.index) ? 0 : evictionNumber);
    }
  }

  @ParameterizedTest(name = "cutMillis={0}")
  @ValueSource(ints = {1_000, 2_000, 2_600, 3_000, 3_200, 3_400, 3_600, 4_000})
  void evictsNoHealthyNodeAfterTheLeaderWasCutOff(int cutMillis) {
    ControlCluster cluster = ControlCluster.startFormed(cutMillis, 60);
    IntPredicate isCutOff = index -> index < 27;
    cluster.lossRate = 0.05;
    cluster.pauseContinuously(100 * MILLISECOND, 20 * SECOND);
    cluster.runFor(4 * SECOND);
    NetworkRule split = cluster.split(isCutOff);
    cluster.runFor(cutMillis * MILLISECOND);
    cluster.rules.remove(split);
    cluster.runFor(15 * SECOND);

    assertThat(cluster.listRunning(isCutOff.negate()))
        .allMatch(
            process ->
                process.getState().isMember() && process.getState().evictionViewNumber() == 0);
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void evictsNoPausedNodeWhenAViewFollowsTheLeadersCut(long seed) {
    ControlCluster cluster = ControlCluster.startFormed(seed, 6);
    cluster.runFor(SECOND + cluster.random.nextLong(SECOND));
    NetworkRule split = cluster.split(index -> index == 0);
    cluster.start(4, new byte[0]);
    cluster.runFor(1_700 * MILLISECOND);
    cluster.get(5).pause(2 * SECOND);
    cluster.rules.remove(split);
    cluster.runFor(10 * SECOND);
    assertThat(cluster.get(5).getState().evictionViewNumber()).isZero();
  }

  @ParameterizedTest(name = "index={0}")
  @ValueSource(ints = {0, 5})
  void removesADeafNodeOnce(int index) {
    ControlCluster cluster = ControlCluster.startFormed(1, 12);
    int viewNumber = cluster.get(1).getState().view().getNumber();
    cluster.rules.add((from, to, datagram) -> to == index ? NetworkRule.DROP : 0);
    cluster.waitUntilConverged(8 * SECOND, other -> other != index);
    cluster.runFor(60 * SECOND);
    assertThat(cluster.listRunning(other -> other != index))
        .allMatch(
            process ->
                process.getState().view().getNumber() == viewNumber + 1 && process.lapseCount == 0);
    cluster.rules.clear();
    cluster.waitUntilConverged(3 * SECOND);
  }

  @Test
  void removesANodeBehindASmallMtuOnce() {
    ControlCluster cluster = ControlCluster.startFormed(1, 12);
    cluster.rules.add(
        (from, to, datagram) -> to == 5 && datagram.length > 1_000 ? NetworkRule.DROP : 0);
    cluster.runFor(120 * SECOND);
    cluster.waitUntilConverged(0, index -> index != 5);
    assertThat(cluster.monitor.countEvictingViews()).isEqualTo(1);
    cluster.rules.clear();
    cluster.waitUntilConverged(5 * SECOND);
  }

  @ParameterizedTest(name = "fault={0}")
  @ValueSource(strings = {"one peer", "loss", "delay"})
  void removesANodeThatCannotServeOnce(String fault) {
    ControlCluster cluster = ControlCluster.startFormed(1, 20);
    cluster.rules.add(
        (from, to, datagram) -> {
          if (from != 5 && to != 5) {
            return 0;
          }
          return switch (fault) {
            case "one peer" -> from + to == 5 + 9 ? 0 : NetworkRule.DROP;
            case "loss" -> to == 5 && cluster.random.nextDouble() < 0.7 ? NetworkRule.DROP : 0;
            default -> from == 5 ? 2 * SECOND : 0;
          };
        });

    cluster.waitUntilConverged(13 * SECOND, index -> index != 5);
    cluster.runFor(60 * SECOND);

    assertThat(cluster.monitor.countEvictingViews()).isEqualTo(1);
    cluster.rules.clear();
    cluster.waitUntilConverged(5 * SECOND);
  }

  @Test
  void admitsNoNewProcessWhoseAnswersAreLate() {
    ControlCluster cluster = ControlCluster.startFormed(1, 5);
    cluster.get(4).crash();
    cluster.waitUntilConverged(6 * SECOND);
    int viewNumber = cluster.get(0).getState().view().getNumber();
    cluster.rules.add((from, to, datagram) -> to == 4 ? 4 * SECOND : 0);

    cluster.start(4, cluster.get(4).hint);
    cluster.runFor(40 * SECOND);

    assertThat(cluster.get(0).getState().view().getNumber()).isEqualTo(viewNumber);
  }

  /** Node 0 reaches nodes 1 to 4, and node 8 reaches nodes 5 to 7. */
  @Test
  void removesOnlyTheSmallerSideOfAPairWithoutACommonNeighbour() {
    ControlCluster cluster = ControlCluster.startFormed(1, 9);
    cluster.rules.add(
        (from, to, datagram) -> {
          int low = Math.min(from, to);
          int high = Math.max(from, to);
          return (low == 0 && high >= 5) || (high == 8 && low < 5) ? NetworkRule.DROP : 0;
        });

    cluster.waitUntilConverged(15 * SECOND, index -> index != 8);
    cluster.runFor(60 * SECOND);

    assertThat(cluster.monitor.countEvictingViews()).isEqualTo(1);
  }

  @ParameterizedTest(name = "delayNanos={0}")
  @ValueSource(longs = {NetworkRule.DROP, 4 * SECOND})
  void keepsAMemberThatOnlyTheLeaderCannotReach(long delayNanos) {
    ControlCluster cluster = ControlCluster.startFormed(1, 6);
    cluster.rules.add((from, to, datagram) -> from * to == 0 && from + to == 4 ? delayNanos : 0);
    cluster.runFor(30 * SECOND);
    cluster.get(5).crash();
    cluster.waitUntilConverged(7 * SECOND);
    assertThat(cluster.monitor.countEvictingViews()).isEqualTo(1);
    assertThat(cluster.get(4).lapseCount).isZero();
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void evictsNobodyThroughALeaderThatLosesMostDatagrams(long seed) {
    ControlCluster cluster = ControlCluster.startFormed(seed, 3);
    cluster.rules.add(
        (from, to, datagram) -> {
          boolean isLost = from * to == 0 && (from + to == 2 || cluster.random.nextDouble() < 0.6);
          return isLost ? NetworkRule.DROP : 0;
        });
    cluster.runFor(300 * SECOND);
    assertThat(cluster.listRunning(index -> index > 0))
        .allMatch(
            process ->
                process.getState().isMember() && process.getState().evictionViewNumber() == 0);
  }

  @Test
  void keepsMembersThatTheLeaderReachesThroughOneBridge() {
    ControlCluster cluster = ControlCluster.startFormed(1, 41);
    cluster.lossRate = 0.03;
    cluster.rules.add(
        (from, to, datagram) ->
            from == 20 || to == 20 || (from < 20) == (to < 20) ? 0 : NetworkRule.DROP);
    cluster.runFor(120 * SECOND);
    assertThat(cluster.monitor.countEvictingViews()).isZero();
  }

  @Test
  void catchesUpThroughEveryViewAfterAPause() {
    ControlCluster cluster = ControlCluster.startFormed(1, 200);
    int generation = cluster.get(7).getState().generation();
    cluster.listRunning(index -> index >= 110).forEach(ControlProcess::crash);
    cluster.waitUntilConverged(6 * SECOND);
    cluster.rules.add(
        (from, to, datagram) ->
            to == 7 && cluster.getNowNanos() < cluster.get(7).getResumeNanos()
                ? NetworkRule.DROP
                : 0);
    cluster.get(7).pause(2 * SECOND);
    for (int index = 110; index < 200; index++) {
      cluster.start(index, new byte[0]);
    }
    cluster.schedule(SECOND, cluster.get(8)::crash);
    cluster.runFor(2 * SECOND);
    cluster.waitUntilConverged(8 * SECOND);
    assertThat(cluster.get(7).getState().generation()).isEqualTo(generation);
  }

  @Test
  void rejoinsWhenItCannotCatchUp() {
    ControlCluster cluster = ControlCluster.startFormed(1, 5);
    int generation = cluster.get(3).getState().generation();
    cluster.rules.add(
        (from, to, datagram) ->
            to == 3 && ControlCluster.describeType(datagram).equals("decision")
                ? NetworkRule.DROP
                : 0);
    cluster.start(4, new byte[0]);
    cluster.runFor(SECOND);
    cluster.waitUntilConverged(15 * SECOND);
    assertThat(cluster.get(3).getState().generation()).isGreaterThan(generation);
  }

  @Test
  void takesBackANodeThatMarkedEveryoneDead() {
    ControlCluster cluster = ControlCluster.startFormed(1, 12);
    NetworkRule split = cluster.split(index -> index == 5);
    cluster.runFor(30 * SECOND);
    assertThat(cluster.get(5).getState().deadSlots().size()).isEqualTo(11);
    cluster.rules.remove(split);
    cluster.waitUntilConverged(3 * SECOND);
    cluster.runFor(10 * SECOND);
    assertThat(cluster.monitor.countEvictingViews()).isEqualTo(1);
    assertThat(cluster.listRunning()).allMatch(process -> process.getState().deadSlots().isEmpty());
  }

  @Test
  void leavesAMassFailureToTheViewAndRevivesAllAfterTheHeal() {
    assertLeavesAMassFailureToTheView(1);
  }

  static void assertLeavesAMassFailureToTheView(long seed) {
    ControlCluster cluster = ControlCluster.startFormed(seed, 300);
    int[] pingCount = new int[1];
    cluster.rules.add(
        (from, to, datagram) -> {
          pingCount[0] +=
              from == 50 && ControlCluster.describeType(datagram).equals("ping") ? 1 : 0;
          return 0;
        });
    NetworkRule split = cluster.split(index -> index < 190);

    cluster.runFor(15 * SECOND);
    // The rounds take 30 pings, and verifying the 110 lost members would take three each.
    assertThat(pingCount[0]).isBetween(30, 30 + 110);

    cluster.rules.remove(split);
    cluster.waitUntil(
        "revived",
        10 * SECOND,
        () ->
            cluster.listRunning().stream()
                .allMatch(
                    process -> process.isLeased() && process.getState().deadSlots().isEmpty()));
  }

  @Test
  void leavesWhileItsDataLoopIsStuck() {
    ControlCluster cluster = ControlCluster.startFormed(1, 5);
    cluster.get(0).isDataLoopStuck = true;
    cluster.waitUntilConverged(12 * SECOND, index -> index != 0);
    assertThat(cluster.get(0).getStatus().phase()).isEqualTo(NodePhase.STUCK);
    cluster.runFor(13 * SECOND);
    cluster.waitUntilConverged(0, index -> index != 0);
    cluster.get(0).isDataLoopStuck = false;
    cluster.waitUntil("recovered", 7 * SECOND, () -> cluster.get(0).impairment == Impairment.NONE);
    cluster.waitUntilConverged(3 * SECOND);
  }

  @Test
  void keepsItsQuorumWhenEveryDataLoopIsStuck() {
    ControlCluster cluster = ControlCluster.startFormed(1, 3);
    int viewNumber = cluster.get(0).getState().view().getNumber();
    cluster.listRunning().forEach(process -> process.isDataLoopStuck = true);
    cluster.runFor(60 * SECOND);
    cluster.listRunning().forEach(process -> process.isDataLoopStuck = false);
    cluster.waitUntilConverged(3 * SECOND);
    assertThat(cluster.get(0).getState().view().getNumber()).isEqualTo(viewNumber);
  }

  @Test
  void doesNotMistakeAProcessPauseForAStuckLoop() {
    ControlCluster cluster = ControlCluster.startFormed(1, 3);
    int viewNumber = cluster.get(0).getState().view().getNumber();
    cluster.listRunning().forEach(process -> process.pause(60 * SECOND));
    cluster.runFor(62 * SECOND);
    cluster.waitUntilConverged(0);
    assertThat(cluster.get(0).getState().view().getNumber()).isEqualTo(viewNumber);
  }

  @Test
  void countsNoContactForTheFirstReportOfAnImpairment() {
    ControlCluster cluster = ControlCluster.startFormed(1, 5);
    cluster.runFor(2 * SECOND);
    cluster.get(4).isDataLoopStuck = true;
    // The leader's last renewal before the report is 2 s old, as behind heavy loss.
    long cutNanos = cluster.getNowNanos() + 1_200 * MILLISECOND;
    cluster.rules.add(
        (from, to, datagram) ->
            from == 4
                    && cluster.getNowNanos() > cutNanos
                    && cluster.get(4).impairment == Impairment.NONE
                ? NetworkRule.DROP
                : 0);

    cluster.waitUntil(
        "evicted", 10 * SECOND, () -> cluster.get(0).getState().view().getMemberCount() == 4);
    assertThat(cluster.getNowNanos() - cutNanos).isLessThan(3_800 * MILLISECOND);
  }
}
