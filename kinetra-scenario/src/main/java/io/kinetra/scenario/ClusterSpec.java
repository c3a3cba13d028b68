package io.kinetra.scenario;

import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * The number of nodes and of the machines that they share.
 *
 * @param coreCount the cores of each simulated machine, or 0 for one for each thread
 * @param seeds the nodes in each node's seed list
 */
public record ClusterSpec(int nodeCount, int machineCount, int coreCount, Selection seeds) {
  public ClusterSpec(int nodeCount, int machineCount) {
    this(nodeCount, machineCount, 0, Selection.ALL);
  }

  public ClusterSpec withSeeds(Selection newSeeds) {
    return new ClusterSpec(nodeCount, machineCount, coreCount, newSeeds);
  }

  public IntStream listSeedNodes() {
    return getFixedNodes(seeds).stream();
  }

  /** Returns the machine of {@code node}: consecutive nodes share one, as evenly as possible. */
  public int getMachine(int node) {
    return (int) ((long) node * machineCount / nodeCount);
  }

  /** Returns the selected nodes; for a random selection, none. */
  public BitSet getFixedNodes(Selection selection) {
    BitSet nodes = new BitSet();
    if (selection instanceof Selection.Nodes listed) {
      listed.indexes().forEach(nodes::set);
    } else if (selection instanceof Selection.Machines machines) {
      IntStream.range(0, nodeCount)
          .filter(node -> machines.indexes().contains(getMachine(node)))
          .forEach(nodes::set);
    } else if (selection instanceof Selection.All) {
      nodes.set(0, nodeCount);
    }
    return nodes;
  }
}
