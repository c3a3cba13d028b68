package io.kinetra.gateway.server;

import io.kinetra.gateway.auth.Caller;
import io.kinetra.gateway.protocol.ClientMessage;
import io.kinetra.gateway.protocol.MessageWriter;
import io.kinetra.gateway.protocol.Reason;
import io.kinetra.gateway.protocol.RefusedException;
import io.kinetra.gateway.protocol.Result;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CorruptedWebSocketFrameException;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One client's WebSocket: a hello, then requests in any number, and the updates that it watches.
 */
final class WebSocketConnection extends Connection<WebSocketFrame> {
  /** A refusal closes a WebSocket with this number plus the refusal's HTTP status. */
  private static final int CLOSE_CODE_BASE = 4_000;

  static final long CLOSE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A client that ignores this many refusals for its rate within a second is disconnected. */
  private static final int MAX_RATE_REFUSAL_COUNT = 1_000;

  private final Map<String, Subscription> subscriptionsByActor = new HashMap<>();
  private final Queue<Subscription> waitingSubscriptions = new ArrayDeque<>();
  private @Nullable Caller caller;
  private String token = "";
  private int pendingRequestCount;
  private int rateRefusalCount;
  private boolean isPingOutstanding;
  private boolean isLeaving;
  private boolean isClosing;

  WebSocketConnection(GatewayContext gateway, Channel channel) {
    super(WebSocketFrame.class, gateway, channel);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, WebSocketFrame frame) {
    if (frame instanceof CloseWebSocketFrame) {
      sendClose(WebSocketCloseStatus.NORMAL_CLOSURE.code(), "");
      closeChannel();
    } else if (frame instanceof TextWebSocketFrame
        && !ByteBufUtil.isText(frame.content(), StandardCharsets.UTF_8)) {
      gateway.metrics.countResult(new Result.Refused(Reason.MALFORMED));
      sendClose(WebSocketCloseStatus.INVALID_PAYLOAD_DATA.code(), "a text message must be UTF-8");
    } else if (!isClosing) {
      handleFrame(frame);
    }
  }

  private void handleFrame(WebSocketFrame frame) {
    ClientMessage message = new ClientMessage();
    try {
      if (frame instanceof PingWebSocketFrame) {
        sendFrame(new PongWebSocketFrame(frame.content().retain()));
      } else if (!(frame instanceof PongWebSocketFrame)) {
        readMessage(frame, message);
        handleMessage(message);
      }
    } catch (RuntimeException e) {
      refuseMessage(message.getId(), gateway.failures.toRefusal(e));
    }
    if (caller != null && !isClosing) {
      isPingOutstanding = false;
      setTimeout(gateway.idleTimeoutNanos);
    }
  }

  /** Malformed messages count against the rate too; the refusal needs the id, so it comes last. */
  private void readMessage(WebSocketFrame frame, ClientMessage message) {
    try {
      message.read(ByteBufUtil.getBytes(frame.content()));
    } finally {
      if (caller != null) {
        gateway.admitRequest(caller);
      }
    }
  }

  private void refuseMessage(long id, Result.Refused refusal) {
    sendResult(id, refusal);
    if (caller == null
        || (refusal.reason() == Reason.RATE_LIMITED
            && ++rateRefusalCount > MAX_RATE_REFUSAL_COUNT)) {
      sendClose(refusal.reason());
    } else if (!gateway.node.isReady()) {
      handleNodeUnavailable();
    }
  }

  private void handleMessage(ClientMessage message) {
    Caller sender = caller;
    if (sender == null) {
      handleHello(message);
      return;
    }
    switch (message.getOperation()) {
      case "call", "tell", "create", "lookup" -> startRequest(sender, message);
      case "watch" -> watchActor(sender, message);
      case "unwatch" -> {
        unwatchActor(message.getActor());
        sendResult(message.getId(), Result.DONE);
      }
      case "ping" -> sendResult(message.getId(), Result.DONE);
      default ->
          throw new RefusedException(
              Reason.MALFORMED,
              "op must be one of call, tell, create, lookup, watch, unwatch, ping");
    }
  }

  private void handleHello(ClientMessage message) {
    if (!message.getOperation().equals("hello")) {
      throw new RefusedException(
          Reason.UNAUTHENTICATED, "the first message must have the op hello");
    }
    Caller candidate = gateway.authenticator.authenticate(message.getToken(), message.getPlayer());
    gateway.admitRequest(candidate);
    calls.checkReady();
    if (gateway.authenticator.isIdentifiedPlayer(candidate)) {
      gateway.addWebSocket(candidate.id());
    }
    caller = candidate;
    token = message.getToken();
    sendResult(message.getId(), new Result.Ok(Map.of("caller", candidate.id()), 0));
  }

