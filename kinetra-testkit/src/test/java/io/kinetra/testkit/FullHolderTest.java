package io.kinetra.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Outcome;
import io.kinetra.api.Placement;
import io.kinetra.core.transport.Channel;
import io.kinetra.scenario.FaultEffect;
import io.kinetra.scenario.Selection;
import io.kinetra.sim.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FullHolderTest {
  private static final ReplicatedCluster.Script GROW =
      context -> {
        for (int index = 0; index < 8; index++) {
          context.setReminder(index + "r".repeat(200), context.getWallTime().plusSeconds(3_600));
        }
      };

  private static final ReplicatedCluster.Script SHRINK =
      context -> context.getReminders().keySet().forEach(context::cancelReminder);

  private final ReplicatedCluster counters = new ReplicatedCluster();

  @Test
  void continuesWithoutAMessageAnActorThatHadNoRoomForCopies() {
    try (SimulatedCluster cluster =
        counters.start(
            SimulatedCluster.builder(1, 3).setConfig("replication.max_copy_size", "1KiB"))) {
      counters.startScript = GROW;
      for (int index = 0; index < 10; index++) {
        cluster.create(2, counters.kind.getRef("c" + index), Placement.LOCAL);
        counters.ask("c" + index, ReplicatedCluster.REPLICATE);
      }
      counters.ask("c0", context -> context.stop());
      counters.runSeconds(1);

      cluster.crash(2);
      counters.runSeconds(6);

      assertThat(counters.listHostedNames(2)).containsExactly("c0");
      assertThat(counters.ask("c1", ReplicatedCluster.READ)).isOne();
    }
  }

  @Test
  void needsNoStoreOnceARefusedStateFitsAgain() {
    try (SimulatedCluster cluster = startRefusedCounter()) {
      assertThat(getUncopiedCount(cluster)).isOne();

      counters.ask("c", SHRINK);
      counters.runSeconds(3);
      assertThat(getUncopiedCount(cluster)).isZero();
      counters.store.isDown = true;

      assertThat(counters.ask("c", ReplicatedCluster.REPLICATE)).isEqualTo(2);
      cluster.crash(2);
      counters.runSeconds(8);
      assertThat(counters.ask("c", ReplicatedCluster.REPLICATE)).isEqualTo(3);
      counters.store.isDown = false;
    }
  }

  /** The holders have acknowledged a later sequence than the row's, but only with the name. */
  @Test
  void keepsTheRowCompleteUntilAHolderHasTheOfferedState() {
    try (SimulatedCluster cluster = startRefusedCounter()) {
      counters.ask("c", SHRINK);
      cluster.inject(
          new FaultEffect.BlockedPort(Channel.DATA, Selection.ofNodes(2), Selection.ofNodes(0, 1)));
      cluster.runFor(Duration.ofMillis(1_500)).crash(2).heal();
      counters.runSeconds(10);

      assertThat(counters.ask("c", ReplicatedCluster.READ)).isOne();
    }
  }

  private SimulatedCluster startRefusedCounter() {
    SimulatedCluster cluster =
        counters.start(
            SimulatedCluster.builder(1, 3).setConfig("replication.max_copy_size", "1KiB"));
    cluster.create(2, counters.kind.getRef("c"), Placement.LOCAL);
    counters.ask("c", ReplicatedCluster.REPLICATE);
    counters.ask("c", GROW);
    return cluster.runFor(Duration.ofMillis(5_500));
  }

  private static int getUncopiedCount(SimulatedCluster cluster) {
    return cluster.getProcess(2).getDataLoop().getCopies().getStatus().uncopiedCount();
  }

  @Test
  void goesOverToTheStoreWhenADrainingHolderRefusesAGrownState() {
    try (SimulatedCluster cluster =
        counters.start(
            SimulatedCluster.builder(1, 2).setConfig("replication.max_copy_size", "1KiB"))) {
      cluster.create(0, counters.kind.getRef("c"), Placement.LOCAL);
      counters.ask("c", ReplicatedCluster.REPLICATE);
      List<Outcome<Long>> outcomes = new ArrayList<>();
      int message = counters.createMessage(GROW);

      // The refusal arrives only after the host has begun to withdraw its backup.
      cluster.inject(
          new FaultEffect.BlockedPort(Channel.DATA, Selection.ofNodes(1), Selection.ofNodes(0)));
      cluster.execute(0, system -> system.ask(counters.kind.getRef("c"), message, outcomes::add));
      cluster.leave(1).runFor(Duration.ofMillis(500)).heal();

      cluster.runUntil("the holder's exit", Duration.ofSeconds(5), () -> !cluster.isRunning(1));
      assertThat(outcomes).singleElement().isInstanceOf(Outcome.Ok.class);
    }
  }
}
