package io.kinetra.gateway.server;

import io.kinetra.gateway.protocol.ClientMessage;
import io.kinetra.gateway.protocol.MessageWriter;
import io.kinetra.gateway.protocol.Reason;
import io.kinetra.gateway.protocol.RefusedException;
import io.kinetra.gateway.protocol.Result;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CorruptedWebSocketFrameException;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.netty.handler.ssl.SslHandler;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One client's WebSocket: its frames, its hello, and how it ends. */
final class WebSocketConnection extends Connection<WebSocketFrame> implements ClientSession.Output {
  /** A refusal closes a WebSocket with this number plus the refusal's HTTP status. */
  private static final int CLOSE_CODE_BASE = 4_000;

  static final long CLOSE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A client that ignores this many refusals for its rate within a second is disconnected. */
  private static final int MAX_RATE_REFUSAL_COUNT = 1_000;

  private @Nullable ClientSession session;
  private final FrameWriter writer;
  private String token = "";
  private boolean reportsTellCount;
  private long tellCount;

  /**
   * Whether the client has ever read more slowly than the gateway writes, or awaits updates at the
   * close.
   */
  private boolean isSlow;

  private long closeStartNanos;
  private int rateRefusalCount;
  private boolean isPingOutstanding;
  private boolean isLeaving;
  private boolean isClosing;

  WebSocketConnection(GatewayContext gateway, Channel channel) {
    super(WebSocketFrame.class, gateway, channel);
    writer = new FrameWriter(channel, ioThread, gateway.outputBudget, gateway.updateBudget);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, WebSocketFrame frame) {
    if (frame instanceof CloseWebSocketFrame) {
      sendClose(WebSocketCloseStatus.NORMAL_CLOSURE.code(), "");
      closeChannel();
    } else if (!isClosing) {
      handleFrame(frame);
    } else {
      isSlow = true;
      setCloseTimeout();
    }
  }

  private void handleFrame(WebSocketFrame frame) {
    ClientMessage message = new ClientMessage();
    try {
      if (frame instanceof PingWebSocketFrame) {
        sendFrame(new PongWebSocketFrame(frame.content().retain()));
      } else if (!(frame instanceof PongWebSocketFrame)) {
        byte[] bytes = ByteBufUtil.getBytes(frame.content());
        if (frame instanceof TextWebSocketFrame && !isUtf8(bytes)) {
          gateway.metrics.countResult(new Result.Refused(Reason.MALFORMED));
          sendClose(
              WebSocketCloseStatus.INVALID_PAYLOAD_DATA.code(), "a text message must be UTF-8");
          return;
        }
        readMessage(bytes, message);
        handleMessage(message);
      }
    } catch (Throwable e) {
      refuseMessage(message.getId(), gateway.failures.toRefusal(e));
    }
    if (session != null && !isClosing) {
      isPingOutstanding = false;
      setTimeout(gateway.limits.idleTimeoutNanos());
    }
  }

  private static boolean isUtf8(byte[] bytes) {
    int signs = 0;
    for (byte value : bytes) {
      signs |= value;
    }
    return signs >= 0 || ByteBufUtil.isText(Unpooled.wrappedBuffer(bytes), StandardCharsets.UTF_8);
  }

  /** Malformed messages count against the rate too; the refusal needs the id, so it comes last. */
  private void readMessage(byte[] bytes, ClientMessage message) {
    boolean isRead = false;
    try {
      message.read(bytes);
      isRead = true;
    } finally {
      if (session != null) {
        tellCount += message.getId() == ClientMessage.NO_ID ? 1 : 0;
        session.admitRequest(isRead ? message : new ClientMessage());
      }
    }
  }

  private void refuseMessage(long id, Result.Refused refusal) {
    sendResult(id, refusal);
    if (session == null
        || (refusal.reason() == Reason.RATE_LIMITED
            && ++rateRefusalCount > MAX_RATE_REFUSAL_COUNT)) {
      sendClose(refusal.reason());
    } else if (!gateway.node.isReady()) {
      handleNodeUnavailable();
    }
  }

  private void handleMessage(ClientMessage message) {
    if (session != null) {
      session.handleMessage(message);
    } else if (message.getOperation().equals("hello")) {
      session = ClientSession.open(this, this, message);
      token = message.getToken();
      writer.setUsesParts(message.acceptsParts());
      reportsTellCount = message.countsTells();
    } else {
      throw new RefusedException(
          Reason.UNAUTHENTICATED, "the first message must have the op hello");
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
      if (session != null) {
        session.sendWaitingUpdates();
      }
    }
  }

