package io.kinetra.core.control.membership;

import static io.kinetra.core.control.membership.TestNetwork.MILLISECOND;
import static io.kinetra.core.control.membership.TestNetwork.SECOND;
import static io.kinetra.core.event.MemberStatus.DEAD;
import static io.kinetra.core.event.MemberStatus.SUSPECT;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.config.Config;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Crashes and splits are detected in time, by the detector alone. */
class DetectionTest {
  @ParameterizedTest(name = "nodeCount={0} crashCount={1} seed={2}")
  @CsvSource({"2,1,1", "3,1,2", "12,3,3", "1000,1,4", "1000,25,5"})
  void marksCrashDeadWithin7500MillisUnderLoss(int nodeCount, int crashCount, long seed) {
    TestNetwork network = new TestNetwork(nodeCount, seed);
    network.lossRate = 0.05;
    IntStream.range(0, crashCount).forEach(network::crash);

    network.runFor(7_500 * MILLISECOND);

    assertThat(network.countMismatches(slot -> slot >= crashCount, slot -> slot < crashCount, DEAD))
        .isZero();
    assertThat(network.findChanges(slot -> true, DEAD))
        .allMatch(change -> change.slot() < crashCount);
  }

  @Test
  void marksCrashDeadWithin12SecondsDuringPauses() {
    TestNetwork network = new TestNetwork(500, 1);
    network.lossRate = 0.05;
    network.runWithPauses(4 * SECOND, 120 * MILLISECOND);
    network.crash(17);

    network.runWithPauses(12 * SECOND, 120 * MILLISECOND);

    assertThat(network.countMismatches(slot -> slot != 17, slot -> slot == 17, DEAD)).isZero();
    assertThat(network.findChanges(slot -> true, DEAD)).allMatch(change -> change.slot() == 17);
  }

  @ParameterizedTest(name = "boundarySlot={0}")
  @ValueSource(ints = {1, 3, 20, 100})
  void marksOnlyTheOtherSideDeadAndConvergesAfterTheHeal(int boundarySlot) {
    TestNetwork network = new TestNetwork(200, boundarySlot);
    network.lossRate = 0.05;
    network.partition(boundarySlot);

    network.runFor(12 * SECOND);
    assertThat(
            network.countMismatches(
                slot -> slot < boundarySlot, slot -> slot >= boundarySlot, DEAD))
        .isZero();
    assertThat(
            network.countMismatches(
                slot -> slot >= boundarySlot, slot -> slot < boundarySlot, DEAD))
        .isZero();

    network.heal();
    network.runFor(15 * SECOND);
    assertThat(network.isConverged()).isTrue();
    assertThat(network.findChanges(slot -> slot < boundarySlot, SUSPECT))
        .allMatch(change -> change.slot() >= boundarySlot);
    assertThat(network.findChanges(slot -> slot >= boundarySlot, SUSPECT))
        .allMatch(change -> change.slot() < boundarySlot);
  }

  @ParameterizedTest(name = "delayMillis={0}")
  @ValueSource(ints = {400, 3_000, 7_000})
  void marksCrashDeadWithin15SecondsBesideLatePeersWithoutAQuorum(int delayMillis) {
    TestNetwork network = new TestNetwork(120, 1);
    network.lossRate = 0.05;
    network.inboundDelayNanos =
        slot -> slot < 10 ? 0 : (delayMillis + network.random.nextInt(delayMillis)) * MILLISECOND;
    network.nodes.forEach(node -> node.membership.setQuorumLost(true));
    network.runFor(10 * SECOND);

    network.partition(60);
    IntStream.range(0, 4).forEach(network::crash);
    network.runFor(15 * SECOND);

    assertThat(network.countMismatches(slot -> slot >= 4, slot -> slot < 4, DEAD)).isZero();
  }

  @Test
  void isolatedNodeMissesTheDeadlineWithoutSweeps() {
    TestNetwork network =
        new TestNetwork(200, 1, Config.DEFAULT.with(MembershipConfig.SWEEP_FACTOR, "0"));
    network.partition(1);

    network.runFor(15 * SECOND);

    assertThat(network.nodes.get(0).membership.getTable().getDeadSlots().size()).isBetween(1, 30);
  }

  @Test
  void evictedNodeStillDetectsCrashesAndAccusesNobodyElse() {
    TestNetwork network = new TestNetwork(100, 1);
    network.lossRate = 0.05;
    network.applyView(TestNode.createView(IntStream.range(0, 100).map(Integer::signum).toArray()));
    network.runWithPauses(30 * SECOND, 600 * MILLISECOND);
    network.crash(17);

    network.runFor(12 * SECOND);

    assertThat(network.findChanges(slot -> slot == 0, DEAD))
        .extracting(TestNode.Change::slot)
        .containsExactly(0, 17);
    assertThat(network.nodes).allMatch(node -> node.membership.getTable().getOwnRefutation() == 0);
  }

  @Test
  void stalledLinkStartsProbeAtOnce() {
    TestNetwork network =
        new TestNetwork(20, 1, Config.DEFAULT.with(MembershipConfig.PROBE_PERIOD, "1m"));
    network.crash(5);

    network.nodes.get(0).membership.probePeer(network.nowNanos, 5);
    network.pollNode(0);
    network.runFor(2_400 * MILLISECOND);

    assertThat(network.nodes.get(0).membership.getTable().getStatus(5)).isEqualTo(SUSPECT);
  }

  @Test
  void idleTrafficStaysBelow1000BytesPerSecond() {
    TestNetwork network = new TestNetwork(200, 1);

    network.runFor(58 * SECOND);

    for (TestNode node : network.nodes) {
      assertThat(network.getSentByteCount(node.slot) / 60)
          .as("slot=%d", node.slot)
          .isBetween(300L, 1_000L);
    }
  }

  @ParameterizedTest(name = "nodeCount={0} pauseMillis={1} runMillis={2}")
  @CsvSource({"20,1700,700", "20,2000,400", "300,2000,700", "300,500,300"})
  void marksCrashDeadWithin11SecondsAtAPausingObserverWithoutAQuorum(
      int nodeCount, int pauseMillis, int runMillis) {
    TestNetwork network = new TestNetwork(nodeCount, 1);
    network.lossRate = 0.05;
    IntStream.range(2, nodeCount).forEach(network::crash);
    // The lease has taken the first 4 of the 15 s.
    network.nodes.get(0).membership.setQuorumLost(true);

    long endNanos = network.nowNanos + 11 * SECOND;
    while (network.nowNanos < endNanos) {
      network.pause(0, pauseMillis * MILLISECOND);
      network.runFor(
          Math.min((pauseMillis + runMillis) * MILLISECOND, endNanos - network.nowNanos));
    }

    assertThat(network.countMismatches(slot -> slot == 0, slot -> slot >= 2, DEAD)).isZero();
    assertThat(network.findChanges(slot -> slot == 0, DEAD)).allMatch(change -> change.slot() >= 2);
  }

  @Test
  @ExpectedToFail(
      value = "F86: an observer that runs for 100 ms between pauses of 2 s needs over 15 s",
      withExceptions = AssertionError.class)
  void marksCrashDeadWithin15SecondsAtAnObserverThatRarelyRuns() {
    marksCrashDeadWithin11SecondsAtAPausingObserverWithoutAQuorum(20, 2_000, 100);
  }
}
