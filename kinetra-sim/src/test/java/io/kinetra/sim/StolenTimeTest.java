package io.kinetra.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.scenario.ScenarioReader;
import io.kinetra.verify.report.Report;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A saturated machine loses over half of its time in stalls, while its actors move away. */
class StolenTimeTest {
  @Test
  void answersEachRequestOrRefusesItAsOverloaded() {
    Report report = runScenario(16, 150, 500, 900);

    assertThat(report.violations()).isEmpty();
    assertThat(report.placement().movesPerSecond()).isPositive();
    assertThat(report.refusals()).containsOnlyKeys("overloaded");
    assertThat(report.requests().unknown()).isZero();
  }

  @Test
  void reportsNoHostAsUnavailableAfterAnAbruptSlowdown() {
    assertThat(runScenario(8, 260, 450, 800).refusals()).containsOnlyKeys("overloaded");
  }

  @Test
  @ExpectedToFail(
      value = "requests are admitted for a stalling machine until its round trip exceeds 2 s",
      withExceptions = AssertionError.class)
  void endsNoRequestAsUnknownAfterAnAbruptSlowdown() {
    assertThat(runScenario(8, 260, 450, 800).requests().unknown()).isZero();
  }

  private static Report runScenario(
      int durationSeconds, int cpuFactor, int stallMillis, int periodMillis) {
    String scenario =
        """
        seed: 1
        duration: %ds
        cluster: {nodes: 16, machines: 4, node_cores: 4}
        network: {latency: 1ms, jitter: 500us}
        workload:
          actors: 9000
          rate: 400
          zipf: 0.7
          ramp: 2s
          payload: 100B
          match: {size: 8, tick_rate: 9, placement: explicit}
        faults:
          - {at: 3s, type: slow, nodes: {machines: [1]}, factor: %d}
          - {at: 3s, for: %ds, type: pause, nodes: {machines: [1]}, length: %dms, every: %dms}
        """
            .formatted(durationSeconds, cpuFactor, durationSeconds - 5, stallMillis, periodMillis);
    return ScenarioRunner.run(
        ScenarioReader.readText(scenario), SimulationOptions.DEFAULT.withThreadCount(1));
  }
}
