package io.kinetra.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.scenario.ScenarioReader;
import io.kinetra.verify.report.Report;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Sparse traffic above a machine's bandwidth is refused early, and the rest is answered. */
class NetworkOverloadTest {
  @ParameterizedTest(name = "bandwidth={0}, routerThreshold={1}")
  @CsvSource({"40Mbit, 1000000000", "22Mbit, 15000"})
  void overloadEndsInRefusalsInsteadOfTimeouts(String bandwidth, int routerThreshold) {
    Report report =
        ScenarioRunner.run(
            ScenarioReader.readText(
                """
                duration: 6s
                cluster: {nodes: 60, machines: 2}
                network: {bandwidth: %s, queue: 2MiB}
                config: {link.router_threshold: %d}
                workload: {actors: 3000, rate: 1500, zipf: 0.3, payload: 100B}
                """
                    .formatted(bandwidth, routerThreshold)),
            SimulationOptions.DEFAULT);

    assertThat(report.violations()).isEmpty();
    assertThat(report.requests().refused()).isPositive();
    assertThat(report.requests().unknown()).isZero();
    assertThat(report.requests().ok()).isGreaterThan(report.requests().refused());
  }

  @Test
  void refusesNothingWhenAllPathsBecomeLonger() {
    Report report =
        ScenarioRunner.run(
            ScenarioReader.readText(
                """
                duration: 20s
                cluster: {nodes: 4, machines: 4}
                network: {latency: 25ms}
                workload: {actors: 400, rate: 200}
                faults: [{at: 10s, type: delay, latency: 55ms}]
                """),
            SimulationOptions.DEFAULT);

    assertThat(report.requests().refused()).isZero();
  }
}
