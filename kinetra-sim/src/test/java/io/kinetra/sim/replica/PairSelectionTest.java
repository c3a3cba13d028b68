package io.kinetra.sim.replica;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.model.AckLevel;
import io.kinetra.core.model.View;
import io.kinetra.sim.SimulatedCluster;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PairSelectionTest {
  private static long countHolderZones(CopyingCluster cluster, int node) {
    View view = cluster.getView(node);
    return cluster.getHost(node).getPair().holders().stream()
        .map(holder -> view.getZone(holder.slot()))
        .distinct()
        .count();
  }

  @ParameterizedTest
  @CsvSource({
    "6, 6, 3, ZONE, 2",
    "6, 6, 2, ZONE, 2",
    "6, 2, 0, MACHINE, 2",
    "3, 1, 0, PROCESS, 2",
    "2, 2, 0, MACHINE, 1"
  })
  void choosesTheBestLevelThatExists(
      int nodeCount, int machineCount, int zoneCount, AckLevel level, int backupCount) {
    try (CopyingCluster cluster =
        CopyingCluster.startPaired(
            SimulatedCluster.builder(1, nodeCount)
                .setMachineCount(machineCount)
                .setZoneCount(zoneCount))) {
      for (int node = 0; node < nodeCount; node++) {
        assertThat(cluster.getStatus(node).ackLevel()).isEqualTo(level);
        assertThat(cluster.getStatus(node).backupCount()).isEqualTo(backupCount);
      }
    }
  }

  @Test
  void addsNoViewWithoutASecondHostOfTheKind() {
    try (CopyingCluster cluster = new CopyingCluster(SimulatedCluster.builder(1, 4), 1)) {
      int viewNumber = cluster.getView(0).getNumber();
      cluster.getHost(0).write(1, 100);
      cluster.nodes.runFor(ofSeconds(10));

      assertThat(cluster.getView(0).getNumber()).isEqualTo(viewNumber);
      assertThat(cluster.getHost(0).copies.sender.isStoreOnly()).isTrue();
      assertThat(cluster.getStatus(0).ackLevel()).isEqualTo(AckLevel.STORE);
      assertThat(cluster.getStatus(0).uncopiedCount()).isOne();
    }
  }

  @Test
  void balancesThePairsOverZonesInFewViews() {
    try (CopyingCluster cluster =
        new CopyingCluster(
            SimulatedCluster.builder(1, 60).setMachineCount(30).setZoneCount(3), 60)) {
      int viewNumber = cluster.getView(0).getNumber();
      cluster.runUntilPaired(ofSeconds(5));

      int[] hostCounts = new int[60];
      for (int node = 0; node < 60; node++) {
        IntStream.of(cluster.listHolders(node)).forEach(holder -> hostCounts[holder]++);
        assertThat(countHolderZones(cluster, node)).isEqualTo(2);
      }
      assertThat(IntStream.of(hostCounts).max()).hasValue(3);
      assertThat(cluster.getView(0).getNumber() - viewNumber).isLessThanOrEqualTo(2);
    }
  }

  @Test
  void repairsAtOnceAfterALostZoneAndSlowlyAfterItsReturn() {
    try (CopyingCluster cluster =
        CopyingCluster.startPaired(SimulatedCluster.builder(1, 9).setZoneCount(3))) {
      cluster.runTicks(3, 20, 1_000);
      cluster.nodes.crash(6, 7, 8).runUntilConverged(ofSeconds(15));
      cluster.runUntilPaired(ofSeconds(2));

      assertThat(cluster.checkInheritances()).isEqualTo(3);
      for (int node = 0; node < 6; node++) {
        assertThat(cluster.getStatus(node).ackLevel()).isEqualTo(AckLevel.ZONE);
        assertThat(cluster.getStatus(node).backupCount()).isEqualTo(2);
      }

      cluster.nodes.restart(6, 7, 8);
      cluster.runUntilPaired(ofSeconds(10));
      assertThat(countHolderZones(cluster, 0)).isOne();
      cluster.nodes.runUntil(
          "holders in two zones",
          ofSeconds(45),
          () -> IntStream.range(0, 9).allMatch(node -> countHolderZones(cluster, node) == 2));
    }
  }

  @Test
  void needsAnAckFromAnotherZoneAsSoonAsOneJoins() {
    try (CopyingCluster cluster =
        CopyingCluster.startPaired(
            SimulatedCluster.builder(1, 3).setSpareNodeCount(3).setZoneCount(2))) {
      cluster.runTicks(3, 20, 1_000);
      assertThat(cluster.getStatus(0).ackLevel()).isEqualTo(AckLevel.MACHINE);

      cluster.nodes.restart(3).runUntilConverged(ofSeconds(10));
      cluster.runTicks(60, 20, 1_000);

      assertThat(cluster.listHolders(0)).containsExactly(3);
      assertThat(cluster.getStatus(1).heldCount()).as("copies of the former pairs").isIn(0, 20);
    }
  }

  @Test
  void leavesOnlyOnceNoPairNamesIt() {
    try (CopyingCluster cluster = CopyingCluster.startPaired(SimulatedCluster.builder(1, 5))) {
      cluster.runTicks(3, 200, 4_096);
      int holder = cluster.listHolders(0)[0];
      cluster.nodes.addInvariant(
          "a whole pair", () -> cluster.getHost(0).getPair().isWholeIn(cluster.getView(0)));

      cluster.nodes.leave(holder);
      cluster.nodes.runUntil("its exit", ofSeconds(5), () -> !cluster.nodes.isRunning(holder));

      assertThat(cluster.listHolders(0)).hasSize(2).doesNotContain(holder);
    }
  }

  @Test
  void withdrawsTheLastBackupOnlyWhenTheStoreIsComplete() {
    try (CopyingCluster cluster = CopyingCluster.startPaired(SimulatedCluster.builder(1, 2))) {
      cluster.runTicks(3, 5, 100);
      cluster.isStoreComplete = false;
      cluster.nodes.leave(1).runFor(ofSeconds(3));

      CopyingHost host = cluster.getHost(0);
      assertThat(host.copies.sender.isStoreRequired()).isTrue();
      assertThat(host.copies.sender.isStoreOnly()).isFalse();

      cluster.isStoreComplete = true;
      cluster.nodes.runUntil("its exit", ofSeconds(3), () -> !cluster.nodes.isRunning(1));
      assertThat(host.copies.sender.isStoreOnly()).isTrue();
    }
  }

  @Test
  void keepsTheBackupsInAStopOfTheClusterUntilTheNamesAreRetired() {
    try (CopyingCluster cluster = CopyingCluster.startPaired(SimulatedCluster.builder(1, 3))) {
      CopyingHost host = cluster.getHost(0);
      host.write(1, 100);
      cluster
          .nodes
          .forceLeave(0, 1, 2)
          .runUntil(
              "a draining view",
              ofSeconds(2),
              () -> cluster.getView(0).isDraining(host.member.slot()));
      host.write(1, 100);
      cluster.nodes.runFor(CopyingCluster.TICK);
      assertThat(host.isEverythingConfirmed()).isTrue();
      assertThat(host.copies.sender.isStoreRequired()).isFalse();

      host.process.execute(system -> host.copies.sender.retire(CopyingHost.getKey(0), 1));
      cluster.nodes.runUntil(
          "all exits", ofSeconds(5), () -> cluster.nodes.getProcesses().isEmpty());
      host.confirmedSequences.clear();
    }
  }
}
