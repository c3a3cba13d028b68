package io.kinetra.scenario;

/**
 * How the nodes of a machine, each of which is a member, share processes as under {@code
 * node.cores}. A machine's last process has the remaining nodes.
 *
 * @param hasSerialKinds whether only each process's first node hosts the workload's serial kinds
 */
public record ProcessLayout(int nodeCount, boolean hasSerialKinds) {
  public static final ProcessLayout SINGLE = new ProcessLayout(1, false);
}
