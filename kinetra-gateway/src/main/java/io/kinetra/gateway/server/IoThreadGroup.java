package io.kinetra.gateway.server;

import io.kinetra.node.DaemonThreads;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.util.concurrent.Executor;

/** The gateway's I/O threads, on epoll where Netty's native library loads and on NIO elsewhere. */
final class IoThreadGroup extends MultiThreadIoEventLoopGroup {
  /**
   * Netty's default lets queued tasks keep a thread from its sockets for a second, so that a steady
   * stream of updates starves requests and handshakes.
   */
  private static final long MAX_TASK_PHASE_MILLIS = 2;

  IoThreadGroup(int threadCount) {
    super(
        threadCount,
        DaemonThreads.createFactory("gateway"),
        Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
  }

  static Class<? extends ServerChannel> getServerChannelType() {
    return Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
  }

  @Override
  protected IoEventLoop newChild(Executor executor, IoHandlerFactory factory, Object... arguments) {
    return new SingleThreadIoEventLoop(
        this,
        executor,
        factory,
        Integer.MAX_VALUE,
        RejectedExecutionHandlers.reject(),
        MAX_TASK_PHASE_MILLIS);
  }
}
