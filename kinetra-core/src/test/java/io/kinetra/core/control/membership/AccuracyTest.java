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

/** Healthy members are never marked dead, whatever happens to the nodes that observe them. */
class AccuracyTest {
  @Test
  void pausesUnderLossCauseNoSuspicion() {
    TestNetwork network = new TestNetwork(200, 1);
    network.lossRate = 0.05;

    network.runWithPauses(120 * SECOND, 300 * MILLISECOND);

    assertThat(network.findChanges(slot -> true, SUSPECT)).isEmpty();
  }

  @Test
  void pausesUnderLossCauseNoDeathWithoutAQuorum() {
    TestNetwork network = new TestNetwork(200, 1);
    network.lossRate = 0.05;
    network.nodes.forEach(node -> node.membership.setQuorumLost(true));

    network.runWithPauses(60 * SECOND, 300 * MILLISECOND);

    assertThat(network.findChanges(slot -> true, DEAD)).isEmpty();
  }

  /** A node starts 25 probes a second, with one to seven pings each, and answers as many. */
  @ParameterizedTest(name = "latencyMillis={0}")
  @CsvSource({"1,60", "200,150", "1200,400"})
  void trafficStaysBoundedWithoutAQuorum(int latencyMillis, int maxDatagramRate) {
    int nodeCount = 150;
    TestNetwork network = new TestNetwork(nodeCount, 1);
    network.latencyNanos = latencyMillis * MILLISECOND;
    network.nodes.forEach(node -> node.membership.setQuorumLost(true));
    network.runFor(30 * SECOND);
    long datagramCount = network.datagramCount;

    network.runFor(10 * SECOND);

    assertThat((network.datagramCount - datagramCount) / nodeCount / 10)
        .isLessThan(maxDatagramRate);
  }

  @Test
  void shortUnverifiedTimeoutsMarkPausedNodesDead() {
    Config config =
        Config.DEFAULT
            .with(MembershipConfig.PROBE_TIMEOUT, "500ms")
            .with(MembershipConfig.MIN_VERDICT_TIMEOUT, "1500ms")
            .with(MembershipConfig.MAX_VERDICT_TIMEOUT, "1500ms")
            .with(MembershipConfig.VERIFY_SUSPICIONS, "false");
    TestNetwork network = new TestNetwork(50, 1, config);

    network.runWithPauses(20 * SECOND, SECOND);

    assertThat(network.findChanges(slot -> true, DEAD)).isNotEmpty();
  }

  @Test
  void starvedNodesNoticeTheirLatenessAndAccuseNobody() {
    TestNetwork network = new TestNetwork(100, 1);
    network.lossRate = 0.05;

    for (int i = 0; i < 60; i++) {
      IntStream.range(0, 5).forEach(slot -> network.pause(slot, 900 * MILLISECOND));
      network.runFor(900 * MILLISECOND + 1);
    }

    assertThat(network.findChanges(slot -> true, SUSPECT)).isEmpty();
    assertThat(network.nodes.subList(0, 5))
        .allMatch(node -> node.membership.getHealth().getScore() > 0);
  }

  @Test
  void longPauseOfTheObserverCausesNoAccusation() {
    TestNetwork network = new TestNetwork(50, 1);
    network.pause(0, 30 * SECOND);

    network.runFor(40 * SECOND);

    assertThat(network.findChanges(slot -> true, SUSPECT))
        .isNotEmpty()
        .allMatch(change -> change.slot() == 0);
    assertThat(network.isConverged()).isTrue();
  }

  @Test
  void nodeThatReceivesNothingIsMarkedDeadOnceAndChangesNoOtherEntry() {
    TestNetwork network = new TestNetwork(100, 1);
    network.dropRule = (from, to, length) -> to == 0;

    network.runFor(60 * SECOND);

    for (TestNode node : network.nodes.subList(1, 100)) {
      assertThat(node.changes).allMatch(change -> change.slot() == 0);
      assertThat(node.changes).extracting(TestNode.Change::status).containsExactly(SUSPECT, DEAD);
    }
  }

