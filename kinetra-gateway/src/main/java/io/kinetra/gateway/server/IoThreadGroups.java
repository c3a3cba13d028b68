package io.kinetra.gateway.server;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollEventLoopGroup;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.nio.NioEventLoopGroup;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.ThreadFactory;

/**
 * Creates the gateway's I/O threads, on epoll where Netty's native library loads and on NIO
 * elsewhere. An embedding application chooses Netty's version; Spring Boot 3 has 4.1.
 */
final class IoThreadGroups {
  private IoThreadGroups() {}

  @SuppressWarnings("deprecation") // Netty 4.2 deprecates the only groups that 4.1 has.
  static EventLoopGroup createGroup(int threadCount, long batchIntervalNanos) {
    // Netty's allocator has fast paths only for threads of its own type.
    ThreadFactory factory = new DefaultThreadFactory("kinetra-gateway", /* daemon= */ true);
    if (EventLoopGroup.class.getResource("IoEventLoop.class") != null) {
      return TimeSlicedGroup.create(threadCount, factory, batchIntervalNanos);
    }
    return Epoll.isAvailable()
        ? new EpollEventLoopGroup(threadCount, factory)
        : new NioEventLoopGroup(threadCount, factory);
  }

  static Class<? extends ServerChannel> getServerChannelType() {
    return Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
  }
}
