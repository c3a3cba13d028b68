package io.kinetra.scenario;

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
    Selection nonHosts) {
  public static final Selection NO_NODES = new Selection.Nodes(List.of());

  public ClusterSpec(int nodeCount, int machineCount) {
    this(nodeCount, machineCount, 0, 0, Selection.ALL, NO_NODES);
  }

  public ClusterSpec withSeeds(Selection newSeeds) {
    return new ClusterSpec(nodeCount, machineCount, coreCount, zoneCount, newSeeds, nonHosts);
  }

  public ClusterSpec withNonHosts(Selection nodes) {
    return new ClusterSpec(nodeCount, machineCount, coreCount, zoneCount, seeds, nodes);
  }

  /** Returns the {@code roles} setting of {@code node}. */
  public List<String> getRoles(int node) {
    return getFixedNodes(nonHosts).get(node) ? List.of("caller") : MemberProfile.DEFAULT_ROLES;
  }

  /** Returns this cluster with {@code count} zones, or one for each machine if there are fewer. */
  public ClusterSpec withZones(int count) {
    return new ClusterSpec(
        nodeCount, machineCount, coreCount, Math.min(count, machineCount), seeds, nonHosts);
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
