package io.kinetra.node.socket;

import io.kinetra.core.transport.Addresses;
import io.kinetra.core.transport.Channel;
import io.kinetra.core.transport.Transport;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * The non-blocking UDP socket of one loop. Only {@link #wakeUp} and the getters are thread-safe.
 */
public final class UdpSocket implements Transport, Closeable {
  /** Exceeds every valid datagram, so that a truncated one is recognized by its length. */
  public static final int BUFFER_LENGTH = 2_048;

  private static final int MAX_CACHED_ADDRESS_COUNT = 1 << 14;
  private static final long NANOS_PER_MILLI = 1_000_000;

  /** A selector cannot wait less than a millisecond; waits up to this long park instead. */
  private static final long MAX_PARK_NANOS = 200_000;

  private final int portOffset;
  private final DatagramChannel socket;
  private final Selector selector;
  private final ByteBuffer sendBuffer = ByteBuffer.allocateDirect(BUFFER_LENGTH);
  private final ByteBuffer receiveBuffer = ByteBuffer.allocateDirect(BUFFER_LENGTH);
  private final Long2ObjectOpenHashMap<InetSocketAddress> socketAddresses =
      new Long2ObjectOpenHashMap<>();
  private final AtomicLong sendFailureCount = new AtomicLong();

  /**
   * Binds the port of {@code channel} for the node at {@code bindAddress}.
   *
   * @param bufferSize the kernel buffer size to request in each direction
   */
  public UdpSocket(long bindAddress, Channel channel, int bufferSize) throws IOException {
    portOffset = channel == Channel.DATA ? 1 : 0;
    socket = DatagramChannel.open(StandardProtocolFamily.INET);
    try {
      socket.setOption(StandardSocketOptions.SO_RCVBUF, bufferSize);
      socket.setOption(StandardSocketOptions.SO_SNDBUF, bufferSize);
      socket.bind(HostPort.toSocketAddress(bindAddress + portOffset));
      socket.configureBlocking(false);
      selector = Selector.open();
      socket.register(selector, SelectionKey.OP_READ);
    } catch (IOException e) {
      socket.close();
      throw new IOException(
          "cannot bind UDP " + Addresses.format(bindAddress + portOffset) + ": " + e.getMessage(),
          e);
    }
  }

  /** Sends to the same channel of {@code destination}. A failure is counted and acts as a loss. */
  @Override
  public void send(long destination, byte[] buffer, int offset, int length) {
    sendBuffer.clear().put(buffer, offset, length).flip();
    try {
      if (socket.send(sendBuffer, getSocketAddress(destination)) == 0) {
        sendFailureCount.incrementAndGet();
      }
    } catch (IOException e) {
      sendFailureCount.incrementAndGet();
    }
  }

  private InetSocketAddress getSocketAddress(long destination) {
    InetSocketAddress address = socketAddresses.get(destination);
    if (address == null) {
      if (socketAddresses.size() == MAX_CACHED_ADDRESS_COUNT) {
        socketAddresses.clear();
      }
      address = HostPort.toSocketAddress(destination + portOffset);
      socketAddresses.put(destination, address);
    }
    return address;
  }

  /** Copies the next waiting datagram to {@code buffer} and returns its length, or -1 if none. */
  public int receive(byte[] buffer) throws IOException {
    if (socket.receive(receiveBuffer.clear()) == null) {
      return -1;
    }
    int length = receiveBuffer.flip().remaining();
    receiveBuffer.get(buffer, 0, length);
    return length;
  }

  /** Waits for a datagram, a {@link #wakeUp} or the timeout, which it may exceed by under 1 ms. */
  public void awaitInput(long timeoutNanos) throws IOException {
    if (timeoutNanos <= MAX_PARK_NANOS) {
      LockSupport.parkNanos(timeoutNanos);
    } else {
      selector.select(key -> {}, (timeoutNanos - 1) / NANOS_PER_MILLI + 1);
    }
  }

  /** Ends the current or the next {@link #awaitInput}. */
  public void wakeUp() {
    selector.wakeup();
  }

  /** Returns the receive buffer size that the kernel granted. */
  public int getReceiveBufferSize() throws IOException {
    return socket.getOption(StandardSocketOptions.SO_RCVBUF);
  }

  /** Returns the number of datagrams that the kernel refused, for a full buffer or no route. */
  public long getSendFailureCount() {
    return sendFailureCount.get();
  }

  @Override
  public void close() throws IOException {
    try (socket) {
      selector.close();
    }
  }
}
