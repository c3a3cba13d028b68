package io.kinetra.testkit;

import static io.kinetra.testkit.ScriptedCluster.CREDIT;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Codecs;
import io.kinetra.api.Effect;
import io.kinetra.api.Outcome;
import io.kinetra.api.Placement;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.store.CheckpointStore;
import io.kinetra.store.DurableContext;
import io.kinetra.store.InMemoryCheckpointStore;
import io.kinetra.testkit.ScriptedCluster.Script;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The last changes of an activation reach the store, or the drain reports their loss. */
class DurableStopTest {
  private static final Script SET_SEVEN = context -> context.setState(new long[] {7});

  private final ScriptedCluster actors = new ScriptedCluster();

  private void restartAfterExit() {
    actors.waitForExit(0, 1, 2);
    actors.cluster.restart(0, 1, 2).runUntilConverged(Duration.ofSeconds(60));
    actors.runSeconds(5);
  }

  @SimulationTest(seedCount = 2)
  void writesMoreStatesAtTheClustersStopThanTheEffectQueueHolds(SimulationRun run) {
    actors.start(run.buildCluster(3).setConfig("node.effect_queue_capacity", "8"));
    List<String> names = IntStream.range(0, 200).mapToObj(index -> "a" + index).toList();
    names.forEach(name -> actors.ask(name, SET_SEVEN));

    actors.cluster.forceLeave(0, 1, 2);
    restartAfterExit();

    assertThat(names).map(actors::readBalance).containsOnly(7L);
    assertThat(actors.drainLosses).isEmpty();
  }

  @SimulationTest(seedCount = 2)
  void keepsTheLastWriteOfACommandedDrainThroughALongOutage(SimulationRun run) {
    actors.start(run.buildCluster(1));
    actors.ask("a", SET_SEVEN);

    actors.store.isDown = true;
    actors.cluster.leave(0).runFor(Duration.ofSeconds(90));
    assertThat(actors.cluster.findDrainFailure(0)).isPresent();
    actors.store.isDown = false;
    actors.runSeconds(5);

    assertThat(actors.readBalance("a")).isEqualTo(7);
    assertThat(actors.drainLosses).isEmpty();
  }

  @SimulationTest(seedCount = 2)
  void cutsAChainThatTheStartOfADurableActorBeginsAfterAWrite(SimulationRun run) {
    actors.startScript =
        context -> {
          if (context.getSelf().getName().equals("poller")) {
            pollForEver(context);
          }
        };
    actors.start(run.buildCluster(3));
    int host = actors.findHost("poller");

    actors.cluster.leave(host);
    actors.waitForExit(host);

    assertThat(actors.drainLosses).isEmpty();
  }

  private void pollForEver(DurableContext<long[], Long, Long> context) {
    CREDIT.accept(context);
    context.lookup(context.getSelf(), outcome -> pollForEver(context));
  }

  @SimulationTest(seedCount = 2)
  void repeatsTheLastWriteDuringAnOutage(SimulationRun run) {
    actors.start(run.buildCluster(3));
    actors.ask("a", SET_SEVEN);
    actors.stopScript = CREDIT;

    actors.store.isDown = true;
    actors.cluster.forceLeave(0, 1, 2).runFor(Duration.ofSeconds(20));
    actors.store.isDown = false;
    restartAfterExit();

    assertThat(actors.readBalance("a")).isEqualTo(8);
    assertThat(actors.drainLosses).isEmpty();
  }

  @SimulationTest(seedCount = 2)
  void writesAMovedStateThatWaitsForTheStoreAtTheClustersStop(SimulationRun run) {
    actors.start(run.buildCluster(3));
    int host = actors.cluster.findNode(actors.ask("a", SET_SEVEN).host());

    actors.store.isDown = true;
    actors.cluster.forceLeave(host).runFor(Duration.ofSeconds(3));
    actors.cluster.forceLeave((host + 1) % 3, (host + 2) % 3).runFor(Duration.ofSeconds(5));
    actors.store.isDown = false;
    restartAfterExit();

    assertThat(actors.readBalance("a")).isEqualTo(7);
  }

