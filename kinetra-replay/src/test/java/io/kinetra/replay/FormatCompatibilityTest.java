package io.kinetra.replay;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.node.NodeConfig;
import io.kinetra.scenario.Fault;
import io.kinetra.scenario.Scenario;
import io.kinetra.scenario.ScenarioReader;
import io.kinetra.sim.ScenarioRunner;
import io.kinetra.sim.SimulationOptions;
import io.kinetra.trace.EventFields;
import io.kinetra.trace.Trace;
import io.kinetra.trace.TraceEvent;
import io.kinetra.trace.TraceReader;
import io.kinetra.verify.report.Report;
import io.kinetra.verify.report.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Opens recordings that earlier builds wrote while they ran the scenario beside them. They are
 * never regenerated: a new format version gets a new directory. The expected figures are those that
 * release 0.1.0 reported.
 */
class FormatCompatibilityTest {
  private static final Path RESOURCES = Path.of("src/test/resources");
  private static final long SECOND = 1_000_000_000;

  @TempDir Path output;

  private static Replay openFixture(String name) throws IOException {
    return new Replay(List.of(RESOURCES.resolve(name)), message -> {});
  }

  @ParameterizedTest
  @CsvSource({
    "format-1, 6, 20, 4, 96, 249, 116, 208, 49",
    "format-2, 6, 16, 4, 83, 230, 116, 141, 49",
    "format-2-data-inputs, 2, 0, 0, 4, 19, 4, 0, 3"
  })
  void readsEveryEventWithoutReExecuting(
      String name,
      int processCount,
      int overlapCount,
      int evictionCount,
      int actorCount,
      int leaseCount,
      int memberCount,
      int routeCount,
      int viewCount)
      throws IOException {
    ReplayReport report = openFixture(name).run(output, List.of());

    assertThat(report.warnings())
        .singleElement()
        .asString()
        .contains("different build", "not re-executed");
    assertThat(report.replayedEventCount()).isZero();
    assertThat(report.skippedEventCount()).isPositive();
    assertThat(report.getVerdict()).isEqualTo(Verdict.PASS);
    assertThat(report.processCount()).isEqualTo(processCount);
    assertThat(report.check().overlapCount()).isEqualTo(overlapCount);
    assertThat(report.check().membership().evictionCount()).isEqualTo(evictionCount);
    Map<String, Integer> counts = countEvents();
    assertThat(
            Stream.of("actor", "lease", "member", "route", "view")
                .map(type -> counts.getOrDefault(type, 0)))
        .containsExactly(actorCount, leaseCount, memberCount, routeCount, viewCount);
  }

  /** The first fixture precedes the release, which could not decode some of its layouts either. */
  @ParameterizedTest
  @CsvSource({
    "format-1, 3628, 522, 0, 765",
    "format-2, 3652, 476, 0, 0",
    "format-2-data-inputs, 309, 22, 24, 0"
  })
  void describesEveryDatagram(
      String name, int sentCount, int voteCount, int askCount, int malformedCount)
      throws IOException {
    openFixture(name).run(output, List.of());

    Map<String, Integer> counts = countEvents();

    assertThat(
            Stream.of("sent", "vote", "ask", "malformed").map(type -> counts.getOrDefault(type, 0)))
        .containsExactly(sentCount, voteCount, askCount, malformedCount);
  }

  /** Counts the events by type, the sent datagrams, and their messages by type. */
  private Map<String, Integer> countEvents() throws IOException {
    Map<String, Integer> counts = new TreeMap<>();
    TraceReader reader = Trace.open(List.of(output)).read();
    for (TraceEvent event = reader.readNext(); event != null; event = reader.readNext()) {
      Map<String, Object> fields = EventFields.describe(event);
      counts.merge((String) fields.get("type"), 1, Integer::sum);
      if ("sent".equals(fields.get("event"))) {
        counts.merge("sent", 1, Integer::sum);
        for (Object message : (List<?>) fields.get("messages")) {
          counts.merge((String) ((Map<?, ?>) message).get("type"), 1, Integer::sum);
        }
      }
    }
    return counts;
  }

  @ParameterizedTest
  @ValueSource(strings = {"format-1", "format-2"})
  void infersTheScenarioThatWasRun(String name) throws IOException {
    List<Fault> expected =
        ScenarioReader.readFile(
                RESOURCES.resolve(name).resolve("scenario.yaml"), List.of(), NodeConfig.ALL_KEYS)
            .faults();

    Replay replay = openFixture(name);
    Scenario inferred = replay.getInferredScenario().scenario();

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
    Report rerun =
        ScenarioRunner.run(
            ScenarioReader.readText(replay.formatScenario()), SimulationOptions.DEFAULT);
    assertThat(rerun.membership().evictionCount()).isEqualTo(4);
    assertThat(rerun.overlapCount()).isPositive();
  }
}
