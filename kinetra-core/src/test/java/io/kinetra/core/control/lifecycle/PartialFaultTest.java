package io.kinetra.core.control.lifecycle;

import static io.kinetra.core.control.Durations.MILLISECOND;
import static io.kinetra.core.control.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.config.Config;
import io.kinetra.core.control.ControlConfig;
import io.kinetra.core.control.lifecycle.ControlCluster.NetworkRule;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.core.transport.DatagramHeader;
import io.kinetra.core.wire.ControlMessage;
import io.kinetra.core.wire.PathMessages.PathProbe;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Behind long delays and size filters, a member either serves or is evicted (S7, S2). */
class PartialFaultTest {
  private static final Config AVAILABLE = Config.DEFAULT.with(ControlConfig.POLICY, "available");

  @ParameterizedTest(name = "delayMillis={0}")
  @ValueSource(ints = {2_700, 3_200, 3_800})
  void evictsADistantMinorityThatPassesItsTrials(int delayMillis) {
    ControlCluster cluster = ControlCluster.startFormed(1, 7);
    cluster.rules.add((from, to, datagram) -> from >= 4 && to < 4 ? delayMillis * MILLISECOND : 0);
    scheduleStallReports(cluster, index -> index >= 4);

    cluster.waitUntilConverged(15 * SECOND, index -> index < 4);
  }

  @ParameterizedTest(name = "isInbound={0}")
  @ValueSource(booleans = {true, false})
  void evictsOnlyTheMinorityBehindASizeFilterInALargeView(boolean isInbound) {
    assertEvictsOnlyTheMinorityBehindASizeFilter(1, isInbound);
  }

  /** The answers to small pings keep arriving after a loss has made a census full-size. */
  @Test
  void takesNoSlowLossyPathForASizeFilter() {
    ControlCluster cluster = ControlCluster.startFormed(1, 45);
    cluster.lossRate = 0.01;
    int[] noticeCount = new int[1];
    cluster.rules.add(
        (from, to, datagram) -> {
          WireReader reader = new WireReader().wrap(datagram);
          if (new DatagramHeader().tryRead(reader)
              && ControlMessage.read(reader) instanceof PathProbe probe
              && probe.number() == PathProbe.SIZE_FILTER_NUMBER) {
            noticeCount[0]++;
          }
          return 200 * MILLISECOND + cluster.random.nextLong(300 * MILLISECOND);
        });

    cluster.runFor(30 * SECOND);

    assertThat(noticeCount[0]).isZero();
  }

  /** Only the last member has traffic, and so stalled links. */
  @ParameterizedTest(name = "nodeCount={0}")
  @ValueSource(ints = {20, 60, 140})
  void evictsTheIdleMembersBehindASizeFilterToo(int nodeCount) {
    ControlCluster cluster = ControlCluster.startFormed(1, nodeCount);
    int keptCount = nodeCount * 3 / 5;
    cluster.rules.add(
        (from, to, datagram) ->
            datagram.length > 1_000 && from < keptCount && to >= keptCount ? NetworkRule.DROP : 0);
    scheduleStallReports(cluster, index -> index == nodeCount - 1);

    cluster.waitUntilConverged(15 * SECOND, index -> index < keptCount);
  }

  static void assertEvictsOnlyTheMinorityBehindASizeFilter(long seed, boolean isInbound) {
    ControlCluster cluster = ControlCluster.startFormed(seed, 140);
    int viewNumber = cluster.get(0).getState().view().getNumber();
    cluster.lossRate = 0.03;
    cluster.rules.add(
        (from, to, datagram) ->
            datagram.length > 1_000 && (from < 84) == isInbound && (to < 84) != isInbound
                ? NetworkRule.DROP
                : 0);
    scheduleStallReports(cluster, index -> index >= 84);

    cluster.waitUntilConverged(15 * SECOND, index -> index < 84);

    assertThat(cluster.listRunning(index -> index < 84))
        .allMatch(process -> process.getState().generation() <= viewNumber);
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3})
  void replacesALeaseRelayThatDelaysOnlyTheAcks(long seed) {
    ControlCluster cluster = ControlCluster.startFormed(seed, 6);
    cluster.rules.add((from, to, datagram) -> from == 2 && to == 0 ? 2_200 * MILLISECOND : 0);
    cluster.rules.add((from, to, datagram) -> from == 2 && to != 4 ? 20 * MILLISECOND : 0);
    cluster.runFor(3 * SECOND);
    cluster.rules.add((from, to, datagram) -> from == 0 && to == 4 ? 8 * SECOND : 0);

    cluster.runFor(30 * SECOND);

    cluster.waitUntilConverged(0);
    assertThat(cluster.monitor.countEvictingViews()).isZero();
  }

  /** The paused members are fit to lead again 10 s after their pause. */
  @ParameterizedTest(name = "faultSecond={0}")
  @ValueSource(ints = {6, 7, 8, 9})
  void completesAnEvictionBeforeABetterRankTakesTheRoleBack(int faultSecond) {
    ControlCluster cluster = ControlCluster.startFormed(1, 9);
    cluster.listRunning(index -> index != 3).forEach(process -> process.pause(2 * SECOND));
    cluster.runFor(faultSecond * SECOND);

    cluster.rules.add((from, to, datagram) -> from >= 7 ? 2_300 * MILLISECOND : 0);
    scheduleStallReports(cluster, index -> index >= 7);

    cluster.waitUntilConverged(8 * SECOND, index -> index < 7);
  }

  /** Reports, as the data loop would, that the links from the selected nodes to node 1 stall. */
  private static void scheduleStallReports(ControlCluster cluster, IntPredicate isSelected) {
    ControlCommand report = new ControlCommand.ProbePeer(ControlCluster.getAddress(1));
    for (ControlProcess process : cluster.listRunning(isSelected)) {
      for (int second = 0; second < 15; second++) {
        cluster.schedule(second * SECOND, () -> process.submit(report));
      }
    }
  }
}
