package io.kinetra.benchmarks.players;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketServerProtocolHandler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The least that Netty can do for the same matches. One thread runs them and their sockets, an
 * input is three bytes, and a tick is one shared frame of positions.
 */
final class BareServer extends SimpleChannelInboundHandler<BinaryWebSocketFrame> {
  static final String PATH = "/match";

  private record Match(PlayerApplication.Game game, List<Channel> channels) {
    void sendTick() {
      PlayerApplication.State state = game.runTick();
      ByteBuf frame = channels.get(0).alloc().ioBuffer().writeInt(state.tick());
      state.players().forEach(player -> frame.writeShort(player.x()).writeShort(player.y()));
      for (Channel channel : channels) {
        var unused =
            channel.writeAndFlush(
                new BinaryWebSocketFrame(frame.retainedDuplicate()), channel.voidPromise());
      }
      frame.release();
    }
  }

  private final List<Match> matches;
  private @Nullable Match match;

  private BareServer(List<Match> matches) {
    this.matches = matches;
  }

  static void start(int port) {
    List<Match> matches = new ArrayList<>();
    var unused =
        new ServerBootstrap()
            .group(new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory()))
            .channel(EpollServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel
                        .pipeline()
                        .addLast(
                            new HttpServerCodec(),
                            new HttpObjectAggregator(Sockets.MAX_MESSAGE_SIZE),
                            new WebSocketServerProtocolHandler(PATH),
                            new BareServer(matches));
                  }
                })
            .bind("127.0.0.1", port)
            .syncUninterruptibly();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, BinaryWebSocketFrame frame) {
    if (match == null) {
      match = joinMatch(context.channel());
    }
    ByteBuf input = frame.content();
    match
        .game()
        .addMove(new PlayerApplication.Move(input.readByte(), input.readByte(), input.readByte()));
  }

  private Match joinMatch(Channel channel) {
    Match last = matches.isEmpty() ? null : matches.get(matches.size() - 1);
    if (last == null || last.channels().size() == PlayerApplication.PLAYERS_PER_MATCH) {
      last = new Match(new PlayerApplication.Game(), new ArrayList<>());
      matches.add(last);
      long periodNanos = PlayerApplication.TICK_NANOS;
      var unused =
          channel
              .eventLoop()
              .scheduleAtFixedRate(last::sendTick, periodNanos, periodNanos, TimeUnit.NANOSECONDS);
    }
    last.channels().add(channel);
    return last;
  }
}
