package io.kinetra.events;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.events.Revocations.Command;
import io.kinetra.events.Revocations.Entries;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.store.CheckpointStore;
import io.kinetra.store.DurableActor;
import io.kinetra.store.DurableKind;
import io.kinetra.store.InMemoryCheckpointStore;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A successor of release 0.4.0 continues from the stored version. */
class RevocationVersionTest {
  private final InMemoryCheckpointStore rows = new InMemoryCheckpointStore();
  private boolean isStoreDown;
  private boolean isSuccessor;

  private final CheckpointStore store =
      new CheckpointStore() {
        @Override
        public Loaded load(Writer writer) {
          return rows.load(writer);
        }

        @Override
        public boolean save(Write write) {
          if (isStoreDown) {
            throw new IllegalStateException("the store is down");
          }
          return rows.save(write);
        }

        @Override
        public List<Boolean> transferAll(List<Transfer> transfers) {
          return rows.transferAll(transfers);
        }

        @Override
        public long getHighestToken() {
          return rows.getHighestToken();
        }
      };

  private final ActorKind<Command, Entries> kind =
      DurableKind.<Entries, Command, Entries>of(
              "revocations",
              Codecs.forType(Entries.class),
              () -> new Entries(0, List.of(), List.of()),
              Codecs.forType(Command.class),
              Codecs.forType(Entries.class),
              this::createActor)
          .toKind();
  private final ActorRef<Command, Entries> list = kind.getRef("all");

  private DurableActor<Entries, Command, Entries> createActor() {
    return isSuccessor
        ? (context, command, reply) -> reply.send(context.getState())
        : new RevocationActor();
  }

  @Test
  void publishesNoVersionAboveTheStoredOne() {
    try (SimulatedCluster cluster =
        SimulatedCluster.builder(1, 3)
            .addApplication(store)
            .addApplication(builder -> builder.addKind(kind))
            .start()) {
      assertThat(cluster.ask(0, list, new Revocations.LiftBan("ann")))
          .isInstanceOf(Outcome.Ok.class);
      int host = cluster.findNode(((Outcome.Ok<?>) cluster.lookup(0, list)).host());
      int caller = (host + 1) % 3;
      isStoreDown = true;
      cluster.ask(caller, list, new Revocations.LiftBan("bob"));
      long publishedVersion = readVersion(cluster, caller);

      isSuccessor = true;
      cluster.crash(host);
      isStoreDown = false;
      cluster.runFor(Duration.ofSeconds(30));

      assertThat(readVersion(cluster, caller)).isGreaterThanOrEqualTo(publishedVersion);
    }
  }

  private long readVersion(SimulatedCluster cluster, int node) {
    return ((Outcome.Ok<Entries>) cluster.ask(node, list, new Revocations.Read(false)))
        .value()
        .version();
  }
}
