package io.kinetra.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.event.ActorEvent;
import io.kinetra.core.random.SeededRandom;
import io.kinetra.scenario.ScenarioReader;
import io.kinetra.trace.EventType;
import io.kinetra.trace.Records;
import io.kinetra.trace.RequestResult;
import io.kinetra.trace.Trace;
import io.kinetra.trace.TraceEvent;
import io.kinetra.trace.TraceReader;
import io.kinetra.verify.report.FaultFigures;
import io.kinetra.verify.report.Report;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.assertj.core.util.DoubleComparator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares the report's failovers with the calls in the trace. Generated faults hit one of the
 * nodes from {@link #CALLER_COUNT} on each, and the others call every name many times a second.
 */
class FailoverFigureTest {
  private static final int CALLER_COUNT = 5;
  private static final int FAULT_COUNT = 3;

  /** The report counts to the last failure, and this test from reply to reply. */
  private static final double TOLERANCE_SECONDS = 0.6;

  private record Reply(long nameId, long timeNanos, int host, long fencingToken) {}

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void reportsTheLongestGapThatTheCallersSee(long seed) throws IOException {
    assertFiguresMatchTrace(generateScenario(seed, ""));
  }

  /** Ticks also start these names, and each start is passed on to the node of its match. */
  @ParameterizedTest
  @ValueSource(longs = {9, 10, 11, 12})
  void reportsItForAnchoredMatches(long seed) throws IOException {
    assertFiguresMatchTrace(
        generateScenario(seed, ", match: {size: 1, tick_rate: 2, placement: explicit}"));
  }

  private void assertFiguresMatchTrace(String scenario) throws IOException {
    Report report =
        ScenarioRunner.run(
            ScenarioReader.readText(scenario),
            SimulationOptions.DEFAULT.withOutputDirectory(directory));
    Map<Integer, Double> gapsByHost = measureGaps();

    assertThat(report.faults().failovers().stream().map(FaultFigures.Failover::failoverSeconds))
        .as(scenario)
        .hasSize(FAULT_COUNT)
        .usingElementComparator(new DoubleComparator(TOLERANCE_SECONDS))
        .containsExactlyElementsOf(gapsByHost.values());
  }

  /** The faults are 1.5 to 8 s apart, so that one often begins during the last one's failover. */
  private static String generateScenario(long seed, String workloadSuffix) {
    SeededRandom random = new SeededRandom(seed);
    StringBuilder text =
        new StringBuilder(
            """
        name: failovers
        seed: %d
        duration: 50s
        cluster: {nodes: 8, machines: 8}
        workload: {actors: 48, rate: 200, lookup_rate: 0, zipf: 0%s}
        faults:
        """
                .formatted(seed, workloadSuffix));
    long atMillis = 3_000;
    for (int node = CALLER_COUNT; node < CALLER_COUNT + FAULT_COUNT; node++) {
      String fault =
          switch (random.nextInt(4)) {
            case 0 -> "type: crash, nodes: [%d]";
            case 1 -> "type: pause, nodes: [%d], length: 60s";
            case 2 -> "for: 60s, type: loss, to: [%d], rate: 1";
            default -> "for: 60s, type: loss, to: [%d], rate: 0.6";
          };
      text.append("  - {at: %dms, %s}\n".formatted(atMillis, fault.replace("%d", "" + node)));
      atMillis += 1_500 + random.nextInt(6_500);
    }
    return text.toString();
  }

  /**
   * Returns for each faulty host the longest time from a name's last reply there to its next reply.
   * If the name starts on another faulty host before that, the rest of the time is that host's.
   */
  private Map<Integer, Double> measureGaps() throws IOException {
    Map<Long, Reply> lastReplies = new HashMap<>();
    Map<Integer, Double> gapsByHost = new TreeMap<>();
    for (int host = CALLER_COUNT; host < CALLER_COUNT + FAULT_COUNT; host++) {
      gapsByHost.put(host, 0.0); // It may run no name.
    }
    TraceReader reader = Trace.open(List.of(directory)).read();
    for (TraceEvent event = reader.readNext(); event != null; event = reader.readNext()) {
      Reply reply = findReply(event);
      Reply last = reply == null ? null : lastReplies.get(reply.nameId());
      if (reply == null || (last != null && last.fencingToken() > reply.fencingToken())) {
        continue;
      }
      lastReplies.put(reply.nameId(), reply);
      if (last != null
          && last.host() >= CALLER_COUNT
          && last.fencingToken() != reply.fencingToken()) {
        gapsByHost.merge(last.host(), (reply.timeNanos() - last.timeNanos()) / 1e9, Math::max);
      }
    }
    return gapsByHost;
  }

  private static @Nullable Reply findReply(TraceEvent event) {
    if (event.getType() == EventType.REQUEST && event.getNode() < CALLER_COUNT) {
      Records.Request request = Records.Request.read(event);
      return request.result() == RequestResult.OK
          ? new Reply(
              request.nameId(), event.getTimeNanos(), request.host(), request.fencingToken())
          : null;
    } else if (event.getType() == EventType.ACTOR && event.getNode() >= CALLER_COUNT) {
      Records.ActorChange change = Records.ActorChange.read(event);
      return change.event() == ActorEvent.STARTED
          ? new Reply(
              change.name().id(), event.getTimeNanos(), event.getNode(), change.fencingToken())
          : null;
    }
    return null;
  }
}
