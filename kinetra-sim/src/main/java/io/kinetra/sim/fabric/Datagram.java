package io.kinetra.sim.fabric;

import io.kinetra.sim.engine.Event;

/** One datagram on its way to a socket. It fires at the machine, and again if it has to queue. */
final class Datagram extends Event {
  /** The IPv4 and UDP headers (28), and the socket transport's envelope (40). */
  static final int OVERHEAD_BYTES = 68;

  final int sourceNode;
  final byte[] bytes;
  final Socket destination;

  boolean isCorrupted;

  /** Whether the destination machine's inbound queue is still ahead. */
  boolean needsIngress;

  Datagram(int sourceNode, int destinationNode, long counter, Socket destination, byte[] bytes) {
    super(destinationNode, sourceNode, counter);
    this.sourceNode = sourceNode;
    this.destination = destination;
    this.bytes = bytes;
  }

  @Override
  protected void fire(long nowNanos) {
    destination.receive(nowNanos, this);
  }
}
