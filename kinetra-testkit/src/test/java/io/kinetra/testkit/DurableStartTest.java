package io.kinetra.testkit;

import static io.kinetra.testkit.ScriptedCluster.CREDIT;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorKind;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Placement;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.store.CheckpointStore;
import io.kinetra.store.Checkpoints;
import io.kinetra.store.DurableContext;
import io.kinetra.testkit.ScriptedCluster.Script;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The reminders and watches of a durable actor that is starting. */
class DurableStartTest {
  private final ScriptedCluster actors = new ScriptedCluster();
  private final List<Long> attemptMillis = new ArrayList<>();
  private long dueMillis;
  private int startCount;

  private void assertReminderFiresDespite(SimulationRun run, Script stop) {
    actors.start(run.buildCluster(3));
    actors.reminderScript =
        context -> {
          attemptMillis.add(context.getWallTime().toEpochMilli());
          CREDIT.accept(context);
        };
    actors.ask(
        "a",
        context -> {
          dueMillis = context.getWallTime().toEpochMilli() + 8_000;
          context.setReminder("expiry", context.getWallTime().plusSeconds(8));
          context.stop();
        });
    actors.startScript =
        context -> {
          startCount++;
          stop.accept(context);
        };

    actors.runSeconds(30);

    assertThat(attemptMillis).hasSize(1);
    assertThat(attemptMillis.get(0)).isBetween(dueMillis, dueMillis + 1_100);
    assertThat(startCount).isEqualTo(2);
    actors.startScript = context -> {};
    assertThat(actors.readBalance("a")).isOne();
  }

  @SimulationTest(seedCount = 2)
  void firesAReminderAlthoughOnStartStops(SimulationRun run) {
    actors.definition = actors.definition.withRestartAfterHostLoss();
    assertReminderFiresDespite(run, DurableContext::stop);
  }

  @SimulationTest(seedCount = 2)
  void firesAReminderAlthoughTheFirstTimerStops(SimulationRun run) {
    assertReminderFiresDespite(run, context -> context.schedule(0, context::stop));
  }

  @SimulationTest(seedCount = 2)
  void repeatsAnOverdueReminderAfterHalfASecondAndThenDoubles(SimulationRun run) {
    run.allowApplicationFailures();
    actors.start(run.buildCluster(3));
    actors.reminderScript =
        context -> {
          attemptMillis.add(context.getWallTime().toEpochMilli());
          throw new IllegalStateException("planted");
        };

    actors.ask("a", context -> context.setReminder("late", context.getWallTime().minusSeconds(20)));
    for (int count = 0; count < 100; count++) {
      actors.tell("a", context -> {});
      actors.cluster.runFor(Duration.ofMillis(50));
    }

    assertThat(attemptMillis)
        .map(millis -> Math.round((millis - attemptMillis.get(0)) / 500.0))
        .containsExactly(0L, 1L, 3L, 7L);
  }

  @Test
  void confirmsACreationOnlyOnceTheActorWouldRestart() {
    actors.definition = actors.definition.withRestartAfterHostLoss();
    actors.start(SimulatedCluster.builder(1, 3));
    actors.startScript = context -> startCount++;
    assertThat(actors.cluster.create(0, actors.kind.getRef("a"), Placement.PRIMARY))
        .isInstanceOf(Outcome.Ok.class);

    actors.store.isDown = true;
    assertThat(actors.cluster.create(0, actors.kind.getRef("b"), Placement.PRIMARY))
        .isInstanceOf(Outcome.Unknown.class);
    assertThat(actors.cluster.create(0, actors.kind.getRef("c"), Placement.LOCAL))
        .isInstanceOf(Outcome.Unknown.class);
    actors.runSeconds(34);
    actors.store.isDown = false;
    actors.runSeconds(3);

    assertThat(startCount).isEqualTo(3);
  }

  @Test
  void confirmsNoCreationThatAStopOfTheClusterInterrupts() {
    actors.definition = actors.definition.withRestartAfterHostLoss();
    actors.start(SimulatedCluster.builder(1, 1));
    List<Outcome<?>> outcomes = new ArrayList<>();

    actors.store.isDown = true;
    actors.cluster.execute(
        0, system -> system.create(actors.kind.getRef("a"), Placement.PRIMARY, outcomes::add));
    actors.cluster.runFor(Duration.ofMillis(10)).leave(0);
    actors.waitForExit(0);

    assertThat(outcomes).singleElement().isInstanceOf(Outcome.Unknown.class);
  }

  @Test
  void restoresLargeStatesInSmallBatches() {
    List<Integer> batchSizes = new ArrayList<>();
    byte[] state = Codecs.toBytes(Codecs.BYTES, new byte[1 << 20]);
    ActorKind<Long, Long> kind =
        ActorKind.<Long, Long>of(
                "large",
                Codecs.LONG,
                Codecs.LONG,
                () ->
                    (context, message, reply) ->
                        new Checkpoints<>(context, Codecs.BYTES).restore(stored -> startCount++))
            .withActivationOnDemand();
    SimulatedCluster cluster =
        SimulatedCluster.builder(1, 1)
            .addApplication(
                builder ->
                    builder
                        .addKind(kind)
                        .addBatchEffect(
                            CheckpointStore.LOAD,
                            writers -> {
                              batchSizes.add(writers.size());
                              return Collections.nCopies(
                                  writers.size(), new CheckpointStore.Loaded(true, state));
                            }))
            .start()
            .runFor(Duration.ofSeconds(2));

    cluster.execute(
        0,
        system ->
            IntStream.range(0, 60).forEach(index -> system.tell(kind.getRef("a" + index), 0L)));
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(startCount).isEqualTo(60);
    assertThat(batchSizes).allMatch(size -> size <= 8);
  }

  @SimulationTest(seedCount = 2)
  void placesAnActorWhoseWatchWaitsForTheWriteOfItsStart(SimulationRun run) {
    actors.start(run.buildCluster(3)).create(2, actors.kind.getRef("match"), Placement.LOCAL);
    actors.runSeconds(1);
    actors.startScript =
        context -> {
          CREDIT.accept(context);
          context.placeNear(actors.kind.getRef("match"));
          context.watch(actors.kind.getRef("match"), () -> {});
        };

    actors.cluster.create(1, actors.kind.getRef("session"), Placement.LOCAL);
    actors.runSeconds(10);

    assertThat(actors.findHost("session")).isEqualTo(2);
  }
}
