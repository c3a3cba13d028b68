package io.kinetra.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.kinetra.scenario.ScenarioReader;
import io.kinetra.sim.ScenarioRunner;
import io.kinetra.sim.SimulationOptions;
import io.kinetra.verify.report.Report;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
    assertThat(requests.skipped()).isCloseTo(1_000, within(10L));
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
  void reportsTheSameFiguresFromASampleOfNames() {
    String load =
        "workload: {actors: 2000, rate: 1000, fan_out: 1, traced_share: %s}\nfaults: [{at: 1210ms, type: crash, nodes: [3]}]";
    Report complete = run("4s", load.formatted("1"));
    Report sampled = run("4s", load.formatted("0.05"));
    assertThat(complete.requests().refused() + complete.requests().unknown()).isGreaterThan(1_000);
    // The crashed process loses what it has counted since its sample at 1.2 s.
    assertThat(sampled.requests().ok()).isCloseTo(complete.requests().ok(), within(30L));
    assertThat(sampled.requests().unknown()).isCloseTo(complete.requests().unknown(), within(100L));
    assertThat(sampled.latency().p50()).isCloseTo(complete.latency().p50(), within(0.05));
    assertThat(sampled.coverage().tracedShare()).isEqualTo(0.05);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1", "0.1"})
  void leavesTheRampOutOfTheFigures(String tracedShare) {
    Report report =
        run(
            "6s",
            "workload: {actors: 100, rate: 500, ramp: 4s, traced_share: " + tracedShare + "}");
    Report held = run("2s", "workload: {actors: 100, rate: 500}");
    assertThat(report.durationSeconds()).isEqualTo(2);
    assertThat(report.requests().ok()).isCloseTo(4_000, within(4L));
    assertThat(report.messageCount()).isCloseTo(4_000, within(20L));
    assertThat(report.cpuSeconds()).isCloseTo(held.cpuSeconds(), withinPercentage(20));
    assertThat(report.repliesPerCpuSecond())
        .isEqualTo(Math.round(report.requests().ok() / report.cpuSeconds()));
  }

  @Test
  void restoresAndMovesState() {
    Report report =
        run(
            "30s",
            """
            workload: {actors: 100, rate: 50, durable_share: 0.5}
            faults:
              - {at: 2s, type: leave, nodes: [0]}
              - {at: 16s, type: crash, nodes: [1]}
            """);
    assertThat(report.coverage().moveCount()).isGreaterThan(10);
    assertThat(report.coverage().restoreCount()).isGreaterThan(10);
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