  private void startRequest(Caller sender, ClientMessage message) {
    Target<?, ?> target = Target.authorize(gateway.routes, sender, message.getActor());
    long id = message.getId();
    if (id == ClientMessage.NO_ID && message.getOperation().equals("tell")) {
      calls.tell(
          sender,
          target,
          message.getMethod(),
          message.getBody(),
          /* reportsAcceptance= */ false,
          refusal -> sendResult(id, refusal));
      return;
    }
    if (pendingRequestCount >= gateway.maxPendingRequestCount) {
      throw new RefusedException(
          Reason.OVERLOADED,
          "the limit is " + gateway.maxPendingRequestCount + " pending requests per connection");
    }
    Consumer<Result> callback =
        result -> {
          pendingRequestCount--;
          sendResult(id, result);
          closeIfLeaving();
        };
    switch (message.getOperation()) {
      case "call" -> calls.ask(sender, target, message.getMethod(), message.getBody(), callback);
      case "tell" ->
          calls.tell(
              sender,
              target,
              message.getMethod(),
              message.getBody(),
              /* reportsAcceptance= */ true,
              callback);
      case "create" -> calls.create(sender, target, callback);
      default -> calls.lookup(sender, target, callback);
    }
    pendingRequestCount++;
  }

  private void watchActor(Caller sender, ClientMessage message) {
    Target<?, ?> target = Target.authorize(gateway.routes, sender, message.getActor());
    if (!target.route().isWatchAllowed()) {
      throw new RefusedException(Reason.FORBIDDEN, "actors of this kind cannot be watched");
    }
    if (!subscriptionsByActor.containsKey(target.actor())) {
      if (subscriptionsByActor.size() >= gateway.maxWatchCount) {
        throw new RefusedException(
            Reason.FORBIDDEN, "the limit is " + gateway.maxWatchCount + " watches per connection");
      }
      // Without a lease, the topic's latest state may be that of a replaced activation.
      calls.checkReady();
      Subscription subscription = new Subscription(this::queueSubscription);
      gateway.topics.getFanOut(target, ioThread).addSubscription(subscription);
      subscriptionsByActor.put(target.actor(), subscription);
    }
    sendResult(message.getId(), Result.DONE);
  }

  private void unwatchActor(String actor) {
    Subscription subscription = subscriptionsByActor.remove(actor);
    if (subscription != null) {
      waitingSubscriptions.remove(subscription);
      gateway.topics.unsubscribe(actor, ioThread, subscription);
    }
  }

  private void queueSubscription(Subscription subscription) {
    waitingSubscriptions.add(subscription);
    sendWaitingUpdates();
  }

  /**
   * Checks the lease for each update, because this process may have been paused since it arrived.
   */
  private void sendWaitingUpdates() {
    while (!waitingSubscriptions.isEmpty() && channel.isWritable() && gateway.node.isLeased()) {
      byte[] message = waitingSubscriptions.remove().takeMessage();
      if (message != null) {
        sendText(message);
      }
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    super.channelWritabilityChanged(context);
    sendWaitingUpdates();
  }

  private void sendResult(long id, Result result) {
    if (id != ClientMessage.NO_ID || !(result instanceof Result.Ok)) {
      sendText(gateway.encodeResult(result, value -> MessageWriter.writeResult(id, value)));
    }
  }

  private void sendText(byte[] message) {
    sendFrame(new TextWebSocketFrame(Unpooled.wrappedBuffer(message)));
  }

  private void sendFrame(WebSocketFrame frame) {
    if (isClosing) {
      frame.release();
    } else {
      var unused = channel.writeAndFlush(frame, channel.voidPromise());
    }
  }

  private void sendClose(Reason reason) {
    sendClose(CLOSE_CODE_BASE + reason.getHttpStatus(), reason.getWireName());
  }

  /** Waits briefly for the client's close frame, so that no TCP reset discards the explanation. */
  private void sendClose(int code, String explanation) {
    if (!isClosing) {
      sendFrame(new CloseWebSocketFrame(code, explanation));
      isClosing = true;
      setTimeout(CLOSE_TIMEOUT_NANOS);
    }
  }

  @Override
  void handleNodeUnavailable() {
    // A connection without a hello stays open, so that its hello gets an explicit refusal.
    isLeaving |= caller != null;
    closeIfLeaving();
  }

  @Override
  void handleGatewayClose() {
    isLeaving = true;
    closeIfLeaving();
  }

  private void closeIfLeaving() {
    if (isLeaving && pendingRequestCount == 0) {
      sendClose(Reason.UNAVAILABLE);
    }
  }

  @Override
  void checkDeadline(long nowNanos) {
    super.checkDeadline(nowNanos);
    rateRefusalCount = 0;
    if (caller == null || isClosing) {
      return;
    }
    try {
      // The token may have expired, or its key may have been retired.
      gateway.authenticator.authenticate(token, "");
    } catch (RefusedException e) {
      sendResult(ClientMessage.NO_ID, e.toResult());
      sendClose(e.getReason());
    }
    sendWaitingUpdates();
    // A browser answers pings even while it throttles the timers of a hidden page.
    if (!isPingOutstanding && getRemainingNanos(nowNanos) < gateway.idleTimeoutNanos / 2) {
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
          "the limit is " + gateway.maxRequestSize + " bytes per message");
    } else if (failure instanceof CorruptedWebSocketFrameException corrupted) {
      gateway.metrics.countResult(new Result.Refused(Reason.MALFORMED));
      sendClose(corrupted.closeStatus().code(), corrupted.closeStatus().reasonText());
    } else {
      super.exceptionCaught(context, failure);
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    super.handlerRemoved(context);
    isClosing = true;
    List.copyOf(subscriptionsByActor.keySet()).forEach(this::unwatchActor);
    if (caller != null && gateway.authenticator.isIdentifiedPlayer(caller)) {
      gateway.removeWebSocket(caller.id());
    }
  }
}
