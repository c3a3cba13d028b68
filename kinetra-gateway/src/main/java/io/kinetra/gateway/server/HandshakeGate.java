package io.kinetra.gateway.server;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.ssl.SslClientHelloHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Holds a connection's ClientHello until the {@link HandshakeScheduler} admits it, and then
 * replaces itself with the TLS handler. A connection that closes earlier never gets a TLS engine.
 */
final class HandshakeGate extends SslClientHelloHandler<Void> {
  /** The JDK's default limit on a handshake message. */
  static final int MAX_BUFFERED_LENGTH = 32 << 10;

  private final SslContext tls;
  private final HandshakeScheduler scheduler;
  private @Nullable Promise<Void> admission;

  HandshakeGate(SslContext tls, HandshakeScheduler scheduler) {
    super(MAX_BUFFERED_LENGTH);
    this.tls = tls;
    this.scheduler = scheduler;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
      throws Exception {
    int length = input.readableBytes();
    if (length > MAX_BUFFERED_LENGTH) {
      input.skipBytes(length);
      throw new TooLongFrameException(
          "length=" + length + " before the TLS handshake exceeds " + MAX_BUFFERED_LENGTH);
    }
    super.decode(context, input, output);
  }

  @Override
  protected Future<Void> lookup(ChannelHandlerContext context, @Nullable ByteBuf clientHello) {
    Promise<Void> promise = context.executor().newPromise();
    admission = promise;
    scheduler.requestAdmission(promise);
    return promise;
  }

  @Override
  protected void onLookupComplete(ChannelHandlerContext context, Future<Void> result) {
    if (result.isSuccess()) {
      try {
        if (context.channel().isActive()) {
          context.pipeline().replace(this, null, tls.newHandler(context.alloc(), scheduler));
        }
      } finally {
        scheduler.releaseSlot();
      }
    }
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) throws Exception {
    if (admission != null) {
      scheduler.cancelAdmission(admission);
    }
    super.handlerRemoved0(context);
  }
}
