package io.kinetra.replay;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.node.storage.FileTrees;
import io.kinetra.scenario.Fault;
import io.kinetra.scenario.FaultEffect;
import io.kinetra.scenario.ScenarioReader;
import io.kinetra.scenario.Selection;
import io.kinetra.sim.ScenarioRunner;
import io.kinetra.sim.SimulationOptions;
import io.kinetra.trace.Period;
import io.kinetra.verify.report.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Periods, wrapped rings and lost files must neither invent nor hide a fault or a violation. */
class PartialRecordingTest {
  private static final String SETUP =
      """
      cluster: {nodes: 5, machines: 5}
      config: {recording.segment_duration: 5s}
      workload: {actors: 20, rate: 4, zipf: 0}
      """;
  private static final String FAULTS =
      """
      duration: 125s
      faults:
        - {at: 2s, type: crash, nodes: [4], restart_after: 28s}
        - {at: 12s, for: 14s, type: partition, groups: [["0-2"], [3]]}
        - {at: 40s, type: pause, nodes: [1], length: 15s}
        - {at: 65s, type: crash, nodes: [2], restart_after: 1s}
        - {at: 72s, type: leave, nodes: [0], restart_after: 1ms}
      """;

  @TempDir static Path recorded;
  @TempDir Path directory;

  @BeforeAll
  static void recordRun() {
    assertThat(Recordings.record(recorded, SETUP + FAULTS).violations()).isEmpty();
  }

  private Replay replayWithoutViolation(Path input, Period period, Verdict expected)
      throws IOException {
    Replay replay = new Replay(List.of(input), period, message -> {});
    ReplayReport report = replay.run(directory.resolve("output"), List.of());
    assertThat(report.getVerdict()).as(report.toText()).isEqualTo(expected);
    return replay;
  }

  /** Returns text such as {@code crash[4] partition}. */
  private static String describeFaults(Replay replay) {
    return String.join(
        " ",
        replay.getInferredScenario().scenario().faults().stream()
            .map(Fault::effect)
            .map(
                effect ->
                    effect.getType()
                        + (effect instanceof FaultEffect.OnNodes action
                            ? ((Selection.Nodes) action.nodes()).indexes()
                            : ""))
            .toList());
  }

  private Path copyWithoutSegments(int node, String rings, int firstNumber, int lastNumber)
      throws IOException {
    Path input = directory.resolve("input");
    FileTrees.copy(recorded, input);
    for (String ring : rings.split(" ")) {
      for (int number = firstNumber; number <= lastNumber; number++) {
        Files.deleteIfExists(
            input.resolve(
                String.format(Locale.ROOT, "node-%04d/%010d-%s.krec", node, number, ring)));
      }
    }
    return input;
  }

  @ParameterizedTest
  @CsvSource({
    ", , crash[4] partition pause[1] crash[2] leave[0]",
    "4s, 10s, crash[4]",
    "9s, 38s, crash[4] partition",
    "18s, 38s, crash[4] partition",
    ", 20s, crash[4] partition",
    "35s, 52s, pause[1]",
    "41s, 60s, pause[1]",
    "48s, 52s, pause[1]",
    "52s, 60s, pause[1]",
    "60s, , crash[2] leave[0]"
  })
  void periodShowsExactlyItsFaults(String from, String to, String expectedFaults)
      throws IOException {
    // Node 4 is down when these periods begin, which they cannot tell from a missing recording.
    Verdict expected =
        Arrays.asList("4s", "9s", "18s").contains(from) ? Verdict.INCONCLUSIVE : Verdict.PASS;
    assertThat(describeFaults(replayWithoutViolation(recorded, new Period(from, to), expected)))
        .isEqualTo(expectedFaults);
  }

  /** Node 1 is frozen in a view that the others left several segments before the period. */
  @Test
  void periodBeginsWithTheClusterAndTheAncestorsOfEachView() throws IOException {
    replayWithoutViolation(recorded, new Period("52s", "54s"), Verdict.PASS);

    List<Map<String, Object>> views = Recordings.exportEvents(directory.resolve("output"), "view");
    Map<String, Object> frozen =
        views.stream().filter(view -> view.get("node").equals(1)).findFirst().orElseThrow();
    assertThat(views)
        .filteredOn(view -> !view.get("node").equals(1))
        .hasSize(4)
        .allSatisfy(
            view -> {
              assertThat(view.get("cluster_id")).isNotNull().isEqualTo(frozen.get("cluster_id"));
              assertThat(view.get("ancestor_ids").toString()).contains(frozen.get("id").toString());
            });
  }

  @Test
  void dataRingDatesARestartThatTheControlRingHasLost() throws IOException {
    Replay replay =
        replayWithoutViolation(
            copyWithoutSegments(2, "control", 0, 17), Period.WHOLE, Verdict.INCONCLUSIVE);
    assertThat(replay.formatScenario())
        .containsPattern("at: 6[0-5]\\d*m?s, type: crash, nodes: \\[2\\]")
        .contains("type: partition", "assumes an intact disk")
        .doesNotContain("disk: empty");
    assertThat(replay.getWarnings())
        .anyMatch(warning -> warning.contains("control loop of node 2"));
  }

  /** Only its control ring has a node's verdicts on its peers, which S2 and P2 judge. */
  @ParameterizedTest
  @CsvSource({"75s, INCONCLUSIVE", "95s, PASS"})
  void passesOnlyAPeriodThatAWrappedControlRingCovers(String from, Verdict expected)
      throws IOException {
    replayWithoutViolation(
        copyWithoutSegments(2, "control", 0, 17), new Period(from, null), expected);
  }

