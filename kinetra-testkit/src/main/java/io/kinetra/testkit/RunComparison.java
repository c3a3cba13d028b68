package io.kinetra.testkit;

import io.kinetra.trace.Trace;
import io.kinetra.trace.TraceDifference;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds where two runs of one seed first differ, in the application's terms and in the trace. */
final class RunComparison {
  private static final int CONTEXT_CALL_COUNT = 3;

  private RunComparison() {}

  /** Returns a description of the first difference, or null if the runs are equal. */
  static @Nullable String findDifference(SimulationRun first, SimulationRun second)
      throws IOException {
    List<ClusterRun> firstClusters = first.getClusterRuns();
    List<ClusterRun> secondClusters = second.getClusterRuns();
    String difference = "";
    if (firstClusters.size() != secondClusters.size()) {
      difference =
          "\nThey built " + firstClusters.size() + " and " + secondClusters.size() + " clusters.";
    }
    for (int i = 0; difference.isEmpty() && i < firstClusters.size(); i++) {
      difference =
          compareCalls(firstClusters.get(i).getCalls(), secondClusters.get(i).getCalls())
              + compareTraces(firstClusters.get(i), secondClusters.get(i));
    }
    return difference.isEmpty()
        ? null
        : "Two runs of seed="
            + first.getSeed()
            + " differ."
            + difference
            + "\nLook for a real clock, a generator other than getRandom(), iteration in identity"
            + " hash order, a thread, or static state that outlives a run.";
  }

  private static String compareCalls(List<CallLog.Call> first, List<CallLog.Call> second) {
    int index = 0;
    while (index < Math.min(first.size(), second.size())
        && first.get(index).isEquivalentTo(second.get(index))) {
      index++;
    }
    if (index == first.size() && index == second.size()) {
      return "";
    }
    StringBuilder text = new StringBuilder("\nFirst difference in the application:");
    for (CallLog.Call call : first.subList(Math.max(0, index - CONTEXT_CALL_COUNT), index)) {
      text.append("\n  both runs:  ").append(call);
    }
    return text
        + formatPair(
            index < first.size() ? first.get(index) : null,
            index < second.size() ? second.get(index) : null);
  }

  private static String compareTraces(ClusterRun first, ClusterRun second) throws IOException {
    if (first.getTraceDigest().equals(second.getTraceDigest())) {
      return "";
    }
    TraceDifference difference =
        TraceDifference.find(
            Trace.open(List.of(first.getDirectory())), Trace.open(List.of(second.getDirectory())));
    return difference == null
        ? "\nThe trace digests differ."
        : "\nFirst difference in the trace, at event "
            + difference.eventIndex()
            + ":"
            + formatPair(difference.left(), difference.right());
  }

  private static String formatPair(@Nullable Object first, @Nullable Object second) {
    return "\n  first run:  "
        + (first == null ? "(ended)" : first)
        + "\n  second run: "
        + (second == null ? "(ended)" : second);
  }
}