  @Override
  public void sendResult(long id, Result result) {
    if (id != ClientMessage.NO_ID || !(result instanceof Result.Ok)) {
      sendText(gateway.encodeResult(result, value -> MessageWriter.writeResult(id, value)));
    }
  }

  @Override
  public void sendText(byte[] message) {
    if (!isClosing) {
      writer.writeMessage(message);
    }
  }

  @Override
  public void sendUpdate(byte[] message) {
    if (!isClosing) {
      writer.writeUpdate(message);
    }
  }

  private void sendFrame(WebSocketFrame frame) {
    if (isClosing) {
      frame.release();
    } else {
      writer.writeFrame(frame);
    }
  }

  private void sendClose(Reason reason) {
    sendClose(CLOSE_CODE_BASE + reason.getHttpStatus(), reason.getWireName());
  }

  private void sendClose(int code, String explanation) {
    if (!isClosing) {
      // Requests get no result from now on, so the close frame waits only if `closing` can tell the
      // client to send them to another gateway.
      boolean doUpdatesFollow =
          reportsTellCount
              && code == CLOSE_CODE_BASE + Reason.UNAVAILABLE.getHttpStatus()
              && writer.isSendingLastUpdateInParts();
      if (reportsTellCount) {
        sendText(MessageWriter.writeClosing(tellCount, doUpdatesFollow));
      }
      CloseWebSocketFrame frame = new CloseWebSocketFrame(code, explanation);
      if (doUpdatesFollow) {
        isSlow = true; // Also if it is the update budget that delays the close frame.
        writer.deferClose(frame);
      } else {
        sendFrame(frame);
      }
      isClosing = true;
      closeStartNanos = System.nanoTime();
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
    long timeoutNanos = isSlow ? gateway.limits.requestTimeoutNanos() : CLOSE_TIMEOUT_NANOS;
    setTimeout(closeStartNanos + timeoutNanos - System.nanoTime());
  }

  @Override
  void handleNodeUnavailable() {
    super.handleNodeUnavailable();
    // A connection without a hello stays open, so that its hello gets an explicit refusal.
    isLeaving |= session != null;
    closeIfLeaving();
  }

  @Override
  void handleDrain() {
    if (session != null) {
      session.endPresences();
    }
    handleNodeUnavailable();
  }

  @Override
  void handleGatewayClose() {
    super.handleGatewayClose();
    isLeaving = true;
    if (!isClosing) {
      setTimeout(CLOSE_TIMEOUT_NANOS);
    }
    closeIfLeaving();
  }

  @Override
  public void handleIdle() {
    closeIfLeaving();
  }

  private void closeIfLeaving() {
    if (isLeaving && (session == null || session.tryFlush())) {
      if (session != null) {
        session.sendGatewaysIfOutdated();
        List<FrameWriter.UnrenderedUpdates> unsentUpdates = session.sendLastUpdates();
        if (reportsTellCount && !isClosing) {
          writer.addLastUpdates(unsentUpdates);
        }
      }
      sendClose(Reason.UNAVAILABLE);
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
      // The token may have expired, or its key may have been retired.
      gateway.authenticator.authenticate(token, "");
    } catch (RefusedException e) {
      sendResult(ClientMessage.NO_ID, e.toResult());
      sendClose(e.getReason());
    }
    if (!isClosing) {
      session.runPeriodicTasks(nowNanos);
    }
    // A browser answers pings even while it throttles the timers of a hidden page.
    if (!isPingOutstanding && getRemainingNanos(nowNanos) < gateway.limits.idleTimeoutNanos() / 2) {
      isPingOutstanding = true;
      sendFrame(new PingWebSocketFrame());
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    if (failure instanceof TooLongFrameException
        || (failure instanceof CorruptedWebSocketFrameException corrupted
            && corrupted.closeStatus().equals(WebSocketCloseStatus.MESSAGE_TOO_BIG))) {
      gateway.metrics.countResult(new Result.Refused(Reason.TOO_LARGE));
      sendClose(
          WebSocketCloseStatus.MESSAGE_TOO_BIG.code(),
          "the limit is " + gateway.limits.maxRequestSize() + " bytes per message");
    } else if (failure instanceof CorruptedWebSocketFrameException corrupted) {
      gateway.metrics.countResult(new Result.Refused(Reason.MALFORMED));
      sendClose(corrupted.closeStatus().code(), corrupted.closeStatus().reasonText());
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
    super.handlerRemoved(context);
    writer.releaseBudgets();
    isClosing = true;
    closeSession();
  }

  private void closeSession() {
    if (session != null) {
      session.close();
    }
  }
}
