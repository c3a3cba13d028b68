package io.kinetra.viewer.server;

import com.fasterxml.jackson.databind.JsonNode;
import io.kinetra.trace.EventType;
import io.kinetra.trace.Records;
import io.kinetra.trace.RunManifest;
import io.kinetra.trace.TraceEvent;
import io.kinetra.trace.WallClock;
import io.kinetra.verify.history.Activity;
import io.kinetra.verify.history.TraceIndex;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What the page loads once: the run's facts and everything that its timeline and map draw.
 *
 * @param addresses each node's address, in a replay only
 * @param processes each node's process events
 */
record RunOverview(
    String transport,
    int nodeCount,
    int machineCount,
    List<String> addresses,
    boolean isExclusive,
    long clockErrorNanos,
    @Nullable ClockTime wallClock,
    long endNanos,
    JsonNode report,
    long activityPeriodNanos,
    Map<String, int[]> activity,
    List<Span> faults,
    List<Span> gaps,
    List<ProcessChange> processes) {

  /**
   * A fault, whose {@code index} is its entry in the scenario, or a gap, whose {@code index} is its
   * node.
   */
  record Span(int index, String label, long startNanos, long endNanos) {}

  /** The clock time at run time 0, split because a browser would round Unix nanoseconds. */
  record ClockTime(long originSeconds, int originNanos, long errorNanos) {
    static ClockTime of(Instant origin, long errorNanos) {
      return new ClockTime(origin.getEpochSecond(), origin.getNano(), errorNanos);
    }
  }

  record ProcessChange(long timeNanos, int node, String event) {}

  static RunOverview build(TraceIndex index, List<TraceEvent> overview) {
    Map<Integer, Span> faults = new TreeMap<>();
    List<Span> gaps = new ArrayList<>();
    List<ProcessChange> processes = new ArrayList<>();
    for (TraceEvent event : overview) {
      long timeNanos = event.getTimeNanos();
      if (event.getType() == EventType.FAULT) {
        Records.FaultMarker fault = Records.FaultMarker.read(event);
        Span start =
            faults.getOrDefault(
                fault.index(),
                new Span(fault.index(), fault.faultType(), timeNanos, index.getEndNanos()));
        faults.put(
            fault.index(),
            fault.isStart()
                ? start
                : new Span(fault.index(), start.label(), start.startNanos(), timeNanos));
      } else if (event.getType() == EventType.GAP) {
        Records.Gap gap = Records.Gap.read(event);
        gaps.add(
            new Span(
                event.getNode(),
                gap.cause(),
                timeNanos,
                Math.min(gap.endNanos(), index.getEndNanos())));
      } else if (event.getType() == EventType.PROCESS) {
        processes.add(
            new ProcessChange(
                timeNanos,
                event.getNode(),
                Records.formatConstant(Records.readProcessEvent(event))));
      }
    }
    WallClock clock = index.getTrace().getWallClock();
    RunManifest manifest = index.getTrace().getManifest();
    return new RunOverview(
        manifest.transport(),
        manifest.nodeCount(),
        Math.max(1, manifest.machineCount()),
        index.getTrace().getDirectories().get(0).readAddresses(),
        manifest.isExclusive(),
        index.getTrace().findClockErrorNanos(),
        clock == null ? null : ClockTime.of(clock.origin(), clock.errorNanos()),
        index.getEndNanos(),
        index.getReport(),
        Activity.PERIOD_NANOS,
        index.getActivity(),
        List.copyOf(faults.values()),
        gaps,
        processes);
  }
}
