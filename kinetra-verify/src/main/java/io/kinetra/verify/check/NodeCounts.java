package io.kinetra.verify.check;

import io.kinetra.verify.check.CallCounts.Column;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import java.util.stream.IntStream;

/** {@link CallCounts} for each node. A refusal counts at the node that the call was sent to. */
final class NodeCounts {
  /** A full queue fails calls that are at most one request timeout away from it. */
  static final int REACH_SECONDS = 3;

  private final Int2ObjectOpenHashMap<CallCounts> countsByNode = new Int2ObjectOpenHashMap<>();

  static IntStream listNearbySeconds(int second) {
    return IntStream.rangeClosed(Math.max(0, second - REACH_SECONDS), second + REACH_SECONDS);
  }

  void add(int node, int second, Column column, long count) {
    if (count != 0) {
      countsByNode.computeIfAbsent(node, unused -> new CallCounts()).add(second, column, count);
    }
  }

  void addAll(NodeCounts other) {
    other.countsByNode.forEach(
        (node, counts) ->
            countsByNode.computeIfAbsent((int) node, unused -> new CallCounts()).addAll(counts));
  }

  long get(int node, int second, Column column) {
    CallCounts counts = countsByNode.get(node);
    return counts == null ? 0 : counts.get(second, column);
  }

  CallCounts sumNodes(List<Integer> nodes) {
    CallCounts sum = new CallCounts();
    nodes.forEach(node -> sum.addAll(countsByNode.getOrDefault((int) node, new CallCounts())));
    return sum;
  }

  boolean hasNearbyCount(int node, int second, Column column) {
    return listNearbySeconds(second).anyMatch(nearby -> get(node, nearby, column) > 0);
  }
}
