package io.kinetra.cli.replay;

import static io.kinetra.cli.trace.Commands.execute;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.node.NodeConfig;
import io.kinetra.node.storage.FileTrees;
import io.kinetra.replay.SimulatedRecording;
import io.kinetra.scenario.ScenarioReader;
import io.kinetra.sim.SimulationOptions;
import io.kinetra.trace.WorkloadNames;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An explanation invents nothing in a gap of the recordings, and hides nothing after it. */
class GapExplanationTest {
  private static final int ACTOR_COUNT = 12;
  private static final String SETUP =
      """
      duration: 70s
      cluster: {nodes: 3, machines: 3}
      workload: {actors: 12, rate: 6, zipf: 0}
      config: {recording.segment_duration: 5s, ownership.policy: POLICY}
      """;

  @TempDir Path directory;

  /** Replays a run without the seconds 5 to 30 of {@code rings}, and returns the report. */
  private String replayWithGap(String policy, String fault, String rings) throws IOException {
    Path input = directory.resolve("input");
    recordRun(SETUP.replace("POLICY", policy) + "faults: [" + fault + "]", input);
    for (String ring : rings.split(" ")) {
      for (int node = 0; node < 3; node++) {
        for (int number = 1; number <= 5; number++) {
          Files.delete(
              input.resolve(
                  String.format(Locale.ROOT, "node-%04d/%010d-%s.krec", node, number, ring)));
        }
      }
    }
    return execute("replay", input, "--output", directory.resolve("trace")).out();
  }

  private String explainTrace(String option, Object value) {
    return execute("trace", "explain", directory.resolve("trace"), option, value).out();
  }

  private String explainActors() {
    return IntStream.range(0, ACTOR_COUNT)
        .mapToObj(id -> explainTrace("--actor", WorkloadNames.format(id)))
        .collect(Collectors.joining());
  }

  @Test
  void activationThatEndsInAGapOverlapsNoSuccessor() throws IOException {
    assertThat(
            replayWithGap(
                "exclusive", "{at: 7s, type: pause, nodes: [2], length: 12s}", "control data"))
        .contains("INCONCLUSIVE")
        .doesNotContain("no quorum");
    assertThat(explainActors()).contains("are missing", "Activation 2 ").doesNotContain("both run");
    assertThat(explainTrace("--node", 0))
        .contains("is a member")
        .containsOnlyOnce("joins as")
        .doesNotContain("expires", "lease again");
  }

  @ParameterizedTest
  @ValueSource(strings = {"control data", "control", "data"})
  void overlapAfterAGapIsShown(String rings) throws IOException {
    assertThat(
            replayWithGap("available", "{at: 45s, type: partition, groups: [[0, 1], [2]]}", rings))
        .contains("INCONCLUSIVE");
    assertThat(explainActors()).contains("both run");
  }

  /** Node 2 exits without flushing the stops of its moved actors, and returns during a gap. */
  @Test
  void activationWhoseStopMayBeUnflushedOverlapsNoSuccessor() throws IOException {
    Path input = directory.resolve("input");
    recordRun(
        """
        duration: 110s
        cluster: {nodes: 3}
        config: {recording.segment_duration: 10s}
        workload: {actors: 12, rate: 4, zipf: 0}
        faults: [{at: 1s, type: leave, nodes: [2], restart_after: 15s}]
        """,
        input);
    for (Path file : FileTrees.listFiles(input)) {
      if (input.relativize(file).toString().matches("node-000[01]/0+[1-9]-.*")) {
        Files.delete(file);
      }
    }
    execute("replay", input, "--output", directory.resolve("trace"));
    assertThat(explainActors())
        .contains("later events of its node are missing; the next recorded owner was node 2")
        .doesNotContain("both run");
  }

  private static void recordRun(String scenario, Path output) {
    SimulatedRecording.record(
        ScenarioReader.readText(scenario, NodeConfig.ALL_KEYS),
        SimulationOptions.DEFAULT,
        output,
        node -> Instant.parse("2030-03-04T05:00:00Z"));
  }
}
