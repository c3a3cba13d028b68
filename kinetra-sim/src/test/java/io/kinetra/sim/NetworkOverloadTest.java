package io.kinetra.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.verify.report.Report;
import io.kinetra.verify.scenario.ScenarioReader;
import org.junit.jupiter.api.Test;

/** Sparse traffic above a machine's bandwidth is refused early, and the rest is answered. */
class NetworkOverloadTest {
  @Test
  void overloadEndsInRefusalsInsteadOfTimeouts() {
    Report report =
        ScenarioRunner.run(
            ScenarioReader.readText(
                """
                duration: 6s
                cluster: {nodes: 60, machines: 2}
                network: {bandwidth: 40Mbit, queue: 2MiB}
                workload: {actors: 3000, rate: 1500, zipf: 0.3, payload: 100B}
                """),
            SimulationOptions.DEFAULT);

    assertThat(report.violations()).isEmpty();
    assertThat(report.requests().refused()).isPositive();
    assertThat(report.requests().unknown()).isZero();
    assertThat(report.requests().ok()).isGreaterThan(report.requests().refused());
  }
}
