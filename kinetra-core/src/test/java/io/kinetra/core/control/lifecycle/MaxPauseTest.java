package io.kinetra.core.control.lifecycle;

import static io.kinetra.core.control.Durations.MILLISECOND;
import static io.kinetra.core.control.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.config.Config;
import io.kinetra.core.config.TimeoutConfig;
import io.kinetra.core.config.Timeouts;
import io.kinetra.core.control.ControlConfig;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.core.model.PauseSetting;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
                timeouts.probeNanos(),
                timeouts.minVerdictNanos(),
                timeouts.maxVerdictNanos(),
                timeouts.store().getRestoreNanos(),
                timeouts.store().getWriteNanos(),
                timeouts.shortenRetry(60 * MILLISECOND)))
        .isEqualTo(
            IntStream.of(4_000, 2_500, 2_250, 3_125, 3_500, 900, 1_500, 60)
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
  @ValueSource(longs = {250, 1_000, 5_000})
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
  @CsvSource({"2000, 250", "5000, 300", "250, 5000", "300, 2000"})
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
    for (long millis : new long[] {300, 5_000, 250, 2_000}) {
      setMaxPause(cluster, millis);
      cluster.runFor(12 * SECOND);
    }

    assertThat(cluster.monitor.countEvictingViews()).isZero();
    assertThat(cluster.listRunning()).allMatch(process -> process.lapseCount == 0);
  }

  @Test
  void waitsInARecoveryForLeasesWhoseViewNoDiskHasStored() {
    ControlCluster cluster = ControlCluster.startFormed(1, 3);
    cluster.runFor(SECOND);
    cluster.syncNanos = 200 * MILLISECOND;
    setMaxPause(cluster, 5_000);

    IntStream.range(0, 3).forEach(index -> cluster.start(index, cluster.get(index).hint));
    cluster.waitUntilConverged(10 * SECOND);

    assertThat(getSetting(cluster.get(0)).isSet()).isFalse();
    assertThat(getFenceNanos(cluster.get(0))).isGreaterThan(cluster.getNowNanos() + 9 * SECOND);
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

  @Test
  void appliesTheKeyOnlyOnceWireVersion6IsActive() {
    ControlCluster cluster =
        new ControlCluster(1, 3, FAST.with(ControlConfig.MAX_WIRE_VERSION, "4")).form();
    cluster.config = FAST;
    for (int index = 0; index < 3; index++) {
      cluster.start(index, cluster.get(index).hint);
      cluster.runFor(SECOND);
      cluster.waitUntilConverged(10 * SECOND);
    }
    assertThat(getSetting(cluster.get(0))).isEqualTo(PauseSetting.NONE);

    cluster.get(0).submit(new ControlCommand.RaiseWireVersion(6));

    waitForMaxPause(cluster, 300);
  }
}
