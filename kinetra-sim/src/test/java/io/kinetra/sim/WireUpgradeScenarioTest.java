package io.kinetra.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.scenario.Scenario;
import io.kinetra.scenario.ScenarioReader;
import io.kinetra.sim.search.DrainVariants;
import io.kinetra.verify.report.Report;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class WireUpgradeScenarioTest {
  static List<Scenario> listScenarios() throws IOException {
    return DrainVariants.listVariants(
        ScenarioReader.readText(Files.readString(Path.of("../scenarios/wire-upgrade.yaml"))));
  }

  @ParameterizedTest(name = "variant {index}")
  @MethodSource("listScenarios")
  void activatesTheVersionWithoutAnEvictionOrAnUnknownOutcome(Scenario scenario) {
    AtomicInteger activeVersion = new AtomicInteger();
    Report report =
        ScenarioRunner.run(
            scenario,
            SimulationOptions.DEFAULT,
            (timeNanos, node, view) ->
                activeVersion.accumulateAndGet(view.getWireVersion(), Math::max));

    assertThat(report.violations()).isEmpty();
    assertThat(report.membership().evictionCount()).isZero();
    assertThat(report.requests().unknown()).isZero();
    assertThat(activeVersion).hasValue(7);
  }
}
