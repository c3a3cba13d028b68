package io.kinetra.verify.scenario;

/** The number of nodes and of the machines that they share. */
public record ClusterSpec(int nodeCount, int machineCount) {
  /** Returns the machine of {@code node}: consecutive nodes share one, as evenly as possible. */
  public int getMachine(int node) {
    return (int) ((long) node * machineCount / nodeCount);
  }
}
