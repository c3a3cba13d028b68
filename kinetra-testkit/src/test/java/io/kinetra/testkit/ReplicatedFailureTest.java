package io.kinetra.testkit;

import static io.kinetra.testkit.ReplicatedCluster.READ;
import static io.kinetra.testkit.ReplicatedCluster.REPLICATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.testkit.ReplicatedCluster.Script;
import java.time.Duration;
import java.util.List;

/** Replicated actors that throw, and whose successors start from the host's memory. */
class ReplicatedFailureTest {
  private static final Script THROW =
      context -> {
        context.replicate(-1L);
        throw new IllegalStateException("planted");
      };

  private final ReplicatedCluster counters = new ReplicatedCluster();
  private SimulatedCluster cluster;

  private List<String> failCountersWithoutStore(SimulationRun run) {
    run.allowApplicationFailures();
    cluster = counters.start(run.buildCluster(5));
    List<String> names = counters.startCounters(30);
    counters.runSeconds(1);
    counters.store.isDown = true;
    names.forEach(name -> assertThat(counters.ask(name, REPLICATE)).isEqualTo(2));
    failCounters(names);
    return names;
  }

  private void failCounters(List<String> names) {
    names.forEach(
        name -> assertThat(counters.tryAsk(name, THROW)).isInstanceOf(Outcome.Unknown.class));
  }

  private void assertStates(List<String> names, long expected) {
    names.forEach(name -> assertThat(counters.ask(name, READ)).as(name).isEqualTo(expected));
  }

  @SimulationTest(seedCount = 3)
  void keepsTheChangesOfEachSuccessorThroughTheHostsCrash(SimulationRun run) {
    List<String> names = failCountersWithoutStore(run);
    names.forEach(name -> assertThat(counters.ask(name, REPLICATE)).isEqualTo(3));
    failCounters(names);
    names.forEach(name -> assertThat(counters.ask(name, REPLICATE)).isEqualTo(4));
    assertThat(counters.listHostedNames(4)).isNotEmpty();

    cluster.crash(4);
    counters.runSeconds(8);

    assertStates(names, 4);
  }

  @SimulationTest(seedCount = 3)
  void completesTheRowsOnceTheStoreReturns(SimulationRun run) {
    List<String> names = failCountersWithoutStore(run);
    counters.hostsByName.clear();

    counters.store.isDown = false;
    counters.runSeconds(5);
    assertThat(counters.hostsByName).as("starts without a message").isEmpty();
    cluster.crash(3, 4);
    counters.runSeconds(15);

    assertStates(names, 2);
  }

  @SimulationTest(seedCount = 3)
  void losesNoStateIfTheHostCrashesBeforeASuccessor(SimulationRun run) {
    List<String> names = failCountersWithoutStore(run);
    assertThat(counters.listHostedNames(4)).isNotEmpty();

    cluster.crash(4);
    counters.runSeconds(8);
    counters.store.isDown = false;
    counters.runSeconds(5);

    assertStates(names, 2);
  }

  @SimulationTest(seedCount = 3)
  void keepsTheStateWhileEachStartThrows(SimulationRun run) {
    List<String> names = failCountersWithoutStore(run);
    counters.startScript = THROW;
    for (String name : names) {
      assertThat(counters.tryAsk(name, READ))
          .isInstanceOfSatisfying(
              Outcome.Refused.class,
              refused -> assertThat(refused.reason()).isEqualTo(Refusal.START_FAILED));
    }

    counters.startScript = READ;

    assertStates(names, 2);
  }

  @SimulationTest(seedCount = 3)
  void movesAFailedActorOffADrainingNode(SimulationRun run) {
    List<String> names = failCountersWithoutStore(run);
    assertThat(counters.listHostedNames(4)).isNotEmpty();

    cluster.leave(4);
    counters.runSeconds(1);
    names.forEach(name -> assertThat(counters.ask(name, REPLICATE)).isEqualTo(3));
    counters.store.isDown = false;
    cluster.runUntil("the drain", Duration.ofSeconds(20), () -> !cluster.isRunning(4));

    assertStates(names, 3);
  }
}
