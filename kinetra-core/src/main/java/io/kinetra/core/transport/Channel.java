package io.kinetra.core.transport;

import io.kinetra.core.model.NodeAddress;

/** The two loops of a node. The data loop's UDP port is the control loop's port plus one. */
public enum Channel {
  CONTROL,
  DATA;

  /** Returns the UDP port of this channel of the node at {@code address}. */
  public int getPort(NodeAddress address) {
    return (address.port() + (this == DATA ? 1 : 0)) & 0xFFFF;
  }

  public NodeAddress getSocketAddress(NodeAddress address) {
    return address.withPort(getPort(address));
  }
}
