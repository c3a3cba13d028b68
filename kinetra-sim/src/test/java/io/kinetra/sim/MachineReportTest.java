package io.kinetra.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kinetra.config.BadInputException;
import io.kinetra.scenario.Scenario;
import io.kinetra.scenario.ScenarioReader;
import io.kinetra.scenario.ScenarioWriter;
import io.kinetra.trace.LedgerCounters;
import io.kinetra.trace.RunDirectory;
import io.kinetra.trace.RunManifest;
import io.kinetra.verify.check.RunChecker;
import io.kinetra.verify.report.Report;
import io.kinetra.verify.report.ReportFile;
import io.kinetra.verify.report.ReportMerger;
import io.kinetra.verify.report.Verdict;
import io.kinetra.verify.report.Violation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each machine checks its own part of a run, and the merged reports equal that of the whole. */
class MachineReportTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"1", "0.1"})
  void mergesTheReportsOfAllMachines(String tracedShare) throws IOException {
    Scenario scenario =
        ScenarioReader.readText(
            """
            duration: 70s
            cluster: {nodes: 10, machines: 5}
            workload: {actors: 500, rate: 40, lookup_rate: 2, ramp: 2s, traced_share: %s}
            faults:
              - {at: 3s, type: crash, nodes: {machines: [1]}, restart_after: 10s}
              - {at: 16s, type: leave, nodes: [0], restart_after: 2s}
              - {at: 22s, for: 12s, type: partition, groups: [["0-7"], ["8-9"]]}
            """
                .formatted(tracedShare));
    Report whole = run(scenario);
    List<Report> parts = checkEachMachine(scenario);
    Report merged = ReportMerger.merge(parts);

    assertThat(merged.violations()).isEmpty();
    assertThat(merged.verdict()).isEqualTo(Verdict.PASS);
    assertThat(merged)
        .usingRecursiveComparison()
        .comparingOnlyFields(
            "requests",
            "messageCount",
            "latency",
            "lookups",
            "refusals",
            "detectionMaxSeconds",
            "membership.evictionCount",
            "actors.startedCount")
        .isEqualTo(whole);
    assertThat(whole.faults().failovers()).hasSize(2);
    // With few traced requests, a machine has yet to learn the hosts of most names.
    double toleranceSeconds = tracedShare.equals("1") ? 0.5 : 2.5;
    assertThat(merged.faults().failovers())
        .usingRecursiveComparison()
        .withEqualsForType((left, right) -> Math.abs(left - right) < toleranceSeconds, Double.class)
        .isEqualTo(whole.faults().failovers());
    assertThat(merged.faults().returns()).allMatch(figures -> figures.failedCount() == 0);
    assertThat(merged.warnings()).anyMatch(warning -> warning.contains("a sample of 500 names"));
    assertThat(merged.coverage().settledCallCount())
        .isEqualTo(whole.coverage().settledCallCount())
        .isPositive();
    assertThat(ReportMerger.merge(parts.subList(1, 5)).inconclusiveReasons())
        .contains("the reports cover only 8 of 10 nodes");
    assertThatThrownBy(() -> ReportMerger.merge(List.of(parts.get(0), parts.get(0))))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("overlap");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1", "0.1"})
  void judgesMovesAndOneWayMessagesAcrossMachines(String tracedShare) throws IOException {
    Scenario scenario =
        ScenarioReader.readText(
            """
            duration: 16s
            cluster: {nodes: 4, machines: 2}
            workload: {actors: 90, traced_share: %s, match: {size: 8, tick_rate: 5, placement: place_near}}
            """
                .formatted(tracedShare));
    Report whole = run(scenario);
    List<Report> parts = checkEachMachine(scenario);

    Report merged = ReportMerger.merge(parts);

    assertThat(merged.violations()).isEmpty();
    assertThat(merged.oneWayMessages()).isEqualTo(whole.oneWayMessages());
    assertThat(merged.oneWayMessages().handled()).isGreaterThan(12_000);
    assertThat(merged.coverage().moveCount()).isGreaterThan(40);
    assertThat(merged.placement().matchHandledShare()).isBetween(0.99, 1.0);
    assertThat(parts.get(0).placement().matchHandledShare()).isNull();

    Map<String, Long> counters = parts.get(1).ledger().get(0).counters();
    counters.merge(LedgerCounters.HANDLED, -1L, Long::sum);
    counters.merge(LedgerCounters.HANDED_OVER, 1L, Long::sum);
    assertThat(ReportMerger.merge(parts).violations())
        .extracting(Violation::invariant)
        .containsExactlyInAnyOrder("S6", "S10");
  }

  @Test
  void ignoresWhatAMachineMissedWhileItWasAway() throws IOException {
    Scenario scenario =
        ScenarioReader.readText(
            """
            duration: 40s
            cluster: {nodes: 10, machines: 5}
            workload: {actors: 500, rate: 200}
            faults:
              - {at: 3s, for: 24900ms, type: partition, groups: [["0-7"], ["8-9"]]}
              - {at: 10s, type: crash, nodes: {machines: [1]}, restart_after: 10s}
              - {at: 29s, type: pause, nodes: ["0-1"], length: 1s}
            """);
    Report whole = run(scenario);

    Report merged = ReportMerger.merge(checkEachMachine(scenario));

    assertThat(merged.failoverMaxSeconds()).isBetween(3.0, whole.failoverMaxSeconds());
    assertThat(merged.faults().returns().get(0).failedCount()).isZero();
  }

  @Test
  void findsTheEvictionOfAHealthyNodeOfAnotherMachine() throws IOException {
    Scenario scenario =
        ScenarioReader.readText(
            """
            duration: 30s
            cluster: {nodes: 5}
            config: {view.eviction_timeout: 500ms}
            faults: [{at: 14s, type: pause, nodes: [4], length: 2s}]
            """);
    run(scenario);
    assertThat(checkEachMachine(scenario).get(0).violations())
        .extracting(Violation::invariant)
        .contains("S2");
  }

  private Report run(Scenario scenario) {
    return ScenarioRunner.run(
        scenario, SimulationOptions.DEFAULT.withOutputDirectory(directory.resolve("whole")));
  }

  /** Splits the output as a run on several machines leaves it; a partition is one machine. */
  private List<Report> checkEachMachine(Scenario scenario) throws IOException {
    RunDirectory whole = new RunDirectory(directory.resolve("whole"));
    RunManifest manifest = whole.readManifest();
    int nodeCount = manifest.nodeCount() / manifest.machineCount();
    List<Report> reports = new ArrayList<>();
    for (int machine = 0; machine < manifest.machineCount(); machine++) {
      RunDirectory part =
          RunDirectory.create(
              directory.resolve("machine-" + machine),
              manifest.withChecks(
                  manifest.checks().withLocalNodes(machine * nodeCount, nodeCount)));
      for (String stream : List.of("faults", "partition-000" + machine)) {
        Files.copy(whole.getStreamPath(stream), part.getStreamPath(stream));
      }
      Files.writeString(
          part.path().resolve(ScenarioWriter.FILE_NAME), ScenarioWriter.write(scenario));
      ReportFile.write(part.path(), RunChecker.check(List.of(part.path())));
      reports.add(ReportFile.read(part.path()));
    }
    return reports;
  }
}
