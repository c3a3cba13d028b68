package io.kinetra.testkit;

import static io.kinetra.testkit.ScriptedCluster.CREDIT;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.AsyncEffectHandler;
import io.kinetra.api.Outcome;
import io.kinetra.api.Owner;
import io.kinetra.api.Placement;
import io.kinetra.api.Refusal;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.store.CheckpointStore;
import io.kinetra.store.DurableContext;
import io.kinetra.testkit.ScriptedCluster.Script;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Writes and drains do not wait for all the messages in an actor's mailbox. */
class DurableBacklogTest {
  private static final long HANDLER_NANOS = 10_000_000;

  private final ScriptedCluster actors = new ScriptedCluster();
  private final List<Integer> handledIndexes = new ArrayList<>();

  /** Returns the host of an actor that node 0 does not run. */
  private int startActor(SimulationRun run) {
    actors.start(run.buildCluster(3));
    actors.cluster.create(1, actors.kind.getRef("a"), Placement.LOCAL);
    return actors.findHost("a");
  }

  private void sendBacklog(int messageCount) {
    Script[] messages = new Script[messageCount];
    for (int index = 0; index < messageCount; index++) {
      int messageIndex = index;
      messages[index] =
          context -> {
            actors
                .cluster
                .getProcess(actors.cluster.findNode(context.getNodeAddress()))
                .spendCpu(HANDLER_NANOS);
            handledIndexes.add(messageIndex);
            CREDIT.accept(context);
          };
    }
    actors.tell("a", messages);
  }

  @SimulationTest(seedCount = 2)
  void writesWhileItWorksOffABacklog(SimulationRun run) {
    int host = startActor(run);
    sendBacklog(2_000);
    actors.runSeconds(10);
    int persistedCount = handledIndexes.size();

    actors.cluster.runFor(Duration.ofMillis(500)).crash(host);
    actors.runSeconds(15);

    assertThat(persistedCount).isBetween(500, 1_500);
    assertThat(actors.readBalance("a")).isGreaterThanOrEqualTo(persistedCount);
  }

  @SimulationTest(seedCount = 2)
  void movesWithABacklogThatOutlastsTheDrain(SimulationRun run) {
    int host = startActor(run);
    sendBacklog(4_000);

    actors.cluster.runFor(Duration.ofMillis(500)).leave(host);
    actors.waitForExit(host);
    actors.runSeconds(40);

    assertThat(actors.drainLosses).isEmpty();
    assertThat(handledIndexes).hasSize(4_000).isSorted().doesNotHaveDuplicates();
    assertThat(actors.readBalance("a")).isEqualTo(4_000);
  }

  @SimulationTest(seedCount = 2)
  void refusesRequestsInADrainDuringAStoreOutage(SimulationRun run) {
    int host = startActor(run);
    actors.store.isDown = true;
    actors.tell("a", CREDIT);
    actors.runSeconds(2);

    actors.cluster.leave(host);
    List<Outcome<Long>> outcomes = new ArrayList<>();
    for (long message : Collections.nCopies(40, actors.createMessage(context -> {}))) {
      actors.cluster.execute(
          0, system -> system.ask(actors.kind.getRef("a"), message, outcomes::add));
      actors.cluster.runFor(Duration.ofMillis(50));
    }
    actors.runSeconds(3);
    actors.store.isDown = false;
    actors.waitForExit(host);

    assertThat(outcomes).hasSize(40).allMatch(Outcome.Refused.class::isInstance);
  }

  @SimulationTest(seedCount = 2)
  void waitsForNoRestoreOfAnActorThatHasNotStarted(SimulationRun run) {
    AsyncEffectHandler<CheckpointStore.Writer, CheckpointStore.Loaded> stalledLoad =
        writer -> new CompletableFuture<>();
    actors.overrides = builder -> builder.addEffect(CheckpointStore.LOAD, stalledLoad);
    actors.start(run.buildCluster(3)).create(1, actors.kind.getRef("a"), Placement.LOCAL);

    actors.cluster.leave(1).runFor(Duration.ofSeconds(6));

    Outcome.Ok<Owner> owner = (Outcome.Ok<Owner>) actors.cluster.lookup(0, actors.kind.getRef("a"));
    assertThat(actors.cluster.findNode(owner.value().host())).isNotEqualTo(1);
    actors.waitForExit(1);

    assertThat(actors.drainLosses).isEmpty();
  }

  @SimulationTest(seedCount = 2)
  void reportsOnlyABacklogThatAStopOfTheClusterCutsOff(SimulationRun run) {
    int messageCount = run.getSeed() % 2 == 0 ? 2_700 : 4_000;
    int host = startActor(run);
    run.allowOutage(actors.cluster);
    sendBacklog(messageCount);

    actors.cluster.runFor(Duration.ofMillis(500)).forceLeave(0, 1, 2);
    actors.cluster.runUntil(
        "the drain", Duration.ofSeconds(30), () -> !actors.cluster.isRunning(host));

    assertThat(handledIndexes.size() + actors.deadLetters.size()).isEqualTo(messageCount);
    assertThat(actors.deadLetters.isEmpty()).isEqualTo(messageCount == 2_700);
    assertThat(actors.drainLosses).hasSize(messageCount == 2_700 ? 0 : 1);
  }

  @Test
  void namesTheStoreWhileAFailingActorWaitsForIt(@TempDir Path directory) {
    startActor(new SimulationRun(1, directory, false));
    List<Outcome<Long>> outcomes = new ArrayList<>();
    try (SimulatedCluster cluster = actors.cluster) {
      actors.store.isDown = true;
      actors.tell(
          "a",
          CREDIT,
          context -> {
            throw new IllegalStateException("planted");
          });
      for (long message : Collections.nCopies(40, actors.createMessage(context -> {}))) {
        cluster.execute(0, system -> system.ask(actors.kind.getRef("a"), message, outcomes::add));
        cluster.runFor(Duration.ofMillis(50));
      }
    }

    assertThat(outcomes).extracting("reason").containsOnly(Refusal.UNAVAILABLE);
  }

  @SimulationTest(seedCount = 2)
  void movesABusyActorWhoseBacklogHasTakenMostOfTheTimeout(SimulationRun run) {
    int host = startActor(run);
    actors.ask("a", DurableContext::holdMigration);
    sendBacklog(2_000);

    actors.cluster.runFor(Duration.ofMillis(500)).forceLeave(host);
    actors.waitForExit(host);

    assertThat(actors.readBalance("a")).isEqualTo(2_000);
  }
}
