package io.kinetra.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Outcome;
import io.kinetra.scenario.NetworkSpec;
import io.kinetra.sim.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** A target sends each state that it receives to two holders, so its link is the bottleneck. */
class LargeReplicaDrainTest {
  private static final int SOURCE = 1;
  private static final int TARGET = 2;
  private static final int NAME_COUNT = 240;
  private static final int STATE_LONG_COUNT = 30_000;

  private final ScriptedCluster actors = new ScriptedCluster();
  private final List<Outcome<Long>> stayingOutcomes = new ArrayList<>();
  private final List<Outcome<Long>> movingOutcomes = new ArrayList<>();

  @Test
  void endsNoRequestAsUnknown() {
    actors.definition = actors.definition.withReplication().withoutIdleTimeout();
    long increment =
        actors.createMessage(
            context -> {
              context.getState()[0]++;
              context.replicate(context.getState());
            });
    NetworkSpec network =
        new NetworkSpec(2_000_000, 200_000, 0, 100_000_000, 4 << 20, 1_500, 0, List.of());
    try (SimulatedCluster cluster =
        actors.start(
            SimulatedCluster.builder(1, 3)
                .setNetwork(network)
                .setConfig("placement.enabled", "false"))) {
      actors.runSeconds(3);
      actors.createOn(TARGET, "staying");
      Random random = new Random(1);
      for (int index = 0; index < NAME_COUNT; index++) {
        actors.createOn(SOURCE, "moving" + index);
        actors.ask(
            "moving" + index,
            context -> context.replicate(random.longs(STATE_LONG_COUNT).toArray()));
      }
      actors.runSeconds(5);

      cluster.leave(SOURCE);
      for (int step = 0; step < 1_000; step++) {
        String movingName = "moving" + step * 7 % NAME_COUNT;
        cluster.execute(
            0,
            system -> {
              system.ask(actors.kind.getRef("staying"), increment, stayingOutcomes::add);
              system.ask(actors.kind.getRef(movingName), increment, movingOutcomes::add);
            });
        cluster.runFor(Duration.ofMillis(20));
      }
      actors.runSeconds(3);

      assertThat(stayingOutcomes)
          .hasSize(1_000)
          .doesNotHaveAnyElementsOfTypes(Outcome.Unknown.class);
      assertThat(movingOutcomes)
          .hasSize(1_000)
          .doesNotHaveAnyElementsOfTypes(Outcome.Unknown.class);
      assertThat(stayingOutcomes).filteredOn(Outcome.Ok.class::isInstance).hasSizeGreaterThan(900);
      actors.waitForExit(SOURCE);
      assertThat(actors.drainLosses).isEmpty();
    }
  }
}
