package io.kinetra.core.control.lifecycle;

import static io.kinetra.core.control.Durations.MILLISECOND;
import static io.kinetra.core.control.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kinetra.core.config.Config;
import io.kinetra.core.config.TimeoutConfig;
import io.kinetra.core.config.Timeouts;
import io.kinetra.core.control.lifecycle.ControlCluster.NetworkRule;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.core.model.PauseSetting;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The {@link SafetyMonitor} of each cluster compares every fence with the evicted leases. */
class MaxPauseTest {
  private static final Config FAST = Config.DEFAULT.with(TimeoutConfig.MAX_PAUSE, "300ms");

  private static PauseSetting getSetting(ControlProcess process) {
    return process.getState().view().getPauseSetting();
  }

  private static void waitForMaxPause(ControlCluster cluster, long millis) {
    cluster.waitUntil(
        "max_pause=" + millis + "ms",
        15 * SECOND,
        () ->
            cluster.listRunning().stream()
                .allMatch(process -> getSetting(process).maxPauseNanos() == millis * MILLISECOND));
  }

  private static void setMaxPause(ControlCluster cluster, long millis) {
    cluster.get(1).submit(new ControlCommand.SetMaxPause(millis * MILLISECOND));
    waitForMaxPause(cluster, millis);
  }

  private static long getFenceNanos(ControlProcess process) {
    return process.convertToRunNanos(process.getState().fenceNanos());
  }

  @Test
  void derivesTheReleasedDefaults() {
    Timeouts timeouts = PauseSetting.NONE.deriveTimeouts(Config.DEFAULT);

    assertThat(
            List.of(
                timeouts.leaseNanos(),
                timeouts.evictionNanos(),
                timeouts.maxRoundTripNanos(),
                timeouts.getLeaderNanos(),
                timeouts.store().getRestoreNanos(),
                timeouts.store().getWriteNanos(),
                timeouts.shortenRetry(60 * MILLISECOND)))
        .isEqualTo(
            IntStream.of(4_000, 2_500, 1_000, 3_000, 900, 1_500, 60)
                .mapToObj(millis -> millis * MILLISECOND)
                .toList());
  }

