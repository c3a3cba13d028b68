package io.kinetra.node.socket;

import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.transport.Channel;
import io.kinetra.node.support.ResourceUnavailableException;
import java.io.IOException;
import java.nio.ByteBuffer;

/** A socket that batches system calls and datagrams, and whose waits have nanosecond timeouts. */
public final class LinuxUdpSocket implements UdpSocket {
  private static final long NANOS_PER_SECOND = 1_000_000_000;
  private static final int JUMBO_MTU = 8_500;

  // The layout of waitArguments: two pollfd, a timespec, and two eventfd counters.
  private static final int SOCKET_POLLFD = 0;
  private static final int EVENT_POLLFD = 8;
  private static final int POLLFD_EVENTS = 4;
  private static final int POLLFD_REVENTS = 6;
  private static final int TIMEOUT = 16;
  private static final int READ_COUNTER = 32;
  private static final int WRITTEN_COUNTER = 40;

  private final ByteBuffer peerAddress = Libc.allocateBuffer(Libc.MAX_SOCKADDR_LENGTH);
  private final int socketDescriptor;
  private final int eventDescriptor;
  private final SendBatch sendBatch;
  private final ReceiveBatch receiveBatch;
  private final ByteBuffer waitArguments = Libc.allocateBuffer(WRITTEN_COUNTER + Long.BYTES);
  private final long waitArgumentsAddress = Libc.getAddress(waitArguments);
  private volatile boolean isClosed;

  /**
   * Binds the port of {@code channel} for the node at {@code bindAddress}; needs {@link
   * #isAvailable}.
   *
   * @param bufferSize the kernel buffer size to request in each direction
   */
  public LinuxUdpSocket(NodeAddress bindAddress, Channel channel, int bufferSize)
      throws IOException {

    socketDescriptor =
        Libc.checkResult(
            Libc.socket(
                bindAddress.isIpv4() ? Libc.AF_INET : Libc.AF_INET6,
                Libc.SOCK_DGRAM | Libc.O_NONBLOCK | Libc.O_CLOEXEC,
                0));
    try {
      Libc.checkResult(setOption(Libc.SOL_SOCKET, Libc.SO_RCVBUF, bufferSize));
      Libc.checkResult(setOption(Libc.SOL_SOCKET, Libc.SO_SNDBUF, bufferSize));
      ByteBuffer socketAddress = Libc.allocateBuffer(Libc.MAX_SOCKADDR_LENGTH);
      int addressLength = Libc.putSocketAddress(socketAddress, 0, bindAddress, channel);
      Libc.checkResult(Libc.bind(socketDescriptor, socketAddress, addressLength));
      eventDescriptor = Libc.checkResult(Libc.eventfd(0, Libc.O_NONBLOCK | Libc.O_CLOEXEC));
    } catch (IOException e) {
      Libc.close(socketDescriptor);
      throw new ResourceUnavailableException(
          "cannot bind UDP " + channel.getSocketAddress(bindAddress) + ": " + e.getMessage(), e);
    }
    // Kernels before 4.18 and 5.0 refuse these options, and the socket works without them.
    sendBatch =
        new SendBatch(socketDescriptor, channel, setOption(Libc.SOL_UDP, Libc.UDP_SEGMENT, 0) == 0);
    setOption(Libc.SOL_UDP, Libc.UDP_GRO, 1);
    receiveBatch = new ReceiveBatch(socketDescriptor);
    waitArguments
        .putInt(SOCKET_POLLFD, socketDescriptor)
        .putShort(SOCKET_POLLFD + POLLFD_EVENTS, Libc.POLLIN);
    waitArguments
        .putInt(EVENT_POLLFD, eventDescriptor)
        .putShort(EVENT_POLLFD + POLLFD_EVENTS, Libc.POLLIN);
    waitArguments.putLong(WRITTEN_COUNTER, 1);
  }

  /** Returns whether this is Linux on x86-64 or AArch64, and native code may be loaded. */
  public static boolean isAvailable() {
    return Libc.isAvailable();
  }

  @Override
  public void send(NodeAddress destination, byte[] buffer, int offset, int length) {
    if (!isClosed) {
      sendBatch.addDatagram(destination, buffer, offset, length);
    }
  }

  /** Only a connected socket reports the MTU of its route; connecting sends nothing. */
  @Override
  public boolean canSendJumbo(NodeAddress peer) {
    int descriptor =
        Libc.socket(
            peer.isIpv4() ? Libc.AF_INET : Libc.AF_INET6, Libc.SOCK_DGRAM | Libc.O_CLOEXEC, 0);
    if (descriptor < 0) {
      return false;
    }
    int[] mtu = new int[1];
    if (Libc.connect(
            descriptor, peerAddress, Libc.putSocketAddress(peerAddress, 0, peer, Channel.DATA))
        == 0) {
      Libc.getsockopt(
          descriptor,
          peer.isIpv4() ? Libc.SOL_IP : Libc.SOL_IPV6,
          peer.isIpv4() ? Libc.IP_MTU : Libc.IPV6_MTU,
          mtu,
          new int[] {Integer.BYTES});
    }
    Libc.close(descriptor);
    return mtu[0] >= JUMBO_MTU;
  }

  @Override
  public void flush() {
    if (!isClosed) {
      sendBatch.flush();
    }
  }

  @Override
  public int receive(byte[] buffer) throws IOException {
    checkOpen();
    return receiveBatch.readDatagram(buffer);
  }

  @Override
  public void awaitInput(long timeoutNanos) throws IOException {
    checkOpen();
    waitArguments.putLong(TIMEOUT, timeoutNanos / NANOS_PER_SECOND);
    waitArguments.putLong(TIMEOUT + Long.BYTES, timeoutNanos % NANOS_PER_SECOND);
    int readyCount = Libc.pollDescriptors(waitArgumentsAddress, 2, waitArgumentsAddress + TIMEOUT);
    if (readyCount > 0 && waitArguments.getShort(EVENT_POLLFD + POLLFD_REVENTS) != 0 && !isClosed) {
      Libc.read(eventDescriptor, waitArgumentsAddress + READ_COUNTER, Long.BYTES);
    }
  }

  @Override
  public synchronized void wakeUp() {
    if (!isClosed) {
      Libc.write(eventDescriptor, waitArgumentsAddress + WRITTEN_COUNTER, Long.BYTES);
    }
  }

  @Override
  public int getReceiveBufferSize() throws IOException {
    int[] size = new int[1];
    Libc.checkResult(
        Libc.getsockopt(
            socketDescriptor, Libc.SOL_SOCKET, Libc.SO_RCVBUF, size, new int[] {Integer.BYTES}));
    return size[0] / 2; // The kernel doubles the size to allow for its own bookkeeping.
  }

  @Override
  public long getSendFailureCount() {
    return sendBatch.getFailureCount();
  }

  /** Releases the descriptors. A loop that was stuck meanwhile never uses their numbers again. */
  @Override
  public synchronized void close() {
    if (!isClosed) {
      isClosed = true;
      Libc.close(socketDescriptor);
      Libc.close(eventDescriptor);
    }
  }

  private void checkOpen() throws IOException {
    if (isClosed) {
      throw new IOException("the socket is closed");
    }
  }

  private int setOption(int level, int name, int value) {
    return Libc.setsockopt(socketDescriptor, level, name, new int[] {value}, Integer.BYTES);
  }
}
