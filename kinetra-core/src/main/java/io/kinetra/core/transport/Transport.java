package io.kinetra.core.transport;

import io.kinetra.core.model.NodeAddress;

/**
 * Sends unreliable datagrams: the only interface between the protocol and a network. Each loop of a
 * node has its own instance, whose datagrams arrive at the same loop of the destination node.
 */
public interface Transport {
  /** The largest ordinary payload: an MTU of 1,500 less IPv6, UDP and encryption. */
  int MAX_DATAGRAM_LENGTH = 1_400;

  /** The payload for a peer that {@link #canSendJumbo} and a probe allow: an MTU of 8,500. */
  int JUMBO_DATAGRAM_LENGTH = 8_400;

  /** The payload that every path must carry: an MTU of 1,280 less IPv6, UDP and encryption. */
  int BASE_DATAGRAM_LENGTH = 1_180;

  /**
   * Copies and sends one datagram without blocking. It may be lost, duplicated or reordered, but it
   * is never delivered with altered content or a false source.
   */
  void send(NodeAddress destination, byte[] buffer, int offset, int length);

  /** Returns whether the driver left datagrams unread to bound the loop's present turn. */
  default boolean hasUnreadInput() {
    return false;
  }

  /** Returns whether a jumbo datagram would leave for {@code peer} unfragmented. It may be slow. */
  default boolean canSendJumbo(NodeAddress peer) {
    return false;
  }

  /** Returns whether datagrams to {@code peer} pass through memory that both nodes share. */
  default boolean isSharingMemory(NodeAddress peer) {
    return false;
  }
}
