package io.kinetra.sim.fabric;

import java.util.ArrayDeque;

/**
 * The datagrams that wait for one loop. Like a real node, it alternates between a pass over shared
 * memory and a bounded run of datagrams from the socket.
 */
final class ReceiveQueue {
  private static final int CAPACITY_BYTES = 4 << 20;

  /** What the kernel charges a buffer for each datagram beyond its payload. */
  private static final int OVERHEAD_BYTES = 768;

  private static final int MAX_SOCKET_RUN_LENGTH = 64;

  private final ArrayDeque<Datagram> fromMemory = new ArrayDeque<>(0);
  private final ArrayDeque<Datagram> fromSocket = new ArrayDeque<>(4);
  private ArrayDeque<Datagram> current = fromSocket;
  private boolean isReadingMemory;
  private int remainingRunLength;
  private int byteCount;

  boolean isEmpty() {
    return byteCount == 0;
  }

  /** Returns false if the queue is full. */
  boolean tryAdd(Datagram datagram, boolean isFromMemory) {
    if (byteCount + getSize(datagram) > CAPACITY_BYTES) {
      return false;
    }
    byteCount += getSize(datagram);
    return (isFromMemory ? fromMemory : fromSocket).add(datagram);
  }

  Datagram removeNext() {
    while (remainingRunLength == 0 || current.isEmpty()) {
      isReadingMemory = !isReadingMemory;
      current = isReadingMemory ? fromMemory : fromSocket;
      remainingRunLength = isReadingMemory ? fromMemory.size() : MAX_SOCKET_RUN_LENGTH;
    }
    remainingRunLength--;
    Datagram datagram = current.remove();
    byteCount -= getSize(datagram);
    return datagram;
  }

  private static int getSize(Datagram datagram) {
    return datagram.bytes.length + OVERHEAD_BYTES;
  }
}
