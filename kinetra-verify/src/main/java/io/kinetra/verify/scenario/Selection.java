package io.kinetra.verify.scenario;

import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** A set of nodes in a fault. */
public sealed interface Selection {
  /** Every node. */
  Selection ALL = new All();

  /** Returns a selection of the given node indexes. */
  static Selection ofNodes(int... indexes) {
    return new Nodes(IntStream.of(indexes).boxed().toList());
  }

  /** Returns the selected nodes; for a random selection, none. */
  default BitSet getFixedNodes(ClusterSpec cluster) {
    BitSet nodes = new BitSet();
    if (this instanceof Nodes listed) {
      listed.indexes().forEach(nodes::set);
    } else if (this instanceof Machines machines) {
      IntStream.range(0, cluster.nodeCount())
          .filter(node -> machines.indexes().contains(cluster.getMachine(node)))
          .forEach(nodes::set);
    } else if (this instanceof All) {
      nodes.set(0, cluster.nodeCount());
    }
    return nodes;
  }

  record All() implements Selection {}

  record Nodes(List<Integer> indexes) implements Selection {}

  record Machines(List<Integer> indexes) implements Selection {}

  /** Up to {@code count} of the nodes that have run without a pause for 2 s. */
  record Random(int count) implements Selection {}
}
