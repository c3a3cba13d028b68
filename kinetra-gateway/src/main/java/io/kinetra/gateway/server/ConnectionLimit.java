package io.kinetra.gateway.server;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.AttributeKey;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Applies {@code gateway.max_connections} on the accepting thread. The I/O threads set connections
 * up concurrently, so a count of theirs would admit too many, and not the earliest.
 */
final class ConnectionLimit extends ChannelInboundHandlerAdapter {
  /** Connections past the limit that stay open just long enough to be told so. */
  private static final int MAX_REFUSED_CONNECTION_COUNT = 256;

  private static final AttributeKey<Boolean> IS_OVER_LIMIT =
      AttributeKey.valueOf(ConnectionLimit.class, "isOverLimit");

  private final int maxCount;
  private final AtomicInteger openCount = new AtomicInteger();
  private final Set<Channel> refusedChannels = new LinkedHashSet<>();

  ConnectionLimit(int maxCount) {
    this.maxCount = maxCount;
  }

  /** Returns whether the requests of {@code channel} must be refused. */
  static boolean isOverLimit(Channel channel) {
    return channel.attr(IS_OVER_LIMIT).get();
  }

  /**
   * Runs on the I/O thread of {@code channel}, once it is registered there. The oldest refused
   * connection makes room for the newest, which may be a liveness probe.
   */
  void register(Channel channel) {
    if (isOverLimit(channel)) {
      synchronized (refusedChannels) {
        refusedChannels.add(channel);
        if (refusedChannels.size() > MAX_REFUSED_CONNECTION_COUNT) {
          Channel oldest = refusedChannels.iterator().next();
          refusedChannels.remove(oldest);
          var unused = oldest.close();
        }
      }
    }
    var unused = channel.closeFuture().addListener(future -> release(channel));
  }

  private void release(Channel channel) {
    if (isOverLimit(channel)) {
      synchronized (refusedChannels) {
        refusedChannels.remove(channel);
      }
    } else {
      openCount.decrementAndGet();
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object accepted) {
    boolean isOverLimit = openCount.get() >= maxCount;
    if (!isOverLimit) {
      openCount.incrementAndGet();
    }
    ((Channel) accepted).attr(IS_OVER_LIMIT).set(isOverLimit);
    context.fireChannelRead(accepted);
  }
}