  @Test
  void restartBetweenTwoCollectionsIsNamedAndNotDated() throws IOException {
    Replay replay =
        replayWithoutViolation(
            copyWithoutSegments(2, "control data", 8, 17), Period.WHOLE, Verdict.INCONCLUSIVE);
    assertThat(describeFaults(replay)).doesNotContain("crash[2]");
    assertThat(replay.formatScenario()).contains("lacks a restart of node 2");
  }

  @ParameterizedTest
  @CsvSource({
    "1, control data, 0, 8",
    "1, control, 0, 7",
    "3, control, 0, 3",
    "3, data, 0, 99",
    "0, control, 3, 4",
    "4, control data, 0, 0",
    "1, control data, 0, 99"
  })
  void lostFilesGiveAWarning(int node, String rings, int firstNumber, int lastNumber)
      throws IOException {
    Replay replay =
        replayWithoutViolation(
            copyWithoutSegments(node, rings, firstNumber, lastNumber),
            Period.WHOLE,
            Verdict.INCONCLUSIVE);
    assertThat(replay.getWarnings()).anyMatch(warning -> warning.contains("of node " + node));
    assertThat(describeFaults(replay))
        .contains("crash[4]", "crash[2]")
        .doesNotContainPattern("crash\\[[013]");
  }

  @ParameterizedTest
  @CsvSource({"0s", "10s"})
  void clusterThatLostMostDisksMayWaitForItsOperator(String from) throws IOException {
    Path input = directory.resolve("input");
    Recordings.record(
        input,
        SETUP
            + "duration: 50s\nfaults: [{at: 2s, type: crash, nodes: [0, 2, 3], restart_after: 1700ms, disk: empty}]");
    assertThat(
            replayWithoutViolation(input, new Period(from, null), Verdict.INCONCLUSIVE)
                .formatScenario())
        .doesNotContain("type: delay");
  }

  /** Nodes without a quorum repeat the same datagrams, from which no clock can be aligned. */
  @Test
  void repeatedDatagramsGiveNoNetworkFault() throws IOException {
    Path input = directory.resolve("input");
    Recordings.record(
        input,
        """
        seed: 66000000058
        duration: 100s
        cluster: {nodes: 6, machines: 6}
        config: {ownership.policy: exclusive, recording.segment_duration: 5s}
        workload: {actors: 20, rate: 4}
        faults:
          - {at: 19560ms, for: 9441ms, every: 7323ms, type: crash, nodes: {random: 1}, restart_after: 4520ms, disk: stale}
          - {at: 38101ms, type: crash, nodes: [1, 3, 5], restart_after: 2410ms}
          - {at: 42565ms, for: 6335ms, every: 5223ms, type: crash, nodes: [5], restart_after: 2135ms}
          - {at: 45622ms, for: 18866ms, every: 348ms, type: crash, nodes: ["0-1"], restart_after: 622ms}
          - {at: 48291ms, type: crash, nodes: [0, "2-5"], restart_after: 7936ms, disk: empty}
          - {at: 48877ms, for: 8005ms, every: 594ms, type: crash, nodes: {random: 1}, restart_after: 653ms, disk: stale}
        """);
    assertThat(describeFaults(replayWithoutViolation(input, Period.WHOLE, Verdict.INCONCLUSIVE)))
        .contains("crash")
        .doesNotContain("loss", "delay");
  }

  /** An operator who recovers the smaller side of a partition gives its names two owners. */
  @Test
  void realOverlapFailsEveryPeriodThatContainsItAndTheRerun() throws IOException {
    Path input = directory.resolve("input");
    Recordings.record(
        input,
        SETUP
            + """
        duration: 60s
        faults:
          - {at: 5s, type: partition, groups: [["0-2"], ["3-4"]]}
          - {at: 6s, type: crash, nodes: [3, 4], restart_after: 1s}
          - {at: 25s, type: recover, nodes: [3]}
        """);
    for (Period period :
        List.of(
            Period.WHOLE,
            new Period("20s", "50s"),
            new Period("50s", null),
            new Period("52s", "52500ms"))) {
      ReplayReport report =
          new Replay(List.of(input), period, message -> {})
              .run(directory.resolve("output"), List.of());
      assertThat(report.check().overlapCount()).as("%s", period).isPositive();
      assertThat(report.check().violations())
          .anyMatch(violation -> violation.invariant().equals("S1"));
    }
    String scenario = new Replay(List.of(input), message -> {}).formatScenario();
    assertThat(
            ScenarioRunner.run(ScenarioReader.readText(scenario), SimulationOptions.DEFAULT)
                .overlapCount())
        .as(scenario)
        .isPositive();
  }

  @Test
  void isInconclusiveWithoutTheRecordingOfANode() throws IOException {
    assertInconclusiveReplay(copyWithoutSegments(1, "control data", 0, 99));
  }

  @Test
  void isInconclusiveWithAGapInTheRecordingOfANode() throws IOException {
    assertInconclusiveReplay(copyWithoutSegments(0, "control", 3, 4));
  }

  private void assertInconclusiveReplay(Path input) throws IOException {
    ReplayReport report =
        new Replay(List.of(input), message -> {}).run(directory.resolve("output"), List.of());
    assertThat(report.getVerdict()).isEqualTo(Verdict.INCONCLUSIVE);
  }
}
