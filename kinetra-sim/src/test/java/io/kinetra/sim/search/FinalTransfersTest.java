package io.kinetra.sim.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.scenario.Scenario;
import io.kinetra.scenario.ScenarioReader;
import io.kinetra.verify.report.Verdict;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FinalTransfersTest {
  @ParameterizedTest
  @ValueSource(strings = {"type: loss, rate: 0.01", "type: crash, nodes: [1, 2]"})
  void passesNoRunWithoutTheFinalCheck(String fault) {
    Scenario scenario =
        ScenarioReader.readText(
            """
            duration: 5s
            cluster: {nodes: 3}
            workload: {transfers: {wallets: 12, rate: 2}}
            faults: [{at: 1s, FAULT}]
            """
                .replace("FAULT", fault));

    assertThat(Trial.run(scenario, List.of()).report().inconclusiveReasons())
        .anyMatch(reason -> reason.contains("the coins in transit were not checked"));
    assertThat(Trial.run(ScheduleGenerator.addRepair(scenario, 0), List.of()).getVerdict())
        .isEqualTo(Verdict.PASS);
  }
}
