package io.kinetra.node.socket;

import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.transport.Channel;
import io.kinetra.node.support.ResourceUnavailableException;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.UnsupportedAddressTypeException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/** The portable socket: one system call per datagram. */
public final class JdkUdpSocket implements UdpSocket {
  private static final int MAX_CACHED_ADDRESS_COUNT = 1 << 14;
  private static final long NANOS_PER_MILLI = 1_000_000;

  /** A selector cannot wait less than a millisecond; waits up to this long park instead. */
  private static final long MAX_PARK_NANOS = 200_000;

  private final Channel channel;
  private final DatagramChannel socket;
  private final Selector selector;
  private final ByteBuffer sendBuffer = ByteBuffer.allocateDirect(BUFFER_LENGTH);
  private final ByteBuffer receiveBuffer = ByteBuffer.allocateDirect(BUFFER_LENGTH);
  private final Object2ObjectOpenHashMap<NodeAddress, InetSocketAddress> socketAddresses =
      new Object2ObjectOpenHashMap<>();
  private final AtomicLong sendFailureCount = new AtomicLong();

  /**
   * Binds the port of {@code channel} for the node at {@code bindAddress}.
   *
   * @param bufferSize the kernel buffer size to request in each direction
   */
  public JdkUdpSocket(NodeAddress bindAddress, Channel channel, int bufferSize) throws IOException {
    this.channel = channel;
    socket =
        DatagramChannel.open(
            bindAddress.isIpv4() ? StandardProtocolFamily.INET : StandardProtocolFamily.INET6);
    try {
      socket.setOption(StandardSocketOptions.SO_RCVBUF, bufferSize);
      socket.setOption(StandardSocketOptions.SO_SNDBUF, bufferSize);
      socket.bind(HostPort.toSocketAddress(channel.getSocketAddress(bindAddress)));
      socket.configureBlocking(false);
      selector = Selector.open();
      socket.register(selector, SelectionKey.OP_READ);
    } catch (IOException e) {
      socket.close();
      throw new ResourceUnavailableException(
          "cannot bind UDP " + channel.getSocketAddress(bindAddress) + ": " + e.getMessage(), e);
    }
  }

  @Override
  public void send(NodeAddress destination, byte[] buffer, int offset, int length) {
    sendBuffer.clear().put(buffer, offset, length).flip();
    try {
      if (socket.send(sendBuffer, getSocketAddress(destination)) < length) {
        sendFailureCount.incrementAndGet();
      }
    } catch (IOException | UnsupportedAddressTypeException e) {
      sendFailureCount.incrementAndGet();
    }
  }

  @Override
  public void flush() {}

  private InetSocketAddress getSocketAddress(NodeAddress destination) {
    InetSocketAddress address = socketAddresses.get(destination);
    if (address == null) {
      if (socketAddresses.size() == MAX_CACHED_ADDRESS_COUNT) {
        socketAddresses.clear();
      }
      address = HostPort.toSocketAddress(channel.getSocketAddress(destination));
      socketAddresses.put(destination, address);
    }
    return address;
  }

  @Override
  public int receive(byte[] buffer) throws IOException {
    if (socket.receive(receiveBuffer.clear()) == null) {
      return -1;
    }
    int length = receiveBuffer.flip().remaining();
    receiveBuffer.get(buffer, 0, length);
    return length;
  }

  @Override
  public void awaitInput(long timeoutNanos) throws IOException {
    if (timeoutNanos <= MAX_PARK_NANOS) {
      LockSupport.parkNanos(timeoutNanos);
    } else {
      selector.select(key -> {}, (timeoutNanos - 1) / NANOS_PER_MILLI + 1);
    }
  }

  @Override
  public void wakeUp() {
    selector.wakeup();
  }

  @Override
  public int getReceiveBufferSize() throws IOException {
    return socket.getOption(StandardSocketOptions.SO_RCVBUF);
  }

  @Override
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
