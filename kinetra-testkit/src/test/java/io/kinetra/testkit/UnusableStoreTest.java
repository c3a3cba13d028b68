package io.kinetra.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.store.DurableKind;
import io.kinetra.store.InMemoryCheckpointStore;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One node has another store than the cluster's, or cannot reach it. */
class UnusableStoreTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final ActorKind<Long, Long> REPLICATED_COUNTER =
      DurableKind.<Long, Long, Long>of(
              "replicated-counter",
              Codecs.LONG,
              () -> 0L,
              Codecs.LONG,
              Codecs.LONG,
              () ->
                  (context, amount, reply) -> {
                    context.replicate(context.getState() + amount);
                    reply.send(context.getState());
                  })
          .withReplication()
          .toKind();
  private static final ActorKind<Long, Long> COUNTER =
      DurableKind.<Long, Long, Long>of(
              "counter",
              Codecs.LONG,
              () -> 0L,
              Codecs.LONG,
              Codecs.LONG,
              () ->
                  (context, amount, reply) -> {
                    context.persist(context.getState() + amount);
                    reply.send(context.getState());
                  })
          .toKind();

  private final FailingStore store = new FailingStore();
  private final FailingStore storeOfNode3 = new FailingStore(store.rows);

  private SimulatedCluster startCluster(long seed) {
    return SimulatedCluster.builder(seed, 4)
        .addNodeApplication(node -> node == 3 ? storeOfNode3 : store)
        .addApplication(builder -> builder.addKind(COUNTER).addKind(REPLICATED_COUNTER))
        .start()
        .runFor(Duration.ofSeconds(10));
  }

  private static long countFailedCalls(SimulatedCluster cluster, int nameCount) {
    return IntStream.range(0, nameCount)
        .mapToObj(index -> cluster.ask(0, COUNTER.getRef("c" + index), 1L))
        .filter(outcome -> !(outcome instanceof Outcome.Ok))
        .count();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void givesAJoinerNoActorsUntilItsStoreAnswers(long seed) {
    try (SimulatedCluster cluster = startCluster(seed)) {
      cluster.crash(3).runFor(TIMEOUT);
      assertThat(countFailedCalls(cluster, 60)).isZero();
      storeOfNode3.isDown = true;

      cluster.restart(3).runFor(Duration.ofSeconds(60));

      assertThat(countFailedCalls(cluster, 120)).isZero();
      storeOfNode3.isDown = false;
      cluster.runFor(Duration.ofSeconds(2));
      assertThat(
              IntStream.range(0, 60)
                  .mapToObj(index -> cluster.ask(0, COUNTER.getRef("new" + index), 1L)))
          .anyMatch(
              outcome ->
                  outcome instanceof Outcome.Ok<Long> ok && cluster.findNode(ok.host()) == 3);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void givesNoActorsToAMemberOfARecoveredViewWhoseStoreDoesNotAnswer(long seed) {
    try (SimulatedCluster cluster = startCluster(seed)) {
      storeOfNode3.isDown = true;

      cluster.crash(0, 1, 2, 3).restart(0, 1, 2, 3).runFor(TIMEOUT);

      assertThat(countFailedCalls(cluster, 600)).isZero();
      assertThat(countFailedCalls(cluster.runFor(Duration.ofSeconds(60)), 600)).isZero();
    }
  }

  @Test
  void routesAroundAMemberThatAloneLosesItsStore() {
    try (SimulatedCluster cluster = startCluster(1)) {
      countFailedCalls(cluster, 40);
      storeOfNode3.isDown = true;

      assertThat(countFailedCalls(cluster.runFor(Duration.ofSeconds(15)), 40)).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void keepsEachActivationAndItsWritesWhileOneMemberLacksTheStore(long seed) {
    try (SimulatedCluster cluster = startCluster(seed)) {
      List<Outcome.Ok<Long>> before = addToCounters(cluster, 1);
      assertThat(before).anyMatch(ok -> cluster.findNode(ok.host()) == 3);
      storeOfNode3.isDown = true;
      for (int index = 0; index < before.size(); index++) {
        ActorRef<Long, Long> counter = COUNTER.getRef("c" + index);
        cluster.execute(0, system -> system.tell(counter, 1L));
      }
      List<Outcome.Ok<Long>> after = addToCounters(cluster.runFor(Duration.ofSeconds(8)), 1);
      assertThat(after).allMatch(ok -> ok.value() == 3);
      assertThat(after.stream().map(Outcome.Ok::fencingToken))
          .containsExactlyElementsOf(before.stream().map(Outcome.Ok::fencingToken).toList());

      cluster.crash(3).runFor(TIMEOUT);
      assertThat(addToCounters(cluster, 0)).allMatch(ok -> ok.value() == 3);
    }
  }

  @ParameterizedTest(name = "crashedNode={0}")
  @ValueSource(ints = {1, 2})
  void findsAnotherMemberWithTheStoreAndThenReturnsToItsOwn(int crashedNode) {
    try (SimulatedCluster cluster = startCluster(1)) {
      addToCounters(cluster, 1);
      storeOfNode3.isDown = true;
      addToCounters(cluster.runFor(Duration.ofSeconds(8)), 1);
      addToCounters(cluster.crash(crashedNode).runFor(Duration.ofSeconds(12)), 1);

      storeOfNode3.isDown = false;
      cluster.runFor(Duration.ofSeconds(1));
      int saveCount = storeOfNode3.saveCount;
      long hostedCount =
          addToCounters(cluster, 1).stream()
              .filter(ok -> ok.value() == 4 && cluster.findNode(ok.host()) == 3)
              .count();
      assertThat((long) storeOfNode3.saveCount - saveCount).isPositive().isEqualTo(hostedCount);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void savesThroughAnotherMemberWhileOnlyItsOwnWritesFail(long seed) {
    try (SimulatedCluster cluster = startCluster(seed)) {
      addToCounters(cluster, 1);
      storeOfNode3.isReadOnly = true;
      for (int index = 0; index < 40; index++) {
        ActorRef<Long, Long> counter = COUNTER.getRef("c" + index);
        cluster.execute(0, system -> system.tell(counter, 1L));
      }

      cluster.runFor(Duration.ofSeconds(8));

      for (long expected = 3; expected < 13; expected++) {
        assertThat(addToCounters(cluster.runFor(Duration.ofMillis(700)), 1))
            .extracting(Outcome.Ok::value)
            .containsOnly(expected);
      }
    }
  }

  @Test
  void savesThroughAnotherMemberWhileItsOwnClaimsSucceedAndSavesFail() {
    try (SimulatedCluster cluster = startCluster(1)) {
      addToCounters(cluster, 1);
      storeOfNode3.isSaveFailing = true;

      for (int step = 0; step < 200; step++) {
        ActorRef<Long, Long> counter = COUNTER.getRef("new" + step);
        cluster.execute(0, system -> system.tell(counter, 1L));
        cluster.runFor(Duration.ofMillis(100));
      }

      assertThat(IntStream.range(0, 40).mapToObj(index -> askBesideAClaim(cluster, index)))
          .allMatch(Outcome.Ok.class::isInstance);
    }
  }

  private static Outcome<Long> askBesideAClaim(SimulatedCluster cluster, int index) {
    for (int other = 0; other < 10; other++) {
      ActorRef<Long, Long> counter = COUNTER.getRef("other" + index + "-" + other);
      cluster.execute(0, system -> system.tell(counter, 1L));
    }
    return cluster.ask(0, COUNTER.getRef("c" + index), 1L);
  }

  @ParameterizedTest(name = "delaySeconds={0}")
  @ValueSource(ints = {0, 1, 3, 12})
  void keepsReplicatedStatesThroughAFullStopWhileOneMemberLacksTheStore(int delaySeconds) {
    List<ActorRef<Long, Long>> refs =
        IntStream.range(0, 40).mapToObj(index -> REPLICATED_COUNTER.getRef("r" + index)).toList();
    for (long seed = 1; seed <= 5; seed++) {
      store.rows = storeOfNode3.rows = new InMemoryCheckpointStore();
      try (SimulatedCluster cluster = startCluster(seed)) {
        refs.forEach(ref -> cluster.ask(0, ref, 1L));
        storeOfNode3.isDown = true;
        refs.forEach(ref -> cluster.ask(0, ref, 1L));

        cluster.runFor(Duration.ofSeconds(delaySeconds)).forceLeave(0, 1, 2, 3);
        cluster.runUntil(
            "the stop",
            Duration.ofSeconds(20),
            () -> IntStream.range(0, 4).noneMatch(cluster::isRunning));
        storeOfNode3.isDown = false;
        cluster.restart(0, 1, 2, 3).runFor(TIMEOUT);

        assertThat(refs.stream().map(ref -> cluster.ask(0, ref, 1L)))
            .allMatch(outcome -> outcome instanceof Outcome.Ok<Long> ok && ok.value() == 3);
      }
    }
  }

  @Test
  void movesAndEvictsNothingInAnOutageOfAllMembers() {
    try (SimulatedCluster cluster = startCluster(1)) {
      List<Long> tokens = addToCounters(cluster, 1).stream().map(Outcome.Ok::fencingToken).toList();
      int viewNumber = cluster.getProcess(0).getClusterState().view().getNumber();
      store.isDown = true;
      storeOfNode3.isDown = true;
      cluster.runFor(Duration.ofSeconds(25));
      store.isDown = false;
      storeOfNode3.isDown = false;
      assertThat(addToCounters(cluster, 1).stream().map(Outcome.Ok::fencingToken))
          .containsExactlyElementsOf(tokens);
      assertThat(cluster.getProcess(0).getClusterState().view().getNumber()).isEqualTo(viewNumber);
    }
  }

  private static List<Outcome.Ok<Long>> addToCounters(SimulatedCluster cluster, long amount) {
    List<Outcome<Long>> outcomes =
        IntStream.range(0, 40)
            .mapToObj(index -> cluster.ask(0, COUNTER.getRef("c" + index), amount))
            .toList();
    assertThat(outcomes).allMatch(Outcome.Ok.class::isInstance);
    return outcomes.stream().map(outcome -> (Outcome.Ok<Long>) outcome).toList();
  }

  @SimulationTest(seedCount = 2)
  void keepsTheStoreIdThroughARecoveryWhileOnlyAnotherStoreAnswers(SimulationRun run) {
    FailingStore otherStore = new FailingStore();
    store.storeId = 1L << 32;
    otherStore.storeId = 2L << 32;
    Deployment deployment = new Deployment(store);
    SimulatedCluster cluster = run.startCluster(3, deployment).runFor(Duration.ofSeconds(2));
    store.isDown = true;
    deployment.install(otherStore, 2);

    cluster.crash(1, 2).runFor(Duration.ofSeconds(6));
    cluster
        .getProcess(0)
        .sendCommand(
            new ControlCommand.DeclareDead(
                cluster.getProcess(0).getControlLoop().findMissingMembers().addresses()));
    cluster.getProcess(0).sendCommand(new ControlCommand.Recover());
    cluster
        .runUntilConverged(TIMEOUT)
        .restart(2)
        .runUntilConverged(TIMEOUT)
        .runFor(Duration.ofSeconds(3));
    store.isDown = false;
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(cluster.getProcess(0).getClusterState().view().getStoreId())
        .isEqualTo(store.storeId);
  }
}
