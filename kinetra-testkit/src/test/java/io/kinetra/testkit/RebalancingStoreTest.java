package io.kinetra.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Outcome;
import io.kinetra.sim.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Each move of a replicated actor writes its row, and a return moves more than the store takes. */
class RebalancingStoreTest {
  private static final int ACTOR_COUNT = 9_000;
  private static final int ROWS_PER_SECOND = 400;

  private final ScriptedCluster actors = new ScriptedCluster();
  private final List<Outcome<Long>> failures = new ArrayList<>();
  private int nextIndex;
  private int startCount;

  @AfterEach
  void closeCluster() {
    actors.cluster.close();
  }

  @Test
  void startsNewActorsInTimeWhileReturnedHostsTakeTheirLoad() {
    actors.definition = actors.definition.withReplication().withoutIdleTimeout();
    actors.start(SimulatedCluster.builder(1, 9).setStoreRowRate(ROWS_PER_SECOND));
    actors.cluster.leave(6, 7, 8);
    actors.runSeconds(5);
    long message = actors.createMessage(context -> context.replicate(new long[] {1}));
    while (nextIndex < ACTOR_COUNT) {
      askNewActors(message, 15);
    }
    actors.runSeconds(5);
    assertThat(failures).isEmpty();
    actors.startScript = context -> startCount++;

    actors.cluster.restart(6, 7, 8);
    for (int round = 0; round < 600; round++) {
      askNewActors(message, 2);
    }

    assertThat(startCount - (nextIndex - ACTOR_COUNT))
        .as("the moves")
        .isGreaterThan(ACTOR_COUNT / 4);
    assertThat(failures).isEmpty();
  }

  private void askNewActors(long message, int count) {
    actors.cluster.execute(
        0,
        system -> {
          for (int index = 0; index < count; index++) {
            system.ask(actors.kind.getRef("a" + nextIndex++), message, this::recordFailure);
          }
        });
    actors.cluster.runFor(Duration.ofMillis(100));
  }

  private void recordFailure(Outcome<Long> outcome) {
    if (!(outcome instanceof Outcome.Ok)) {
      failures.add(outcome);
    }
  }
}
