package io.kinetra.core.control.lifecycle;

import static io.kinetra.core.control.Durations.MILLISECOND;
import static io.kinetra.core.control.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kinetra.core.config.Config;
import io.kinetra.core.control.ControlConfig;
import io.kinetra.core.control.lifecycle.ControlCluster.NetworkRule;
import io.kinetra.core.model.NodeAddress;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Leases stay up through faults and end before the fence; views settle. */
class LeaseTest {
  @ParameterizedTest(name = "acceptorCount={0}")
  @ValueSource(ints = {1, 4, 5, 8})
  void keepsLeasesWhenTheProposerCrashesBetweenAccepts(int acceptorCount) {
    ControlCluster cluster = ControlCluster.startFormed(1, 10);
    cluster.runFor(2 * SECOND);
    AtomicBoolean hasSentAccept = new AtomicBoolean();
    cluster.rules.add(
        (from, to, datagram) -> {
          if (from == 0 && ControlCluster.describeType(datagram).equals("accept")) {
            hasSentAccept.set(true);
            cluster.get(0).crash();
            return to <= acceptorCount ? 0 : NetworkRule.DROP;
          }
          return 0;
        });
    cluster.start(9, new byte[0]);
    cluster.waitUntil("accepting", SECOND, hasSentAccept::get);
    cluster.waitUntilConverged(7 * SECOND);
    assertThat(cluster.listRunning()).allMatch(process -> process.lapseCount == 0);
  }

  @Test
  void keepsLeasesWhenOneLeaderAfterAnotherCrashes() {
    ControlCluster cluster = ControlCluster.startFormed(1, 40);
    cluster.lossRate = 0.05;
    for (int i = 0; i < 10; i++) {
      cluster.runFor(1_500 * MILLISECOND);
      NodeAddress leader = cluster.listRunning().get(20).getStatus().proposer();
      cluster
          .listRunning(index -> ControlCluster.getAddress(index).equals(leader))
          .forEach(ControlProcess::crash);
    }
    cluster.waitUntilConverged(6 * SECOND);
    assertThat(cluster.listRunning())
        .hasSizeLessThan(35)
        .allMatch(process -> process.lapseCount == 0);
  }

  @ParameterizedTest(name = "nodeCount={0} index={1}")
  @CsvSource({"3, 0", "3, 2", "12, 0", "12, 7"})
  void endsTheFenceWithinFiveSecondsOfACrash(int nodeCount, int index) {
    for (int seed = 1; seed <= 30; seed++) {
      ControlCluster cluster = ControlCluster.startFormed(seed, nodeCount);
      cluster.lossRate = 0.05;
      cluster.runFor(2 * SECOND);
      long crashNanos = cluster.getNowNanos();

      cluster.get(index).crash();
      cluster.waitUntilConverged(6 * SECOND);

      assertThat(cluster.listRunning())
          .as("seed=%d", seed)
          .allMatch(
              process ->
                  process.convertToRunNanos(process.getState().fenceNanos()) - crashNanos
                      < 5 * SECOND);
    }
  }

  /** The monitor fails a run in which the cut member's lease from the rival outlasts the fence. */
  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void waitsForTheLeasesOfARivalIssuer(long seed) {
    ControlCluster cluster = ControlCluster.startFormed(seed, 7);
    cluster.runFor(2 * SECOND);
    cluster.rules.add(
        (from, to, datagram) -> {
          boolean isLeaderCutFromTwo = from * to == 0 && from + to >= 5;
          return isLeaderCutFromTwo || ControlCluster.describeType(datagram).equals("relayed")
              ? NetworkRule.DROP
              : 0;
        });

    cluster.runFor(20 * SECOND);

    assertThat(cluster.monitor.countEvictingViews()).isPositive();
  }

  @Test
  void leasesAndSettlesANewViewWithinMilliseconds() {
    ControlCluster cluster = ControlCluster.startFormed(1, 100);
    int viewNumber = cluster.get(0).getState().view().getNumber();
    cluster.start(50, new byte[0]);
    cluster.waitUntil(
        "decided", SECOND, () -> cluster.get(0).getState().view().getNumber() > viewNumber);
    cluster.waitUntilConverged(30 * MILLISECOND);
  }

  @Test
  void settlesOnlyWhenEveryMemberHasCompleted() {
    ControlCluster cluster = ControlCluster.startFormed(1, 5);
    int viewNumber = cluster.get(0).getState().view().getNumber();
    cluster.get(3).completesViews = false;
    cluster.get(4).crash();
    cluster.runFor(10 * SECOND);
    assertThat(cluster.listRunning())
        .allMatch(
            process ->
                process.getState().view().getNumber() > viewNumber
                    && process.getState().settledViewNumber() == viewNumber);
    cluster.get(3).completesViews = true;
    cluster.waitUntilConverged(2 * SECOND);
  }

  @Test
  void keepsSettlingUnderLossPausesAndRestarts() {
    assertSettlesUnderLossPausesAndRestarts(1);
  }

  static void assertSettlesUnderLossPausesAndRestarts(long seed) {
    ControlCluster cluster = ControlCluster.startFormed(seed, 100);
    cluster.lossRate = 0.05;
    cluster.pauseContinuously(100 * MILLISECOND, 60 * SECOND);
    for (int round = 0; round < 6; round++) {
      int settledNumber = cluster.get(1).getState().settledViewNumber();
      for (int i = 0; i < 10; i++) {
        cluster.start(10 + round * 10 + i, new byte[0]);
        cluster.runFor(SECOND);
      }
      assertThat(cluster.get(1).getState().settledViewNumber()).isGreaterThan(settledNumber);
    }
  }

  @Test
  void sendsFewLeaseBytesFromAnOrdinaryNode() {
    ControlCluster cluster = ControlCluster.startFormed(1, 50);
    cluster.runFor(2 * SECOND);
    long[] byteCount = new long[1];
    cluster.rules.add(
        (from, to, datagram) -> {
          if ((from == 30 || to == 30)
              && ControlCluster.describeType(datagram).matches("renewal|renewal_ack")) {
            byteCount[0] += datagram.length;
          }
          return 0;
        });
    cluster.runFor(10 * SECOND);
    assertThat(byteCount[0] / 10).isBetween(100L, 200L);
  }

  /** The monitor fails the first run if a lease outlasts a fence; the second shows that it can. */
  @Test
  void endsLeasesBeforeTheFenceOnlyWithinTheDriftBound() {
    runSplitsWithDrift(100_000, "100000");
    assertThatThrownBy(() -> runSplitsWithDrift(600_000, "0")).hasMessageContaining("outlasts");
  }

  private static void runSplitsWithDrift(int actualPpm, String configuredPpm) {
    for (int seed = 1; seed <= 10; seed++) {
      ControlCluster cluster =
          new ControlCluster(
              seed, 7, Config.DEFAULT.with(ControlConfig.MAX_DRIFT_PPM, configuredPpm));
      cluster.maxDriftPpm = actualPpm;
      cluster.form().runFor(2 * SECOND);
      cluster.start(6, new byte[0]);
      cluster.split(index -> index == 5);
      cluster.waitUntilConverged(20 * SECOND, index -> index != 5);
    }
  }
}
