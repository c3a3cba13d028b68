package io.kinetra.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.CoreConfigKeys;
import io.kinetra.scenario.FaultTimeline;
import io.kinetra.scenario.Scenario;
import io.kinetra.scenario.ScenarioReader;
import io.kinetra.scenario.TimelineEvent;
import io.kinetra.sim.search.Trial;
import io.kinetra.verify.report.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CoresScenarioTest {
  private static Scenario readScenario(String name) throws IOException {
    return ScenarioReader.readText(
        Files.readString(Path.of("../scenarios", name)), CoreConfigKeys.ALL);
  }

  @Test
  void crashesEveryCoreOfTheSelectedNodesProcess() throws IOException {
    assertThat(FaultTimeline.resolve(readScenario("cores.yaml")).events())
        .filteredOn(TimelineEvent.Crash.class::isInstance)
        .extracting(event -> ((TimelineEvent.Crash) event).node())
        .containsExactly(0, 1, 2, 3);
  }

  /** An inconclusive run, which ends without a quorum, has no violation either. */
  @ParameterizedTest
  @ValueSource(strings = {"cores.yaml", "regressions/first-core-exits-before-recovery.yaml"})
  void servesAgainAfterTheFaultsOfWholeProcesses(String name) throws IOException {
    assertThat(Trial.run(readScenario(name), List.of()).getVerdict()).isEqualTo(Verdict.PASS);
  }
}
