package io.kinetra.core.transport;

/**
 * Sends unreliable datagrams: the only interface between the protocol and a network. Each loop of a
 * node has its own instance, whose datagrams arrive at the same loop of the destination node.
 */
public interface Transport {
  /** The largest payload: an MTU of 1,500 less IPv4, UDP, encryption and tunnel overhead. */
  int MAX_DATAGRAM_LENGTH = 1_400;

  /**
   * Copies and sends one datagram without blocking. It may be lost, duplicated or reordered, but it
   * is never delivered with altered content or a false source.
   *
   * @param destination a node address in the encoding of {@link Addresses}
   */
  void send(long destination, byte[] buffer, int offset, int length);
}
