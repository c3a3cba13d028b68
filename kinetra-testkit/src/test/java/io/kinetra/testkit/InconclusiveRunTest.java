package io.kinetra.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.sim.SimulatedCluster;
import io.kinetra.verify.report.Report;
import io.kinetra.verify.report.Verdict;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InconclusiveRunTest {
  @Test
  void doesNotPassWithAnInconclusiveReport(@TempDir Path outputDirectory) {
    SimulationRun run = new SimulationRun(1, outputDirectory, false);
    SimulatedCluster cluster = run.startCluster(3);
    run.runWithFaults(cluster, Duration.ofSeconds(60), "- {at: 0s, type: loss, rate: 1}");
    Report report = cluster.finish();
    if (report.verdict() != Verdict.INCONCLUSIVE) {
      // An AssertionError would count as the expected failure.
      throw new IllegalStateException("the report must be inconclusive: " + report.toText());
    }

    assertThat(run.finish(true)).as("problem for %s", report.inconclusiveReasons()).isNotNull();
  }
}
