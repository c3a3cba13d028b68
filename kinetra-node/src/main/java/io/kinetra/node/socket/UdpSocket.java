package io.kinetra.node.socket;

import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.transport.Transport;
import java.io.Closeable;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The non-blocking UDP socket of one loop. It sends to the same channel of each destination, and a
 * failure to send is counted and acts as a loss. Only {@link #wakeUp} and the getters are
 * thread-safe.
 */
public interface UdpSocket extends Transport, Closeable {
  /** Exceeds every valid datagram, so that a truncated one is recognized by its length. */
  int BUFFER_LENGTH = 8_704;

  /** Passes to the kernel any datagrams that {@link #send} has collected. */
  void flush();

  /**
   * Copies the next waiting datagram to {@code buffer} and returns its length. Returns -1 if none
   * was left when the kernel was last asked, which happens anew after each -1.
   */
  int receive(byte[] buffer) throws IOException;

  /**
   * Returns the sender of the datagram that was just received, if it came through shared memory.
   */
  default @Nullable NodeAddress findLocalSource(byte[] buffer, int length) {
    return null;
  }

  /**
   * Waits for a datagram, a {@link #wakeUp} or the timeout, which it may exceed by under 1 ms. It
   * must follow a {@link #receive} that returned -1.
   */
  void awaitInput(long timeoutNanos) throws IOException;

  /** Ends the current or the next {@link #awaitInput}. */
  void wakeUp();

  /** Returns the receive buffer size that the kernel granted. */
  int getReceiveBufferSize() throws IOException;

  /** Returns the number of sends that the kernel refused, for a full buffer or no route. */
  long getSendFailureCount();
}
