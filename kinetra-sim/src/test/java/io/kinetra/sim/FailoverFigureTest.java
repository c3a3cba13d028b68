package io.kinetra.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.kinetra.scenario.ScenarioReader;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class FailoverFigureTest {
  @Test
  void countsFromTheCutAndNotFromAnEarlierLoss() throws IOException {
    String scenario =
        """
        duration: 40s
        cluster: {nodes: 7}
        workload: {actors: 70, rate: 50, zipf: 0}
        faults:
          - {at: 5s, for: 25s, type: loss, from: [3], rate: 0.15}
          - {at: 30s, for: 10s, type: partition, groups: [[3], ["0-2", "4-6"]]}
        """;
    JsonNode report =
        new ObjectMapper()
            .readTree(
                ScenarioRunner.run(ScenarioReader.readText(scenario), SimulationOptions.DEFAULT)
                    .toJson());
    assertThat(report.at("/faults/failovers/0/at_s").asDouble()).isBetween(29.9, 30.1);
    assertThat(report.get("failover_max_s").asDouble()).isBetween(2.0, 8.0);
  }
}
