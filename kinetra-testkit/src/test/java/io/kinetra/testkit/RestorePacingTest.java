package io.kinetra.testkit;

import static io.kinetra.testkit.ScriptedCluster.CREDIT;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.AsyncEffectHandler;
import io.kinetra.api.Outcome;
import io.kinetra.api.Placement;
import io.kinetra.api.StopReason;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.store.CheckpointStore;
import io.kinetra.store.DurableContext;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts are as fast as the store and the heap allow, and a read leaves nothing in the store. */
class RestorePacingTest {
  private final ScriptedCluster actors = new ScriptedCluster();
  private int startCount;
  private int createdCount;
  private boolean areSavesHanging;

  private void restartNodeUntilFirstStart() {
    actors.startScript = context -> startCount++;
    actors.cluster.crash(0).restart(0);
    actors.cluster.runUntil("the first start", Duration.ofSeconds(30), () -> startCount > 0);
  }

  @Test
  void restartsTenThousandActorsWithinASecond(@TempDir Path directory) {
    actors.definition = actors.definition.withRestartAfterHostLoss();
    try (SimulatedCluster cluster =
        actors.start(new SimulationRun(1, directory, false).buildCluster(1))) {
      cluster.execute(
          0,
          system -> {
            for (int index = 0; index < 10_000; index++) {
              system.create(
                  actors.kind.getRef("a" + index),
                  Placement.LOCAL,
                  outcome -> createdCount += outcome instanceof Outcome.Ok ? 1 : 0);
            }
          });
      cluster.runUntil("the creations", Duration.ofSeconds(5), () -> createdCount == 10_000);

      restartNodeUntilFirstStart();
      actors.runSeconds(1);

      assertThat(startCount).isEqualTo(10_000);
    }
  }

  /** A simulated node has a heap of 4 GiB, so copies of states may take 32 MiB. */
  @Test
  void restoresFewLargeStatesWhileTheWritesOfEarlierOnesWait(@TempDir Path directory) {
    actors.definition = actors.definition.withRestartAfterHostLoss();
    AsyncEffectHandler<CheckpointStore.Write, Boolean> saver =
        write ->
            areSavesHanging
                ? new CompletableFuture<>()
                : CompletableFuture.completedFuture(actors.store.rows.save(write));
    actors.overrides = builder -> builder.addEffect(CheckpointStore.SAVE, saver);
    long[] state = new Random(1).longs(80_000).toArray();
    try (SimulatedCluster cluster =
        actors.start(new SimulationRun(1, directory, false).buildCluster(1))) {
      for (int index = 0; index < 120; index++) {
        actors.ask("a" + index, context -> context.persist(state));
      }
      areSavesHanging = true;

      restartNodeUntilFirstStart();
      cluster.runFor(Duration.ofMillis(400));

      assertThat(startCount).isBetween(30, 80);
      cluster.runUntil("all starts", Duration.ofSeconds(10), () -> startCount == 120);
    }
  }

  @SimulationTest(seedCount = 2)
  void leavesNoRowOfANameThatWasOnlyRead(SimulationRun run) {
    assertOnlyWrittenNamesKeepRows(run);
  }

  @SimulationTest(seedCount = 2)
  void leavesNoRowOfAReplicatedNameThatWasOnlyRead(SimulationRun run) {
    actors.definition = actors.definition.withReplication();
    assertOnlyWrittenNamesKeepRows(run);
  }

  private void assertOnlyWrittenNamesKeepRows(SimulationRun run) {
    actors.definition = actors.definition.withIdleTimeout(Duration.ofSeconds(1));
    actors.start(run.buildCluster(2));
    actors.readBalance("read");
    actors.ask("saved", CREDIT);
    actors.ask("set", context -> context.setState(new long[] {7}));

    actors.runSeconds(3);

    assertThat(hasRow("read")).isFalse();
    assertThat(actors.readBalance("saved")).isOne();
    assertThat(actors.readBalance("set")).isEqualTo(7);
  }

  @ParameterizedTest(name = "isReplicated={0}")
  @ValueSource(booleans = {false, true})
  void leavesNoRowOfANameThatWasOnlyReadAndHasMoved(boolean isReplicated) {
    actors.definition = isReplicated ? actors.definition.withReplication() : actors.definition;
    actors.definition = actors.definition.withIdleTimeout(Duration.ofSeconds(10));
    SimulatedCluster cluster = actors.start(SimulatedCluster.builder(1, 4));
    actors.runSeconds(3);
    List<String> names =
        IntStream.range(0, 40)
            .mapToObj(index -> "a" + index)
            .filter(name -> actors.readBalance(name) == 0 && actors.findHost(name) == 3)
            .toList();
    actors.ask(names.get(1), DurableContext::deleteState);
    actors.ask(names.get(2), context -> context.setState(new long[] {7}));

    cluster.leave(3);
    actors.waitForExit(3);
    actors.runSeconds(25);

    assertThat(actors.stopReasons).containsSubsequence(StopReason.MIGRATED, StopReason.FINISHED);
    assertThat(hasRow(names.get(0))).as("the row of the name that was read").isFalse();
    assertThat(hasRow(names.get(1))).as("the row of the deleted state").isTrue();
    assertThat(actors.readBalance(names.get(2))).isEqualTo(7);
  }

  private boolean hasRow(String name) {
    return !actors.store.rows.load(new CheckpointStore.Writer("scripted", name, 1)).isOwner();
  }
}
