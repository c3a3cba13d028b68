package io.kinetra.replay;

import io.kinetra.api.Application;
import io.kinetra.node.NodeConfig;
import io.kinetra.scenario.ScenarioReader;
import io.kinetra.sim.SimulationOptions;
import io.kinetra.trace.EventFields;
import io.kinetra.trace.Records;
import io.kinetra.trace.Trace;
import io.kinetra.verify.report.Report;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;

/** Produces the recordings of simulated runs, and reads the traces of their replays. */
final class Recordings {
  static final Instant ORIGIN = Instant.parse("2030-03-04T05:00:00Z");
  static final long SECOND = 1_000_000_000;

  private Recordings() {}

  static Report record(Path directory, String yaml, Application... applications) {
    return SimulatedRecording.record(
        ScenarioReader.readText(yaml, NodeConfig.ALL_KEYS),
        new SimulationOptions(1, null, List.of(applications), line -> {}),
        directory,
        node -> ORIGIN);
  }

  static List<Map<String, Object>> exportEvents(Path directory, String type) throws IOException {
    Trace trace = Trace.open(List.of(directory));
    return trace
        .scan(0, Long.MAX_VALUE, source -> true)
        .listEvents(event -> Records.formatConstant(event.getType()).equals(type))
        .stream()
        .map(event -> EventFields.describe(event, trace.getWallClock()))
        .toList();
  }
}
