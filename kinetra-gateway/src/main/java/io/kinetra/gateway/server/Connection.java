package io.kinetra.gateway.server;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.PrematureChannelClosureException;
import java.io.IOException;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** What HTTP and WebSocket connections share: a deadline, back pressure and error handling. */
abstract class Connection<T> extends SimpleChannelInboundHandler<T> {
  static final long CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Connections are checked in this many groups, so that the checks delay no update for long. */
  private static final int CHECK_GROUP_COUNT = 50;

  final GatewayContext gateway;
  final Channel channel;
  final IoThread ioThread;
  final ActorCalls calls;
  private volatile long deadlineNanos;
  private @Nullable Future<?> periodicCheck;

  Connection(Class<T> messageType, GatewayContext gateway, Channel channel) {
    super(messageType);
    this.gateway = gateway;
    this.channel = channel;
    ioThread = gateway.getIoThread(channel.eventLoop());
    calls = new ActorCalls(gateway, ioThread);
    deadlineNanos = System.nanoTime() + gateway.limits.requestTimeoutNanos();
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    gateway.connections.add(this);
    gateway.metrics.connectionCount.incrementAndGet();
    schedulePeriodicCheck();
  }

  /** The checks of one group are due at the same time, and so share a wake-up. */
  private void schedulePeriodicCheck() {
    long phaseNanos =
        ThreadLocalRandom.current().nextInt(CHECK_GROUP_COUNT)
            * CHECK_INTERVAL_NANOS
            / CHECK_GROUP_COUNT;
    periodicCheck =
        channel
            .eventLoop()
            .scheduleAtFixedRate(
                () -> checkDeadline(System.nanoTime()),
                Math.floorMod(phaseNanos - System.nanoTime(), CHECK_INTERVAL_NANOS),
                CHECK_INTERVAL_NANOS,
                TimeUnit.NANOSECONDS);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    gateway.connections.remove(this);
    if (periodicCheck != null) {
      periodicCheck.cancel(false);
    }
    gateway.metrics.connectionCount.decrementAndGet();
  }

  /** Only whole messages extend the deadline, so that a trickle of bytes holds no connection. */
  final void setTimeout(long timeoutNanos) {
    deadlineNanos = System.nanoTime() + timeoutNanos;
  }

  final long getRemainingNanos(long nowNanos) {
    return deadlineNanos - nowNanos;
  }

  /** Runs about once a second. */
  void checkDeadline(long nowNanos) {
    if (getRemainingNanos(nowNanos) < 0) {
      closeChannel();
    }
  }

  /** Runs repeatedly while the node is not ready. */
  void handleNodeUnavailable() {
    calls.refusePendingAuthorizations();
  }

  /** Runs when a drain is requested, while the node still sends messages. */
  void handleDrain() {}

  /** Runs once before the gateway closes this connection. */
  void handleGatewayClose() {
    calls.refusePendingAuthorizations();
  }

  final void closeChannel() {
    var unused = channel.flush().close();
  }

  /** A client that does not read its responses may send no further requests. */
  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    channel.config().setAutoRead(channel.isWritable());
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    handleFailure(failure);
  }

  final void handleFailure(Throwable failure) {
    boolean isCausedByClient =
        failure instanceof IOException
            || failure instanceof DecoderException
            || failure instanceof PrematureChannelClosureException;
    if (!isCausedByClient) {
      gateway.failures.logFailure("A client connection failed", failure);
    }
    closeChannel();
  }
}
