package io.kinetra.replay.infer;

import io.kinetra.replay.merge.ClusterHistory;
import io.kinetra.replay.merge.Interval;
import io.kinetra.replay.merge.ProcessHistory;
import io.kinetra.replay.merge.ProcessSurvey;
import io.kinetra.scenario.DiskState;
import io.kinetra.scenario.Fault;
import io.kinetra.scenario.FaultEffect;
import io.kinetra.scenario.Selection;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns the recorded processes' pauses, ends and restarts into faults. */
final class ProcessFaultInference {
  private ProcessFaultInference() {}

  /** Returns the faults from {@code originNanos} on, with times relative to it. */
  static List<Fault> infer(ClusterHistory history, long originNanos) {
    List<Fault> faults = new ArrayList<>();
    for (List<ProcessHistory> processes : history.processesByNode()) {
      for (int i = 0; i < processes.size(); i++) {
        ProcessHistory process = processes.get(i);
        Selection node = Selection.ofNodes(process.node());
        if (i == 0 && process.hasStart() && process.startNanos() > originNanos) {
          // A scenario starts all nodes, so one that joined later is down until then.
          faults.add(
              Faults.createAction(
                  0,
                  new FaultEffect.Leave(
                      node, Faults.roundLength(process.startNanos() - originNanos))));
        }
        for (Interval pause : process.pauses()) {
          long startNanos = Math.max(originNanos, pause.startNanos());
          if (pause.endNanos() > startNanos) {
            faults.add(
                Faults.createAction(
                    startNanos - originNanos,
                    new FaultEffect.Pause(
                        node, Faults.roundLength(pause.endNanos() - startNanos))));
          }
        }
        ProcessHistory successor = i + 1 < processes.size() ? processes.get(i + 1) : null;
        if (process.endNanos() != ProcessSurvey.NEVER
            && (successor == null || successor.startNanos() > originNanos)) {
          faults.add(describeEnd(process, successor, originNanos));
        }
      }
    }
    return faults;
  }

  private static Fault describeEnd(
      ProcessHistory process, @Nullable ProcessHistory successor, long originNanos) {
    Selection node = Selection.ofNodes(process.node());
    long timeNanos =
        Math.max(
            originNanos,
            process.hasLeft()
                ? Math.min(process.drainNanos(), process.endNanos())
                : process.endNanos());
    long restartAfterNanos =
        successor == null
            ? Fault.UNBOUNDED
            : Faults.roundLength(successor.startNanos() - timeNanos);
    return Faults.createAction(
        timeNanos - originNanos,
        process.hasLeft()
            ? new FaultEffect.Leave(node, restartAfterNanos)
            : new FaultEffect.Crash(
                node, restartAfterNanos, successor == null ? DiskState.INTACT : successor.disk()));
  }
}
