package io.kinetra.replay.infer;

import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.transport.Channel;
import io.kinetra.replay.merge.ClusterHistory;
import io.kinetra.replay.merge.Interval;
import io.kinetra.replay.merge.ProcessHistory;
import io.kinetra.replay.merge.ProcessSurvey;
import io.kinetra.replay.merge.Recovery;
import io.kinetra.scenario.DiskState;
import io.kinetra.scenario.Fault;
import io.kinetra.scenario.FaultEffect;
import io.kinetra.scenario.Selection;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Turns the recorded processes' pauses, ends and restarts into faults. */
final class ProcessFaultInference {
  private ProcessFaultInference() {}

  /** Returns the faults from {@code originNanos} on, with times relative to it. */
  static List<Fault> infer(ClusterHistory history, long originNanos) {
    List<Fault> faults = new ArrayList<>();
    history
        .unrecordedEnds()
        .forEach(
            (node, end) ->
                faults.add(
                    describeEnd(
                        node,
                        end.timeNanos(),
                        end.hasLeft(),
                        /* isWitnessed= */ false,
                        history.processesByNode().get(node).stream().findFirst().orElse(null),
                        originNanos)));
    for (List<ProcessHistory> processes : history.processesByNode()) {
      for (int i = 0; i < processes.size(); i++) {
        ProcessHistory process = processes.get(i);
        Selection node = Selection.ofNodes(process.node());
        if (i == 0 && isLateJoiner(history, process, originNanos)) {
          // A scenario starts all nodes, so one that joined later is down until then.
          faults.add(
              Faults.createAction(
                  0,
                  new FaultEffect.Leave(
                      node, Faults.roundLength(process.launchNanos() - originNanos))));
        }
        addPauses(faults, process, originNanos);
        addBlockedPorts(faults, process, originNanos);
        ProcessHistory successor = i + 1 < processes.size() ? processes.get(i + 1) : null;
        if (process.endNanos() != ProcessSurvey.NEVER
            && (successor == null || successor.launchNanos() > originNanos)) {
          long endNanos =
              process.hasLeft()
                  ? Math.min(process.drainNanos(), process.endNanos())
                  : process.endNanos();
          faults.add(
              describeEnd(
                  process.node(),
                  endNanos,
                  process.hasLeft(),
                  process.isWitnessed(),
                  successor,
                  originNanos));
        }
      }
    }
    addRecoveries(faults, history, originNanos);
    return faults;
  }

  /** Returns what the faults of {@link #infer} assume or leave out. */
  static List<String> listCaveats(ClusterHistory history, long originNanos) {
    List<String> caveats = new ArrayList<>();
    for (List<ProcessHistory> processes : history.processesByNode()) {
      for (int i = 0; i < processes.size(); i++) {
        ProcessHistory process = processes.get(i);
        if (i == 0 && isLateJoiner(history, process, originNanos)) {
          caveats.add(
              "the scenario's leave of node "
                  + process.node()
                  + " at time 0 only keeps it down until its recorded start");
        } else if (i > 0
            && process.launchNanos() == ProcessSurvey.NEVER
            && !processes.get(i - 1).hasLeft()) {
          caveats.add(
              "the scenario lacks a restart of node "
                  + process.node()
                  + ", whose time is not recorded");
        } else if (i > 0 && !process.hasStart()) {
          caveats.add(
              "the scenario assumes an intact disk for a restart of node "
                  + process.node()
                  + ", whose control ring begins later");
        }
        if (!process.blockedPeriods().isEmpty()) {
          caveats.add(
              "the scenario estimates the blocked data port of node "
                  + process.node()
                  + " from that node's own probes, which loss or a size filter fails too");
        }
        if (process.endNanos() != ProcessSurvey.NEVER
            && process.gaps().stream()
                .anyMatch(gap -> gap.endNanos() >= process.recordedEndNanos())) {
          caveats.add(
              "the scenario estimates the time and the type of an exit of node "
                  + process.node()
                  + ", which lies in a gap");
        }
      }
    }
    history
        .unrecordedEnds()
        .forEach(
            (node, end) ->
                caveats.add(
                    "the first exit of node "
                        + node
                        + (end.timeNanos() == 0
                            ? " happened before the period"
                            : " is inferred from its peers alone")));
    if (history.processesByNode().stream().anyMatch(ProcessFaultInference::endsInSilence)) {
      caveats.add(
          "a crash without a restart may be a freeze or a cut that outlasted the node's recording");
    }
    return new ArrayList<>(new LinkedHashSet<>(caveats));
  }

