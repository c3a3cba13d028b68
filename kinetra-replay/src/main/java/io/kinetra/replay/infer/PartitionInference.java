package io.kinetra.replay.infer;

import io.kinetra.scenario.Fault;
import io.kinetra.scenario.FaultEffect;
import io.kinetra.scenario.Selection;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Finds the periods in which groups of nodes tried to reach each other and nothing got through. */
final class PartitionInference {
  private static final int WINDOW_SECONDS = 2;
  private static final int MIN_LOST_COUNT = 6;
  private static final int NO_GROUP = -1;

  private final Observations observations;

  private PartitionInference(Observations observations) {
    this.observations = observations;
  }

  /** Returns the partitions, and marks the datagrams that they cut as explained. */
  static List<Fault> infer(Observations observations) {
    PartitionInference inference = new PartitionInference(observations);
    List<Fault> faults = new ArrayList<>();
    for (int second = 0; second + WINDOW_SECONDS <= observations.getSecondCount(); second++) {
      int[] groups = inference.findComponents(second);
      int[] cut =
          observations
              .streamSeconds(second, second + WINDOW_SECONDS)
              .filter(
                  index -> observations.isUnexplained(index) && inference.isCrossing(groups, index))
              .toArray();
      if (cut.length >= MIN_LOST_COUNT) {
        faults.add(inference.tracePartition(groups, cut[0]));
      }
    }
    return faults;
  }

  /** Labels the nodes that sent throughout a window with their component of the delivery graph. */
  private int[] findComponents(int firstSecond) {
    int[] parents = IntStream.range(0, observations.getNodeCount()).toArray();
    int[] activeSecondCounts = new int[parents.length];
    for (int second = firstSecond; second < firstSecond + WINDOW_SECONDS; second++) {
      BitSet senders = new BitSet();
      observations
          .streamSeconds(second, second + 1)
          .forEach(
              index -> {
                senders.set(observations.getSource(index));
                if (!observations.isLost(index)) {
                  parents[findRoot(parents, observations.getSource(index))] =
                      findRoot(parents, observations.getDestination(index));
                }
              });
      senders.stream().forEach(node -> activeSecondCounts[node]++);
    }
    return IntStream.range(0, parents.length)
        .map(
            node -> activeSecondCounts[node] == WINDOW_SECONDS ? findRoot(parents, node) : NO_GROUP)
        .toArray();
  }

  private static int findRoot(int[] parents, int node) {
    int root = node;
    while (parents[root] != root) {
      parents[root] = parents[parents[root]];
      root = parents[root];
    }
    return root;
  }

  /** Extends the partition around a lost datagram up to the nearest deliveries across it. */
  private Fault tracePartition(int[] groups, int lostIndex) {
    int firstLost = lostIndex;
    for (int index = lostIndex; index >= 0 && !isDeliveredAcross(groups, index); index--) {
      firstLost = isCrossing(groups, index) ? index : firstLost;
    }
    int end = lostIndex;
    for (; end < observations.getCount() && !isDeliveredAcross(groups, end); end++) {
      adoptGroup(groups, end);
    }
    IntStream.range(firstLost, end)
        .filter(index -> isCrossing(groups, index))
        .forEach(observations::explain);
    Map<Integer, List<Integer>> nodesByGroup =
        IntStream.range(0, groups.length)
            .filter(node -> groups[node] != NO_GROUP)
            .boxed()
            .collect(
                Collectors.groupingBy(
                    node -> groups[node], LinkedHashMap::new, Collectors.toList()));
    long startNanos = observations.getTimeNanos(firstLost);
    long lengthNanos =
        end == observations.getCount()
            ? Fault.UNBOUNDED
            : observations.getTimeNanos(end) - startNanos;
    return Faults.createCondition(
        startNanos,
        lengthNanos,
        new FaultEffect.Partition(
            nodesByGroup.values().stream().<Selection>map(Selection.Nodes::new).toList()));
  }

  /** A node that was paused or down when the partition was found joins the side that hears it. */
  private void adoptGroup(int[] groups, int index) {
    if (!observations.isLost(index) && groups[observations.getSource(index)] == NO_GROUP) {
      groups[observations.getSource(index)] = groups[observations.getDestination(index)];
    }
  }

  private boolean isDeliveredAcross(int[] groups, int index) {
    return !observations.isLost(index) && isCrossing(groups, index);
  }

  private boolean isCrossing(int[] groups, int index) {
    int sourceGroup = groups[observations.getSource(index)];
    int destinationGroup = groups[observations.getDestination(index)];
    return sourceGroup != NO_GROUP
        && destinationGroup != NO_GROUP
        && sourceGroup != destinationGroup;
  }
}
