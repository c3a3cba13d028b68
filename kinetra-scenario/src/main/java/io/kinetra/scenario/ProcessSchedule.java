package io.kinetra.scenario;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/** Tracks the planned state of each process, and emits only the steps that change it. */
final class ProcessSchedule {
  private static final long MIN_RUNNING_NANOS = 2_000_000_000L;
  private static final long NONE = -1;

  private enum State {
    RUNNING,
    LEAVING,
    CRASHED
  }

  private static final class PlannedProcess {
    State state = State.RUNNING;
    long runningSinceNanos = -MIN_RUNNING_NANOS;
    long resumeNanos = NONE;
    long restartNanos = NONE;
  }

  private final PlannedProcess[] processes;
  private final StepQueue steps;

  ProcessSchedule(int nodeCount, StepQueue steps) {
    this.processes = new PlannedProcess[nodeCount];
    this.steps = steps;
    Arrays.setAll(processes, node -> new PlannedProcess());
  }

  /** Returns whether a {@code random} selection may draw {@code node}. */
  boolean isEligible(long nowNanos, int node) {
    PlannedProcess process = processes[node];
    return process.state == State.RUNNING
        && process.resumeNanos == NONE
        && nowNanos - process.runningSinceNanos >= MIN_RUNNING_NANOS;
  }

  void pause(long nowNanos, int node, long lengthNanos, boolean isExternal) {
    PlannedProcess process = processes[node];
    long resumeNanos = nowNanos + lengthNanos;
    if (process.state == State.CRASHED || resumeNanos <= process.resumeNanos) {
      return;
    }
    if (process.resumeNanos == NONE) {
      steps.emit(new TimelineEvent.Pause(nowNanos, node, isExternal));
    }
    process.resumeNanos = resumeNanos;
    steps.addRecovery(
        resumeNanos,
        () -> {
          if (process.resumeNanos == resumeNanos) {
            process.resumeNanos = NONE;
            process.runningSinceNanos = resumeNanos;
            steps.emit(new TimelineEvent.Resume(resumeNanos, node, isExternal));
          }
        });
  }

  void crash(long nowNanos, int node, FaultEffect.Crash crash, boolean isExternal) {
    PlannedProcess process = processes[node];
    if (process.state != State.CRASHED) {
      process.state = State.CRASHED;
      process.resumeNanos = NONE;
      steps.emit(new TimelineEvent.Crash(nowNanos, node, isExternal, crash.isWitnessed()));
      planRestart(nowNanos, node, crash.restartAfterNanos(), crash.disk(), isExternal);
    }
  }

  /**
   * Drains {@code nodes}, also by force if they are the last ones that run: that stops the cluster.
   */
  void leave(long nowNanos, BitSet nodes, FaultEffect.Leave leave, boolean isExternal) {
    boolean isForced =
        leave.isForced()
            || IntStream.range(0, processes.length)
                .allMatch(node -> nodes.get(node) || processes[node].state != State.RUNNING);
    nodes.stream().forEach(node -> leaveNode(nowNanos, node, leave, isExternal, isForced));
  }

  private void leaveNode(
      long nowNanos, int node, FaultEffect.Leave leave, boolean isExternal, boolean isForced) {
    PlannedProcess process = processes[node];
    if (process.state == State.RUNNING) {
      process.state = State.LEAVING;
      steps.emit(
          new TimelineEvent.Leave(nowNanos, node, isExternal, isForced, leave.timeoutNanos()));
      planRestart(nowNanos, node, leave.restartAfterNanos(), DiskState.INTACT, isExternal);
    }
  }

  private void planRestart(
      long nowNanos, int node, long restartAfterNanos, DiskState disk, boolean isExternal) {
    PlannedProcess process = processes[node];
    long restartNanos = restartAfterNanos == Fault.UNBOUNDED ? NONE : nowNanos + restartAfterNanos;
    process.restartNanos = restartNanos;

    if (restartNanos == NONE) {
      return;
    }
    steps.addRecovery(
        restartNanos,
        () -> {
          if (process.restartNanos == restartNanos) {
            process.restartNanos = NONE;
            process.state = State.RUNNING;
            process.runningSinceNanos = restartNanos;
            steps.emit(new TimelineEvent.Restart(restartNanos, node, disk, isExternal));
          }
        });
  }
}
