package io.kinetra.testkit;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kinetra.api.Codecs;
import io.kinetra.api.Effect;
import io.kinetra.sim.SimulatedCluster;
import java.time.Duration;

class FakeEffectTest {
  private static final Effect<Long, Long> CHARGE = new Effect<>("charge", Codecs.LONG, Codecs.LONG);

  @SimulationTest(seedCount = 1)
  void failsTheRunOnAnAssertionInTheHandler(SimulationRun run) {
    FakeEffect<Long, Long> database =
        new FakeEffect<>(
            run,
            CHARGE,
            order -> {
              throw new AssertionError("order=" + order + " is charged twice");
            });
    SimulatedCluster cluster = run.buildCluster(1).addApplication(database).start();

    assertThatThrownBy(
            () ->
                cluster
                    .runFor(Duration.ofSeconds(2))
                    .execute(0, system -> system.runEffect(CHARGE, 7L, outcome -> {}))
                    .runFor(Duration.ofSeconds(1)))
        .hasMessageContaining("order=7 is charged twice");
  }
}
