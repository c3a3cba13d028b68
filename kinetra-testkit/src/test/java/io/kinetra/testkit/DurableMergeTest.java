package io.kinetra.testkit;

import static io.kinetra.testkit.ScriptedCluster.CREDIT;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Placement;
import io.kinetra.core.event.ActorEvent;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.store.CheckpointStore.Write;
import io.kinetra.store.CheckpointStore.Writer;
import io.kinetra.testkit.ScriptedCluster.Script;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** After a split under the available policy, no activation hides the other side's saves. */
class DurableMergeTest {
  private final ScriptedCluster actors = new ScriptedCluster();
  private int reminderCount;

  /** Starts "a" and "b" on {@code host}, each with a balance of 1. */
  private SimulatedCluster startActors(SimulationRun run, int nodeCount, int host) {
    SimulatedCluster cluster =
        actors.start(
            run.buildCluster(nodeCount)
                .setConfig("ownership.policy", "available")
                .setConfig("placement.enabled", "false"));
    for (String name : List.of("a", "b")) {
      cluster.create(host, actors.kind.getRef(name), Placement.LOCAL);
      actors.ask(name, CREDIT);
    }
    return cluster;
  }

  private void runInDuplicates(int node, Script script) {
    actors.runSeconds(20);
    for (String name : List.of("a", "b")) {
      assertThat(actors.cluster.ask(node, actors.kind.getRef(name), actors.createMessage(script)))
          .isInstanceOf(Outcome.Ok.class);
    }
  }

  private void startSplit(SimulationRun run) {
    startActors(run, 3, 0).partition(new int[] {0, 1}, new int[] {2});
  }

  private void runInDuplicatesAndHeal(Script script) {
    runInDuplicates(2, script);
    actors.cluster.heal().runUntilConverged(Duration.ofSeconds(30));
  }

  private void assertSurvivorServesTheStoredState() {
    runInDuplicatesAndHeal(
        context -> {
          CREDIT.accept(context);
          context.stop();
        });

    actors.tell("b", CREDIT, CREDIT, CREDIT);
    assertThat(actors.readBalance("a")).isEqualTo(2);
    actors.runSeconds(5);

    assertThat(actors.readBalance("b")).isEqualTo(5);
  }

  @SimulationTest(seedCount = 2)
  void replacesAFencedActivationOfTheLargerSide(SimulationRun run) {
    startSplit(run);
    assertSurvivorServesTheStoredState();
  }

  @SimulationTest(seedCount = 2)
  void replacesAFencedActivationOfTheSmallerSide(SimulationRun run) {
    // Had the largest side run the names, its registry would end their activations on node 3.
    startActors(run, 4, 3).partition(new int[] {0, 1}, new int[] {2}, new int[] {3});
    assertSurvivorServesTheStoredState();
    assertThat(actors.cluster.getEvents().getActorChanges())
        .noneMatch(change -> change.event() == ActorEvent.LOST);
  }

  @SimulationTest(seedCount = 2)
  void replacesAFencedActivationIfTheOtherSideNeverReturns(SimulationRun run) {
    startSplit(run);
    runInDuplicates(2, CREDIT);

    actors.cluster.crash(2).runFor(Duration.ofSeconds(22));

    assertThat(List.of("a", "b")).map(actors::readBalance).containsOnly(2L);
  }

  @SimulationTest(seedCount = 2)
  void replacesAnActivationThatADrainedNodeFencedBeforeItsReturn(SimulationRun run) {
    SimulatedCluster cluster = startActors(run, 3, 0);
    cluster.leave(2);
    actors.waitForExit(2);
    saveAsRival("a");

    cluster.restart(2).runUntilConverged(Duration.ofSeconds(10)).runFor(Duration.ofMillis(100));

    assertThat(actors.readBalance("a")).isEqualTo(2);
  }

  @SimulationTest(seedCount = 1)
  void pacesTheChecksOfAJoinButChecksEachActorBeforeItsNextMessage(SimulationRun run) {
    SimulatedCluster cluster = startActors(run, 3, 0).crash(2).runFor(Duration.ofSeconds(5));
    List<String> names = IntStream.range(0, 3_000).mapToObj(index -> "n" + index).toList();
    names.forEach(name -> actors.tell(name, CREDIT));
    actors.runSeconds(2);
    names.forEach(this::saveAsRival);

    cluster
        .restart(2)
        .runUntil("a check", Duration.ofSeconds(5), () -> actors.store.transferCount > 0);
    cluster.runFor(Duration.ofMillis(200));

    assertThat(actors.store.transferCount).isLessThan(2_000);
    assertThat(names.subList(0, 10)).map(actors::readBalance).containsOnly(2L);
  }

  private void saveAsRival(String name) {
    long token = actors.store.rows.load(new Writer("scripted", name, 0)).fencingToken();
    byte[] state = Codecs.toBytes(Codecs.forType(long[].class), new long[] {2});
    actors.store.rows.save(new Write(new Writer("scripted", name, token + 1), 1, state));
  }

  @SimulationTest(seedCount = 1)
  void answersReadsDuringTheBackgroundChecksOfAnOutage(SimulationRun run) {
    startActors(run, 3, 0);

    actors.store.isDown = true;
    actors.runSeconds(45);

    assertThat(actors.readBalance("a")).isOne();
  }

  @SimulationTest(seedCount = 1)
  void checksAClaimWithoutWritingTheStateAndWaitsForTheStore(SimulationRun run) {
    SimulatedCluster cluster =
        actors.start(
            run.buildCluster(3)
                .setConfig("ownership.policy", "available")
                .setConfig("placement.enabled", "false"));
    cluster.create(0, actors.kind.getRef("a"), Placement.LOCAL);
    actors.runSeconds(1);
    actors.ask("a", context -> context.setState(new long[] {7}));

    actors.store.isDown = true;
    cluster.crash(2).restart(2).runUntilConverged(Duration.ofSeconds(30));
    actors.runSeconds(2);
    assertThat(actors.tryAsk("a", CREDIT).toString()).contains("UNAVAILABLE", "the store is down");
    actors.store.isDown = false;
    actors.runSeconds(3);

    assertThat(actors.readBalance("a")).isEqualTo(7);
    assertThat(actors.store.rows.load(new Writer("scripted", "a", Long.MAX_VALUE)).state())
        .isNull();
  }

  @SimulationTest(seedCount = 2)
  void firesTheOtherSidesRemindersWithoutACall(SimulationRun run) {
    actors.definition = actors.definition.withRestartAfterHostLoss();
    actors.reminderScript = context -> reminderCount++;

    startSplit(run);
    runInDuplicatesAndHeal(
        context -> context.setReminder("r", context.getWallTime().plusSeconds(30)));
    actors.runSeconds(35);

    assertThat(reminderCount).isEqualTo(2);
  }
}
