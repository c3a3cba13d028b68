package io.kinetra.gateway.server;

import io.kinetra.gateway.protocol.Reason;
import io.kinetra.gateway.protocol.RefusedException;
import io.kinetra.gateway.protocol.Result;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.ContinuationWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CorruptedWebSocketFrameException;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;
import io.netty.handler.codec.http.websocketx.WebSocketFrameDecoder;
import io.netty.handler.ssl.SslHandler;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One client's WebSocket in either protocol: its session, its liveness and how it ends. */
abstract class WebSocketConnection<W extends FrameWriter> extends Connection<WebSocketFrame>
    implements ClientSession.Output {
  /** A refusal closes a WebSocket with this number plus the refusal's HTTP status. */
  static final int CLOSE_CODE_BASE = 4_000;

  static final long CLOSE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A client survives a stall of this length, as in a collection, so a drain must too. */
  private static final long DRAIN_CLOSE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** A client that ignores this many refusals for its rate within a second is disconnected. */
  private static final int MAX_RATE_REFUSAL_COUNT = 1_000;

  final W writer;
  @Nullable ClientSession session;

  /** The other gateways that the client was last told of; null unless it watches them. */
  @Nullable List<String> namedGatewayUrls;

  /**
   * Whether the client has ever read more slowly than the gateway writes, or must read its last
   * messages.
   */
  private boolean isSlow;

  private long closeTimeoutNanos = CLOSE_TIMEOUT_NANOS;
  private long closeStartNanos;
  private int rateRefusalCount;

  /** Whether a binary client has sent LEAVE or was refused, after which no frame is handled. */
  boolean hasLeft;

  private boolean isLeaving;
  private boolean isClosing;
  private boolean hasDeferredClose;

  WebSocketConnection(GatewayContext gateway, Channel channel, W writer) {
    super(WebSocketFrame.class, gateway, channel);
    this.writer = writer;
  }

  abstract int getMaxMessageSize();

  /** Handles a text or binary message, and throws nothing. */
  abstract void handleMessage(byte[] bytes, boolean isText);

  abstract void sendGateways(List<String> otherUrls);

  /** Runs about once a second while the session is open. */
  abstract void runPeriodicTasks(long nowNanos);

  /** Returns whether a close can wait for updates that are not rendered yet. */
  abstract boolean canDeferClose();

  /**
   * Writes the protocol's last messages and the close frame, or lets the writer defer them.
   *
   * @param cause null if the client has begun the close
   * @return whether the client would lose something unnoticed if it did not read them
   */
  abstract boolean writeClose(int code, String explanation, Result.@Nullable Refused cause);

  /** Runs before an orderly close. After false, {@link #handleIdle} must follow. */
  boolean tryFinishInputs() {
    return true;
  }

  /** Runs when the socket takes bytes again, before the waiting updates fill it. */
  void resumeBlockedChannels() {}

  /** Runs for a binary message while the close waits for updates. */
  void refuseLateRequests(byte[] message) {}

  /** Runs before the client's close frame or the end of the socket is handled. */
  void handleInputEnd() {}

  /** Returns whether the gateway has begun the close, after which it handles no message. */
  final boolean isClosing() {
    return isClosing;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, WebSocketFrame frame) {
    if (!frame.isFinalFragment() || frame instanceof ContinuationWebSocketFrame) {
      addAggregator(context, frame);
    } else if (frame instanceof CloseWebSocketFrame) {
      handleInputEnd();
      sendClose(WebSocketCloseStatus.NORMAL_CLOSURE.code(), "", /* cause= */ null);
      closeChannel();
    } else if (!isClosing) {
      handleFrame(frame);
    } else {
      isSlow = true;
      setCloseTimeout();
      if (writer.isCloseDeferred() && frame instanceof BinaryWebSocketFrame) {
        refuseLateRequests(ByteBufUtil.getBytes(frame.content()));
      }
    }
  }

  /** Few clients fragment a message, and each handler costs every message some cache misses. */
  private void addAggregator(ChannelHandlerContext context, WebSocketFrame firstFragment) {
    ChannelPipeline pipeline = context.pipeline();
    pipeline.addBefore(context.name(), null, new WebSocketFrameAggregator(getMaxMessageSize()));
    pipeline.context(WebSocketFrameDecoder.class).fireChannelRead(firstFragment.retain());
  }

  private void handleFrame(WebSocketFrame frame) {
    if (frame instanceof PingWebSocketFrame) {
      writer.writeFrame(new PongWebSocketFrame(frame.content().retain()));
    } else if (!(frame instanceof PongWebSocketFrame)) {
      handleMessage(ByteBufUtil.getBytes(frame.content()), frame instanceof TextWebSocketFrame);
    }
    if (session != null && !isClosing) {
      setTimeout(gateway.limits.idleTimeoutNanos());
    }
  }

  /** Runs after a message was refused without reaching the node. */
  final void handleRefusal(Result.Refused refusal) {
    if (session == null
        || (refusal.reason() == Reason.RATE_LIMITED
            && ++rateRefusalCount > MAX_RATE_REFUSAL_COUNT)) {
      sendClose(refusal);
    } else if (!gateway.node.isReady()) {
      handleNodeUnavailable();
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (!channel.isWritable()) {
      isSlow = true;
    } else if (isClosing) {
      super.channelWritabilityChanged(context);
      writer.continueClose();
    } else {
      writer.handleWritable();
      if (session != null && channel.isWritable()) {
        resumeBlockedChannels();
        session.watches.sendWaitingUpdates();
      }
    }
  }

  /**
   * A client takes {@code unavailable} as the refusal of its pending requests, so it waits for
   * them.
   */
  final void sendClose(Result.Refused cause) {
    Reason reason = cause.reason();
    if (reason == Reason.UNAVAILABLE && session != null && session.hasPendingRequest()) {
      leave();
    } else {
      sendClose(CLOSE_CODE_BASE + reason.getHttpStatus(), reason.getWireName(), cause);
    }
  }

  final void sendClose(int code, String explanation, Result.@Nullable Refused cause) {
    if (!isClosing) {
      isSlow |= writeClose(code, explanation, cause);
      isClosing = true;
      closeStartNanos = System.nanoTime();
      hasDeferredClose = writer.isCloseDeferred();
      if (hasDeferredClose) {
        ioThread.schedule(
            TimeUnit.NANOSECONDS.toMillis(gateway.limits.requestTimeoutNanos()),
            writer::forceDeferredClose);
      }
      setCloseTimeout();
      // After this task, because it may be iterating over the watches that the session ends.
      ioThread.execute(this::closeSession);
    }
  }

  /**
   * Waits for the client's close frame. Input to a closed socket resets it, which discards the
   * results and the close frame that a slow client has not read yet.
   */
  private void setCloseTimeout() {
    long timeoutNanos = isSlow ? gateway.limits.requestTimeoutNanos() : closeTimeoutNanos;
    if (hasDeferredClose) {
      timeoutNanos = getDeferredCloseTimeoutNanos(gateway.limits);
    }
    setTimeout(closeStartNanos + timeoutNanos - System.nanoTime());
  }

  /** The last updates get the request timeout, and the close behind them half of it. */
  static long getDeferredCloseTimeoutNanos(Limits limits) {
    return limits.requestTimeoutNanos() * 3 / 2;
  }

  @Override
  void handleNodeUnavailable() {
    super.handleNodeUnavailable();
    leave();
  }

  /** Closes once the pending requests have their results. */
  final void leave() {
    // A connection without a hello stays open, so that its hello gets an explicit refusal.
    isLeaving |= session != null;
    closeIfLeaving();
  }

  @Override
  void handleDrain() {
    if (session != null) {
      closeTimeoutNanos = DRAIN_CLOSE_TIMEOUT_NANOS;
      session.watches.endPresences();
      session.setOffline();
      session.tellBarrier.markGatewayStop();
    }
    handleNodeUnavailable();
  }

  @Override
  void handleGatewayClose() {
    super.handleGatewayClose();
    if (session != null) {
      session.setOffline();
      session.tellBarrier.markGatewayStop();
    }
    isLeaving = true;
    closeIfLeaving();
    if (!isClosing) {
      setTimeout(gateway.limits.requestTimeoutNanos());
      ioThread.schedule(
          TimeUnit.NANOSECONDS.toMillis(CLOSE_TIMEOUT_NANOS), this::closeWithoutFlush);
    }
  }

  /**
   * A stopped node ends no request and no lookup. The client must not take such a request as
   * refused.
   */
  private void closeWithoutFlush() {
    sendClose(
        new Result.Refused(
            session == null ? Reason.UNAVAILABLE : session.getCloseReason(),
            "this node has stopped"));
  }

  @Override
  public void handleIdle() {
    closeIfLeaving();
  }

  private void closeIfLeaving() {
    if (isLeaving && (session == null || (session.tryFlush() && tryFinishInputs()))) {
      if (session != null) {
        sendGatewaysIfOutdated();
        List<FrameWriter.UnrenderedUpdates> unsentUpdates = session.watches.sendLastUpdates();
        if (canDeferClose() && !isClosing) {
          writer.addLastUpdates(unsentUpdates);
        }
      }
      sendClose(createLeaveCause());
    }
  }

  /**
   * Only {@code unavailable} refuses the requests that were not read, so an earlier loss of tells
   * does not replace it in a planned stop. A client that has asked for the close has none unread.
   */
  private Result.Refused createLeaveCause() {
    if (session == null || !session.hasUnconfirmedTell()) {
      return new Result.Refused(Reason.UNAVAILABLE, "this connection ends; try another gateway");
    }
    return new Result.Refused(
        session.tellBarrier.isFlushedForStop() && !hasLeft
            ? Reason.UNAVAILABLE
            : Reason.INTERNAL_ERROR,
        "a host has not confirmed the tells of this connection; try another gateway");
  }

  private void sendGatewaysIfOutdated() {
    if (namedGatewayUrls != null
        && !isClosing
        && gateway.otherGateways.isOutdated(namedGatewayUrls)) {
      namedGatewayUrls = gateway.otherGateways.chooseUrls();
      sendGateways(namedGatewayUrls);
    }
  }

  @Override
  void checkDeadline(long nowNanos) {
    super.checkDeadline(nowNanos);
    rateRefusalCount = 0;
    if (session == null || isClosing) {
      return;
    }
    try {
      session.checkToken();
    } catch (RefusedException e) {
      refuseConnection(e.toResult());
      return;
    }
    sendGatewaysIfOutdated();
    session.setSilent(
        getSilenceNanos(nowNanos)
            > PresenceFeed.LIFETIME_FACTOR * gateway.limits.presenceIntervalNanos());
    session.runPeriodicTasks(nowNanos);
    runPeriodicTasks(nowNanos);
  }

  /** Returns the time since the client's last message or pong, while the session is open. */
  final long getSilenceNanos(long nowNanos) {
    return gateway.limits.idleTimeoutNanos() - getRemainingNanos(nowNanos);
  }

  /** Closes with a code of RFC 6455, because the client has violated that. */
  final void refuseFrame(WebSocketCloseStatus status, Reason reason, String explanation) {
    Result.Refused refusal = new Result.Refused(reason, explanation);
    gateway.metrics.countResult(refusal);
    sendClose(status.code(), explanation, refusal);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    if (failure instanceof TooLongFrameException
        || (failure instanceof CorruptedWebSocketFrameException corrupted
            && corrupted.closeStatus().equals(WebSocketCloseStatus.MESSAGE_TOO_BIG))) {
      refuseFrame(
          WebSocketCloseStatus.MESSAGE_TOO_BIG,
          Reason.TOO_LARGE,
          "the limit is " + getMaxMessageSize() + " bytes per message");
    } else if (failure instanceof CorruptedWebSocketFrameException corrupted) {
      refuseFrame(corrupted.closeStatus(), Reason.MALFORMED, corrupted.closeStatus().reasonText());
    } else {
      super.exceptionCaught(context, failure);
    }
    if (failure instanceof CorruptedWebSocketFrameException) {
      shutDownOutput();
    }
  }

  /**
   * After a corrupted frame, Netty discards all input, including the client's close frame. A close
   * with unread input would reset the socket, so only the output ends, after what is queued.
   */
  private void shutDownOutput() {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    var unused =
        (tls == null ? channel.writeAndFlush(Unpooled.EMPTY_BUFFER) : tls.closeOutbound())
            .addListener(
                write -> {
                  if (channel instanceof DuplexChannel duplex) {
                    var unusedShutdown = duplex.shutdownOutput();
                  }
                });
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    handleInputEnd();
    super.handlerRemoved(context);
    writer.releaseBudgets();
    isClosing = true;
    closeSession();
  }

  /** Runs at least once after the close has begun. */
  void closeSession() {
    if (session != null) {
      session.close();
    }
  }
}
