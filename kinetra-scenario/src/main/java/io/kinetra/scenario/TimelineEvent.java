package io.kinetra.scenario;

import org.jspecify.annotations.Nullable;

/**
 * One step that a driver performs. A driver ignores a step that does not apply, such as the pause
 * of a process that has already finished leaving. {@code isExternal} is that of the step's fault.
 */
public sealed interface TimelineEvent {
  long timeNanos();

  /** A step on one node. */
  sealed interface OnNode extends TimelineEvent {
    int node();
  }

  /** The trace's {@code fault} event. A fault ends with its last resume or restart. */
  record Marker(long timeNanos, int faultIndex, boolean isStart) implements TimelineEvent {}

  /** Overlapping pauses are merged, so pauses and resumes alternate unless the node crashes. */
  record Pause(long timeNanos, int node, boolean isExternal) implements OnNode {}

  record Resume(long timeNanos, int node, boolean isExternal) implements OnNode {}

  /** Kills the process, which may be paused or leaving. */
  record Crash(long timeNanos, int node, boolean isExternal, boolean isWitnessed)
      implements OnNode {
    public Crash(long timeNanos, int node, boolean isExternal) {
      this(timeNanos, node, isExternal, /* isWitnessed= */ false);
    }
  }

  /** Begins a graceful stop; see {@link FaultEffect.Leave}. */
  record Leave(long timeNanos, int node, boolean isExternal, boolean isForced, long timeoutNanos)
      implements OnNode {
    public Leave(long timeNanos, int node, boolean isExternal, boolean isForced) {
      this(timeNanos, node, isExternal, isForced, Fault.UNBOUNDED);
    }

    public Leave(long timeNanos, int node, boolean isExternal) {
      this(timeNanos, node, isExternal, /* isForced= */ false);
    }
  }

  /** Starts a new process; if the old one is still leaving, as soon as it has stopped. */
  record Restart(long timeNanos, int node, DiskState disk, boolean isExternal) implements OnNode {}

  /** See {@link FaultEffect.Recover}; only the first selected node may found a cluster. */
  record Recover(long timeNanos, int node, long tokenFloor, boolean isFirst) implements OnNode {}

  /** Sets the product of the active {@code slow} factors, which outlasts a restart. */
  record SetCpuFactor(long timeNanos, int node, double factor) implements OnNode {}

  /** Sets the sum of the active drifts, which outlasts a restart. */
  record SetClockDrift(long timeNanos, int node, int driftPpm) implements OnNode {}

  /** Sets whether any {@code read_only_disk} is active, which outlasts a restart. */
  record SetDiskReadOnly(long timeNanos, int node, boolean isReadOnly) implements OnNode {}

  /** Sets the mode of the active {@code store_failure}, or null; it outlasts a restart. */
  record SetStoreFailure(long timeNanos, int node, FaultEffect.StoreFailure.@Nullable Mode mode)
      implements OnNode {}

  /** A step of {@link FaultEffect.Wire}. */
  record SetWireVersion(long timeNanos, int node, int version, boolean isActivation)
      implements OnNode {}

  /** Gives the node the command to change {@code cluster.max_pause}. */
  record SetMaxPause(long timeNanos, int node, long valueNanos) implements OnNode {}

  /** Adds {@code stepNanos} to the wall clock, which outlasts a restart. */
  record StepWallClock(long timeNanos, int node, long stepNanos, boolean isExternal)
      implements OnNode {}
}
