package io.kinetra.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorKind;
import io.kinetra.api.Codecs;
import io.kinetra.api.Placement;
import io.kinetra.api.StopReason;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.store.CheckpointStore;
import io.kinetra.store.DurableKind;
import io.kinetra.store.InMemoryCheckpointStore;
import java.time.Duration;

/** Automatic moves of durable actors. */
class DurableMoveTest {
  private static final long FOLLOW_ANCHOR = -1;

  private final InMemoryCheckpointStore store = new InMemoryCheckpointStore();

  private final ActorKind<Long, Long> kind =
      DurableKind.<Long, Long, Long>of(
              "counter",
              Codecs.LONG,
              () -> 0L,
              Codecs.LONG,
              Codecs.LONG,
              () ->
                  (context, message, reply) -> {
                    context.persist(context.getState() + 1);
                    ActorKind<Long, Long> ownKind = context.getSelf().kind();
                    if (message == FOLLOW_ANCHOR) {
                      context.placeNear(ownKind.getRef("anchor"));
                    }
                    reply.send(context.getState());
                  })
          .toKind();

  private static long countMoves(SimulatedCluster cluster) {
    return cluster.getEvents().getActorChanges().stream()
        .filter(change -> change.stopReason() == StopReason.MIGRATED)
        .count();
  }

  @SimulationTest(seedCount = 1)
  void waitsWhileTheStoreFails(SimulationRun run) {
    FakeEffect<?, ?> saves = new FakeEffect<>(run, CheckpointStore.SAVE, store::save);
    SimulatedCluster cluster = run.startCluster(3, store, builder -> builder.addKind(kind), saves);
    cluster.create(2, kind.getRef("anchor"), Placement.LOCAL);
    cluster.create(1, kind.getRef("writer"), Placement.LOCAL);
    cluster.create(1, kind.getRef("follower"), Placement.LOCAL);
    cluster.ask(0, kind.getRef("follower"), FOLLOW_ANCHOR);

    saves.setRequestLossRate(1);
    cluster.execute(1, system -> system.tell(kind.getRef("writer"), 0L));
    assertThat(countMoves(cluster.runFor(Duration.ofSeconds(4)))).isZero();

    saves.setRequestLossRate(0);
    assertThat(countMoves(cluster.runFor(Duration.ofSeconds(40)))).isEqualTo(1);
  }
}
