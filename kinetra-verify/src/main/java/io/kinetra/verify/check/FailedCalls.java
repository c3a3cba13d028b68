package io.kinetra.verify.check;

import io.kinetra.trace.WorkloadNames;
import io.kinetra.verify.check.CallCounts.Column;
import io.kinetra.verify.report.Violation;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Failed calls, grouped by the second in which they began and by the nodes on their path. */
final class FailedCalls {
  /** {@code host} and {@code primary} are -1 where they are not known. */
  record Path(int second, int caller, int host, int primary) {
    /** Returns the nodes that the calls may have passed, which are all if no target is known. */
    IntStream listNodes(int nodeCount) {
      return host < 0 && primary < 0 ? IntStream.range(0, nodeCount) : listKnownNodes();
    }

    IntStream listKnownNodes() {
      return IntStream.of(host, primary, caller).filter(node -> node >= 0);
    }
  }

  /** The calls on one path, and the event of the earliest. */
  record Group(Path path, long count, NameEvent first) {
    Group merge(Group other) {
      return new Group(
          path,
          count + other.count,
          NameEvent.ORDER.compare(first, other.first) <= 0 ? first : other.first);
    }

    Violation createViolation(String invariant, String circumstance) {
      String problem = count + " requests of node=" + first.node() + " to untraced names failed";
      String name = null;
      if (first instanceof NameEvent.Call call) {
        problem = call.describeFailure();
        name = WorkloadNames.format(call.nameId());
      }
      return new Violation(
          invariant, first.timeNanos(), problem + "; " + circumstance, first.node(), name);
    }
  }

  private final SortedMap<Path, Group> groups =
      new TreeMap<>(
          Comparator.comparingInt(Path::second)
              .thenComparingInt(Path::caller)
              .thenComparingInt(Path::host)
              .thenComparingInt(Path::primary));

  /**
   * Returns whether a pause that nobody injected explains all of {@code groups}: they fall in few
   * seconds, and a real process on each one's path was too late for its own load.
   */
  static boolean areExplainedByStalls(List<Group> groups, NodeCounts signs, CheckContext context) {
    return groups.stream().mapToInt(group -> group.path().second()).distinct().count()
            < context.getLimits().failureSecondCount()
        && groups.stream()
            .map(Group::path)
            .allMatch(
                path ->
                    path.listNodes(context.getManifest().nodeCount())
                        .anyMatch(
                            node ->
                                context.getAssumedNodes().get(node)
                                    || signs.hasNearbyCount(node, path.second(), Column.SKIPPED)));
  }

  void add(Path path, long count, NameEvent event) {
    groups.merge(path, new Group(path, count, event), Group::merge);
  }

  void addAll(FailedCalls other) {
    other.groups.forEach((path, group) -> groups.merge(path, group, Group::merge));
  }

  /** Returns the groups in the order of their seconds. */
  List<Group> listGroups() {
    return List.copyOf(groups.values());
  }
}
