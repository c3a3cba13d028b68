package io.kinetra.testkit;

import static io.kinetra.testkit.ReplicatedCluster.PERSIST;
import static io.kinetra.testkit.ReplicatedCluster.READ;
import static io.kinetra.testkit.ReplicatedCluster.REPLICATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Outcome;
import io.kinetra.api.Placement;
import io.kinetra.sim.ClusterBuilder;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.store.DurableContext;
import io.kinetra.testkit.ReplicatedCluster.Script;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The successors of a replicated actor whose {@code persist} was on its way to the store. */
class UnsavedPersistTest {
  private static final int HOST = 2;
  private static final String NAME = "c";
  private static final Script SAVE = context -> context.saveInBackground(failure -> {});

  private final ReplicatedCluster counters = new ReplicatedCluster();
  private SimulatedCluster cluster;

  private void startCounter(ClusterBuilder builder) {
    cluster = counters.start(builder);
    cluster.create(HOST, counters.kind.getRef(NAME), Placement.LOCAL);
    counters.ask(NAME, REPLICATE);
    counters.runSeconds(2);
  }

  private void crashHost() {
    cluster.crash(HOST);
    counters.runSeconds(10);
  }

  private void assertNoReplyUntilTheStoreReturns() {
    assertThat(counters.tryAsk(NAME, READ)).isNotInstanceOf(Outcome.Ok.class);
    counters.store.isDown = false;
    counters.runSeconds(5);
    assertThat(counters.ask(NAME, READ)).isEqualTo(2);
  }

  @SimulationTest(seedCount = 3)
  void holdsTheOutputsOfAnHeirUntilTheStoreHasTheChange(SimulationRun run) {
    startCounter(run.buildCluster(3));
    counters.store.isDown = true;
    assertThat(counters.tryAsk(NAME, PERSIST)).isInstanceOf(Outcome.Unknown.class);

    crashHost();

    assertNoReplyUntilTheStoreReturns();
  }

  @SimulationTest(seedCount = 3)
  void holdsThemIfABackgroundSaveCopiesTheChangeFirst(SimulationRun run) {
    startCounter(run.buildCluster(3));
    counters.store.isDown = true;
    counters.tryAsk(NAME, PERSIST.andThen(SAVE)::accept);

    crashHost();

    assertNoReplyUntilTheStoreReturns();
  }

  @SimulationTest(seedCount = 3)
  void holdsTheOutputsOfAMovedActorWhoseStopCallbackHasPersisted(SimulationRun run) {
    startCounter(run.buildCluster(4));
    counters.store.isDown = true;
    counters.stopScript = PERSIST;

    cluster.leave(HOST);
    counters.runSeconds(3);
    counters.stopScript = READ;

    assertThat(counters.stopCount).isOne();
    assertNoReplyUntilTheStoreReturns();
  }

  @SimulationTest(seedCount = 3)
  void needsNoStoreAfterASavedChangeOrABackgroundSave(SimulationRun run) {
    startCounter(run.buildCluster(3));
    counters.ask(NAME, PERSIST);
    counters.store.isDown = true;
    counters.ask(NAME, REPLICATE.andThen(SAVE)::accept);

    crashHost();

    assertThat(counters.ask(NAME, REPLICATE)).isEqualTo(4);
    counters.store.isDown = false;
  }

  /** The holders refuse the later state before or after the store has answered the first write. */
  @ParameterizedTest
  @ValueSource(longs = {0, 50_000, 100_000, 200_000, 400_000})
  void keepsAConfirmedPersistIfTheHoldersRefuseALaterState(long growthDelayNanos) {
    for (long seed = 1; seed <= 4; seed++) {
      assertThat(new UnsavedPersistTest().readAfterRefusedCopy(seed, growthDelayNanos))
          .as("seed=%d", seed)
          .isEqualTo(2);
    }
  }

  private long readAfterRefusedCopy(long seed, long growthDelayNanos) {
    startCounter(SimulatedCluster.builder(seed, 3).setConfig("replication.max_copy_size", "1KiB"));
    try (SimulatedCluster unused = cluster) {
      List<Outcome<Long>> outcomes = new ArrayList<>();
      int persist = counters.createMessage(PERSIST);
      int grow = counters.createMessage(UnsavedPersistTest::growAndSave);
      cluster.execute(
          HOST,
          system -> {
            system.ask(counters.kind.getRef(NAME), persist, outcomes::add);
            system.schedule(growthDelayNanos, () -> system.tell(counters.kind.getRef(NAME), grow));
          });
      int saveCount = counters.store.saveCount;
      cluster.addInvariant(
          "the store saves only the first write of the host",
          () -> {
            counters.store.isSaveFailing =
                counters.store.saveCount > saveCount && cluster.isRunning(HOST);
            return true;
          });
      cluster.runFor(Duration.ofMillis(200));
      crashHost();
      long state = counters.ask(NAME, READ);
      boolean isConfirmed = outcomes.stream().anyMatch(Outcome.Ok.class::isInstance);
      return isConfirmed ? state : Math.max(2, state);
    }
  }

  private static void growAndSave(DurableContext<Long, Integer, Long> context) {
    for (int index = 0; index < 8; index++) {
      context.setReminder(index + "r".repeat(200), context.getWallTime().plusSeconds(3_600));
    }
    SAVE.accept(context);
  }
}
