package io.kinetra.benchmarks.clients;

import io.kinetra.core.config.Config;
import io.kinetra.gateway.GatewayConfig;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.websocketx.WebSocketServerProtocolHandler;

/** The least that Netty can do for the same requests: it returns each body or frame unread. */
final class EchoServer extends ChannelInboundHandlerAdapter {
  private EchoServer() {}

  static void start(int port) {
    var unused =
        new ServerBootstrap()
            .group(
                new MultiThreadIoEventLoopGroup(
                    Config.DEFAULT.get(GatewayConfig.THREAD_COUNT), EpollIoHandler.newFactory()))
            .channel(EpollServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel
                        .pipeline()
                        .addLast(
                            new HttpServerCodec(),
                            new HttpObjectAggregator(Clients.MAX_MESSAGE_SIZE),
                            new WebSocketServerProtocolHandler(Clients.WEB_SOCKET_PATH),
                            new EchoServer());
                  }
                })
            .bind("127.0.0.1", port)
            .syncUninterruptibly();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    Object reply = message;
    if (message instanceof FullHttpRequest request) {
      FullHttpResponse response =
          new DefaultFullHttpResponse(
              request.protocolVersion(), HttpResponseStatus.OK, request.content());
      HttpUtil.setContentLength(response, request.content().readableBytes());
      reply = response;
    }
    var unused = context.write(reply, context.voidPromise());
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    context.flush();
  }
}