  @Test
  void nodesThatLoseMostDatagramsSendLittleAndCauseNoDeathOfOthers() {
    TestNetwork network = new TestNetwork(600, 1);
    network.dropRule = (from, to, length) -> to < 15 && network.random.nextInt(10) != 0;

    network.runFor(20 * SECOND);

    long sentByteCount = IntStream.range(0, 15).mapToLong(network::getSentByteCount).sum();
    // One sweep of all members with its retries is about 400 kB.
    assertThat(sentByteCount / 15).isLessThan(400_000);
    assertThat(network.findChanges(slot -> slot >= 15, DEAD))
        .allMatch(change -> change.slot() < 15);
  }

  @Test
  void indirectProbesKeepMembersAliveAcrossBrokenLinks() {
    TestNetwork network = new TestNetwork(30, 1);
    network.lossRate = 0.05;
    network.dropRule = (from, to, length) -> Math.min(from, to) == 0 && Math.max(from, to) <= 10;

    network.runFor(300 * SECOND);

    assertThat(network.findChanges(slot -> true, DEAD)).isEmpty();
  }

  @ParameterizedTest(name = "splitMillis={0}")
  @ValueSource(ints = {2_500, 3_000, 4_000, 5_000, 6_000})
  void suspicionsOfShortSplitKillNobodyOnTheAccusedSide(int splitMillis) {
    TestNetwork network = new TestNetwork(100, splitMillis);
    network.lossRate = 0.05;
    network.partition(50);
    network.runFor(splitMillis * MILLISECOND);
    network.heal();

    network.runFor(15 * SECOND);

    assertThat(network.findChanges(slot -> slot < 50, DEAD))
        .allMatch(change -> change.slot() >= 50);
    assertThat(network.findChanges(slot -> slot >= 50, DEAD))
        .allMatch(change -> change.slot() < 50);
    assertThat(network.isConverged()).isTrue();
  }

  @Test
  void lossOfFullSizeDatagramsEverywhereCausesNoSuspicion() {
    TestNetwork network = new TestNetwork(20, 1);
    network.dropRule = (from, to, length) -> length > 1_000;

    network.runFor(120 * SECOND);

    assertThat(network.findChanges(slot -> true, SUSPECT)).isEmpty();
  }

  @Test
  void roundTripOfOneSecondCausesNoSuspicion() {
    TestNetwork network = new TestNetwork(50, 1);
    network.latencyNanos = 500 * MILLISECOND;

    network.runFor(60 * SECOND);

    assertThat(network.findChanges(slot -> true, SUSPECT)).isEmpty();
  }

  @ParameterizedTest(name = "latencyMillis={0}")
  @ValueSource(ints = {1_200, 2_400, 7_000})
  void trafficSubsidesWhileEveryAckIsLate(int latencyMillis) {
    int nodeCount = 150;
    TestNetwork network = new TestNetwork(nodeCount, 1);
    network.latencyNanos = latencyMillis * MILLISECOND;
    network.runFor(50 * SECOND);
    long datagramCount = network.datagramCount;

    network.runFor(10 * SECOND);

    assertThat((network.datagramCount - datagramCount) / nodeCount / 10).isLessThan(150);
    network.latencyNanos = MILLISECOND / 2;
    network.runFor(30 * SECOND);
    assertThat(network.isConverged()).isTrue();
  }

  @ParameterizedTest(name = "runMillis={0} latencyMillis={1}")
  @CsvSource({"100,1", "130,500", "300,1", "300,500", "700,1", "700,500"})
  void repeatedPausesOfAllNodesCauseNoDeathWithoutAQuorum(int runMillis, int latencyMillis) {
    int nodeCount = 40;
    TestNetwork network = new TestNetwork(nodeCount, 1);
    network.lossRate = 0.05;
    network.latencyNanos = latencyMillis * MILLISECOND;
    network.nodes.forEach(node -> node.membership.setQuorumLost(true));

    // The nodes pause in turn, so each is probed in every phase of its pauses.
    for (int step = 0; step < 40 * nodeCount; step++) {
      network.pause(step % nodeCount, 2 * SECOND);
      network.runFor((2 * SECOND + runMillis * MILLISECOND) / nodeCount);
    }

    assertThat(network.findChanges(slot -> true, DEAD)).isEmpty();
  }
}
