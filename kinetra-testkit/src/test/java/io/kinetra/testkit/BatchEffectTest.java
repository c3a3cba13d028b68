package io.kinetra.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Codecs;
import io.kinetra.api.Effect;
import io.kinetra.api.Outcome;
import io.kinetra.sim.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;

class BatchEffectTest {
  private static final Effect<Long, String> READ =
      new Effect<>("read", Codecs.LONG, Codecs.STRING).withMaxConcurrency(1);

  /** Makes 600 calls at once, and returns the size of the largest batch. */
  private static int findLargestBatch(SimulationRun run, int resultLength) {
    String result = "x".repeat(resultLength);
    List<Integer> batchSizes = new ArrayList<>();
    List<Boolean> successes = new ArrayList<>();
    SimulatedCluster cluster =
        run.buildCluster(1)
            .addApplication(
                builder ->
                    builder.addBatchEffect(
                        READ,
                        keys -> {
                          batchSizes.add(keys.size());
                          return Collections.nCopies(keys.size(), result);
                        }))
            .start();

    cluster
        .runFor(Duration.ofSeconds(2))
        .execute(
            0,
            system ->
                LongStream.range(0, 600)
                    .forEach(
                        key ->
                            system.runEffect(
                                READ,
                                key,
                                outcome -> successes.add(outcome instanceof Outcome.Ok))))
        .runFor(Duration.ofSeconds(1));

    assertThat(successes).hasSize(600).containsOnly(true);
    return Collections.max(batchSizes);
  }

  @SimulationTest(seedCount = 1)
  void keepsTheResultsOfABatchBelowItsByteLimit(SimulationRun run) {
    assertThat(findLargestBatch(run, 64 << 10)).isLessThanOrEqualTo(128);
  }

  @SimulationTest(seedCount = 1)
  void takesAllWaitingCallsAfterOneShortResult(SimulationRun run) {
    assertThat(findLargestBatch(run, 10)).isEqualTo(599);
  }
}
