package io.kinetra.core.transport;

import io.kinetra.core.model.NodeAddress;

/**
 * A single-threaded, sans-I/O state machine. Its outputs are a pure function of its constructor
 * arguments and of the sequence of calls. {@code nowNanos} is the node's monotonic clock: it is
 * positive, never decreases and has one origin for both loops of a process.
 */
public interface Loop {
  /** Handles one datagram of any content; {@code buffer} is valid only during the call. */
  void handleDatagram(long nowNanos, NodeAddress source, byte[] buffer, int offset, int length);

  /**
   * Fires due timers and flushes output. The driver calls it after each batch of other inputs and
   * when the deadline is due, and first delivers the datagrams that are waiting in the socket.
   */
  void poll(long nowNanos);

  /** Returns when {@link #poll} is next needed, or {@code Long.MAX_VALUE}; valid after a poll. */
  long getNextDeadlineNanos();
}
