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
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A successor of release 0.4.0 continues from the stored version. */
class RevocationVersionTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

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

  @Test
  void publishesNoVersionAboveTheStoredOneAfterAMoveInAnOutage() {
    try (SimulatedCluster cluster = startClusterInOutage()) {
      drainHost(cluster);
      cluster.ask(findCaller(cluster), list, new Revocations.LiftBan("bob"));
      int caller = findCaller(cluster);
      long publishedVersion = readVersion(cluster, caller);

      isSuccessor = true;
      cluster.crash(findHost(cluster));
      isStoreDown = false;
      cluster.runFor(TIMEOUT);

      assertThat(readVersion(cluster, caller)).isGreaterThanOrEqualTo(publishedVersion);
    }
  }

  @Test
  void refusesRequestsButKeepsOneWayMessagesAfterAMoveInAnOutage() {
    try (SimulatedCluster cluster = startClusterInOutage()) {
      drainHost(cluster);
      int caller = findCaller(cluster);
      assertThat(cluster.ask(caller, list, new Revocations.LiftBan("refused")))
          .isInstanceOf(Outcome.Refused.class);
      cluster.execute(caller, system -> system.tell(list, new Revocations.LiftBan("told")));
      cluster.runFor(TIMEOUT);
      isStoreDown = false;
      cluster.runFor(TIMEOUT);

      Outcome<Entries> outcome = cluster.ask(caller, list, new Revocations.Read(true));
      assertThat(((Outcome.Ok<Entries>) outcome).value().entries())
          .extracting(entry -> entry.revocation().player())
          .containsExactly("ann", "told");
    }
  }

  @Test
  void answersEveryRevocationDuringAMove() {
    try (SimulatedCluster cluster = startClusterInOutage()) {
      isStoreDown = false;
      int host = findHost(cluster);
      int caller = findCaller(cluster);
      List<Outcome<Entries>> outcomes = new ArrayList<>();
      cluster.leave(host);
      int requestCount = 0;
      while (cluster.isRunning(host) && requestCount < 5_000) {
        Command command = new Revocations.LiftBan("bob");
        cluster.execute(caller, system -> system.ask(list, command, outcomes::add));
        cluster.runFor(Duration.ofMillis(5));
        requestCount++;
      }
      cluster.runFor(TIMEOUT);

      assertThat(cluster.isRunning(host)).isFalse();
      assertThat(outcomes).hasSize(requestCount).allMatch(Outcome.Ok.class::isInstance);
    }
  }

  private SimulatedCluster startClusterInOutage() {
    SimulatedCluster cluster =
        SimulatedCluster.builder(1, 6)
            .addApplication(store)
            .addApplication(builder -> builder.addKind(kind))
            .start();
    assertThat(cluster.ask(0, list, new Revocations.LiftBan("ann"))).isInstanceOf(Outcome.Ok.class);
    isStoreDown = true;
    return cluster;
  }

  private void drainHost(SimulatedCluster cluster) {
    int host = findHost(cluster);
    cluster.leave(host).runUntil("the host has stopped", TIMEOUT, () -> !cluster.isRunning(host));
    cluster.runUntilConverged(TIMEOUT);
  }

  private int findHost(SimulatedCluster cluster) {
    int node = listRunningNodes(cluster).findFirst().orElseThrow();
    return cluster.findNode(((Outcome.Ok<?>) cluster.lookup(node, list)).host());
  }

  private int findCaller(SimulatedCluster cluster) {
    int host = findHost(cluster);
    return listRunningNodes(cluster).filter(node -> node != host).findFirst().orElseThrow();
  }

  private static IntStream listRunningNodes(SimulatedCluster cluster) {
    return IntStream.range(0, cluster.getNodeCount()).filter(cluster::isRunning);
  }

  private long readVersion(SimulatedCluster cluster, int node) {
    Outcome<Entries> outcome = cluster.ask(node, list, new Revocations.Read(false));
    assertThat(outcome).isInstanceOf(Outcome.Ok.class);
    return ((Outcome.Ok<Entries>) outcome).value().version();
  }
}
