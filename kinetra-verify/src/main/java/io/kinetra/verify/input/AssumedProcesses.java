package io.kinetra.verify.input;

import io.kinetra.scenario.FaultTimeline;
import io.kinetra.scenario.ScenarioReader;
import io.kinetra.scenario.ScenarioWriter;
import io.kinetra.scenario.TimelineEvent;
import io.kinetra.trace.CheckSettings;
import io.kinetra.trace.ProcessEvent;
import io.kinetra.trace.RunManifest;
import io.kinetra.trace.Trace;
import io.kinetra.trace.TraceWriter;
import io.kinetra.verify.model.Limits;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Supplies the process events of the nodes that other machines ran, from the run's scenario. With
 * them, the output of one machine can be checked by itself.
 */
final class AssumedProcesses {
  private final BitSet nodes;
  private final IntFunction<TraceWriter> writers;
  private final Deque<TimelineEvent.OnNode> steps = new ArrayDeque<>();
  private boolean hasStarted;
  private long loadStartNanos = Limits.NEVER;

  AssumedProcesses(Trace trace, IntFunction<TraceWriter> writers) {
    this.writers = writers;
    Path scenarioFile = trace.getDirectories().get(0).path().resolve(ScenarioWriter.FILE_NAME);
    nodes = Files.exists(scenarioFile) ? findOtherNodes(trace) : new BitSet();
    if (!nodes.isEmpty()) {
      for (TimelineEvent event :
          FaultTimeline.resolve(ScenarioReader.readIgnoringConfig(scenarioFile)).events()) {
        if (event instanceof TimelineEvent.OnNode step && nodes.get(step.node())) {
          steps.add(step);
        }
      }
    }
  }

  BitSet getNodes() {
    return nodes;
  }

  /** Writes the events up to {@code nowNanos}; {@code isPhase} marks the time of a phase event. */
  void advanceTo(long nowNanos, boolean isPhase) {
    if (!hasStarted) {
      hasStarted = true;
      nodes.stream()
          .forEach(node -> writers.apply(node).recordProcess(nowNanos, node, ProcessEvent.START));
    }
    if (isPhase) {
      loadStartNanos = Math.min(loadStartNanos, nowNanos);
    }
    while (!steps.isEmpty() && steps.getFirst().timeNanos() <= nowNanos - loadStartNanos) {
      TimelineEvent.OnNode step = steps.removeFirst();
      ProcessEvent event = toProcessEvent(step);
      if (event != null) {
        writers
            .apply(step.node())
            .recordProcess(loadStartNanos + step.timeNanos(), step.node(), event);
      }
    }
  }

  private static BitSet findOtherNodes(Trace trace) {
    BitSet others = new BitSet();
    others.set(0, trace.getManifest().nodeCount());
    for (RunManifest manifest : trace.getManifests()) {
      CheckSettings checks = manifest.checks();
      if (checks.localNodeCount() == 0) {
        return new BitSet();
      }
      others.clear(checks.firstLocalNode(), checks.firstLocalNode() + checks.localNodeCount());
    }
    return others;
  }

  private static @Nullable ProcessEvent toProcessEvent(TimelineEvent.OnNode step) {
    if (step instanceof TimelineEvent.Crash) {
      return ProcessEvent.CRASH;
    } else if (step instanceof TimelineEvent.Leave) {
      return ProcessEvent.STOP;
    } else if (step instanceof TimelineEvent.Pause) {
      return ProcessEvent.PAUSE;
    } else if (step instanceof TimelineEvent.Resume) {
      return ProcessEvent.RESUME;
    }
    return step instanceof TimelineEvent.Restart ? ProcessEvent.START : null;
  }
}
