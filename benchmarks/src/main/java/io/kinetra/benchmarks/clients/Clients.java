package io.kinetra.benchmarks.clients;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufHolder;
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
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolConfig;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolHandler;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolHandler.ClientHandshakeStateEvent;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;

/** The load generator's connections. Any wrong answer or lost connection fails the run. */
final class Clients implements AutoCloseable {
  static final String WEB_SOCKET_PATH = "/v1/websocket";
  static final int MAX_MESSAGE_SIZE = 1 << 16;

  /** The behaviour of one connection; what it writes is flushed for it. */
  interface Client {
    void start(Channel channel);

    /** Handles one frame or response body, and throws if it is wrong. */
    void handleText(Channel channel, String text) throws IOException;
  }

  private final EventLoopGroup group;
  private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();

  Clients(int threadCount) {
    group = new MultiThreadIoEventLoopGroup(threadCount, EpollIoHandler.newFactory());
  }

  /** Writes a frame of {@code json} with its single quotes replaced by double quotes. */
  static void writeFrame(Channel channel, String json) {
    var unused =
        channel.write(new TextWebSocketFrame(json.replace('\'', '"')), channel.voidPromise());
  }

  void connect(int port, boolean isWebSocket, Client client) {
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
                        .addLast(new HttpClientCodec(), new HttpObjectAggregator(MAX_MESSAGE_SIZE));
                    if (isWebSocket) {
                      channel
                          .pipeline()
                          .addLast(
                              new WebSocketClientProtocolHandler(
                                  WebSocketClientProtocolConfig.newBuilder()
                                      .webSocketUri("ws://127.0.0.1:" + port + WEB_SOCKET_PATH)
                                      .build()));
                    }
                    channel.pipeline().addLast(new Handler(client, isWebSocket));
                  }
                })
            .connect("127.0.0.1", port)
            .syncUninterruptibly();
  }

  /** Lets the clients run for {@code seconds}. */
  void runFor(int seconds) throws InterruptedException {
    TimeUnit.SECONDS.sleep(seconds);
    if (!failures.isEmpty()) {
      throw new IllegalStateException(failures.size() + " clients failed", failures.peek());
    }
  }

  @Override
  public void close() {
    var unused = group.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  private final class Handler extends SimpleChannelInboundHandler<ByteBufHolder> {
    private final Client client;
    private final boolean isWebSocket;

    Handler(Client client, boolean isWebSocket) {
      this.client = client;
      this.isWebSocket = isWebSocket;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      if (!isWebSocket) {
        client.start(context.channel());
        context.flush();
      }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event == ClientHandshakeStateEvent.HANDSHAKE_COMPLETE) {
        client.start(context.channel());
        context.flush();
      }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBufHolder message)
        throws IOException {
      client.handleText(context.channel(), message.content().toString(StandardCharsets.UTF_8));
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      context.flush();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      failures.add(new IOException("the server closed a connection"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
      failures.add(failure);
    }
  }
}