  @SimulationTest(seedCount = 2)
  void reportsALastStateThatIsTooLarge(SimulationRun run) {
    run.allowApplicationFailures();
    actors.start(run.buildCluster(3).setConfig("actor.max_message_size", "64KiB"));
    actors.ask("a", context -> context.setState(new long[70_000]));

    actors.cluster.forceLeave(0, 1, 2);
    restartAfterExit();

    assertThat(actors.drainLosses).singleElement().asString().contains("actor.max_message_size");
  }

  @Test
  void movesAStateJustBelowTheSizeLimit() {
    actors.start(SimulatedCluster.builder(1, 3).setConfig("actor.max_message_size", "64KiB"));
    AtomicLong length = new AtomicLong(64 << 10);
    while (!(actors.tryAsk("a", context -> context.persist(new long[length.intValue()]))
        instanceof Outcome.Ok)) {
      length.decrementAndGet();
    }
    long[] state = new long[length.intValue() - 1];
    state[0] = 7;
    int host = actors.cluster.findNode(actors.ask("a", context -> context.setState(state)).host());

    actors.cluster.leave(host);
    actors.waitForExit(host);

    assertThat(actors.readBalance("a")).isEqualTo(7);
  }

  @SimulationTest(seedCount = 2)
  void keepsWhatOnStopPersistsInAMove(SimulationRun run) {
    actors.start(run.buildCluster(3));
    int host = actors.cluster.findNode(actors.ask("a", CREDIT).host());
    actors.stopScript = CREDIT;

    actors.cluster.leave(host);
    actors.waitForExit(host);

    assertThat(actors.readBalance("a")).isEqualTo(2);
  }

  /** Starts "a" on node 2, and makes its stop credit both itself and "b". */
  private void startReportingActor(SimulationRun run) {
    actors.start(run.buildCluster(3).setConfig("placement.enabled", "false"));
    actors.cluster.create(0, actors.kind.getRef("b"), Placement.LOCAL);
    actors.cluster.create(2, actors.kind.getRef("a"), Placement.LOCAL);
    actors.runSeconds(1);
    long credit = actors.createMessage(CREDIT);
    actors.stopScript =
        context -> {
          CREDIT.accept(context);
          context.tell(actors.kind.getRef("b"), credit);
        };
  }

  @SimulationTest(seedCount = 2)
  void sendsTheMessagesOfAPersistingOnStopOnceItsWriteIsDurable(SimulationRun run) {
    startReportingActor(run);

    actors.store.isDown = true;
    actors.cluster.leave(2).runFor(Duration.ofSeconds(2));
    actors.tell("a", CREDIT);
    assertThat(actors.readBalance("b")).isZero();
    actors.store.isDown = false;
    actors.waitForExit(2);

    assertThat(actors.deadLetters).isEmpty();
    assertThat(actors.drainLosses).isEmpty();
    assertThat(List.of("a", "b")).map(actors::readBalance).containsExactly(2L, 1L);
  }

  @SimulationTest(seedCount = 2)
  void movesWhatOnStopPersistsInALongOutageAndCountsItsMessages(SimulationRun run) {
    startReportingActor(run);

    actors.store.isDown = true;
    actors.cluster.leave(2);
    actors.waitForExit(2);
    actors.store.isDown = false;
    actors.runSeconds(3);

    assertThat(actors.deadLetters).hasSize(1);
    assertThat(List.of("a", "b")).map(actors::readBalance).containsExactly(1L, 0L);
  }

  @SimulationTest(seedCount = 2)
  void runsTheEffectOfAPersistingOnStopAtTheClustersStop(SimulationRun run) {
    Effect<Long, Boolean> report = new Effect<>("report", Codecs.LONG, Codecs.BOOLEAN);
    List<Long> reports = new ArrayList<>();
    actors.start(
        run.buildCluster(3).addApplication(builder -> builder.addEffect(report, reports::add)));
    actors.ask("a", SET_SEVEN);
    actors.stopScript =
        context -> {
          CREDIT.accept(context);
          context.runEffect(report, context.getState()[0], outcome -> {});
        };

    actors.cluster.forceLeave(0, 1, 2);
    restartAfterExit();

    assertThat(reports).containsExactly(8L);
    assertThat(actors.readBalance("a")).isEqualTo(8);
  }

