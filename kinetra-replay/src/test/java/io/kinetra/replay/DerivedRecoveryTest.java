package io.kinetra.replay;

import static io.kinetra.replay.Recordings.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.node.storage.FileTrees;
import io.kinetra.scenario.Fault;
import io.kinetra.scenario.FaultEffect;
import io.kinetra.scenario.Scenario;
import io.kinetra.scenario.ScenarioReader;
import io.kinetra.sim.ScenarioRunner;
import io.kinetra.sim.SimulationOptions;
import io.kinetra.verify.report.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A derived scenario repeats the recorded formation and recoveries, and invents none. */
class DerivedRecoveryTest {
  @TempDir Path directory;

  private void recordFaults(String faults) {
    Recordings.record(
        directory,
        "{duration: 80s, cluster: {nodes: 3, machines: 3}, workload: {actors: 5, rate: 2}, faults: ["
            + faults
            + "]}");
  }

  private Scenario deriveScenario() throws IOException {
    return ScenarioReader.readText(new Replay(List.of(directory), message -> {}).formatScenario());
  }

  /**
   * A simulated operator is never early, so the test moves the derived command to where a real one
   * can be.
   */
  @ParameterizedTest
  @ValueSource(strings = {"nodes: [1, 2]", "nodes: all, restart_after: 1s, disk: empty"})
  void commandTakesEffectAlthoughItPrecedesTheStatusThatAsksForIt(String crash) throws IOException {
    recordFaults(
        "{at: 5s, type: crash, "
            + crash
            + "}, {at: 20s, type: recover, nodes: [0], token_floor: 274877906944}");
    Scenario derived = deriveScenario();
    List<Fault> faults =
        derived.faults().stream()
            .map(
                fault ->
                    fault.effect() instanceof FaultEffect.Recover
                        ? new Fault(
                            fault.atNanos() - 14 * SECOND,
                            fault.forNanos(),
                            fault.everyNanos(),
                            fault.effect())
                        : fault)
            .toList();
    assertThat(ScenarioRunner.run(derived.withFaults(faults), SimulationOptions.DEFAULT).verdict())
        .isEqualTo(Verdict.PASS);
  }

  @Test
  void commandDoesNotReachIntoTheNextOutage() throws IOException {
    recordFaults(
        "{at: 5s, type: crash, nodes: [1, 2]}, {at: 20s, type: recover, nodes: [0]}, {at: 27s, type: crash, nodes: [0], restart_after: 1s, disk: empty}");
    List<Fault> faults = deriveScenario().faults();
    assertThat(faults)
        .filteredOn(fault -> fault.effect() instanceof FaultEffect.Recover)
        .extracting(Fault::getEndNanos)
        .containsExactly(faults.get(faults.size() - 1).atNanos());
  }

  @Test
  void formationWithoutItsControlSegmentsIsNoFault() throws IOException {
    recordFaults("{at: 10s, type: crash, nodes: all, restart_after: 1s}");
    for (Path file : FileTrees.listFiles(directory)) {
      if (file.endsWith("0000000000-control.krec")) {
        Files.delete(file);
      }
    }
    assertThat(deriveScenario().faults())
        .extracting(fault -> fault.effect().getType())
        .containsExactly("crash", "crash", "crash");
  }

  @Test
  void foundingWithoutARetiredNodeTakesEffect() throws IOException {
    Recordings.record(
        directory,
        """
        duration: 60s
        cluster: {nodes: 4, machines: 4, seeds: [0-2]}
        faults:
          - {at: 1s, type: crash, nodes: [3]}
          - {at: 10s, type: crash, nodes: [0, 1, 2], restart_after: 3s, disk: empty}
          - {at: 15s, for: 10s, every: 1s, type: recover, nodes: [0]}
        """);
    assertThat(
            ScenarioRunner.run(deriveScenario(), SimulationOptions.DEFAULT).inconclusiveReasons())
        .noneMatch(reason -> reason.contains("quorum"));
  }

  /** The new cluster's first view has a number that the old one has used. */
  @Test
  void foundingWithATokenFloorIsNoViolation(@TempDir Path output) throws IOException {
    Recordings.record(
        directory,
        """
        duration: 60s
        cluster: {nodes: 3, machines: 3}
        faults:
          - {at: 1s, type: leave, nodes: [2], restart_after: 2s}
          - {at: 15s, type: crash, nodes: all, restart_after: 1s, disk: empty}
          - {at: 25s, type: recover, nodes: [0], token_floor: 68719476736}
        """);
    assertThat(new Replay(List.of(directory), message -> {}).run(output, List.of()).toText())
        .contains("founded anew")
        .doesNotContain("another node installed");
  }
}
