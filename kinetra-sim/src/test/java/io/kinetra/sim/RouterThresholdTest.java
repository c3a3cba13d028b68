package io.kinetra.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.scenario.ScenarioReader;
import io.kinetra.verify.report.Report;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Processes with several cores use routers only where a trunk has messages to batch. */
class RouterThresholdTest {
  private static final int FLUSH_DELAY_MILLIS = 5;

  /** Each machine sends about eight times {@code rate} messages per second. */
  @ParameterizedTest(name = "machineCount={0}, coreCount={1}, rate={2}")
  @CsvSource({"32, 4, 350, false", "32, 4, 1500, true", "6, 4, 350, true", "32, 1, 350, true"})
  void raisesTheThresholdWithTheMachinesThatShareTheTraffic(
      int machineCount, int coreCount, int rate, boolean expectsRouters) {
    String scenario =
        """
        duration: 1500ms
        cluster: {nodes: %d, machines: %d, node_cores: %d}
        config: {link.router_threshold: 2000, link.router_flush_delay: %dms}
        workload: {actors: 500, rate: %d, ramp: 1s}
        """
            .formatted(4 * machineCount, machineCount, coreCount, FLUSH_DELAY_MILLIS, rate);

    Report report =
        ScenarioRunner.run(ScenarioReader.readText(scenario), SimulationOptions.DEFAULT);

    assertThat(report.violations()).isEmpty();
    assertThat(report.requests().refused()).isZero();
    // Only a trunk holds a message for the flush delay.
    assertThat(report.latency().p99() > FLUSH_DELAY_MILLIS)
        .as("p99=%s ms shows routers", report.latency().p99())
        .isEqualTo(expectsRouters);
  }

  @Test
  void reportsNoHostAsUnavailableForAShortPauseBehindDirectLinks() {
    String scenario =
        """
        duration: 4s
        cluster: {nodes: 128, machines: 16, node_cores: 8}
        workload: {actors: 2000, rate: 200}
        faults: [{at: 1s, type: pause, nodes: {machines: [5]}, length: 900ms}]
        """;

    Report report =
        ScenarioRunner.run(ScenarioReader.readText(scenario), SimulationOptions.DEFAULT);

    assertThat(report.violations()).isEmpty();
    assertThat(report.refusals()).doesNotContainKey("unavailable");
    assertThat(report.requests().unknown()).isZero();
  }
}
