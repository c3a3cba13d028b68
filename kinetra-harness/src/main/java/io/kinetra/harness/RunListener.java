package io.kinetra.harness;

import io.kinetra.harness.child.NodeReport;
import io.kinetra.trace.ProcessEvent;
import java.util.SortedMap;

/** Follows a socket run. All calls come from the thread that executes it. */
@FunctionalInterface
public interface RunListener {
  /** Reports progress as one line of text. */
  void onProgress(String message);

  /** Reports a transition of a node's process after the load has started. */
  default void onProcess(long scenarioNanos, int node, ProcessEvent event) {}

  /** Passes on a note of the run's extension. */
  default void onNote(long scenarioNanos, int node, String text) {}

  /** Runs several times a second during the load, with the reports of the live local processes. */
  default void onTick(long scenarioNanos, SortedMap<Integer, NodeReport> reportsByNode) {}
}
