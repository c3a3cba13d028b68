package io.kinetra.sim.fabric;

import io.kinetra.core.model.NodeAddress;

/** Maps node indexes to addresses: node 0 is {@code 10.0.0.1:7400}, node 1 is the next host. */
public final class FabricAddresses {
  private static final int FIRST_IPV4 = 10 << 24 | 1;
  private static final int PORT = 7_400;

  private FabricAddresses() {}

  public static NodeAddress getAddress(int node) {
    return NodeAddress.ofIpv4(FIRST_IPV4 + node, PORT);
  }

  /** Returns the node at {@code address}, or -1 if it is none of {@code nodeCount} nodes. */
  public static int findNode(NodeAddress address, int nodeCount) {
    int node = address.getIpv4() - FIRST_IPV4;
    return node >= 0 && node < nodeCount && address.equals(getAddress(node)) ? node : -1;
  }
}
