package io.kinetra.sim;

import io.kinetra.core.model.View;

/** Follows the views and moves of a scenario run without changing its trace. */
@FunctionalInterface
public interface ViewObserver {
  /** Ignores every view. */
  ViewObserver NONE = (timeNanos, node, view) -> {};

  /**
   * Reports that {@code node} has installed {@code view}, on the thread of that node's machine.
   *
   * @param timeNanos the scenario time, or -1 before the load has started
   */
  void onView(long timeNanos, int node, View view);

  /** Reports that an activation has started on {@code node}, if the workload is replicated. */
  default void onActorStart(long timeNanos, int node) {}

  /** Reports that an actor has moved from node {@code source} to node {@code target}. */
  default void onMove(long timeNanos, int source, int target, long pauseNanos) {}
}
