package io.kinetra.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Placement;
import io.kinetra.store.DurableContext;
import java.util.List;

/** Serial actors may share state, so one's callback may use a durable actor's context. */
class SharedContextTest {
  private final ScriptedCluster actors = new ScriptedCluster();
  private DurableContext<long[], Long, Long> shared;

  /** Starts both actors on node 1. */
  private void startActors(SimulationRun run) {
    actors.start(run.buildCluster(3));
    for (String name : List.of("owner", "user")) {
      actors.cluster.create(1, actors.kind.getRef(name), Placement.LOCAL);
    }
    actors.ask("owner", context -> shared = context);
  }

  @SimulationTest(seedCount = 2)
  void writesWhatAnotherActorPersists(SimulationRun run) {
    startActors(run);

    actors.ask("user", context -> shared.persist(new long[] {7}));
    actors.runSeconds(1);
    actors.cluster.crash(1);
    actors.runSeconds(15);

    assertThat(actors.readBalance("owner")).isEqualTo(7);
  }

  @SimulationTest(seedCount = 2)
  void keepsThatWriteIfTheNextMessageThrows(SimulationRun run) {
    run.allowApplicationFailures();
    startActors(run);
    long failure =
        actors.createMessage(
            context -> {
              throw new IllegalStateException("expected by the test");
            });

    actors.cluster.execute(
        1,
        system -> {
          system.tell(actors.kind.getRef("owner"), failure);
          shared.persist(new long[] {7});
        });
    actors.runSeconds(5);

    assertThat(actors.readBalance("owner")).isEqualTo(7);
  }

  @SimulationTest(seedCount = 2)
  void sendsAMessageThatAnotherActorAdds(SimulationRun run) {
    startActors(run);
    long credit = actors.createMessage(ScriptedCluster.CREDIT);

    actors.ask("user", context -> shared.tell(actors.kind.getRef("target"), credit));
    actors.runSeconds(1);

    assertThat(actors.readBalance("target")).isEqualTo(1);
  }

  @SimulationTest(seedCount = 2)
  void losesNoMessageAfterAnotherActorStopsIt(SimulationRun run) {
    startActors(run);

    actors.ask("user", context -> shared.stop());
    actors.tell("owner", ScriptedCluster.CREDIT, ScriptedCluster.CREDIT);
    actors.runSeconds(3);

    assertThat(actors.readBalance("owner")).isEqualTo(2);
    assertThat(actors.ask("owner", context -> {}).fencingToken())
        .isGreaterThan(shared.getFencingToken());
  }
}
