package io.kinetra.replay;

import static io.kinetra.replay.Recordings.ORIGIN;
import static io.kinetra.replay.Recordings.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.kinetra.config.BadInputException;
import io.kinetra.node.NodeConfig;
import io.kinetra.node.storage.FileTrees;
import io.kinetra.scenario.ScenarioReader;
import io.kinetra.sim.SimulationOptions;
import io.kinetra.trace.Period;
import io.kinetra.verify.report.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Replays parts of one run, whose node 1 has a wall clock an hour ahead and node 2 a drifting
 * clock.
 */
class PeriodReplayTest {
  private static final String SCENARIO =
      """
      duration: 60s
      cluster: {nodes: 5, machines: 5}
      config: {recording.segment_duration: 10s}
      workload: {actors: 20, rate: 8, zipf: 0}
      faults:
        - {at: 0s, type: clock, nodes: [2], drift_ppm: 200}
        - {at: 35s, type: crash, nodes: [3]}
      """;

  @TempDir static Path recorded;
  private static long crashNanos;
  @TempDir Path directory;

  @BeforeAll
  static void recordRun() throws IOException {
    Path truth = recorded.resolve("truth");
    SimulatedRecording.record(
        ScenarioReader.readText(SCENARIO, NodeConfig.ALL_KEYS),
        SimulationOptions.DEFAULT.withOutputDirectory(truth),
        recorded.resolve("nodes"),
        node -> node == 1 ? ORIGIN.plusSeconds(3_600) : ORIGIN);
    crashNanos = (long) findCrash(truth).get("time_ns");
  }

  private static Map<String, Object> findCrash(Path run) throws IOException {
    List<Map<String, Object>> crashes =
        Recordings.exportEvents(run, "process").stream()
            .filter(event -> event.get("event").equals("crash"))
            .toList();
    assertThat(crashes).hasSize(1);
    return crashes.get(0);
  }

  private ReplayReport replay(Path input, Period period) throws IOException {
    return new Replay(List.of(input), period, message -> {})
        .run(directory.resolve("output"), List.of());
  }

  @Test
  void followsTheMajorityOfWallClocks() throws IOException {
    ReplayReport report = replay(recorded.resolve("nodes"), Period.WHOLE);

    assertThat(report.getVerdict()).isEqualTo(Verdict.PASS);
    assertThat(report.skippedEventCount()).isZero();
    assertThat(report.warnings()).singleElement().asString().contains("node 1", "+3600 s");
    assertThat(report.wallClock().errorNanos()).isLessThan(SECOND / 100);
    assertThat(Duration.between(ORIGIN, report.wallClock().origin()).abs())
        .isLessThan(Duration.ofMillis(100));
    assertThat(report.toText()).contains("failover not recorded").doesNotContain(" 0 ok");
    // A crashed process loses its last entries.
    assertThat(Instant.parse((String) findCrash(directory.resolve("output")).get("wall_time")))
        .isCloseTo(ORIGIN.plusNanos(crashNanos), within(300, ChronoUnit.MILLIS));
  }

  @ParameterizedTest
  @CsvSource({"2030-03-04T05:00:25Z, 2030-03-04T06:00:45+01:00", "25s, 45s"})
  void replaysOnlyThePeriodAndReadsNoOtherSegment(String from, String to) throws IOException {
    Path input = directory.resolve("input");
    FileTrees.copy(recorded.resolve("nodes"), input);
    Path first = input.resolve("node-0001/0000000000-control.krec");
    byte[] bytes = Files.readAllBytes(first);
    bytes[bytes.length * 3 / 4] ^= 0x55;
    Files.write(first, bytes);

    ReplayReport report = replay(input, new Period(from, to));

    assertThat(report.warnings()).noneMatch(warning -> warning.contains("torn"));
    assertThat(report.getVerdict()).as(report.toText()).isEqualTo(Verdict.PASS);
    assertThat(report.processCount()).isEqualTo(5);
    assertThat(report.wallClock().origin())
        .isCloseTo(ORIGIN.plusSeconds(25), within(100, ChronoUnit.MILLIS));
    assertThat(report.check().durationSeconds()).isBetween(19.5, 20.1);
    assertThat(report.check().membership().evictionCount()).isEqualTo(1);
    assertThat(findCrash(directory.resolve("output"))).containsEntry("node", 3);
  }

  @Test
  void marksWhatWasAlreadyRunningAndMissesNoRecordedNode() throws IOException {
    ReplayReport report = replay(recorded.resolve("nodes"), new Period("15s", "30s"));

    assertThat(report.check().warnings()).isEmpty();
    assertThat(Recordings.exportEvents(directory.resolve("output"), "process"))
        .hasSize(5)
        .allMatch(event -> event.containsKey("was_running"));
    assertThat(Recordings.exportEvents(directory.resolve("output"), "actor"))
        .hasSize(20)
        .allMatch(event -> event.containsKey("was_running"));
  }

  @Test
  void neverDeliversADatagramBeforeItIsSent() throws IOException {
    replay(recorded.resolve("nodes"), Period.WHOLE);

    Map<List<Object>, Integer> inFlightCounts = new HashMap<>();
    for (Map<String, Object> event :
        Recordings.exportEvents(directory.resolve("output"), "datagram")) {
      int change = event.get("event").equals("sent") ? 1 : -1;
      // A process loses the sends of its last flush interval, at its crash and at the end of the
      // run.
      if ((long) event.get("time_ns")
          < (event.get("from").equals(3) ? crashNanos : 60 * SECOND) - SECOND) {
        assertThat(
                inFlightCounts.merge(
                    List.of(event.get("from"), event.get("to"), event.get("size")),
                    change,
                    Integer::sum))
            .as("%s", event)
            .isNotNegative();
      }
    }
    assertThat(inFlightCounts).isNotEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "14:02, , ISO 8601",
    "2030-03-04T05:00:25, , offset",
    "40s, 30s, must not be after",
    ", 2020-01-01T00:00:00Z, hold nothing"
  })
  void refusesAnUnusablePeriod(String from, String to, String message) {
    assertThatThrownBy(() -> replay(recorded.resolve("nodes"), new Period(from, to)))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining(message);
  }
}
