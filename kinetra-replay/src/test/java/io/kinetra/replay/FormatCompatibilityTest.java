package io.kinetra.replay;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.node.NodeConfig;
import io.kinetra.sim.ScenarioRunner;
import io.kinetra.sim.SimulationOptions;
import io.kinetra.verify.report.Report;
import io.kinetra.verify.scenario.Fault;
import io.kinetra.verify.scenario.Scenario;
import io.kinetra.verify.scenario.ScenarioReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Opens recordings of format version 1, which an earlier build wrote while it ran the scenario
 * beside them. They are never regenerated: a new format version gets a new directory.
 */
class FormatCompatibilityTest {
  private static final Path FIXTURE = Path.of("src/test/resources/format-1");
  private static final long SECOND = 1_000_000_000;

  @TempDir Path output;

  private static Replay openFixture() throws IOException {
    return new Replay(List.of(FIXTURE), message -> {});
  }

  @Test
  void findsTheOverlapsOfTheRecordedSplit() throws IOException {
    ReplayReport report = openFixture().run(output, List.of());

    assertThat(report.warnings()).allMatch(warning -> warning.startsWith("different build"));
    assertThat(report.isClean()).isTrue();
    assertThat(report.processCount()).isEqualTo(6);
    assertThat(report.check().overlapCount()).isEqualTo(20);
    assertThat(report.check().membership().evictionCount()).isEqualTo(4);
  }

  @Test
  void infersTheScenarioThatWasRun() throws IOException {
    List<Fault> expected =
        ScenarioReader.readFile(FIXTURE.resolve("scenario.yaml"), List.of(), NodeConfig.ALL_KEYS)
            .faults();

    Scenario inferred = ScenarioReader.readText(openFixture().formatScenario());

    long shiftNanos = inferred.faults().get(0).atNanos() - expected.get(0).atNanos();
    assertThat(
            inferred.faults().stream()
                .map(
                    fault ->
                        new Fault(
                            fault.atNanos() - shiftNanos, fault.forNanos(), 0, fault.effect()))
                .toList())
        .usingRecursiveComparison()
        .withEqualsForType((left, right) -> Math.abs(left - right) < SECOND, Long.class)
        .isEqualTo(expected);
    Report rerun = ScenarioRunner.run(inferred, SimulationOptions.DEFAULT);
    assertThat(rerun.membership().evictionCount()).isEqualTo(4);
    assertThat(rerun.overlapCount()).isPositive();
  }
}
