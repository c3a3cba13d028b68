package io.kinetra.verify.check;

import io.kinetra.scenario.ClusterSpec;
import io.kinetra.verify.check.CallCounts.Column;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * The failed calls that overload on their own path explains: one for each refusal as {@code
 * overloaded}, and as many as fit in each data datagram that a full queue dropped.
 */
final class OverloadBudgets {
  /** A full datagram holds about this many messages. */
  private static final int CALLS_PER_DATAGRAM = 16;

  private final ClusterSpec cluster;
  private final CallCounts totals;
  private final NodeCounts signs;
  private final NodeCounts used = new NodeCounts();

  /** A datagram counts at both its ends, and this keeps it from being used twice. */
  private final CallCounts usedTotals = new CallCounts();

  private final CallCounts usedByCluster = new CallCounts();

  OverloadBudgets(CheckContext context, CallCounts totals, NodeCounts signs) {
    cluster = context.getCluster();
    this.totals = totals;
    this.signs = signs;
  }

  /** Returns how many calls of {@code group} are explained, and takes them from the budgets. */
  long explainCalls(FailedCalls.Group group) {
    FailedCalls.Path path = group.path();
    long count = takeBudget(path.listKnownNodes(), path.second(), Column.OVERLOADED, group.count());
    return count
        + takeBudget(
            listNodesWithRouters(path), path.second(), Column.DROPPED, group.count() - count);
  }

  /** Like {@link #explainCalls}, with separate budgets that hold the overload of all nodes. */
  long explainCallsByCluster(FailedCalls.Group group) {
    long remainingCount = group.count();
    for (int source : NodeCounts.listNearbySeconds(group.path().second()).toArray()) {
      long budget =
          totals.get(source, Column.OVERLOADED)
              + CALLS_PER_DATAGRAM * totals.get(source, Column.DROPPED)
              - usedByCluster.get(source, Column.FAILED);
      long count = Math.min(remainingCount, budget);
      usedByCluster.add(source, Column.FAILED, count);
      remainingCount -= count;
    }
    return group.count() - remainingCount;
  }

  /** A call between machines shares their routers and network interfaces. */
  private IntStream listNodesWithRouters(FailedCalls.Path path) {
    BitSet machines = new BitSet();
    path.listNodes(cluster.nodeCount()).map(cluster::getMachine).forEach(machines::set);
    return machines.cardinality() == 1
        ? path.listKnownNodes()
        : IntStream.range(0, cluster.nodeCount())
            .filter(node -> machines.get(cluster.getMachine(node)));
  }

  private long takeBudget(IntStream nodes, int second, Column column, long maxCount) {
    if (maxCount == 0 || totals.sum(NodeCounts.listNearbySeconds(second), column) == 0) {
      return 0;
    }
    int weight = column == Column.DROPPED ? CALLS_PER_DATAGRAM : 1;
    int[] sources = NodeCounts.listNearbySeconds(second).toArray();
    long remainingCount = maxCount;
    for (int node : nodes.toArray()) {
      for (int source : sources) {
        long budget =
            Math.min(
                weight * signs.get(node, source, column) - used.get(node, source, column),
                weight * totals.get(source, column) - usedTotals.get(source, column));
        long count = Math.min(remainingCount, budget);
        used.add(node, source, column, count);
        usedTotals.add(source, column, count);
        remainingCount -= count;
      }
    }
    return maxCount - remainingCount;
  }
}
