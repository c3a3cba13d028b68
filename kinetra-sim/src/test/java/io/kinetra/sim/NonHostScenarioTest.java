package io.kinetra.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.scenario.ScenarioReader;
import io.kinetra.verify.report.Report;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NonHostScenarioTest {
  private static Report runScenario(int wireVersion, String fault) {
    return ScenarioRunner.run(
        ScenarioReader.readText(
            """
            duration: 40s
            cluster: {nodes: 7, non_hosts: ["0-3"]}
            config: {wire.max_version: %d}
            workload: {actors: 100, rate: 10}
            expect: [outage]
            faults: [{at: 2s, %s}]
            """
                .formatted(wireVersion, fault)),
        SimulationOptions.DEFAULT);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"type: crash, nodes: ['0-3']", "type: partition, groups: [['0-3'], ['4-6']]"})
  void obligesThreeHostsToServeWithoutFourNonHosts(String fault) {
    Report report = runScenario(6, fault);

    assertThat(report.violations()).isEmpty();
    assertThat(report.membership().evictionCount()).isEqualTo(4);
    assertThat(report.coverage().quorumShare()).isEqualTo(1);
    assertThat(report.coverage().settledCallCount()).isPositive();
  }
}
