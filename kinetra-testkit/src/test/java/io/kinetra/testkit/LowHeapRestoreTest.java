package io.kinetra.testkit;

import static io.kinetra.testkit.ScriptedCluster.CREDIT;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Outcome;
import io.kinetra.api.Owner;
import io.kinetra.api.Placement;
import io.kinetra.api.Refusal;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Durable actors that a node has admitted, and whose restores then find its heap low. */
class LowHeapRestoreTest {
  private static final int TARGET = 0;
  private static final int SOURCE = 1;
  private static final List<String> NAMES =
      IntStream.range(0, 100).mapToObj(index -> "a" + index).toList();

  private final ScriptedCluster actors = new ScriptedCluster();
  private int startCount;
  private int reminderCount;

  private void createActorsOnSource(SimulationRun run, ScriptedCluster.Script script) {
    actors.start(run.buildCluster(2));
    for (String name : NAMES) {
      actors.cluster.create(SOURCE, actors.kind.getRef(name), Placement.LOCAL);
      actors.ask(name, script);
    }
    actors.startScript = context -> startCount++;
    actors.reminderScript = context -> reminderCount++;
  }

  private void setHeapLow(int node, boolean isLow) {
    actors.cluster.getProcess(node).getDataLoop().setHeapLow(isLow);
  }

  /** The target admits every actor during an outage, and its heap is low when the store is back. */
  private void drainBeforeHeapIsLow() {
    actors.store.isDown = true;
    startCount = 0;
    actors.cluster.leave(SOURCE);
    actors.waitForExit(SOURCE);
    setHeapLow(TARGET, true);
    actors.store.isDown = false;
  }

  @SimulationTest(seedCount = 2)
  void restoresMovedActorsOnlyOnceTheHeapHasRoom(SimulationRun run) {
    createActorsOnSource(run, CREDIT);
    drainBeforeHeapIsLow();
    actors.runSeconds(5);

    assertThat(startCount).isZero();
    assertThat(actors.tryAsk("a0", CREDIT))
        .isInstanceOfSatisfying(
            Outcome.Refused.class, refused -> assertThat(refused.detail()).contains("heap"));
    actors.tell("a1", CREDIT);
    actors.runSeconds(5);
    setHeapLow(TARGET, false);
    actors.runSeconds(3);

    assertThat(startCount).isEqualTo(NAMES.size());
    assertThat(actors.readBalance("a0")).isOne();
    assertThat(actors.readBalance("a1")).isEqualTo(2);
    assertThat(actors.drainLosses).isEmpty();
  }

  @SimulationTest(seedCount = 2)
  void keepsUnsavedStatesAndRemindersWhileTheHeapStaysLow(SimulationRun run) {
    createActorsOnSource(
        run, context -> context.setReminder("expiry", context.getWallTime().plusSeconds(30)));
    NAMES.forEach(name -> actors.ask(name, context -> context.setState(new long[] {7})));
    drainBeforeHeapIsLow();
    actors.runSeconds(60);

    assertThat(startCount).isZero();
    setHeapLow(TARGET, false);
    actors.runSeconds(10);

    assertThat(reminderCount).isEqualTo(NAMES.size());
    assertThat(NAMES).allMatch(name -> actors.readBalance(name) == 7);
    assertThat(actors.drainLosses).isEmpty();
  }

  @SimulationTest(seedCount = 2)
  void restoresNoRestartingActorAfterTheHeapHasBecomeLow(SimulationRun run) {
    actors.definition = actors.definition.withRestartAfterHostLoss();
    createActorsOnSource(run, CREDIT);
    actors.startScript =
        context -> {
          if (startCount++ == 0) {
            setHeapLow(TARGET, true);
            setHeapLow(SOURCE, true);
          }
        };
    actors.cluster.crash(SOURCE).restart(SOURCE);
    actors.runSeconds(60);

    assertThat(startCount).isBetween(1, NAMES.size() / 4);
    setHeapLow(TARGET, false);
    setHeapLow(SOURCE, false);
    actors.runSeconds(10);

    assertThat(startCount).isEqualTo(NAMES.size());
  }

  @SimulationTest(seedCount = 2)
  void drainsActorsThatWaitForHeap(SimulationRun run) {
    createActorsOnSource(run, CREDIT);
    drainBeforeHeapIsLow();
    actors.cluster.restart(SOURCE).runUntilConverged(Duration.ofSeconds(20)).leave(TARGET);
    actors.waitForExit(TARGET);
    actors.runSeconds(1);

    assertThat(startCount).isEqualTo(NAMES.size());
    assertThat(actors.drainLosses).isEmpty();
  }

  @SimulationTest(seedCount = 2)
  void restoresAnActorWhoseMoveOffALowHeapIsRejected(SimulationRun run) {
    createActorsOnSource(run, CREDIT);
    setHeapLow(TARGET, true);
    setHeapLow(SOURCE, true);
    actors.cluster.leave(SOURCE);
    actors.runSeconds(3);

    assertThat(startCount).isGreaterThanOrEqualTo(NAMES.size());
    assertThat(actors.readBalance("a0")).isOne();
  }

  @Test
  void passesAWaitingActorToAMemberWithRoom(@TempDir Path directory) {
    SimulationRun run = new SimulationRun(1, directory, false);
    actors.definition = actors.definition.withRestartAfterHostLoss();
    createActorsOnSource(run, CREDIT);
    drainBeforeHeapIsLow();

    actors.cluster.restart(SOURCE);
    actors.runSeconds(20);

    try {
      assertThat(NAMES).allMatch(name -> actors.tryAsk(name, CREDIT) instanceof Outcome.Ok);
    } finally {
      actors.cluster.close();
    }
  }

  @SimulationTest(seedCount = 2)
  void passesNewNamesToTheOnlyMemberWithRoom(SimulationRun run) {
    actors.start(run.buildCluster(5));
    IntStream.range(0, 4).forEach(node -> setHeapLow(node, true));
    actors.runSeconds(3);
    for (String name : NAMES) {
      assertThat(actors.tryAsk(name, CREDIT))
          .isInstanceOfSatisfying(
              Outcome.Ok.class, ok -> assertThat(actors.cluster.findNode(ok.host())).isEqualTo(4));
    }
    setHeapLow(4, true);
    assertThat(actors.tryAsk("late", CREDIT)).isEqualTo(new Outcome.Refused<>(Refusal.OVERLOADED));
  }

  @SimulationTest(seedCount = 2)
  void movesNothingWhileEveryHeapIsLow(SimulationRun run) {
    actors.definition = actors.definition.withRestartAfterHostLoss();
    createActorsOnSource(run, CREDIT);
    drainBeforeHeapIsLow();
    actors.cluster.restart(SOURCE);
    setHeapLow(SOURCE, true);
    actors.runSeconds(10);
    List<Outcome<Owner>> owners = lookUpOwners();
    actors.runSeconds(10);
    assertThat(lookUpOwners()).isEqualTo(owners).allMatch(Outcome.Ok.class::isInstance);
  }

  private List<Outcome<Owner>> lookUpOwners() {
    return NAMES.stream()
        .map(name -> actors.cluster.lookup(TARGET, actors.kind.getRef(name)))
        .toList();
  }
}
