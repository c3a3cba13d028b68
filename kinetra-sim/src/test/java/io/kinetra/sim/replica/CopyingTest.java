package io.kinetra.sim.replica;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.data.replica.CopyRefusal;
import io.kinetra.core.data.replica.ReplicaRecord;
import io.kinetra.core.random.SeededRandom;
import io.kinetra.sim.SimulatedCluster;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class CopyingTest {
  private static final long MILLISECOND = 1_000_000;

  private static CopyingCluster startCluster(int nodeCount) {
    return CopyingCluster.startPaired(SimulatedCluster.builder(1, nodeCount));
  }

  private static long countSentBytes(CopyingCluster cluster, int node) {
    return cluster.getStatus(node).sentBytes();
  }

  private static void runTicks(CopyingCluster cluster, CopyingHost host, int tickCount) {
    for (int tick = 0; tick < tickCount; tick++) {
      host.write(10, 4_096);
      cluster.nodes.runFor(CopyingCluster.TICK);
    }
  }

  @Test
  void sendsOnlyTheChangedBytes() {
    try (CopyingCluster cluster = startCluster(3)) {
      runTicks(cluster, cluster.getHost(0), 1);
      long startByteCount = countSentBytes(cluster, 0);
      runTicks(cluster, cluster.getHost(0), 30);

      assertThat(cluster.getHost(0).isEverythingConfirmed()).isTrue();
      assertThat((countSentBytes(cluster, 0) - startByteCount) / (30 * 10 * 2))
          .isBetween(200L, 400L);
    }
  }

  @Test
  void confirmsWithoutAPausedHolderAndThenSendsItOnlyTheNewest() {
    try (CopyingCluster cluster = startCluster(3)) {
      CopyingHost host = cluster.getHost(0);
      runTicks(cluster, host, 1);
      cluster.nodes.pause(2);
      runTicks(cluster, host, 50);
      long startByteCount = countSentBytes(cluster, 0);
      cluster.nodes.resume(2).runFor(ofSeconds(1));

      assertThat(host.maxConfirmationNanos).isLessThan(10 * MILLISECOND);
      assertThat(countSentBytes(cluster, 0) - startByteCount).isLessThan(10 * 4_096 * 3 / 2);
      cluster.nodes.crash(0).runUntilConverged(ofSeconds(15));
      assertThat(host.inheritances)
          .hasSize(2)
          .allSatisfy(heir -> assertThat(heir.get(CopyingHost.getKey(9)).sequence()).isEqualTo(50));
    }
  }

  @Test
  void confirmsWithoutDelayWhileACrashedHolderIsReplaced() {
    try (CopyingCluster cluster = startCluster(5)) {
      CopyingHost host = cluster.getHost(0);
      int holder = cluster.listHolders(0)[0];
      runTicks(cluster, host, 1);
      cluster.nodes.crash(holder);
      runTicks(cluster, host, 240);

      assertThat(cluster.listHolders(0)).hasSize(2).doesNotContain(holder);
      assertThat(host.isEverythingConfirmed()).isTrue();
      assertThat(host.maxConfirmationNanos).isLessThan(10 * MILLISECOND);
    }
  }

  @Test
  void confirmsWhatWaitedAfterTheLossOfBothHolders() {
    try (CopyingCluster cluster = startCluster(7)) {
      CopyingHost host = cluster.getHost(0);
      cluster.nodes.crash(cluster.listHolders(0));
      runTicks(cluster, host, 10);
      assertThat(host.confirmedSequences).isEmpty();

      cluster.runUntilPaired(ofSeconds(15));
      assertThat(host.isEverythingConfirmed()).isTrue();
    }
  }

  @Test
  void copiesTheLargestStateInPiecesAndRefusesALargerOne() {
    try (CopyingCluster cluster = startCluster(3)) {
      CopyingHost host = cluster.getHost(0);
      host.write(3, ReplicaRecord.MAX_STATE_LENGTH);
      host.write(3, ReplicaRecord.MAX_STATE_LENGTH);
      cluster.nodes.runUntil(
          "6 confirmations",
          ofSeconds(2),
          () -> host.confirmedSequences.size() == 3 && host.isEverythingConfirmed());
      host.write(1, ReplicaRecord.MAX_STATE_LENGTH + 1);
      cluster.nodes.runFor(ofMillis(100)).crash(0).runUntilConverged(ofSeconds(15));

      assertThat(host.refusals).containsExactly(CopyRefusal.TOO_LARGE);
      assertThat(cluster.checkInheritances()).isOne();
    }
  }

  @Test
  void refusesBeyondTheBudgetAndKeepsTheEarlierCopy() {
    try (CopyingCluster cluster =
        CopyingCluster.startPaired(
            SimulatedCluster.builder(1, 3).setConfig("replication.max_copy_size", "10KiB"))) {
      CopyingHost host = cluster.getHost(0);
      host.write(2, 4_000);
      cluster.nodes.runFor(ofMillis(100));
      host.write(1, 8_000);
      cluster.nodes.runFor(ofMillis(100));

      assertThat(host.refusals).containsExactly(CopyRefusal.NO_CAPACITY);
      assertThat(host.confirmedSequences).containsEntry(CopyingHost.getKey(0), 0L);
      assertThat(cluster.getStatus(0).uncopiedCount()).isOne();

      host.write(1, 4_000);
      cluster.nodes.runFor(ofMillis(100));
      assertThat(host.isEverythingConfirmed()).isTrue();
      assertThat(cluster.getStatus(0).uncopiedCount()).isZero();
    }
  }

  @Test
  void dropsARetiredNameOnlyAfterEveryHolderHasItsLastRecord() {
    try (CopyingCluster cluster = startCluster(3)) {
      CopyingHost host = cluster.getHost(0);
      cluster.nodes.pause(2);
      host.write(1, 100);
      host.process.execute(system -> host.copies.sender.retire(CopyingHost.getKey(0), 1));
      cluster.nodes.runFor(ofSeconds(1));
      assertThat(cluster.getStatus(1).heldCount()).isOne();

      cluster.nodes.resume(2).runFor(ofSeconds(1));
      assertThat(cluster.getStatus(0).recordCount()).isZero();
      assertThat(cluster.getStatus(1).heldBytes()).isZero();
      assertThat(cluster.getStatus(2).heldBytes()).isZero();
    }
  }

  @Test
  void handsTheCopiesToTheHeirsOnlyAndChargesThemUntilTheirRelease() {
    try (CopyingCluster cluster = startCluster(5)) {
      CopyingHost host = cluster.getHost(0);
      int heir = cluster.listHolders(0)[0];
      runTicks(cluster, host, 2);
      cluster.nodes.crash(0).runUntilConverged(ofSeconds(15));

      assertThat(host.inheritances).hasSize(2);
      assertThat(cluster.getStatus(heir).heldCount()).isEqualTo(10);
      assertThat(cluster.checkInheritances()).isOne();
      host.inheritances.forEach(copies -> copies.iterateKeys().forEachRemaining(copies::release));
      host.inheritances.clear();
      assertThat(cluster.getStatus(heir).heldBytes()).isZero();
    }
  }

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("copying.firstSeed", 1);
    return LongStream.range(firstSeed, firstSeed + Integer.getInteger("copying.seedCount", 3));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsEveryConfirmedRecordAtTheHeirsThroughRandomFaults(long seed) {
    SeededRandom random = new SeededRandom(seed);
    int nodeCount = 5 + random.nextInt(5);
    try (CopyingCluster cluster =
        CopyingCluster.startPaired(
            SimulatedCluster.builder(seed, nodeCount).setZoneCount(random.nextInt(4)))) {
      SimulatedCluster nodes = cluster.nodes;
      cluster.runTicks(1, 300, 400);
      for (int round = 0; round < 4; round++) {
        int node = random.nextInt(nodeCount);
        int[] holders = cluster.listHolders(node);
        nodes.addLoss(0.03 * random.nextInt(2));
        switch (random.nextInt(4)) {
          case 0 -> nodes.crash(holders[0]);
          case 1 -> nodes.leave(holders[0]);
          case 2 -> nodes.isolate(holders[0]);
          default -> nodes.partition(new int[] {node}, new int[] {holders[0]});
        }
        cluster.runTicks(random.nextInt(random.nextInt(2) == 0 ? 15 : 200), 4, 400);
        if (random.nextInt(2) == 0) {
          nodes.crash(node);
        } else {
          nodes.isolate(node);
        }
        cluster.runTicks(240, 4, 400);
        nodes
            .heal()
            .restart(
                IntStream.range(0, nodeCount).filter(other -> !nodes.isRunning(other)).toArray());
        cluster.runUntilPaired(ofSeconds(60));
      }
      nodes.runUntil(
          "every confirmation",
          ofSeconds(10),
          () -> cluster.listHosts().stream().allMatch(CopyingHost::isEverythingConfirmed));
      assertThat(cluster.checkInheritances()).isPositive();
    }
  }
}
