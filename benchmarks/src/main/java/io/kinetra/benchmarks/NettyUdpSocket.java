package io.kinetra.benchmarks;

import io.kinetra.core.model.NodeAddress;
import io.kinetra.node.socket.HostPort;
import io.kinetra.node.socket.UdpSocket;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.ManualIoEventLoop;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.socket.DatagramPacket;
import io.netty.channel.socket.SocketProtocolFamily;
import io.netty.channel.unix.SegmentedDatagramPacket;
import io.netty.channel.uring.IoUringChannelOption;
import io.netty.channel.uring.IoUringDatagramChannel;
import io.netty.channel.uring.IoUringIoHandler;
import io.netty.util.ResourceLeakDetector;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The data socket on Netty's epoll or io_uring transport, driven by the creating thread. It exists
 * for the comparison in {@link SocketCases}, whose consecutive datagrams to one peer are equally
 * long.
 */
final class NettyUdpSocket implements UdpSocket {
  private static final int MAX_MESSAGE_LENGTH = 1 << 16;
  private static final int RECEIVE_BATCH_COUNT = 16;

  private final ManualIoEventLoop loop;
  private final Channel channel;
  private final ArrayDeque<DatagramPacket> received = new ArrayDeque<>();
  private final Map<NodeAddress, InetSocketAddress> socketAddresses = new HashMap<>();
  private @Nullable ByteBuf run;
  private NodeAddress runDestination = NodeAddress.NONE;
  private int runSegmentLength;

  NettyUdpSocket(NodeAddress address, boolean isIoUring, int bufferSize) {
    ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
    loop =
        new ManualIoEventLoop(
            Thread.currentThread(),
            isIoUring ? IoUringIoHandler.newFactory() : EpollIoHandler.newFactory());
    channel =
        isIoUring
            ? new IoUringDatagramChannel(SocketProtocolFamily.INET)
            : new EpollDatagramChannel(SocketProtocolFamily.INET);
    int messageLength = isIoUring ? BUFFER_LENGTH : MAX_MESSAGE_LENGTH; // Only epoll supports GRO.
    channel
        .config()
        .setOptions(
            Map.of(
                ChannelOption.SO_RCVBUF,
                bufferSize,
                ChannelOption.SO_SNDBUF,
                bufferSize,
                ChannelOption.ALLOCATOR,
                PooledByteBufAllocator.DEFAULT,
                ChannelOption.RECVBUF_ALLOCATOR,
                new FixedRecvByteBufAllocator(RECEIVE_BATCH_COUNT * messageLength)
                    .maxMessagesPerRead(64)));
    channel
        .config()
        .setOptions(
            isIoUring
                ? Map.of(IoUringChannelOption.MAX_DATAGRAM_PAYLOAD_SIZE, messageLength)
                : Map.of(
                    EpollChannelOption.MAX_DATAGRAM_PAYLOAD_SIZE,
                    messageLength,
                    EpollChannelOption.UDP_GRO,
                    true));
    channel
        .pipeline()
        .addLast(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelRead(ChannelHandlerContext context, Object message) {
                received.add((DatagramPacket) message);
              }
            });
    ((EventLoopGroup) loop).register(channel).syncUninterruptibly();
    channel.bind(HostPort.toSocketAddress(address)).syncUninterruptibly();
    loop.runNow();
  }

  @Override
  public void send(NodeAddress destination, byte[] buffer, int offset, int length) {
    if (!destination.equals(runDestination)) {
      writeRun();
    }
    if (run == null) {
      run = channel.alloc().directBuffer(length < BUFFER_LENGTH / 2 ? length : MAX_MESSAGE_LENGTH);
      runDestination = destination;
      runSegmentLength = length;
    }
    run.writeBytes(buffer, offset, length);
  }

  private void writeRun() {
    if (run != null) {
      InetSocketAddress address =
          socketAddresses.computeIfAbsent(runDestination, HostPort::toSocketAddress);
      var unused =
          channel.write(
              run.readableBytes() > runSegmentLength
                  ? new SegmentedDatagramPacket(run, runSegmentLength, address)
                  : new DatagramPacket(run, address),
              channel.voidPromise());
      run = null;
    }
  }

  @Override
  public void flush() {
    writeRun();
    channel.flush();
    if (channel instanceof IoUringDatagramChannel) {
      loop.runNow();
    }
  }

  @Override
  public int receive(byte[] buffer) {
    if (received.isEmpty()) {
      loop.runNow();
    }
    DatagramPacket packet = received.poll();
    if (packet == null) {
      return -1;
    }
    int length = packet.content().readableBytes();
    packet.content().readBytes(buffer, 0, length);
    packet.release();
    return length;
  }

  @Override
  public void awaitInput(long timeoutNanos) {
    loop.run(timeoutNanos);
  }

  @Override
  public void wakeUp() {
    loop.wakeup();
  }

  @Override
  public int getReceiveBufferSize() {
    return channel.config().getOption(ChannelOption.SO_RCVBUF);
  }

  @Override
  public long getSendFailureCount() {
    return 0;
  }

  @Override
  public void close() {
    var unused = loop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    while (!loop.isTerminated()) {
      loop.runNow();
    }
  }
}
