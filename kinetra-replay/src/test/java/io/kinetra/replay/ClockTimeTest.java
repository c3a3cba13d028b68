package io.kinetra.replay;

import static io.kinetra.replay.Recordings.ORIGIN;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.node.NodeConfig;
import io.kinetra.scenario.ScenarioReader;
import io.kinetra.sim.SimulationOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares each event's clock time in a replay with the time at which it was simulated. */
class ClockTimeTest {
  @TempDir Path directory;

  /** The skews are those of the five machines' wall clocks; node 0, the leader, has the drift. */
  @ParameterizedTest
  @CsvSource({
    "0 0 0 0 0, 0, 5",
    "0 0 0 0 0, 400, 20",
    "0 27 29 31 33, 0, 32",
    "-300 0 40 45 3600000, -400, 365"
  })
  void staysWithinTheStatedError(String skewsMillis, int driftPpm, long maxErrorMillis)
      throws IOException {
    long[] skews = Stream.of(skewsMillis.split(" ")).mapToLong(Long::parseLong).toArray();
    String scenario =
        "{duration: 40s, cluster: {nodes: 5, machines: 5}, workload: {actors: 20, lifetime: 5s},"
            + " faults: [{at: 0s, type: clock, nodes: [0], drift_ppm: "
            + driftPpm
            + "}]}";
    SimulatedRecording.record(
        ScenarioReader.readText(scenario, NodeConfig.ALL_KEYS),
        SimulationOptions.DEFAULT.withOutputDirectory(directory.resolve("run")),
        directory.resolve("nodes"),
        node -> ORIGIN.plusMillis(skews[node]));
    Map<List<Object>, Instant> expectedTimes = new HashMap<>();
    for (Map<String, Object> event : Recordings.exportEvents(directory.resolve("run"), "actor")) {
      expectedTimes.put(getKey(event), ORIGIN.plusNanos((long) event.get("time_ns")));
    }

    ReplayReport report =
        new Replay(List.of(directory.resolve("nodes")), message -> {})
            .run(directory.resolve("replay"), List.of());

    Duration error = Duration.ofNanos(report.wallClock().errorNanos());
    assertThat(error).isLessThan(Duration.ofMillis(maxErrorMillis));
    assertThat(Recordings.exportEvents(directory.resolve("replay"), "actor"))
        .hasSizeGreaterThan(100)
        .map(
            event ->
                Duration.between(
                    expectedTimes.get(getKey(event)),
                    Instant.parse((String) event.get("wall_time"))))
        .allSatisfy(difference -> assertThat(difference.abs()).isLessThanOrEqualTo(error));
  }

  @Test
  void ignoresDatagramsOfAnUnrecordedProcessThatItsSuccessorRepeats() throws IOException {
    Path nodes = directory.resolve("nodes");
    Recordings.record(
        nodes,
        "{duration: 40s, cluster: {nodes: 5}, faults: [{at: 20s, type: crash, nodes: [3], restart_after: 5s, disk: empty}]}");
    try (Stream<Path> files = Files.list(nodes.resolve("node-0003"))) {
      for (Path file : files.sorted().limit(2).toList()) {
        Files.delete(file);
      }
    }

    ReplayReport report =
        new Replay(List.of(nodes), message -> {}).run(directory.resolve("replay"), List.of());

    assertThat(report.processCount()).isEqualTo(5);
    assertThat(Duration.ofNanos(report.wallClock().errorNanos())).isLessThan(Duration.ofMillis(20));
  }

  private static List<Object> getKey(Map<String, Object> event) {
    return List.of(event.get("activation"), event.get("event"));
  }
}
