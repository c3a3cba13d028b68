package io.kinetra.sim;

import io.kinetra.core.model.View;

/** Follows the views of a scenario run without changing its trace. */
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
}
