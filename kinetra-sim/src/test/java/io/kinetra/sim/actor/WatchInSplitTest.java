package io.kinetra.sim.actor;

import static io.kinetra.sim.actor.Ledger.getValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorRef;
import io.kinetra.api.Placement;
import io.kinetra.api.Watcher;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.sim.actor.Ledger.Append;
import io.kinetra.sim.actor.Ledger.Command;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A watch that moves never attaches to an activation that lacks the watched state. */
class WatchInSplitTest {
  private final Ledger ledger = new Ledger();
  private final List<String> wronglyAttachedNames = new ArrayList<>();

  /** The split begins this long after the first actor has stopped for its move. */
  @ParameterizedTest(name = "delayMicros={0}")
  @ValueSource(ints = {0, 500, 2_000, 5_000, 10_000})
  void endsTheWatchesWhoseActorsADrainLosesInASplit(int delayMicros) {
    MoveLog moves = new MoveLog();
    try (SimulatedCluster cluster =
        ledger
            .createBuilder(1, 5)
            .addEventSink(node -> moves)
            .setConfig("ownership.policy", "available")
            .setConfig("placement.enabled", "false")
            .start()) {
      List<ActorRef<Command, Long>> refs =
          IntStream.range(0, 60)
              .mapToObj(index -> ledger.onDemandKind.getRef("a" + index))
              .toList();
      for (ActorRef<Command, Long> ref : refs) {
        getValue(cluster.create(1, ref, Placement.LOCAL));
        getValue(cluster.ask(1, ref, new Append(1)));
        ledger.startScripts.put(
            ref.getName(),
            context -> {
              if (!ledger.getLatestActor(ref).values.contains(1L)) {
                context.scheduleAtFixedRate(
                    Duration.ofMillis(200), (skippedCount, latenessNanos) -> context.publish(0L));
              }
            });
        cluster.execute(1, system -> system.watch(ref, createWatcher(ref)));
      }

      cluster.runFor(Duration.ofSeconds(1)).leave(1);
      cluster.runUntil("a move", Duration.ofSeconds(2), () -> !moves.stoppedNames.isEmpty());
      cluster
          .runFor(Duration.ofNanos(delayMicros * 1_000L))
          .partition(new int[] {0, 1}, new int[] {2, 3, 4});
      for (int round = 0; round < 150; round++) {
        cluster.execute(0, system -> refs.forEach(ref -> system.tell(ref, new Append(2))));
        cluster.runFor(Duration.ofMillis(100));
      }
      cluster.heal().runFor(Duration.ofSeconds(30));

      assertThat(wronglyAttachedNames).isEmpty();
    }
  }

  /** Only activations without the first value publish. */
  private Watcher<Long> createWatcher(ActorRef<Command, Long> ref) {
    return new Watcher<>() {
      @Override
      public void onUpdate(long fencingToken, long sequence, Long update) {
        wronglyAttachedNames.add(ref.getName());
      }

      @Override
      public void onTerminated() {}
    };
  }
}
