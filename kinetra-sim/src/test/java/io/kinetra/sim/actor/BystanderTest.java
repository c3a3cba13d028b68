package io.kinetra.sim.actor;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorRef;
import io.kinetra.core.model.ClusterState;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.sim.actor.Ledger.Append;
import io.kinetra.sim.actor.Ledger.Command;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A member that acknowledges nothing delays the failover of its own new shards only. */
class BystanderTest {
  private static final int BYSTANDER = 3;

  private final Ledger ledger = new Ledger();

  private static boolean isSettled(SimulatedCluster cluster, int node) {
    ClusterState state = cluster.getProcess(node).getClusterState();
    return state.settledViewNumber() == state.view().getNumber();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void settlesForOtherPrimariesWhileOneAcknowledgesNeitherEntriesNorRequests(long seed) {
    // At this rate, node 1 still sends entries when the bystander has reported the view.
    try (SimulatedCluster cluster =
        ledger.createBuilder(seed, 5).setConfig("registry.transfer_rate", "64KiB").start()) {
      ledger.createOn(cluster, 1, "immovable-", 2_000);
      ActorRef<Command, Long> target = ledger.createOn(cluster, BYSTANDER, "target-", 1).get(0);
      cluster.ask(1, target, new Append(1));
      cluster.crash(4);
      cluster.runUntil(
          "the eviction",
          Duration.ofSeconds(10),
          () -> cluster.getProcess(BYSTANDER).getClusterState().view().getMemberCount() == 4);
      cluster.runFor(Duration.ofMillis(30)).pause(BYSTANDER);
      cluster.execute(1, system -> system.tell(target, new Append(2)));
      assertThat(isSettled(cluster, 0)).isFalse();

      cluster.runFor(Duration.ofSeconds(1));
      assertThat(List.of(0, 1, 2)).allMatch(node -> isSettled(cluster, node));

      cluster.pause(1).resume(BYSTANDER).runFor(Duration.ofSeconds(1));
      assertThat(isSettled(cluster, BYSTANDER)).isFalse();

      cluster.resume(1).runFor(Duration.ofSeconds(1));
      assertThat(isSettled(cluster, BYSTANDER)).isTrue();
    }
  }
}
