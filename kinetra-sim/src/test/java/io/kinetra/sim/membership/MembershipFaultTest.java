package io.kinetra.sim.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.CoreConfigKeys;
import io.kinetra.scenario.ScenarioReader;
import io.kinetra.sim.ScenarioRunner;
import io.kinetra.sim.SimulationOptions;
import io.kinetra.verify.report.Report;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults that break failure detectors, applied to whole nodes under load. */
class MembershipFaultTest {
  private static final String LIGHT_LOAD = "{actors: 600, rate: 20, lookup_rate: 2}";

  /** Whether an evicted node has paused recently, and so does not count as healthy, is random. */
  @Test
  void naiveSettingsEvictLiveNodes() {
    List<Report> reports =
        Stream.of(1, 2, 3)
            .parallel()
            .map(seed -> runShortCascade("cascade-naive.yaml", seed))
            .toList();

    for (Report report : reports) {
      assertThat(report.falseDeathCount()).isPositive();
      assertThat(report.membership().evictionCount()).isPositive();
      assertThat(report.overlapCount()).isZero();
    }
    assertThat(reports)
        .map(report -> report.membership().healthyEvictionCount())
        .anyMatch(count -> count > 0);
  }

  @Test
  void defaultSettingsSurviveTheCascade() {
    assertEvictionCount(runShortCascade("cascade-5-percent.yaml", 1), 0);
  }

  @Test
  void starvedNodesEvictNobody() {
    Report report =
        run(LIGHT_LOAD, "{at: 1s, for: 20s, type: slow, nodes: [0, 7, 15], factor: 500}");

    assertEvictionCount(report, 0);
  }

  @Test
  void actorTrafficThatSaturatesTheLinksEvictsNobody() {
    Report report =
        run(
            "{actors: 600, rate: 100, payload: 4KiB}",
            "{at: 1s, for: 20s, type: bandwidth, rate: 4Mbit}");

    assertThat(report.requests().refused() + report.requests().unknown()).isGreaterThan(1_000);
    assertEvictionCount(report, 0);
  }

  @ParameterizedTest(name = "node={0}")
  @ValueSource(ints = {0, 13})
  void nodeThatReceivesNothingIsEvictedOnce(int node) {
    String fault = "{at: 1s, for: 25s, type: loss, rate: 1, to: [" + node + "]}";

    assertEvictionCount(run(LIGHT_LOAD, fault), 1);
  }

  @ParameterizedTest(name = "direction={0}")
  @ValueSource(strings = {"from", "to"})
  void nodeWhoseFullSizeDatagramsAreDroppedIsEvictedOnce(String direction) {
    String fault =
        "{at: 1s, for: 28s, type: loss, rate: 1, min_size: 1100B, " + direction + ": [13]}";

    assertEvictionCount(run(LIGHT_LOAD, fault), 1);
  }

  @Test
  void isolatedNodeRejoinsAndItsVerdictsEvictNobody() {
    Report report = run(LIGHT_LOAD, "{at: 1s, for: 20s, type: partition, groups: [[0], ['1-29']]}");

    assertEvictionCount(report, 1);
    assertThat(report.convergenceMaxSeconds()).isBetween(0.001, 15.0);
  }

  @Test
  void sidesThatMarkedEachOtherDeadHealWithoutLossOnTheMajority() {
    Report report =
        run(LIGHT_LOAD, "{at: 1s, for: 20s, type: partition, groups: [['0-13'], ['14-29']]}");

    assertEvictionCount(report, 14);
    assertThat(report.convergenceMaxSeconds()).isBetween(0.001, 15.0);
    Report.Actors actors = report.actors();
    assertThat(actors.lostTakenCount() + actors.lostUntakenCount() + actors.resumedCount())
        .isEqualTo(actors.suspendedCount());
  }

  private static Report run(String workload, String fault) {
    String text =
        String.join(
            "\n",
            "duration: 65s",
            "cluster: {nodes: 30, machines: 10}",
            "workload: " + workload,
            "faults: [" + fault + "]");
    return ScenarioRunner.run(ScenarioReader.readText(text), SimulationOptions.DEFAULT);
  }

  /** With 200 nodes, the pauses of the fleet-size scenario are five times as frequent per node. */
  private static Report runShortCascade(String fileName, long seed) {
    List<String> assignments =
        List.of(
            "seed=" + seed,
            "cluster.nodes=200",
            "workload.actors=2000",
            "duration=62s",
            "faults.0.for=30s",
            "faults.1.for=30s");
    return ScenarioRunner.run(
        ScenarioReader.readFile(
            Path.of("..", "scenarios", fileName), assignments, CoreConfigKeys.ALL),
        SimulationOptions.DEFAULT);
  }

  private static void assertEvictionCount(Report report, int expectedCount) {
    assertThat(report.violations()).isEmpty();
    assertThat(report.falseDeathCount()).isZero();
    assertThat(report.membership().evictionCount()).isEqualTo(expectedCount);
    assertThat(report.membership().isConverged()).isTrue();
  }
}
