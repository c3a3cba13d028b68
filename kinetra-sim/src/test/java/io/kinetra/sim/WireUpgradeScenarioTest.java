package io.kinetra.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.scenario.ScenarioReader;
import io.kinetra.verify.report.Report;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class WireUpgradeScenarioTest {
  @Test
  void activatesTheVersionWithoutAnEvictionOrAnUnknownOutcome() throws IOException {
    AtomicInteger activeVersion = new AtomicInteger();
    Report report =
        ScenarioRunner.run(
            ScenarioReader.readText(Files.readString(Path.of("../scenarios/wire-upgrade.yaml"))),
            SimulationOptions.DEFAULT,
            (timeNanos, node, view) ->
                activeVersion.accumulateAndGet(view.getWireVersion(), Math::max));

    assertThat(report.violations()).isEmpty();
    assertThat(report.membership().evictionCount()).isZero();
    assertThat(report.requests().unknown()).isZero();
    assertThat(activeVersion).hasValue(6);
  }
}
