package io.kinetra.sim.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.scenario.ScenarioReader;
import java.nio.file.Path;
import java.util.List;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The subscribers' checker accepts each schedule, and rejects it with a planted bug. */
class PlantedEventBugTest {
  private static final String SCENARIO =
      """
      duration: 35s
      cluster: {nodes: 3}
      workload: {inputs: {clients: 1, rate: 3, subscribers: 48, replicated: true}}
      faults:
        - {at: 5s, type: FAULT, nodes: [0], restart_after: 6s}
        - {at: 20s, type: FAULT, nodes: [1], restart_after: 6s}
      """;

  @ParameterizedTest
  @CsvSource({"event-before-write, crash", "event-gap-hidden, crash", "event-log-not-moved, leave"})
  void subscribersExposeTheBug(String patchName, String faultType, @TempDir Path directory)
      throws Exception {
    String scenario = SCENARIO.replace("FAULT", faultType);
    assertThat(Trial.run(ScenarioReader.readText(scenario), List.of()).violation()).isNull();
    Path patch = Path.of("src/test/resources/planted-bugs", patchName + ".patch");
    try (PatchedBuild build = new PatchedBuild(patch, directory)) {
      assertThat(build.call("listViolatedInvariants", scenario, 1))
          .asInstanceOf(InstanceOfAssertFactories.LIST)
          .contains("S12");
    }
  }
}
