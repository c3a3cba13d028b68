package io.kinetra.gateway.server;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.LockSupport;

/**
 * The I/O threads on Netty 4.2. Netty 4.1 cannot load this class, and balances its tasks by itself.
 */
final class TimeSlicedGroup extends MultiThreadIoEventLoopGroup {
  /**
   * Netty's default lets queued tasks keep a thread from its sockets for a second, so that a steady
   * stream of updates starves requests and handshakes.
   */
  private static final long MAX_TASK_PHASE_MILLIS = 2;

  private TimeSlicedGroup(int threadCount, ThreadFactory factory, long batchIntervalNanos) {
    super(
        threadCount,
        factory,
        Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory(),
        batchIntervalNanos);
  }

  static EventLoopGroup create(int threadCount, ThreadFactory factory, long batchIntervalNanos) {
    return new TimeSlicedGroup(threadCount, factory, batchIntervalNanos);
  }

  @Override
  protected IoEventLoop newChild(Executor executor, IoHandlerFactory factory, Object... arguments) {
    return new BatchingLoop(this, executor, factory, (Long) arguments[0]);
  }

  private static final class BatchingLoop extends SingleThreadIoEventLoop
      implements WakeUpPolicy.Owner {
    private final WakeUpPolicy policy;

    BatchingLoop(
        TimeSlicedGroup group, Executor executor, IoHandlerFactory factory, long intervalNanos) {
      super(
          group,
          executor,
          factory,
          Integer.MAX_VALUE,
          RejectedExecutionHandlers.reject(),
          MAX_TASK_PHASE_MILLIS);
      policy = new WakeUpPolicy(intervalNanos, System.nanoTime());
    }

    @Override
    public WakeUpPolicy getWakeUpPolicy() {
      return policy;
    }

    /** Netty takes a parked thread as awake, so neither a socket nor a task wakes it. */
    @Override
    protected int runIo() {
      if (!hasTasks()) {
        LockSupport.parkNanos(policy.finishBatch(System.nanoTime()));
      }
      return super.runIo();
    }
  }
}
