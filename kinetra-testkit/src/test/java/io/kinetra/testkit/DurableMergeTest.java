package io.kinetra.testkit;

import static io.kinetra.testkit.ScriptedCluster.CREDIT;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Outcome;
import io.kinetra.api.Placement;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.store.CheckpointStore.Writer;
import io.kinetra.testkit.ScriptedCluster.Script;
import java.time.Duration;
import java.util.List;

/** After a split under the available policy, no activation hides the other side's saves. */
class DurableMergeTest {
  private final ScriptedCluster actors = new ScriptedCluster();
  private int reminderCount;

  /**
   * Starts "a" and "b" on {@code host}, and runs {@code script} in their duplicates during a split.
   */
  private void runSplit(SimulationRun run, int host, int otherSideNode, Script script) {
    SimulatedCluster cluster =
        actors.start(
            run.buildCluster(3)
                .setConfig("ownership.policy", "available")
                .setConfig("placement.enabled", "false"));
    List<String> names = List.of("a", "b");
    for (String name : names) {
      cluster.create(host, actors.kind.getRef(name), Placement.LOCAL);
      actors.ask(name, CREDIT);
    }
    cluster.partition(new int[] {0, 1}, new int[] {2});
    actors.runSeconds(20);
    for (String name : names) {
      assertThat(cluster.ask(otherSideNode, actors.kind.getRef(name), actors.createMessage(script)))
          .isInstanceOf(Outcome.Ok.class);
    }
    cluster.heal().runUntilConverged(Duration.ofSeconds(30));
  }

  private void assertSurvivorServesTheStoredState(SimulationRun run, int host, int otherSideNode) {
    runSplit(
        run,
        host,
        otherSideNode,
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
    assertSurvivorServesTheStoredState(run, 0, 2);
  }

  @SimulationTest(seedCount = 2)
  void replacesAFencedActivationOfTheSmallerSide(SimulationRun run) {
    assertSurvivorServesTheStoredState(run, 2, 0);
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

    runSplit(run, 0, 2, context -> context.setReminder("r", context.getWallTime().plusSeconds(30)));
    actors.runSeconds(35);

    assertThat(reminderCount).isEqualTo(2);
  }
}
