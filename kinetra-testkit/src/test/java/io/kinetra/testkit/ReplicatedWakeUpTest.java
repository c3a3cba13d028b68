package io.kinetra.testkit;

import static io.kinetra.testkit.ReplicatedCluster.PERSIST;
import static io.kinetra.testkit.ReplicatedCluster.READ;
import static io.kinetra.testkit.ReplicatedCluster.REPLICATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Placement;
import io.kinetra.core.actor.ReplicaEffects.DecisionResult;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.store.CheckpointStore.Poll;
import io.kinetra.testkit.ReplicatedCluster.Script;
import java.time.Duration;
import java.util.List;

/** Every row of a replicated actor has the wake-up of its restart and its reminders. */
class ReplicatedWakeUpTest {
  private static final int HOST = 2;
  private static final List<String> NAMES = List.of("a", "b", "c", "d");
  private static final Script STOP = context -> context.stop();
  private static final Script THROW =
      context -> {
        throw new IllegalStateException("planted");
      };

  private final ReplicatedCluster counters = new ReplicatedCluster();
  private SimulatedCluster cluster;

  private void startCounters(SimulationRun run) {
    run.allowApplicationFailures();
    cluster = counters.start(run.buildCluster(3));
    for (String name : NAMES) {
      cluster.create(HOST, counters.kind.getRef(name), Placement.LOCAL);
      counters.ask(name, PERSIST);
    }
    counters.runSeconds(1);
  }

  private void startRestartedCounters(SimulationRun run) {
    counters.definition = counters.definition.withRestartAfterHostLoss();
    startCounters(run);
  }

  private void crashAllNodes() {
    cluster.crash(0, 1, 2).restart(0, 1, 2);
    counters.runSeconds(20);
  }

  /** Forgets the earlier starts, and lets the store answer and each start succeed. */
  private void assertRestartedNames(String... expected) {
    counters.hostsByName.clear();
    counters.startScript = READ;
    counters.store.isDown = false;
    counters.runSeconds(20);
    assertThat(counters.hostsByName).containsOnlyKeys(expected);
  }

  private static Script createReminderScript(int delaySeconds) {
    return context -> {
      context.setReminder(
          context.getSelf().getName(), context.getWallTime().plusSeconds(delaySeconds));
      PERSIST.accept(context);
    };
  }

  @SimulationTest(seedCount = 3)
  void restartsAnActorWhoseStartFailsOnItsHeir(SimulationRun run) {
    startRestartedCounters(run);
    counters.startScript = THROW;

    cluster.crash(HOST);
    counters.runSeconds(10);

    assertRestartedNames("a", "b", "c", "d");
  }

  @SimulationTest(seedCount = 3)
  void restartsAnActorWhoseStartFailsAfterAMove(SimulationRun run) {
    startRestartedCounters(run);
    counters.startScript = THROW;

    cluster.forceLeave(HOST);
    counters.runSeconds(10);

    assertRestartedNames("a", "b", "c", "d");
  }

  @SimulationTest(seedCount = 3)
  void restartsAFailedActorButNoStoppedOneAfterTheirHostsCrash(SimulationRun run) {
    startRestartedCounters(run);
    counters.store.isDown = true;
    counters.tryAsk("a", THROW);
    counters.ask("b", STOP);
    counters.ask("c", STOP);
    counters.tryAsk("d", THROW);
    counters.runSeconds(1);
    counters.startScript = THROW;

    cluster.crash(HOST);
    counters.runSeconds(10);

    assertRestartedNames("a", "d");
  }

  @SimulationTest(seedCount = 3)
  void restartsTheActorsOfFinalStatesThatHadNotStopped(SimulationRun run) {
    startRestartedCounters(run);
    counters.store.isDown = true;
    NAMES.forEach(name -> counters.ask(name, REPLICATE));
    counters.ask("d", STOP);
    cluster.forceLeave(0, 1, 2);
    counters.runSeconds(30);
    var statesByNode =
        cluster.getProcesses().stream()
            .map(process -> process.getDataLoop().listFinalStates())
            .toList();

    cluster.crash(0, 1, 2);
    for (int node = 0; node < statesByNode.size(); node++) {
      cluster.restart(node).getProcess(node).getDataLoop().addFinalStates(statesByNode.get(node));
    }

    assertRestartedNames("a", "b", "c");
    NAMES.forEach(name -> assertThat(counters.ask(name, READ)).isEqualTo(2));
  }

  @SimulationTest(seedCount = 3)
  void restartsTheActorsThatAnOperatorAcceptsButNotThoseEnded(SimulationRun run) {
    startRestartedCounters(run);
    crashAllNodes();
    counters.hostsByName.clear();

    for (String name : NAMES) {
      assertThat(counters.decideLoss(name, name.compareTo("c") < 0))
          .isEqualTo(DecisionResult.APPLIED);
    }
    counters.runSeconds(10);

    assertThat(counters.hostsByName).containsOnlyKeys("a", "b");
  }

  @SimulationTest(seedCount = 3)
  void firesASavedReminderOnTimeAfterAllNodesHaveCrashed(SimulationRun run) {
    counters.acceptsLoss = true;
    startCounters(run);
    NAMES.forEach(name -> counters.ask(name, createReminderScript(40)));

    crashAllNodes();
    counters.runSeconds(19);
    assertThat(counters.firedReminders).isEmpty();
    counters.runSeconds(2);

    assertThat(counters.firedReminders).containsExactlyInAnyOrderElementsOf(NAMES);
  }

  @SimulationTest(seedCount = 3)
  void keepsTheWakeUpOfAnEarlierReminderWhenARowIsOpened(SimulationRun run) {
    counters.acceptsLoss = true;
    startCounters(run);
    counters.ask("a", createReminderScript(40).andThen(STOP)::accept);
    counters.runSeconds(1);
    counters.ask("a", READ);
    counters.runSeconds(1);

    crashAllNodes();
    counters.runSeconds(20);

    assertThat(counters.firedReminders).containsExactly("a");
  }

  @SimulationTest(seedCount = 3)
  void firesTheReminderOfARefusedNameOnceItsLossIsAccepted(SimulationRun run) {
    startCounters(run);
    counters.ask("a", createReminderScript(5));
    crashAllNodes();
    assertThat(counters.firedReminders).isEmpty();

    assertThat(counters.decideLoss("a", true)).isEqualTo(DecisionResult.APPLIED);
    counters.runSeconds(5);

    assertThat(counters.firedReminders).containsExactly("a");
  }

  @SimulationTest(seedCount = 3)
  void removesTheWakeUpOfAnOpenRowAfterItsReminderHasFiredOrIsCancelled(SimulationRun run) {
    startCounters(run);
    NAMES.forEach(name -> counters.ask(name, createReminderScript(name.equals("a") ? 1 : 20)));
    counters.ask("b", context -> context.cancelReminder("b"));
    int saveCount = counters.store.saveCount;

    cluster.runFor(Duration.ofSeconds(40));

    assertThat(counters.firedReminders).containsExactly("a", "c", "d");
    assertThat(counters.store.saveCount - saveCount).isEqualTo(NAMES.size());
    Poll lastPoll = new Poll("counter", Long.MAX_VALUE / 2, "", false, List.of());
    assertThat(counters.store.rows.takeWakeUps(lastPoll)).isEmpty();
  }
}
