package io.kinetra.scenario;

import io.kinetra.core.model.Core;
import io.kinetra.core.model.MemberProfile;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The number of nodes and of the machines that they share.
 *
 * @param coreCount the cores of each simulated machine, or 0 for one for each thread
 * @param zoneCount the zones among which the machines are divided in order, or 0 for none
 * @param seeds the nodes in each node's seed list
 * @param nonHosts the nodes without the role {@code host}, which only call
 */
public record ClusterSpec(
    int nodeCount,
    int machineCount,
    int coreCount,
    int zoneCount,
    Selection seeds,
    Selection nonHosts,
    ProcessLayout layout) {
  public static final Selection NO_NODES = new Selection.Nodes(List.of());

  public ClusterSpec(int nodeCount, int machineCount) {
    this(nodeCount, machineCount, 0, 0, Selection.ALL, NO_NODES, ProcessLayout.SINGLE);
  }

  public ClusterSpec withSeeds(Selection newSeeds) {
    return new ClusterSpec(
        nodeCount, machineCount, coreCount, zoneCount, newSeeds, nonHosts, layout);
  }

  public ClusterSpec withNonHosts(Selection nodes) {
    return new ClusterSpec(nodeCount, machineCount, coreCount, zoneCount, seeds, nodes, layout);
  }

  /** Returns the {@code roles} setting of {@code node}. A process with any host has only hosts. */
  public List<String> getRoles(int node) {
    return listProcessNodes(node).allMatch(getFixedNodes(nonHosts)::get)
        ? List.of("caller")
        : MemberProfile.DEFAULT_ROLES;
  }

  /** Returns this cluster with {@code count} zones, or one for each machine if there are fewer. */
  public ClusterSpec withZones(int count) {
    return new ClusterSpec(
        nodeCount, machineCount, coreCount, Math.min(count, machineCount), seeds, nonHosts, layout);
  }

  public int getZone(int machine) {
    return machine * zoneCount / machineCount;
  }

  /** Returns the {@code zone} setting of {@code node}. */
  public String getZoneLabel(int node) {
    return zoneCount == 0 ? "" : "zone-" + getZone(getMachine(node));
  }

  public Selection selectZones(List<Integer> zones) {
    return new Selection.Machines(
        IntStream.range(0, machineCount)
            .filter(machine -> zones.contains(getZone(machine)))
            .boxed()
            .toList());
  }

  public ClusterSpec withLayout(ProcessLayout newLayout) {
    return new ClusterSpec(
        nodeCount, machineCount, coreCount, zoneCount, seeds, nonHosts, newLayout);
  }

  /** A seed is a process, and so its first node. */
  public IntStream listSeedNodes() {
    return getFixedNodes(seeds).stream().map(this::getFirstNodeOfProcess).distinct();
  }

  /** Returns the position of {@code node} in its process. */
  public Core getCore(int node) {
    int machine = getMachine(node);
    int index = (node - getFirstNodeOfMachine(machine)) % layout.nodeCount();
    return new Core(
        index, Math.min(layout.nodeCount(), getFirstNodeOfMachine(machine + 1) - (node - index)));
  }

  public int getFirstNodeOfProcess(int node) {
    return node - getCore(node).index();
  }

  /** Returns the nodes that share a process with {@code node}, itself included. */
  public IntStream listProcessNodes(int node) {
    int firstNode = getFirstNodeOfProcess(node);
    return IntStream.range(firstNode, firstNode + getCore(node).count());
  }

  private int getFirstNodeOfMachine(int machine) {
    return (int) (((long) machine * nodeCount + machineCount - 1) / machineCount);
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
