package io.kinetra.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.scenario.ScenarioReader;
import io.kinetra.trace.EventType;
import io.kinetra.trace.OneWayStep;
import io.kinetra.trace.Trace;
import io.kinetra.verify.report.Report;
import io.kinetra.verify.report.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node that is cut off until its eviction drops the one-way messages that it holds. */
class UntracedDropTest {
  @TempDir Path directory;

  @Test
  void recordsTheTargetsOfUntracedDropsAndPasses() throws IOException {
    String scenario =
        """
        duration: 50s
        cluster: {nodes: 5, machines: 5}
        workload: {traced_share: 0, relay: {pairs: 20, rate: 100, idle_timeout: 300ms}}
        faults: [{at: 2s, for: 10s, type: partition, groups: [["0-2"], ["3-4"]]}]
        """;

    Report report =
        ScenarioRunner.run(
            ScenarioReader.readText(scenario),
            SimulationOptions.DEFAULT.withOutputDirectory(directory));

    assertThat(report.oneWayMessages().dropped()).isNotEmpty();
    assertThat(report.verdict()).as(report.toText()).isEqualTo(Verdict.PASS);
    assertThat(
            Trace.open(List.of(directory))
                .scan(0, Long.MAX_VALUE, source -> true)
                .listEvents(event -> event.getType() == EventType.ONE_WAY))
        .isNotEmpty()
        .allMatch(
            event ->
                OneWayStep.read(event).detail() instanceof OneWayStep.Dropped dropped
                    && dropped.isCounted());
  }
}
