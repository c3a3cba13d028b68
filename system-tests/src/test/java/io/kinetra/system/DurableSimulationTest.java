package io.kinetra.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorRef;
import io.kinetra.api.Outcome;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.store.CheckpointStore;
import io.kinetra.store.InMemoryCheckpointStore;
import io.kinetra.testkit.Deployment;
import io.kinetra.testkit.FakeEffect;
import io.kinetra.testkit.SimulationRun;
import io.kinetra.testkit.SimulationTest;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;

/** The applications of {@link DurableProcessTest} in the simulator. */
class DurableSimulationTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);

  private final InMemoryCheckpointStore store = new InMemoryCheckpointStore();

  private static <M, R> R ask(SimulatedCluster cluster, ActorRef<M, R> target, M message) {
    Outcome<R> outcome = cluster.ask(0, target, message);
    assertThat(outcome).isInstanceOf(Outcome.Ok.class);
    return ((Outcome.Ok<R>) outcome).value();
  }

  private static long getWallMillis(SimulatedCluster cluster) {
    return cluster.<Long>call(
        0, (system, callback) -> callback.accept(system.getWallTime().toEpochMilli()));
  }

  private static List<Alarm.State> setAlarms(SimulatedCluster cluster, long firstMillis) {
    return IntStream.range(0, 40)
        .mapToObj(index -> ask(cluster, Alarm.KIND.getRef("a" + index), firstMillis + 700L * index))
        .toList();
  }

  @SimulationTest(seedCount = 4)
  void walletLosesAndDoublesNoPurchaseUnderRandomFaults(SimulationRun run) {
    PurchaseLoad load = new PurchaseLoad(10, Duration.ofMillis(40));
    SimulatedCluster cluster =
        run.startCluster(
            5,
            store,
            builder -> builder.addKind(Wallet.KIND).addStartTask(load::startClient),
            new FakeEffect<>(run, CheckpointStore.SAVE, store::save)
                .setRequestLossRate(0.05)
                .setResultLossRate(0.05),
            new FakeEffect<>(run, CheckpointStore.LOAD, store::load).setResultLossRate(0.2));

    run.runWithRandomFaults(cluster, Duration.ofSeconds(25));

    checkBalances(cluster, load);
  }

  @SimulationTest(seedCount = 3)
  void walletLosesNoPurchaseWhenBothSidesOfASplitServeAndRestart(SimulationRun run) {
    PurchaseLoad load = new PurchaseLoad(10, Duration.ofMillis(40));
    SimulatedCluster cluster =
        run.buildCluster(4)
            .setConfig("ownership.policy", "available")
            .addApplication(store)
            .addApplication(builder -> builder.addKind(Wallet.KIND).addStartTask(load::startClient))
            .start();

    cluster.partition(new int[] {0, 1}, new int[] {2, 3});
    cluster.runFor(Duration.ofSeconds(12)).crash(1, 3).restart(1, 3).runFor(Duration.ofSeconds(8));
    int earlierCount = load.getAcknowledgedCount();
    cluster.runFor(Duration.ofSeconds(5)).heal();

    assertThat(load.getAcknowledgedCount())
        .as("purchases in the split")
        .isGreaterThan(earlierCount);
    checkBalances(cluster, load);
  }

  private static void checkBalances(SimulatedCluster cluster, PurchaseLoad load) {
    cluster.runUntilConverged(TIMEOUT).execute(0, load::finish);
    cluster.runUntil("the last purchases", TIMEOUT, load::isFinished).runFor(Duration.ofSeconds(5));

    assertThat(load.getAcknowledgedCount()).isGreaterThan(20);
    assertThat(IntStream.range(0, 10).mapToLong(wallet -> readBalance(cluster, wallet)).toArray())
        .isEqualTo(load.getExpectedBalances());
  }

  /** A call fails if the store does, or if it finds that the other side had claimed the row. */
  private static long readBalance(SimulatedCluster cluster, int wallet) {
    Wallet.Buy nothing = new Wallet.Buy(new UUID(0, 0), 0);
    for (int attempt = 0; attempt < 20; attempt++) {
      if (cluster.ask(0, PurchaseLoad.getRef(wallet), nothing) instanceof Outcome.Ok<Long> ok) {
        return ok.value();
      }
      cluster.runFor(Duration.ofMillis(500));
    }
    return ask(cluster, PurchaseLoad.getRef(wallet), nothing);
  }

  @SimulationTest
  void remindersOfStoppedActorsFireOnTime(SimulationRun run) {
    SimulatedCluster cluster = run.startCluster(3, store, builder -> builder.addKind(Alarm.KIND));
    setAlarms(cluster, getWallMillis(cluster) + 1_000);

    cluster.runFor(Duration.ofSeconds(35));

    assertThat(cluster.getEvents().getActorChanges())
        .as("starts and stops")
        .hasSizeGreaterThan(140);
    assertThat(setAlarms(cluster, 0))
        .allSatisfy(
            state -> {
              assertThat(state.firedCount()).isOne();
              assertThat(state.firedMillis() - state.dueMillis()).isBetween(0L, 10L);
            });
  }

  @SimulationTest(seedCount = 3)
  void remindersFireOnceAndNeverEarlyUnderRandomFaults(SimulationRun run) {
    SimulatedCluster cluster = run.startCluster(5, store, builder -> builder.addKind(Alarm.KIND));
    setAlarms(cluster, getWallMillis(cluster) + 1_000);

    run.runWithRandomFaults(cluster, Duration.ofSeconds(30));
    cluster.runUntilConverged(TIMEOUT).runFor(Duration.ofSeconds(15));

    long endMillis = getWallMillis(cluster);
    assertThat(setAlarms(cluster, 0))
        .allSatisfy(
            state -> {
              assertThat(state.firedCount()).isOne();
              assertThat(state.firedMillis()).isBetween(state.dueMillis(), endMillis);
            });
  }

  @SimulationTest(seedCount = 2)
  void remindersFireWithin15SecondsOfACrashAndOfAFullRestart(SimulationRun run) {
    SimulatedCluster cluster = run.startCluster(3, store, builder -> builder.addKind(Alarm.KIND));
    setAlarms(cluster, getWallMillis(cluster) + 1_000);

    cluster.runFor(Duration.ofSeconds(2)).crash(2).runFor(Duration.ofSeconds(15));
    cluster.restart(2).runUntilConverged(TIMEOUT).crash(0, 1, 2).restart(0, 1, 2);
    cluster.runUntilConverged(TIMEOUT).runFor(Duration.ofSeconds(15));

    assertThat(setAlarms(cluster, 0))
        .allSatisfy(
            state -> assertThat(state.firedMillis() - state.dueMillis()).isBetween(0L, 15_000L));
  }

  @SimulationTest(seedCount = 2)
  void rollsForwardBackAndForwardWithoutLoss(SimulationRun run) {
    int[] hosts = {1, 2, 3};
    VisitLoad load = new VisitLoad(30, Duration.ofMillis(30));
    Deployment deployment = new Deployment(Releases.First.APPLICATION);
    SimulatedCluster cluster = run.startCluster(4, deployment.install(builder -> {}, 0), store);
    cluster.execute(0, load::start);

    for (int step = 0; step < 3; step++) {
      boolean isRollback = step == 1;
      deployment.rollOut(
          cluster, isRollback ? Releases.First.APPLICATION : Releases.Second.APPLICATION, hosts);
      load.resetAnswered();
      cluster.runFor(Duration.ofSeconds(2));
      assertThat(load.getAnsweredCount())
          .as("step=%d, %s", step, load)
          .isEqualTo(isRollback ? 10 : 30);
    }

    load.assertNothingLost();
  }
}
