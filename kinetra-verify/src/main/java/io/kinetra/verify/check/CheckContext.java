package io.kinetra.verify.check;

import io.kinetra.scenario.ClusterSpec;
import io.kinetra.trace.NodeAddresses;
import io.kinetra.trace.RunManifest;
import io.kinetra.verify.model.FigureWindow;
import io.kinetra.verify.model.Limits;
import io.kinetra.verify.model.Measurement;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The state that all stages share. A node's entries are modified only by its own node stage. */
final class CheckContext {
  private final RunManifest manifest;
  private final Limits limits;
  private final int shardCount;
  private final Measurement measurement;

  /** Each node's processes, after one that stands for the time before its first start. */
  private final List<List<ProcessLife>> processesByNode = new ArrayList<>();

  private final BitSet assumedNodes;

  CheckContext(RunManifest manifest, int shardCount, FigureWindow window, BitSet assumedNodes) {
    this.assumedNodes = assumedNodes;
    measurement = new Measurement(window, manifest.checks().rampNanos());
    this.manifest = manifest;
    this.shardCount = shardCount;
    limits = Limits.of(manifest);
    for (int node = 0; node < manifest.nodeCount(); node++) {
      processesByNode.add(new ArrayList<>(List.of(new ProcessLife(node))));
    }
  }

  RunManifest getManifest() {
    return manifest;
  }

  ClusterSpec getCluster() {
    return new ClusterSpec(manifest.nodeCount(), manifest.machineCount());
  }

  Limits getLimits() {
    return limits;
  }

  /** Returns the number of name shards, which is also the number of sender shards. */
  int getShardCount() {
    return shardCount;
  }

  Measurement getMeasurement() {
    return measurement;
  }

  /**
   * Returns the nodes of the machines whose output is not checked. Their processes are taken to
   * start and end as the scenario plans, with the generations that the views give them.
   */
  BitSet getAssumedNodes() {
    return assumedNodes;
  }

  /** Returns the node's latest process. */
  ProcessLife getProcess(int node) {
    List<ProcessLife> processes = processesByNode.get(node);
    return processes.get(processes.size() - 1);
  }

  @Nullable ProcessLife findProcess(int node, int startIndex) {
    List<ProcessLife> processes = processesByNode.get(node);
    return startIndex + 1 < processes.size() ? processes.get(startIndex + 1) : null;
  }

  ProcessLife startProcess(int node) {
    processesByNode.get(node).add(new ProcessLife(node));
    if (assumedNodes.get(node)) {
      getProcess(node).beginGap(Limits.LONG_AGO);
    }
    return getProcess(node);
  }

  /** Returns whether any events of the node are missing. */
  boolean hasGap(int node) {
    if (node == NodeAddresses.NO_NODE) {
      return false;
    }
    List<ProcessLife> processes = processesByNode.get(node);
    for (int i = processes.size() - 1; i >= 0; i--) {
      if (!processes.get(i).isObserved(Limits.NEVER - 1)) {
        return true;
      }
    }
    return false;
  }
}
