package io.kinetra.testkit;

import io.kinetra.api.Application;
import io.kinetra.sim.SimulatedCluster;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The version of an application on each node of one cluster. A node that restarts, also after a
 * random fault, runs the version that was last installed on it.
 */
public final class Deployment {
  private static final Duration STEP_TIMEOUT = Duration.ofMinutes(2);

  private final Application initialVersion;
  private final Map<Integer, Application> versionsByNode = new TreeMap<>();

  public Deployment(Application initialVersion) {
    this.initialVersion = initialVersion;
  }

  /** Returns what the next process of {@code node} runs. */
  public Application getVersion(int node) {
    return versionsByNode.getOrDefault(node, initialVersion);
  }

  /** Makes {@code nodes} run {@code version} from their next start. */
  public Deployment install(Application version, int... nodes) {
    IntStream.of(nodes).forEach(node -> versionsByNode.put(node, version));
    return this;
  }

  /**
   * Drains and restarts {@code nodes} with {@code version}, each after the cluster has settled.
   *
   * @throws AssertionError naming the actors that cannot move, if a drain fails
   */
  public Deployment rollOut(SimulatedCluster cluster, Application version, int... nodes) {
    for (int node : nodes) {
      install(version, node);
      cluster
          .leave(node)
          .runUntil(
              "the end of the drain of node=" + node,
              STEP_TIMEOUT,
              () -> !cluster.isRunning(node) || cluster.findDrainFailure(node).isPresent());
      if (cluster.isRunning(node)) {
        throw new AssertionError(
            "the drain of node="
                + node
                + " failed: "
                + cluster.findDrainFailure(node).orElseThrow());
      }
      cluster.restart(node).runUntilConverged(STEP_TIMEOUT);
    }
    return this;
  }

  /** Rolls {@code version} out to every node. */
  public Deployment rollOut(SimulatedCluster cluster, Application version) {
    return rollOut(cluster, version, IntStream.range(0, cluster.getNodeCount()).toArray());
  }
}