  @Test
  void prefersReleasedKeysToDerivedValues() {
    Config config =
        FAST.with(TimeoutConfig.LEASE_DURATION, "4s").with(TimeoutConfig.EVICTION_TIMEOUT, "1s");
    ControlCluster cluster = new ControlCluster(1, 3, config).form();
    waitForMaxPause(cluster, 300);

    // A member without the key has an equal fingerprint, and must use the same lease.
    assertThat(getSetting(cluster.get(0)).deriveTimeouts(Config.DEFAULT).leaseNanos())
        .isEqualTo(4 * SECOND);
    assertThat(getSetting(cluster.get(0)).deriveTimeouts(config).evictionNanos()).isEqualTo(SECOND);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4})
  void freesTheNamesOfACrashedMemberWithinASecond(int crashedIndex) {
    ControlCluster cluster = new ControlCluster(crashedIndex, 5, FAST).form();
    cluster.runFor(6 * SECOND);
    long crashNanos = cluster.getNowNanos();

    cluster.get(crashedIndex).crash();
    cluster.waitUntilConverged(SECOND);

    assertThat(cluster.listRunning())
        .allMatch(process -> getFenceNanos(process) < crashNanos + SECOND);
  }

  @ParameterizedTest
  @ValueSource(longs = {250, 1_000, 2_000})
  void evictsNobodyForPausesOfThatLength(long millis) {
    ControlCluster cluster = ControlCluster.startFormed(millis, 7);
    cluster.lossRate = 0.03;
    setMaxPause(cluster, millis);
    int viewNumber = cluster.get(0).getState().view().getNumber();

    for (int count = 0; count < 28; count++) {
      cluster.get(count % 7).pause(millis * MILLISECOND);
      cluster.runFor(millis * MILLISECOND * 3 / 2);
    }

    assertThat(cluster.listRunning())
        .allMatch(process -> process.getState().view().getNumber() == viewNumber);
  }

  @ParameterizedTest
  @CsvSource({"2000, 250", "1000, 300", "250, 1000", "300, 2000"})
  void fencesAMemberThatIsCutOffDuringAChange(long fromMillis, long toMillis) {
    for (int delayMillis = 0; delayMillis < 200; delayMillis += 20) {
      ControlCluster cluster = ControlCluster.startFormed(delayMillis, 5);
      cluster.maxDriftPpm = 5_000;
      setMaxPause(cluster, fromMillis);
      cluster.runFor(11 * SECOND);
      int isolatedIndex = delayMillis % 3 * 2;

      cluster.get(1).submit(new ControlCommand.SetMaxPause(toMillis * MILLISECOND));
      cluster.runFor(delayMillis * MILLISECOND);
      cluster.split(index -> index == isolatedIndex);
      cluster.waitUntilConverged(20 * SECOND, index -> index != isolatedIndex);

      ControlProcess isolated = cluster.get(isolatedIndex);
      assertThat(getFenceNanos(cluster.get(1)))
          .isGreaterThan(isolated.convertToRunNanos(isolated.getState().leaseExpiryNanos()));
      cluster.waitUntil(
          "changed",
          10 * SECOND,
          () -> getSetting(cluster.get(1)).maxPauseNanos() == toMillis * MILLISECOND);
    }
  }

  @Test
  void changesTheValueWithoutALapseOfAnyLease() {
    ControlCluster cluster = ControlCluster.startFormed(1, 30);
    for (long millis : new long[] {300, 1_500, 250, 2_000}) {
      setMaxPause(cluster, millis);
      cluster.runFor(12 * SECOND);
    }

    assertThat(cluster.monitor.countEvictingViews()).isZero();
    assertThat(cluster.listRunning()).allMatch(process -> process.lapseCount == 0);
  }

  @Test
  void refusesAValueAboveTheDefault() {
    assertThatThrownBy(() -> Config.DEFAULT.with(TimeoutConfig.MAX_PAUSE, "2001ms"))
        .hasMessageContaining("between 250ms and 2s");

    ControlCluster cluster = ControlCluster.startFormed(1, 3);
    cluster.get(1).submit(new ControlCommand.SetMaxPause(3 * SECOND));
    cluster.runFor(2 * SECOND);
    assertThat(getSetting(cluster.get(1))).isEqualTo(PauseSetting.NONE);
  }

  /** The paths of the members in {@code first..last} become as slow as a good one may be. */
  @ParameterizedTest
  @CsvSource({
    "250, 375, 4, 4",
    "300, 350, 0, 0",
    "300, 350, 0, 6",
    "300, 100, 0, 6",
    "300, 350, 0, 2",
    "400, 500, 4, 4",
    "400, 500, 0, 0",
    "400, 500, 0, 6",
    "1000, 500, 1, 4"
  })
  void usesTheDefaultTimeoutsWhileAPathIsSlow(long millis, long delayMillis, int first, int last) {
    for (int seed = 0; seed < 4; seed++) {
      ControlCluster cluster = ControlCluster.startFormed(seed, 7);
      cluster.lossRate = 0.03;
      setMaxPause(cluster, millis);
      cluster.runFor(5 * SECOND);
      SplittableRandom random = new SplittableRandom(seed);
      long jitterMillis = seed % 2 == 0 ? 1 : delayMillis / 2;
      NetworkRule delay =
          (from, to, datagram) ->
              (from >= first && from <= last) || (to >= first && to <= last)
                  ? (delayMillis - random.nextLong(jitterMillis)) * MILLISECOND
                  : 0;
      cluster.rules.add(delay);

      cluster.runFor(8 * SECOND);
      assertThat(cluster.listRunning()).as("seed=%d", seed).allMatch(ControlProcess::isLeased);
      cluster.runFor(12 * SECOND);
      assertThat(cluster.listRunning()).as("seed=%d", seed).allMatch(ControlProcess::isLeased);
      cluster.rules.remove(delay);
      cluster.runFor(20 * SECOND);

      assertThat(cluster.monitor.countEvictingViews()).as("seed=%d", seed).isZero();
      assertThat(getSetting(cluster.get(0)).leaseNanos()).isEqualTo(2 * millis * MILLISECOND);
    }
  }

  @Test
  @ExpectedToFail(
      value = "S2: a silence of 650 ms cannot be awaited within a failover of 1 s",
      withExceptions = AssertionError.class)
  void evictsNobodyWhosePathsBecomeSlowAtTheEndOfAPause() {
    ControlCluster cluster = new ControlCluster(1, 5, FAST).form();
    cluster.runFor(6 * SECOND);

    cluster.get(3).pause(300 * MILLISECOND);
    cluster.rules.add((from, to, datagram) -> from == 3 ? 350 * MILLISECOND : 0);
    cluster.runFor(3 * SECOND);

    assertThat(cluster.monitor.countEvictingViews()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"'', 500", "1s, 1000", "2s, 2000"})
  void keepsTheValueInARecoveryUnlessTheKeyIsSet(String key, long expectedMillis) {
    ControlCluster cluster = ControlCluster.startFormed(1, 3);
    setMaxPause(cluster, 500);
    cluster.runFor(SECOND);

    cluster.config =
        key.isEmpty() ? Config.DEFAULT : Config.DEFAULT.with(TimeoutConfig.MAX_PAUSE, key);
    IntStream.range(0, 3).forEach(index -> cluster.start(index, cluster.get(index).hint));

    waitForMaxPause(cluster, expectedMillis);
  }
}
