package io.kinetra.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Reply;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.core.model.ViewNumbers;
import io.kinetra.scenario.TimelineEvent;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.store.DurableKind;
import io.kinetra.store.InMemoryCheckpointStore;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which founding of a cluster may use the store. */
class StoreEpochTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final int NAME_COUNT = 10;

  private static final ActorKind<Long, Long> SUM =
      DurableKind.<Long, Long, Long>of(
              "sum",
              Codecs.LONG,
              () -> 0L,
              Codecs.LONG,
              Codecs.LONG,
              () ->
                  (context, addend, reply) -> {
                    if (addend != 0) {
                      context.persist(context.getState() + addend);
                    }
                    reply.send(context.getState());
                  })
          .toKind();

  private static final ActorKind<Long, Long> REPLICATED_SUM =
      DurableKind.<Long, Long, Long>of(
              "replicated-sum",
              Codecs.LONG,
              () -> 0L,
              Codecs.LONG,
              Codecs.LONG,
              () ->
                  (context, addend, reply) -> {
                    if (addend != 0) {
                      context.replicate(context.getState() + addend);
                    }
                    reply.send(context.getState());
                  })
          .withReplication()
          .toKind();

  private static final long STOP_ADDEND = -1;
  private static final ActorKind<Long, Long> MEMORY_SUM =
      ActorKind.of("memory-sum", Codecs.LONG, Codecs.LONG, MemorySum::new).withActivationOnDemand();

  private static final class MemorySum implements Actor<Long, Long> {
    private long sum;

    @Override
    public void onMessage(ActorContext<Long, Long> context, Long addend, Reply<Long> reply) {
      sum += addend;
      reply.send(sum);
      if (addend == STOP_ADDEND) {
        context.stop();
      }
    }
  }

  private static SimulatedCluster startCluster(SimulationRun run) {
    SimulatedCluster cluster =
        run.startCluster(3, new InMemoryCheckpointStore(), builder -> builder.addKind(SUM));
    assertThat(countConfirmedSaves(cluster.runFor(Duration.ofSeconds(2)), 0)).isEqualTo(NAME_COUNT);
    return cluster;
  }

  private static long countConfirmedSaves(SimulatedCluster cluster, int node) {
    return IntStream.range(0, NAME_COUNT)
        .filter(name -> cluster.ask(node, SUM.getRef("n" + name), 1L) instanceof Outcome.Ok)
        .count();
  }

  /** The operator's statement is false, so names have two owners, which the checkers report. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void confirmsNoSaveOfAMajorityThatARecoveryHasLeftOut(long seed) {
    try (SimulatedCluster cluster =
        SimulatedCluster.builder(seed, 3)
            .addApplication(new InMemoryCheckpointStore())
            .addApplication(builder -> builder.addKind(SUM))
            .start()) {
      cluster.runUntilConverged(TIMEOUT).runFor(Duration.ofSeconds(2));
      assertThat(countConfirmedSaves(cluster, 0)).isEqualTo(NAME_COUNT);
      cluster.isolate(2);
      cluster.runFor(Duration.ofSeconds(10));

      cluster.perform(new TimelineEvent.Recover(cluster.getNowNanos(), 2, 0, false));
      cluster.runFor(Duration.ofSeconds(20));

      assertThat(
              IntStream.range(0, NAME_COUNT)
                  .mapToObj(name -> cluster.ask(0, SUM.getRef("n" + name), 0L)))
          .as("the reads of the hidden majority")
          .noneMatch(Outcome.Ok.class::isInstance);
      assertThat(countConfirmedSaves(cluster, 0)).as("the hidden majority").isZero();
      assertThat(countConfirmedSaves(cluster, 2)).as("the recovery").isEqualTo(NAME_COUNT);
      cluster.crash(0, 1).restart(0, 1).runFor(Duration.ofSeconds(20));
      assertThat(countConfirmedSaves(cluster, 0)).as("the restarted majority").isZero();
      assertThat(countConfirmedSaves(cluster, 2)).as("the recovery").isEqualTo(NAME_COUNT);
      assertThat(cluster.finish().violations()).as("what the false statement causes").isNotEmpty();
    }
  }

  @ParameterizedTest(name = "hasCrash={0}")
  @ValueSource(booleans = {false, true})
  void answersForNoReplicatedActorOfAMajorityThatARecoveryHasLeftOut(boolean hasCrash) {
    try (SimulatedCluster cluster =
        SimulatedCluster.builder(1, 5)
            .addApplication(new InMemoryCheckpointStore())
            .addApplication(builder -> builder.addKind(REPLICATED_SUM))
            .start()) {
      cluster.runUntilConverged(TIMEOUT).runFor(Duration.ofSeconds(2));
      cluster.isolate(4);
      cluster.runFor(Duration.ofSeconds(10));
      assertThat(countReplicatedReplies(cluster, 1)).isEqualTo(NAME_COUNT);

      cluster.perform(new TimelineEvent.Recover(cluster.getNowNanos(), 4, 0, false));
      cluster.runFor(Duration.ofSeconds(20));
      if (hasCrash) {
        cluster.crash(1).runFor(Duration.ofSeconds(10));
      }

      assertThat(countReplicatedReplies(cluster, 0)).as("reads").isZero();
      assertThat(countReplicatedReplies(cluster, 1)).as("changes").isZero();
      assertThat(cluster.finish().violations()).as("what the false statement causes").isNotEmpty();
    }
  }

  private static long countReplicatedReplies(SimulatedCluster cluster, long addend) {
    return IntStream.range(0, NAME_COUNT)
        .mapToObj(name -> cluster.ask(0, REPLICATED_SUM.getRef("n" + name), addend))
        .filter(Outcome.Ok.class::isInstance)
        .count();
  }

  @SimulationTest(seedCount = 2)
  void continuesAfterEachOfSeveralCrashesOfAllNodes(SimulationRun run) {
    SimulatedCluster cluster = startCluster(run);

    // Some crashes fall between the takeover of the store and the view that records it.
    for (int millis = 2_000; millis <= 6_000; millis += 37) {
      cluster.crash(0, 1, 2).restart(0, 1, 2).runFor(Duration.ofMillis(millis));
    }
    cluster.runUntilConverged(TIMEOUT).runFor(Duration.ofSeconds(10));

    assertThat(countConfirmedSaves(cluster, 0)).isEqualTo(NAME_COUNT);
  }

  /** The first recovery has the later view, and the second has the store. */
  @ParameterizedTest(name = "hasRestart={0}")
  @ValueSource(booleans = {false, true})
  void mergesTwoRecoveriesIntoTheOneThatHasTheStore(boolean hasRestart) {
    try (SimulatedCluster cluster = startSecondRecovery(0)) {
      cluster.runFor(Duration.ofSeconds(10));
      assertThat(countConfirmedSaves(cluster, 0)).as("the first recovery").isZero();
      assertThat(countConfirmedSaves(cluster, 3)).as("the second recovery").isEqualTo(NAME_COUNT);
      int generation = cluster.getProcess(3).getClusterState().generation();
      cluster.crash(1).runFor(Duration.ofSeconds(10));
      if (hasRestart) {
        cluster.crash(0).restart(0).runFor(Duration.ofSeconds(15));
      }

      cluster.heal().runUntilConverged(TIMEOUT).runFor(Duration.ofSeconds(5));

      assertThat(countConfirmedSaves(cluster, 0)).isEqualTo(NAME_COUNT);
      assertThat(cluster.getProcess(3).getClusterState().generation()).isEqualTo(generation);
      assertThat(cluster.ask(0, SUM.getRef("n0"), 0L))
          .isInstanceOfSatisfying(Outcome.Ok.class, ok -> assertThat(ok.value()).isEqualTo(3L));
      assertThat(cluster.finish().violations())
          .noneMatch(violation -> violation.invariant().equals("S5"));
    }
  }

  @Test
  void endsAFencedRecoveryThatHasLostItsQuorum() {
    try (SimulatedCluster cluster = startSecondRecovery(0)) {
      cluster.runFor(Duration.ofSeconds(10)).crash(0).runFor(Duration.ofSeconds(10));
      int generation = cluster.getProcess(3).getClusterState().generation();

      cluster.heal().runUntilConverged(TIMEOUT).runFor(Duration.ofSeconds(5));

      assertThat(countConfirmedSaves(cluster, 1)).isEqualTo(NAME_COUNT);
      assertThat(cluster.getProcess(3).getClusterState().generation()).isEqualTo(generation);
      assertThat(cluster.finish().violations())
          .noneMatch(violation -> violation.invariant().equals("S5"));
    }
  }

  @Test
  void confirmsSavesAfterTheRecoveryWithTheStoreHasMergedWithoutAQuorum() {
    try (SimulatedCluster cluster = startSecondRecovery(0)) {
      cluster.runFor(Duration.ofSeconds(10)).crash(3).runFor(Duration.ofSeconds(10));

      cluster.heal().restart(3).runUntilConverged(TIMEOUT).runFor(Duration.ofSeconds(15));

      assertThat(countConfirmedSaves(cluster, 0)).isEqualTo(NAME_COUNT);
    }
  }

  /** Node 3 may still run, and may have gained a quorum that the others do not reach. */
  @Test
  void takesTheStoreBackOnlyOnceAllMembersOfItsOwnerHaveJoined() {
    try (SimulatedCluster cluster = startSecondRecovery(0)) {
      assertThat(countConfirmedSaves(cluster.runFor(Duration.ofSeconds(10)), 3))
          .isEqualTo(NAME_COUNT);
      cluster.crash(3).runFor(Duration.ofSeconds(10));

      cluster.heal().runUntilConverged(TIMEOUT).runFor(Duration.ofSeconds(15));
      assertThat(countConfirmedSaves(cluster, 0)).isZero();
      cluster.restart(3).runUntilConverged(TIMEOUT).runFor(Duration.ofSeconds(15));

      for (int index = 0; index < NAME_COUNT; index++) {
        assertThat(cluster.ask(0, SUM.getRef("n" + index), 0L))
            .isInstanceOfSatisfying(Outcome.Ok.class, ok -> assertThat(ok.value()).isEqualTo(2L));
      }
      assertThat(cluster.finish().violations())
          .noneMatch(violation -> violation.invariant().equals("S5"));
    }
  }

  /** The offsets cover the first recovery's cycle of invitations, which begin the meeting. */
  @ParameterizedTest(name = "offsetMillis={0}")
  @ValueSource(
      ints = {0, 100, 200, 300, 400, 500, 600, 700, 800, 900, 1_000, 1_100, 1_200, 1_300, 1_400})
  void keepsTheStoreIfTwoRecoveriesMeetDuringTheSecondTakeover(int offsetMillis) {
    try (SimulatedCluster cluster = startSecondRecovery(offsetMillis)) {
      cluster.heal();

      cluster.runUntilConverged(TIMEOUT).runFor(Duration.ofSeconds(10));

      assertThat(countConfirmedSaves(cluster, 0)).isEqualTo(NAME_COUNT);
      assertThat(cluster.finish().violations())
          .noneMatch(violation -> violation.invariant().equals("S5"));
    }
  }

  @Test
  void resumesNoActorOfARecoveryThatYieldsToALowerView() {
    try (SimulatedCluster cluster = startSecondRecovery(0)) {
      cluster.runFor(Duration.ofSeconds(10));
      for (int index = 0; index < NAME_COUNT; index++) {
        ActorRef<Long, Long> counter = MEMORY_SUM.getRef("m" + index);
        assertThat(cluster.ask(0, counter, 5L)).isInstanceOf(Outcome.Ok.class);
        assertThat(cluster.ask(3, counter, STOP_ADDEND)).isInstanceOf(Outcome.Ok.class);
      }

      cluster.heal().runUntilConverged(TIMEOUT).runFor(Duration.ofSeconds(10));

      for (int index = 0; index < NAME_COUNT; index++) {
        assertThat(cluster.ask(0, MEMORY_SUM.getRef("m" + index), 0L))
            .isInstanceOfSatisfying(Outcome.Ok.class, ok -> assertThat(ok.value()).isEqualTo(0L));
      }
      assertThat(cluster.finish().violations())
          .noneMatch(violation -> violation.invariant().equals("S4"));
    }
  }

  /** Recovers nodes 0 and 1, and returns when nodes 3 and 4 have founded a view beside them. */
  private static SimulatedCluster startSecondRecovery(int offsetMillis) {
    SimulatedCluster cluster =
        SimulatedCluster.builder(1, 5)
            .addApplication(new InMemoryCheckpointStore())
            .addApplication(builder -> builder.addKind(SUM).addKind(MEMORY_SUM))
            .start();
    assertThat(countConfirmedSaves(cluster.runFor(Duration.ofSeconds(2)), 0)).isEqualTo(NAME_COUNT);
    cluster.crash(2).isolate(3, 4);
    cluster.runFor(Duration.ofSeconds(10));
    recoverSide(cluster, 0, 0);
    cluster
        .getProcess(0)
        .sendCommand(new ControlCommand.RaiseTokenFloor(ViewNumbers.toLowestToken(900_000)));
    cluster.runFor(Duration.ofSeconds(10).plusMillis(offsetMillis));
    recoverSide(cluster, 3, ViewNumbers.toLowestToken(100_000));
    return cluster;
  }

  private static void recoverSide(SimulatedCluster cluster, int node, long tokenFloor) {
    int generation = cluster.getProcess(node).getClusterState().generation();
    cluster.perform(new TimelineEvent.Recover(cluster.getNowNanos(), node, tokenFloor, false));
    cluster.runUntil(
        "a recovery",
        TIMEOUT,
        () -> cluster.getProcess(node).getClusterState().generation() > generation);
  }
}
