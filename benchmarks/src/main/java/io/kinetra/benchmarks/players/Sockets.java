package io.kinetra.benchmarks.players;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolConfig;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolHandler;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolHandler.ClientHandshakeStateEvent;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;

/** The load generator's WebSockets. Any exception of a client fails the run. */
final class Sockets implements AutoCloseable {
  static final int MAX_MESSAGE_SIZE = 1 << 16;

  /** One address has only about 28,000 ports. */
  private static final int SOURCE_ADDRESS_COUNT = 64;

  /** The behaviour of one connection. */
  interface Client {
    void handleOpen(Channel channel);

    /** Throws if {@code message} is wrong. */
    void handleMessage(Channel channel, byte[] message);

    default void handleClose(Channel channel) {
      throw new IllegalStateException("the server closed a connection");
    }
  }

  private final EventLoopGroup group =
      new MultiThreadIoEventLoopGroup(
          Runtime.getRuntime().availableProcessors(), EpollIoHandler.newFactory());
  private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();
  private final AtomicInteger socketCount = new AtomicInteger();
  private volatile boolean isClosed;

  static void sendMessage(Channel channel, byte[] message) {
    var unused =
        channel.writeAndFlush(
            new BinaryWebSocketFrame(Unpooled.wrappedBuffer(message)), channel.voidPromise());
  }

  /** Begins to connect, and returns at once. */
  void connect(int port, String path, Client client) {
    WebSocketClientProtocolConfig config =
        WebSocketClientProtocolConfig.newBuilder()
            .webSocketUri("ws://127.0.0.1:" + port + path)
            .handshakeTimeoutMillis(60_000)
            .build();
    String source = "127.0.1." + (1 + socketCount.getAndIncrement() % SOURCE_ADDRESS_COUNT);
    var unused =
        new Bootstrap()
            .group(group)
            .channel(EpollSocketChannel.class)
            .handler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel
                        .pipeline()
                        .addLast(
                            new HttpClientCodec(),
                            new HttpObjectAggregator(MAX_MESSAGE_SIZE),
                            new WebSocketClientProtocolHandler(config),
                            new Handler(client));
                  }
                })
            .connect(new InetSocketAddress("127.0.0.1", port), new InetSocketAddress(source, 0))
            .addListener(
                result -> {
                  if (!result.isSuccess()) {
                    failures.add(result.cause());
                  }
                });
  }

  /** Runs {@code action} for the indices below {@code count}, at {@code rate} a second. */
  void runAtRate(int count, int rate, IntConsumer action) {
    long startNanos = System.nanoTime();
    for (int index = 0; index < count; index++) {
      LockSupport.parkNanos(startNanos + index * 1_000_000_000L / rate - System.nanoTime());
      action.accept(index);
    }
    checkClients();
  }

  /** Lets the clients run for {@code seconds}. */
  void runFor(double seconds) throws InterruptedException {
    Thread.sleep((long) (seconds * 1_000));
    checkClients();
  }

  private void checkClients() {
    if (!failures.isEmpty()) {
      throw new IllegalStateException(failures.size() + " clients failed", failures.peek());
    }
  }

  @Override
  public void close() {
    isClosed = true;
    var unused = group.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  private final class Handler extends SimpleChannelInboundHandler<BinaryWebSocketFrame> {
    private final Client client;

    Handler(Client client) {
      this.client = client;
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event == ClientHandshakeStateEvent.HANDSHAKE_COMPLETE) {
        client.handleOpen(context.channel());
      }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, BinaryWebSocketFrame frame) {
      client.handleMessage(context.channel(), ByteBufUtil.getBytes(frame.content()));
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      if (!isClosed) {
        client.handleClose(context.channel());
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
      // A reset is followed by the close, which the client judges.
      if (failure instanceof IOException) {
        var unused = context.close();
      } else {
        failures.add(failure);
      }
    }
  }
}
