package io.kinetra.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.kinetra.sim.ScenarioRunner;
import io.kinetra.sim.SimulationOptions;
import io.kinetra.verify.report.Report;
import io.kinetra.verify.scenario.ScenarioReader;
import org.junit.jupiter.api.Test;

/** Checks the workload's figures through whole runs, in which the checkers verify each reply. */
class WorkloadTest {
  private static Report run(String duration, String rest) {
    Report report =
        ScenarioRunner.run(
            ScenarioReader.readText("duration: " + duration + "\ncluster: {nodes: 4}\n" + rest),
            SimulationOptions.DEFAULT);
    assertThat(report.violations()).isEmpty();
    return report;
  }

  @Test
  void sendsTheExactRatesAndFansOut() {
    Report report =
        run(
            "2s",
            "workload: {actors: 300, rate: 500, lookup_rate: 10, fan_out: 2, zipf: 0.99, payload: 3KiB}");
    assertThat(report.requests().ok()).isBetween(3_992L, 4_000L);
    assertThat(report.requests().refused() + report.requests().unknown()).isZero();
    assertThat(report.messageCount()).isCloseTo(12_000, within(50L));
    assertThat(report.lookups().owner()).isBetween(76L, 80L);
  }

  @Test
  void replacesEveryNameOnceInEachLifetime() {
    Report report =
        run("30s", "workload: {actors: 1000, lifetime: 10s, lookup_rate: 100, local_share: 0.5}");
    Report withoutChurn = run("1s", "workload: {actors: 1000}");
    assertThat(report.actors().startedCount() - withoutChurn.actors().startedCount())
        .isCloseTo(3_000, within(5L));
    assertThat(report.lookups().notFound())
        .as("lookups of a name that is just being registered")
        .isLessThan(12);
  }

  @Test
  void skipsTheRequestsOfALongPause() {
    Report report =
        run(
            "4s",
            "workload: {actors: 100, rate: 1000}\nfaults: [{at: 1s, type: pause, nodes: [3], length: 1s}]");
    Report.Requests requests = report.requests();
    assertThat(requests.ok() + requests.refused() + requests.unknown())
        .isCloseTo(15_000, within(10L));
  }

  @Test
  void countsAShortStallAsLatency() {
    Report report =
        run(
            "2s",
            "workload: {actors: 100, rate: 1000}\nfaults: [{at: 1s, type: pause, nodes: all, length: 200ms}]");
    assertThat(report.requests().ok()).isCloseTo(8_000, within(10L));
    assertThat(report.latency().p99()).isBetween(170.0, 230.0);
  }

  @Test
  void saturatesWithoutRefusals() {
    Report report = run("100ms", "workload: {actors: 1000, rate: max}");
    assertThat(report.requests().ok())
        .as("several windows of 4 * 1,024 requests")
        .isGreaterThan(20_000);
    assertThat(report.requests().refused() + report.requests().unknown()).isZero();
  }
}