  @SimulationTest(seedCount = 2)
  void keepsWhatOnStopPersistsWhileMessagesWaitForTheSuccessor(SimulationRun run) {
    actors.start(run.buildCluster(3));
    long credit = actors.createMessage(CREDIT);
    actors.stopScript =
        context -> {
          CREDIT.accept(context);
          context.tell(actors.kind.getRef("b"), credit);
        };

    for (int count = 0; count < 20; count++) {
      actors.tell("a", DurableContext::stop);
    }
    actors.runSeconds(3);

    assertThat(List.of("a", "b")).map(actors::readBalance).containsOnly(20L);
  }

  @SimulationTest(seedCount = 2)
  void drainsAnActorThatPersistsFasterThanTheStoreConfirms(SimulationRun run) {
    actors.start(run.buildCluster(3).setConfig("placement.enabled", "false"));
    AtomicLong tickCount = new AtomicLong();
    AtomicLong receivedCount = new AtomicLong();
    long message = actors.createMessage(context -> receivedCount.incrementAndGet());
    actors.cluster.create(0, actors.kind.getRef("b"), Placement.LOCAL);
    actors.cluster.create(2, actors.kind.getRef("a"), Placement.LOCAL);
    actors.ask(
        "a",
        context ->
            context.scheduleAtFixedRate(
                Duration.ofNanos(400_000),
                (skippedCount, latenessNanos) -> {
                  tickCount.incrementAndGet();
                  CREDIT.accept(context);
                  context.tell(actors.kind.getRef("b"), message);
                }));

    actors.cluster.leave(2).runFor(Duration.ofSeconds(2));
    actors.store.isDown = true; // The writer's retries are timers too.
    actors.runSeconds(8);
    actors.store.isDown = false;
    actors.waitForExit(2);

    assertThat(actors.drainLosses).isEmpty();
    assertThat(actors.readBalance("a")).isEqualTo(tickCount.get()).isEqualTo(receivedCount.get());
  }

  @SimulationTest(seedCount = 2)
  void keepsAMovedStateThroughTwelveMovesInOneOutage(SimulationRun run) {
    actors.start(run.buildCluster(3));
    actors.ask("a", SET_SEVEN);

    actors.store.isDown = true;
    for (int count = 0; count < 12; count++) {
      var changes = actors.cluster.getEvents().getActorChanges();
      int host = changes.get(changes.size() - 1).node();
      actors.cluster.leave(host);
      actors.waitForExit(host);
      actors.cluster.restart(host).runUntilConverged(Duration.ofSeconds(30));
    }
    actors.store.isDown = false;
    actors.runSeconds(3);

    assertThat(actors.readBalance("a")).isEqualTo(7);
  }

  @SimulationTest(seedCount = 2)
  void movesAStateWhoseClaimARestoreOfTheDatabaseTookBack(SimulationRun run) {
    actors.start(run.buildCluster(3));
    actors.readBalance("a");
    actors.store.rows = new InMemoryCheckpointStore();
    actors.store.rows.load(new CheckpointStore.Writer("scripted", "a", 1));
    int host = actors.cluster.findNode(actors.ask("a", SET_SEVEN).host());

    actors.cluster.leave(host);
    actors.waitForExit(host);

    assertThat(actors.readBalance("a")).isEqualTo(7);
  }

  @SimulationTest(seedCount = 2)
  void reportsAnEffectOfOnStopThatALongOutageDrops(SimulationRun run) {
    Effect<Long, Boolean> export = new Effect<>("export", Codecs.LONG, Codecs.BOOLEAN);
    actors.start(
        run.buildCluster(3).addApplication(builder -> builder.addEffect(export, value -> true)));
    int host = actors.cluster.findNode(actors.ask("a", CREDIT).host());
    actors.stopScript =
        context -> {
          CREDIT.accept(context);
          context.runEffect(export, 1L, outcome -> {});
        };

    actors.store.isDown = true;
    actors.cluster.leave(host).runFor(Duration.ofSeconds(7));
    actors.store.isDown = false;
    actors.waitForExit(host);
    actors.runSeconds(3);

    assertThat(actors.drainLosses).singleElement().asString().contains("effects");
    assertThat(actors.readBalance("a")).isEqualTo(2);
  }
}
