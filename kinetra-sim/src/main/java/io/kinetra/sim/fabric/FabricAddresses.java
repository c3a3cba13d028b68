package io.kinetra.sim.fabric;

import io.kinetra.core.model.Core;
import io.kinetra.core.model.NodeAddress;

/**
 * Maps node indexes to addresses: node 0 is {@code 10.0.0.1:7400}, node 1 is the next host. The
 * further nodes of a process have the next ports of its host instead.
 */
public final class FabricAddresses {
  private static final int FIRST_IPV4 = 10 << 24 | 1;
  private static final int PORT = 7_400;

  private FabricAddresses() {}

  static NodeAddress getAddress(int node, Core core) {
    return core.getMemberAddress(NodeAddress.ofIpv4(FIRST_IPV4 + node - core.index(), PORT));
  }

  /** Returns the node at {@code address}, or -1 if it is none of {@code nodeCount} nodes. */
  public static int findNode(NodeAddress address, int nodeCount) {
    int portOffset = address.port() - PORT;
    int firstNode = address.getIpv4() - FIRST_IPV4;
    int node = firstNode + portOffset / Core.PORT_COUNT;
    return address.isIpv4()
            && firstNode >= 0
            && portOffset >= 0
            && portOffset % Core.PORT_COUNT == 0
            && node < nodeCount
        ? node
        : -1;
  }
}
