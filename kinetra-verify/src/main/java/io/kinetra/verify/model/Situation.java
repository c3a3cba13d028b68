package io.kinetra.verify.model;

import java.util.BitSet;

/**
 * The ground truth during an interval in which nothing relevant changes.
 *
 * @param frozen the nodes whose pause has exceeded the bound
 * @param healthy the responsive nodes that reach more than half of the voters
 * @param halfHealthy the responsive nodes that reach at least half of the voters
 * @param responsive the running nodes that are neither frozen nor starved
 * @param core the nodes that P5 obliges to agree and to serve; empty if P5 does not apply
 * @param quorum members with good links among each other whose voters form a quorum; empty if none
 *     is found
 * @param quorumVoters the voters among them
 * @param hosts the nodes of the quorum that have joined and are not leaving, unless none of these
 *     has the role {@code host}
 * @param voterCount the voters of the latest view; under the available policy, the running nodes
 *     with a vote
 * @param timeoutProbability the bound on the probability that the network times out a call in the
 *     core
 * @param isCoreComplete whether the core holds every running node
 * @param isFaultFree whether no condition or long pause is active
 */
public record Situation(
    Network network,
    BitSet frozen,
    BitSet healthy,
    BitSet halfHealthy,
    BitSet responsive,
    BitSet core,
    BitSet quorum,
    BitSet quorumVoters,
    BitSet hosts,
    int voterCount,
    double timeoutProbability,
    boolean isCoreComplete,
    boolean isFaultFree) {
  /** Returns whether the node is healthy, or is only too slow for that and reaches a quorum. */
  boolean canServe(int node) {
    return healthy.get(node)
        || (network.isStarved(node)
            && !frozen.get(node)
            && quorum.stream().anyMatch(member -> network.canReach(node, member)));
  }

  /**
   * Returns whether the node is frozen, or is unhealthy and has no link at all to most responsive
   * nodes.
   */
  boolean isIsolated(int node) {
    long cutCount =
        responsive.stream()
            .filter(
                other ->
                    other != node
                        && network.getGroupQuality(network.getGroup(node), network.getGroup(other))
                            == Network.Quality.CUT)
            .count();
    return frozen.get(node) || (!healthy.get(node) && 2 * cutCount >= responsive.cardinality());
  }

  /** Returns whether the node runs, however slowly. */
  public boolean isRunning(int node) {
    return responsive.get(node) || (network.isStarved(node) && !frozen.get(node));
  }

  /** Adds the nodes that are frozen, starved or behind a bad link; without a quorum, all. */
  public void addImpairedNodes(BitSet nodes, int nodeCount) {
    for (int node = 0; node < nodeCount && (hosts.isEmpty() || !isCoreComplete); node++) {
      boolean isRunning = responsive.get(node) || frozen.get(node) || network.isStarved(node);
      if (hosts.isEmpty() || (isRunning && !quorum.get(node))) {
        nodes.set(node);
      }
    }
  }

  /** Returns whether some nodes are obliged to serve. */
  public boolean hasServingSide() {
    return !core.isEmpty() || !quorum.isEmpty();
  }

  /** Returns whether the network explains hardly any failed call within the core. */
  public boolean isCoreReliable() {
    return !core.isEmpty() && timeoutProbability <= FailureBounds.MAX_CHECKED_PROBABILITY;
  }
}
