package io.kinetra.gateway.server;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.AttributeKey;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Applies {@code gateway.max_connections} on the accepting thread. The I/O threads set connections
 * up concurrently, so a count of theirs would admit too many, and not the earliest.
 */
final class ConnectionLimit extends ChannelInboundHandlerAdapter {
  /** Connections past the limit that stay open just long enough to be told so. */
  private static final int MAX_REFUSED_CONNECTION_COUNT = 256;

  private static final AttributeKey<Integer> EXCESS_COUNT =
      AttributeKey.valueOf(ConnectionLimit.class, "excessCount");

  private final int maxCount;
  private final AtomicInteger openCount = new AtomicInteger();

  ConnectionLimit(int maxCount) {
    this.maxCount = maxCount;
  }

  /** Returns whether the requests of {@code channel} must be refused. */
  static boolean isOverLimit(Channel channel) {
    return channel.attr(EXCESS_COUNT).get() > 0;
  }

  /** Returns whether {@code channel} must be closed without an answer. */
  static boolean isOverRefusalLimit(Channel channel) {
    return channel.attr(EXCESS_COUNT).get() > MAX_REFUSED_CONNECTION_COUNT;
  }

  /** Runs on the I/O thread of {@code channel}, once it is registered there. */
  void releaseOnClose(Channel channel) {
    var unused = channel.closeFuture().addListener(future -> openCount.decrementAndGet());
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object accepted) {
    ((Channel) accepted).attr(EXCESS_COUNT).set(openCount.incrementAndGet() - maxCount);
    context.fireChannelRead(accepted);
  }
}
