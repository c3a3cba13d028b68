package io.kinetra.sim.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.model.View;
import io.kinetra.scenario.ScenarioReader;
import io.kinetra.sim.ScenarioRunner;
import io.kinetra.sim.SimulationOptions;
import io.kinetra.sim.search.Trial;
import io.kinetra.verify.report.Report;
import io.kinetra.verify.report.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplicatedScenarioTest {
  private static Report runScenario(String text) {
    Trial trial = Trial.run(ScenarioReader.readText(text), List.of());
    assertThat(trial.getVerdict()).as("%s", trial.violation()).isEqualTo(Verdict.PASS);
    return trial.report();
  }

  @Test
  void keepsEveryMatchThroughTheLossOfOneZoneAfterAnother() throws IOException {
    Report report =
        runScenario(Files.readString(Path.of("../scenarios/replicated-zone-loss.yaml")));

    assertThat(report.membership().evictionCount()).isEqualTo(8);
    assertThat(report.coverage().restoreCount()).isGreaterThan(60);
    assertThat(report.refusals()).doesNotContainKey("state_lost");
  }

  @Test
  void givesNoPairToANodeThatHostsNothing() {
    List<View> views = new ArrayList<>();
    ScenarioRunner.run(
        ScenarioReader.readText(
            """
            duration: 2s
            cluster: {nodes: 4, non_hosts: [3]}
            workload: {actors: 6, match: {size: 2, tick_rate: 1, replicated: true}}
            """),
        SimulationOptions.DEFAULT,
        (timeNanos, node, view) -> views.add(view));

    View view = views.get(views.size() - 1);
    assertThat(view.listSlots(slot -> view.getPair(slot).isWholeIn(view)).toIntArray())
        .hasSize(3)
        .isEqualTo(view.listSlots(slot -> !view.getProfile(slot).kinds().isEmpty()).toIntArray());
  }

  @Test
  void refusesOrAnnouncesTheLossesOfAGreaterFailure() {
    Report report =
        runScenario(
            """
            duration: 15s
            cluster: {nodes: 7}
            workload: {actors: 90, rate: 10, match: {size: 2, tick_rate: 1, replicated: true}}
            faults: [{at: 2s, type: crash, nodes: [4, 5, 6]}]
            """);

    assertThat(report.refusals()).containsKey("state_lost");
  }
}
