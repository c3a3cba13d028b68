package io.kinetra.sim.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kinetra.config.BadInputException;
import io.kinetra.scenario.ScenarioReader;
import io.kinetra.verify.report.Report;
import io.kinetra.verify.report.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The fault {@code store_failure}, and the {@code timeout} of a leave. */
class StopAndStoreFaultTest {
  private static final String STOP_SCENARIO =
      """
      duration: 50s
      cluster: {nodes: 4}
      workload: {actors: 48, rate: 3, match: {size: 2, tick_rate: 5, placement: place_near, replicated: true, state_size: 400B}}
      expect: [outage]
      faults:
        - {at: 5s, for: 8s, type: store_failure}
        - {at: 6s, type: leave, nodes: all, force: true, timeout: 2s, restart_after: 4s}
      """;

  @ParameterizedTest
  @ValueSource(strings = {"calls", "saves", "confirmations"})
  void delaysDurableActorsDuringAStoreFailure(String mode) {
    String scenario =
        """
        duration: 45s
        # The only host has no backup, so the store confirms its states.
        cluster: {nodes: 3, non_hosts: ["1-2"]}
        workload: {actors: 12, rate: 5, match: {size: 2, tick_rate: 5, replicated: true, state_size: 400B}}
        expect: [outage]
        """;
    Report report =
        runScenario(
            scenario + "faults: [{at: 2s, for: 8s, type: store_failure, mode: " + mode + "}]");

    assertThat(report.verdict()).isEqualTo(Verdict.PASS);
    assertThat(report.requests().refused() + report.requests().unknown()).isGreaterThan(50);
  }

  @Test
  void keepsEveryStateThroughAStopAtItsTimeout() {
    assertThat(runScenario(STOP_SCENARIO).verdict()).isEqualTo(Verdict.PASS);
  }

  /** To other members such a stop is a crash of all nodes, which must not excuse the loss. */
  @Test
  void reportsALossIfTheNextProcessIgnoresItsFinalStates(@TempDir Path directory) throws Exception {
    try (PatchedBuild build =
        new PatchedBuild(
            writePatch(directory), Files.createDirectory(directory.resolve("build")))) {
      assertThat(build.call("listViolatedInvariants", STOP_SCENARIO, 1))
          .asInstanceOf(InstanceOfAssertFactories.LIST)
          .contains("S11");
    }
  }

  @Test
  void rejectsTheTimeoutOfACommandedDrain() {
    assertThatThrownBy(() -> ScenarioReader.readText(STOP_SCENARIO.replace("force: true, ", "")))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("force: true");
  }

  private static Path writePatch(Path directory) throws IOException {
    return Files.writeString(
        directory.resolve("final-states-ignored.patch"),
        """
        --- kinetra-core/src/main/java/io/kinetra/core/DataLoop.java
        @@
        -actors.inheritances.addFinalStates(states);
        +
        """);
  }

  private static Report runScenario(String text) {
    return Trial.run(ScenarioReader.readText(text), List.of()).report();
  }
}
