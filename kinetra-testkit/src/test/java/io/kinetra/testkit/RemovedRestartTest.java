package io.kinetra.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.sim.SimulatedCluster;
import io.kinetra.store.DurableKind;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A deploy removes {@code withRestartAfterHostLoss()}, and is then rolled back. */
class RemovedRestartTest {
  private final ScriptedCluster actors = new ScriptedCluster();
  private int startCount;

  private void deploy(DurableKind<long[], Long, Long> release) {
    actors.kind = release.toKind();
    for (int node = 0; node < 3; node++) {
      actors.cluster.leave(node);
      actors.waitForExit(node);
      actors.cluster.restart(node).runFor(Duration.ofSeconds(3));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void startsNoActorThatHasStoppedMeanwhile(boolean deletesState) {
    DurableKind<long[], Long, Long> plain = actors.definition;
    actors.definition = plain.withRestartAfterHostLoss();
    actors.startScript = context -> startCount++;
    try (SimulatedCluster cluster = actors.start(SimulatedCluster.builder(1, 3))) {
      actors.ask("a", ScriptedCluster.CREDIT);
      deploy(plain);
      if (deletesState) {
        actors.ask("a", context -> context.deleteState());
      }
      actors.ask("a", context -> context.stop());
      startCount = 0;

      deploy(actors.definition);
      cluster.runFor(Duration.ofMinutes(6));

      assertThat(startCount).isZero();
    }
  }
}