  private static boolean endsInSilence(List<ProcessHistory> processes) {
    ProcessHistory last = processes.isEmpty() ? null : processes.get(processes.size() - 1);
    return last != null
        && last.endNanos() != ProcessSurvey.NEVER
        && !last.hasLeft()
        && !last.isWitnessed();
  }

  private static boolean isLateJoiner(
      ClusterHistory history, ProcessHistory first, long originNanos) {
    return first.launchNanos() != ProcessSurvey.NEVER
        && first.launchNanos() > originNanos
        && !history.unrecordedEnds().containsKey(first.node());
  }

  private static void addPauses(List<Fault> faults, ProcessHistory process, long originNanos) {
    Selection node = Selection.ofNodes(process.node());
    for (Interval pause : process.pauses()) {
      long startNanos = Math.max(originNanos, pause.startNanos());
      if (pause.endNanos() > startNanos) {
        faults.add(
            Faults.createAction(
                startNanos - originNanos,
                new FaultEffect.Pause(node, Faults.roundLength(pause.endNanos() - startNanos))));
      }
    }
  }

  private static void addBlockedPorts(
      List<Fault> faults, ProcessHistory process, long originNanos) {
    for (Interval period : process.blockedPeriods()) {
      long startNanos = Math.max(originNanos, period.startNanos());
      if (period.endNanos() > startNanos) {
        faults.add(
            Faults.createCondition(
                startNanos - originNanos,
                period.endNanos() - startNanos,
                new FaultEffect.BlockedPort(
                    Channel.DATA, Selection.ALL, Selection.ofNodes(process.node()))));
      }
    }
  }

  /** No cluster is founded while a seed is down, so the scenario keeps such a node's real role. */
  static Selection inferSeeds(ClusterHistory history, long originNanos) {
    int nodeCount = history.addresses().size();
    List<Integer> seeds = new ArrayList<>(IntStream.range(0, nodeCount).boxed().toList());
    for (ProcessHistory founder : history.processes()) {
      List<NodeAddress> recordedSeeds = founder.process().getHeader().process().seeds();
      for (Recovery recovery : founder.recoveries()) {
        if (recovery.isFounding() && isFault(recovery, history, originNanos)) {
          seeds.removeIf(
              node ->
                  isDown(history, node, recovery.timeNanos())
                      && !recordedSeeds.contains(history.addresses().get(node)));
        }
      }
    }
    return seeds.isEmpty() || seeds.size() == nodeCount
        ? Selection.ALL
        : new Selection.Nodes(seeds);
  }

  private static boolean isDown(ClusterHistory history, int node, long timeNanos) {
    return history.processesByNode().get(node).stream()
        .noneMatch(
            process ->
                Math.min(process.launchNanos(), process.startNanos()) <= timeNanos
                    && timeNanos < process.endNanos());
  }

  /** The first founding is no fault, since the simulator founds its cluster by itself. */
  private static boolean isFault(Recovery recovery, ClusterHistory history, long originNanos) {
    long firstLeaseNanos =
        history.processes().stream().mapToLong(ProcessHistory::firstLeaseNanos).min().orElseThrow();
    return recovery.timeNanos()
        > Math.max(originNanos, recovery.isFounding() ? firstLeaseNanos : 0);
  }

  private static void addRecoveries(List<Fault> faults, ClusterHistory history, long originNanos) {
    for (ProcessHistory process : history.processes()) {
      for (Recovery recovery : process.recoveries()) {
        if (isFault(recovery, history, originNanos)) {
          faults.add(
              Faults.createAction(
                  recovery.timeNanos() - originNanos,
                  new FaultEffect.Recover(
                      Selection.ofNodes(process.node()), recovery.tokenFloor())));
        }
      }
    }
  }

  private static Fault describeEnd(
      int nodeIndex,
      long endNanos,
      boolean hasLeft,
      boolean isWitnessed,
      @Nullable ProcessHistory successor,
      long originNanos) {
    Selection node = Selection.ofNodes(nodeIndex);
    long timeNanos = Math.max(originNanos, endNanos);
    long restartAfterNanos =
        successor == null
            ? Fault.UNBOUNDED
            : Faults.roundLength(
                Math.min(successor.launchNanos(), successor.startNanos()) - timeNanos);
    return Faults.createAction(
        timeNanos - originNanos,
        hasLeft
            ? new FaultEffect.Leave(node, restartAfterNanos)
            : new FaultEffect.Crash(
                node,
                restartAfterNanos,
                successor == null ? DiskState.INTACT : successor.disk(),
                isWitnessed));
  }
}
