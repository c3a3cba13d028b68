package io.kinetra.sim;

import io.kinetra.api.Application;

/** Lets a test framework observe the clusters that a test builds. */
public interface ClusterListener {
  /** Runs before any process of {@code cluster} starts. */
  void onCreated(SimulatedCluster cluster);

  /** Returns what a new process of {@code node} runs in place of {@code application}. */
  Application decorateApplication(int node, Application application);
}
