package io.kinetra.sim.fabric;

import io.kinetra.core.config.Timeouts;
import io.kinetra.core.control.PreparedExitNotice;
import io.kinetra.core.data.migration.DrainBarrier;
import io.kinetra.core.data.migration.DrainFailure;
import io.kinetra.core.data.migration.DrainListener;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.scenario.DiskState;
import io.kinetra.trace.ProcessEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The nodes that are the cores of one process, and so start, drain and restart together. */
final class NodeGroup implements DrainListener, DrainBarrier.Cores {
  /** The interval at which an expired timeout checks whether its process has resumed. */
  private static final long PAUSE_POLL_NANOS = 10_000_000;

  private final List<SimulatedNode> nodes = new ArrayList<>();
  private DrainBarrier barrier = new DrainBarrier(1, this, this);
  private @Nullable DiskState pendingRestart;
  private boolean isLeaving;
  private @Nullable DrainFailure drainFailure;

  void addNode(SimulatedNode node) {
    nodes.add(node);
  }

  /** Starts a process now, or as soon as the present one has left. */
  void start(DiskState diskState) {
    if (isRunning()) {
      pendingRestart = isLeaving ? diskState : null;
      return;
    }
    pendingRestart = null;
    isLeaving = false;
    barrier = new DrainBarrier(nodes.size(), this, this);
    nodes.forEach(node -> node.start(diskState));
  }

  void cancelRestart() {
    pendingRestart = null;
  }

  /** Ends all cores at once, and lets the witness of their process report that. */
  void killProcess() {
    List<ClusterState> states =
        nodes.stream()
            .map(SimulatedNode::getProcess)
            .filter(Objects::nonNull)
            .map(SimulatedProcess::getClusterState)
            .toList();
    nodes.forEach(node -> node.endProcess(ProcessEvent.CRASH));
    nodes.get(0).scheduleExitNotice(PreparedExitNotice.of(states));
  }

  /** As on a real node, a command joins a drain that is under way, also if a core's has failed. */
  void startDrain(boolean isForced) {
    if (isRunning()) {
      boolean isNew = isForced || !isLeaving;
      isLeaving = true;
      pendingRestart = null;
      drainFailure = null;
      if (isNew) {
        submitDrains(isForced);
      }
    }
  }

  /** Makes the draining process exit by {@code timeNanos}. */
  void scheduleTimeout(long timeNanos) {
    int startCount = nodes.get(0).getStartCount();
    nodes.get(0).schedule(timeNanos, () -> expireTimeout(startCount));
  }

  private void expireTimeout(int startCount) {
    SimulatedNode first = nodes.get(0);
    if (first.getStartCount() != startCount || !isRunning()) {
      return;
    }
    if (nodes.stream()
        .map(SimulatedNode::getProcess)
        .anyMatch(process -> process != null && process.isPaused())) {
      scheduleTimeout(first.getNowNanos() + PAUSE_POLL_NANOS);
      return;
    }
    nodes.forEach(SimulatedNode::exitAtTimeout);
    if (pendingRestart != null) {
      start(pendingRestart);
    }
  }

  @Override
  public void forceDrains() {
    submitDrains(/* isForced= */ true);
  }

  @Override
  public void allowExit(int coreIndex) {
    SimulatedProcess process = nodes.get(coreIndex).getProcess();
    if (process != null) {
      process.sendCommand(new ControlCommand.AllowExit());
    }
  }

  private void submitDrains(boolean isForced) {
    if (isForced) {
      barrier.force();
    }
    for (SimulatedNode node : nodes) {
      SimulatedProcess process = node.getProcess();
      if (process != null) {
        process.startDrain(isForced, barrier.createListener(node.getCore().index()));
      }
    }
  }

  @Override
  public void onFailure(DrainFailure failure) {
    drainFailure = failure;
    isLeaving = false;
    pendingRestart = null;
  }

  @Nullable DrainFailure getDrainFailure() {
    return drainFailure;
  }

  void handleLeft(SimulatedNode node) {
    barrier.markLeft(node.getCore().index());
    if (node.getCore().index() == 0 && isRunning()) {
      // A further core that is cut off can found no view, so only the timeout ends its process.
      scheduleTimeout(node.getNowNanos() + node.createConfig().get(Timeouts.DRAIN_TIMEOUT));
    }
    if (pendingRestart != null) {
      start(pendingRestart);
    }
  }

  private boolean isRunning() {
    return nodes.stream().anyMatch(node -> node.getProcess() != null);
  }
}
