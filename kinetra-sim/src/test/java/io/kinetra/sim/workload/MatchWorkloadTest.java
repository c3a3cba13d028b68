package io.kinetra.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.kinetra.scenario.Scenario;
import io.kinetra.scenario.ScenarioReader;
import io.kinetra.scenario.ScenarioWriter;
import io.kinetra.sim.ScenarioRunner;
import io.kinetra.sim.SimulationOptions;
import io.kinetra.verify.report.Report;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Each scenario has 100 matches of 8 sessions on 6 nodes and 3 machines, and is measured after its
 * ramp.
 */
class MatchWorkloadTest {
  private static Scenario createScenario(String duration, String load, String faults) {
    return ScenarioReader.readText(
        "duration: %s\ncluster: {nodes: 6, machines: 3}\nworkload: {actors: 900, ramp: 15s, %s}\nfaults: [%s]"
            .formatted(duration, load, faults));
  }

  private static Report run(String duration, String load, String faults) {
    Report report =
        ScenarioRunner.run(createScenario(duration, load, faults), SimulationOptions.DEFAULT);
    assertThat(report.violations()).isEmpty();
    return report;
  }

  @Test
  void countsEveryScheduledMessageAndTheRemoteOnesWithoutPlacement() {
    Report report =
        run("25s", "lifetime: 20s, match: {size: 8, tick_rate: 5, placement: none}", "");

    assertThat(report.messageCount()).isCloseTo(100 * 16 * 5 * 10, within(50L));
    assertThat(report.placement().matchHandledShare()).isCloseTo(1, within(0.001));
    assertThat(report.remoteMessageShare()).isCloseTo(2.0 / 3, within(0.05));
    assertThat(report.placement().movesPerSecond()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"place_near", "automatic"})
  void gathersEachMatchOnOneNode(String placement) {
    Report report =
        run(
            "45s",
            "lifetime: 3m, match: {size: 8, tick_rate: 5, placement: " + placement + "}",
            "");

    assertThat(report.remoteMessageShare()).isLessThan(0.05);
    assertThat(report.tickLateness().p999()).isLessThan(20);
    assertThat(report.placement().movePause().p99()).isBetween(0.1, 20.0);
    assertThat(
            report
                .placement()
                .moves()
                .get(placement.equals("place_near") ? "affinity" : "locality"))
        .isBetween(50L, 400L);
  }

  @ParameterizedTest
  @CsvSource({
    "explicit, false, false",
    "explicit, true, false",
    "automatic, false, false",
    "explicit, false, true",
    "automatic, false, true"
  })
  void restartsEachMatchInOnePiece(String placement, boolean isReplicated, boolean isWitnessed) {
    Report report =
        run(
            "30s",
            "rate: 10, match: {size: 8, tick_rate: 2, state_size: 100B, placement: %s, replicated: %b}"
                .formatted(placement, isReplicated),
            "{at: 16s, type: crash, nodes: {machines: [1]}, witnessed: " + isWitnessed + "}");

    // About 300 actors restart.
    Map<String, Long> moves = report.placement().moves();
    assertThat(moves.get("affinity") + moves.get("locality")).isLessThan(30);
    assertThat(report.remoteMessageShare()).isLessThan(0.05);
  }

  @Test
  void movesNothingForUniformlyRandomTraffic() {
    assertThat(run("60s", "rate: 200, fan_out: 2", "").placement().movesPerSecond()).isZero();
  }

  @Test
  void countsTheTicksOfLostMatchesAsInfinitelyLateAndCreatesThemAgain() {
    Report report =
        run(
            "75s",
            "match: {size: 8, tick_rate: 2, placement: explicit}",
            "{at: 16s, type: crash, nodes: {machines: [1]}}");

    // A third of the matches are away for about 6 of the 60 seconds.
    assertThat(report.placement().matchHandledShare()).isBetween(0.94, 0.99);
    assertThat(report.tickLateness().p99()).isInfinite();
    assertThat(report.toJson()).contains("\"p99\":1E+999");
  }

  @Test
  void writesAMatchAsItWasRead() {
    Scenario scenario =
        createScenario(
            "20s", "match: {size: 3, tick_rate: 0.5, placement: None, fast_share: 1%}", "");

    assertThat(ScenarioReader.readText(ScenarioWriter.write(scenario)).workload())
        .isEqualTo(scenario.workload());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "size: 0, tick_rate: 9 | size",
        "size: 8, tick_rate: 0 | tick_rate",
        "size: 8 | tick_rate",
        "size: 900, tick_rate: 9 | actors",
        "size: 8, tick_rate: 9, placement: near | placement"
      })
  void namesTheKeyOfAnInvalidMatch(String match, String expectedKey) {
    assertThatThrownBy(() -> createScenario("20s", "match: {" + match + "}", ""))
        .hasMessageContaining(expectedKey);
  }
}
