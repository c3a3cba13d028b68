package io.kinetra.sim.replica;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.scenario.NetworkSpec;
import io.kinetra.sim.SimulatedCluster;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The replacement of a holder, over links with a round trip of 10 ms. */
class PairRepairTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long SECOND = 1_000 * MILLISECOND;
  private static final int HOST = 0;

  private static CopyingCluster startCluster(long bitsPerSecond, int nameCount, int stateLength) {
    NetworkSpec network =
        new NetworkSpec(5 * MILLISECOND, 200_000, 0, bitsPerSecond, 4 << 20, 1_500, 0, List.of());
    CopyingCluster cluster =
        CopyingCluster.startPaired(SimulatedCluster.builder(1, 5).setNetwork(network));
    CopyingHost host = cluster.getHost(HOST);
    host.write(nameCount, stateLength);
    cluster.nodes.runFor(CopyingCluster.TICK);
    cluster.nodes.runUntil("the first copies", ofSeconds(60), host::isEverythingConfirmed);
    cluster.nodes.runFor(ofSeconds(2));
    return cluster;
  }

  /** Kills a holder, and returns how long the host takes to have two again. */
  private static long measureRepairNanos(CopyingCluster cluster, int tickingCount, int length) {
    int killed = cluster.listHolders(HOST)[0];
    long startNanos = cluster.nodes.kill(killed).getNowNanos();
    while (cluster.nodes.getNowNanos() - startNanos < 30 * SECOND
        && Arrays.stream(cluster.listHolders(HOST)).filter(node -> node != killed).count() < 2) {
      cluster.getHost(HOST).write(tickingCount, length);
      cluster.nodes.runFor(CopyingCluster.TICK);
    }
    return cluster.nodes.getNowNanos() - startNanos;
  }

  @Test
  void repairsLargeStatesInSecondsAndDelaysWritesLittle() {
    try (CopyingCluster cluster = startCluster(1_000_000_000, 500, 250_000)) {
      cluster.getHost(HOST).maxConfirmationNanos = 0;

      assertThat(measureRepairNanos(cluster, 1, 250_000)).isLessThan(15 * SECOND);
      assertThat(cluster.getHost(HOST).maxConfirmationNanos).isLessThan(100 * MILLISECOND);
    }
  }

  @ParameterizedTest
  @CsvSource({"100000000, 200", "1000000000, 800"})
  void repairsAtHalfOfTheLinksRateAndAtMostDoublesTheDelayOfWrites(
      long bitsPerSecond, int nameCount) {
    try (CopyingCluster cluster = startCluster(bitsPerSecond, nameCount, 250_000)) {
      CopyingHost host = cluster.getHost(HOST);
      host.writeRange(nameCount, 1, 1_000);
      cluster.nodes.runFor(ofSeconds(1)).kill(cluster.listHolders(HOST)[0]);
      cluster.nodes.runUntil(
          "one holder", ofSeconds(5), () -> host.getPair().holders().size() == 1);
      long startNanos = cluster.nodes.getNowNanos();
      host.maxConfirmationNanos = 0;

      while (host.getPair().holders().size() == 1
          && cluster.nodes.getNowNanos() - startNanos < 30 * SECOND) {
        host.writeRange(nameCount, 1, 1_000);
        cluster.nodes.runFor(CopyingCluster.TICK);
      }

      double seconds = (double) (cluster.nodes.getNowNanos() - startNanos) / SECOND;
      assertThat(nameCount * 250_000.0 * Byte.SIZE / seconds).isGreaterThan(bitsPerSecond / 2.0);
      assertThat(host.maxConfirmationNanos).isLessThan(21 * MILLISECOND);
    }
  }

  @Test
  void doesNotTakeTheLateAcksOfABusyHolderForAQueue() {
    try (CopyingCluster cluster = startCluster(1_000_000_000, 400, 250_000)) {
      CopyingHost host = cluster.getHost(HOST);
      int[] holders = cluster.listHolders(HOST);
      int[] candidates =
          IntStream.range(1, 5).filter(node -> node != holders[0] && node != holders[1]).toArray();
      cluster.nodes.kill(holders[0]);
      cluster.nodes.runUntil(
          "one holder", ofSeconds(5), () -> host.getPair().holders().size() == 1);
      long startNanos = cluster.nodes.getNowNanos();
      Random random = new Random(1);

      while (host.getPair().holders().size() == 1
          && cluster.nodes.getNowNanos() - startNanos < 30 * SECOND) {
        cluster.nodes.pause(candidates).runFor(ofMillis(1 + random.nextInt(40)));
        cluster.nodes.resume(candidates).runFor(ofMillis(2));
      }

      assertThat(cluster.nodes.getNowNanos() - startNanos).isLessThan(10 * SECOND);
    }
  }

  @Test
  void sendsTheWritesOfRunningNamesAheadOfFirstCopies() {
    try (CopyingCluster cluster = startCluster(100_000_000, 1, 1_000)) {
      CopyingHost host = cluster.getHost(HOST);
      host.writeRange(1, 100, 1_000_000);
      cluster.nodes.runFor(ofSeconds(1));

      for (long sequence = 1; sequence <= 100; sequence++) {
        host.write(1, 1_000);
        cluster.nodes.runFor(CopyingCluster.TICK);
        assertThat(host.confirmedSequences.get(CopyingHost.getKey(0))).isEqualTo(sequence);
      }
      host.writeRange(100, 1, 1_000_000);
      host.writeRange(101, 1, 1_000);
      cluster.nodes.runFor(ofSeconds(1));

      assertThat(host.confirmedSequences)
          .containsKeys(CopyingHost.getKey(100), CopyingHost.getKey(101))
          .doesNotContainKey(CopyingHost.getKey(99));
    }
  }

  @Test
  void repairsIdleNamesBesideTicksThatFillTheLeastWindow() {
    try (CopyingCluster cluster = startCluster(1_000_000_000, 40_000, 8)) {
      CopyingHost host = cluster.getHost(HOST);
      int killed = cluster.listHolders(HOST)[0];
      host.write(100, 16_000);
      cluster.nodes.runFor(ofSeconds(1)).kill(killed);
      // Ticks of different names are spread over the interval, so some are always in flight.
      for (int step = 0; step < 1_500; step++) {
        host.writeRange(step % 5 * 20, 20, step % 10 < 5 ? 2_000 : 2_400);
        cluster.nodes.runFor(CopyingCluster.TICK.dividedBy(5));
      }

      assertThat(cluster.listHolders(HOST)).hasSize(2).doesNotContain(killed);
    }
  }

  @Test
  void leavesAWholePairIfTheHostFailsDuringARepair() {
    try (CopyingCluster cluster = startCluster(20_000_000, 100, 250_000)) {
      CopyingHost host = cluster.getHost(HOST);
      cluster.nodes.kill(cluster.listHolders(HOST)[0]).runFor(ofSeconds(3));
      assertThat(cluster.getStatus(HOST).uncopiedCount()).isEqualTo(100);

      cluster.nodes.kill(HOST).runUntilConverged(ofSeconds(15));

      assertThat(host.inheritances)
          .singleElement()
          .satisfies(copies -> assertThat(copies.getHeirs()).hasSize(1));
    }
  }

  @Test
  void confirmsEachNameByItsOwnCopyAfterTheLossOfBothHolders() {
    try (CopyingCluster cluster = startCluster(20_000_000, 100, 250_000)) {
      CopyingHost host = cluster.getHost(HOST);
      cluster.nodes.kill(cluster.listHolders(HOST)).runFor(ofSeconds(2));

      host.writeRange(99, 1, 250_000);
      cluster.nodes.runFor(ofSeconds(1));

      assertThat(host.isEverythingConfirmed()).isTrue();
      assertThat(cluster.getStatus(HOST).uncopiedCount()).isEqualTo(100);
      cluster.nodes.runUntil(
          "two holders",
          ofSeconds(60),
          () ->
              host.getPair().isWholeIn(cluster.getView(HOST))
                  && host.getPair().holders().size() == 2);
      cluster.nodes.kill(HOST).runUntilConverged(ofSeconds(15));
      assertThat(host.inheritances).hasSize(2);
    }
  }

  @Test
  void namesARemovedHeirUntilTheNewHolderHasEveryName() {
    try (CopyingCluster cluster = startCluster(20_000_000, 100, 250_000)) {
      CopyingHost host = cluster.getHost(HOST);
      cluster.nodes.kill(cluster.listHolders(HOST)).runFor(ofSeconds(3));

      cluster.nodes.kill(HOST).runUntilConverged(ofSeconds(15));

      assertThat(host.inheritances)
          .singleElement()
          .satisfies(copies -> assertThat(copies.getHeirs()).hasSize(2));
    }
  }
}
