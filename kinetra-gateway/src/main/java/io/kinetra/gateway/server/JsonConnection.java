package io.kinetra.gateway.server;

import io.kinetra.gateway.protocol.ClientMessage;
import io.kinetra.gateway.protocol.MessageWriter;
import io.kinetra.gateway.protocol.Reason;
import io.kinetra.gateway.protocol.RefusedException;
import io.kinetra.gateway.protocol.Result;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A WebSocket of the JSON protocol. */
final class JsonConnection extends WebSocketConnection<JsonWriter> implements Watches.Sink {
  private boolean reportsTellCount;
  private long tellCount;
  private long lastPingNanos = System.nanoTime();

  /** The flush that awaits its result, or null. */
  private @Nullable ClientMessage pendingFlush;

  JsonConnection(GatewayContext gateway, Channel channel) {
    super(
        gateway,
        channel,
        new JsonWriter(
            channel,
            gateway.getIoThread(channel.eventLoop()),
            gateway.outputBudget,
            gateway.updateBudget));
  }

  @Override
  int getMaxMessageSize() {
    return gateway.limits.maxRequestSize();
  }

  @Override
  void handleMessage(byte[] bytes, boolean isText) {
    if (isText && !isUtf8(bytes)) {
      refuseFrame(
          WebSocketCloseStatus.INVALID_PAYLOAD_DATA,
          Reason.MALFORMED,
          "a text message must be UTF-8");
      return;
    }
    ClientMessage message = new ClientMessage();
    try {
      readMessage(bytes, message);
      if (session == null) {
        handleHello(message);
      } else {
        runOperation(session, message);
      }
    } catch (Throwable e) {
      Result.Refused refusal = gateway.failures.toRefusal(e);
      sendResult(message.getId(), refusal);
      handleRefusal(refusal);
    }
  }

  private static boolean isUtf8(byte[] bytes) {
    int signs = 0;
    for (byte value : bytes) {
      signs |= value;
    }
    return signs >= 0 || ByteBufUtil.isText(Unpooled.wrappedBuffer(bytes), StandardCharsets.UTF_8);
  }

  /**
   * Malformed messages count against the rate too; the refusal needs the id, so it comes last. The
   * end of a watch is free, because its start was counted.
   */
  private void readMessage(byte[] bytes, ClientMessage message) {
    boolean isUnwatch = false;
    try {
      message.read(bytes);
      isUnwatch = message.getOperation().equals("unwatch");
    } finally {
      if (session != null) {
        tellCount += message.getId() == ClientMessage.NO_ID ? 1 : 0;
        if (!isUnwatch || !session.watches.isWatching(message.getActor())) {
          session.admitRequest();
        }
      }
    }
  }

  private void handleHello(ClientMessage hello) {
    if (!hello.getOperation().equals("hello")) {
      throw new RefusedException(
          Reason.UNAUTHENTICATED, "the first message must have the op hello");
    }
    session =
        ClientSession.open(
            this,
            this,
            new ClientSession.Hello(
                hello.getToken(),
                hello.getPlayer(),
                hello.getStream(),
                hello.getEpoch(),
                hello.getTicket() == RevocationFeed.NO_TICKET && hello.getEpoch() == 0
                    ? RevocationFeed.NO_CONNECTION
                    : hello.getTicket()));
    List<String> otherUrls = gateway.otherGateways.chooseUrls();
    namedGatewayUrls = hello.watchesGateways() ? otherUrls : null;
    Map<String, Object> value = new TreeMap<>();
    value.put("caller", session.getCaller().id());
    gateway.node.getGatewayUrls().findOwn().ifPresent(url -> value.put("gateway", url));
    value.put("max_request_size", gateway.limits.maxRequestSize());
    value.put("other_gateways", otherUrls);
    if (session.getRevocationVersion() > 0) {
      value.put("ticket", session.getRevocationVersion());
    }
    sendResult(hello.getId(), new Result.Ok(value, 0));
    writer.setUsesParts(hello.acceptsParts());
    reportsTellCount = hello.countsTells();
  }

  private void runOperation(ClientSession openSession, ClientMessage message) {
    long id = message.getId();
    switch (message.getOperation()) {
      case "flush" -> {
        if (pendingFlush != null) {
          throw new RefusedException(Reason.OVERLOADED, "an earlier flush is pending");
        }
        pendingFlush = message;
        handleIdle();
      }
      case "ping" -> sendResult(id, Result.DONE);
      default ->
          openSession.handleRequest(
              new ClientRequest(
                  parseOperation(message.getOperation()),
                  message.getActor(),
                  message.getMethod(),
                  message.getBody(),
                  id != ClientMessage.NO_ID,
                  /* trace= */ null),
              result -> sendResult(id, result));
    }
  }

  private static ClientRequest.Operation parseOperation(String name) {
    return switch (name) {
      case "call" -> ClientRequest.Operation.CALL;
      case "tell" -> ClientRequest.Operation.TELL;
      case "create" -> ClientRequest.Operation.CREATE;
      case "lookup" -> ClientRequest.Operation.LOOKUP;
      case "watch" -> ClientRequest.Operation.WATCH;
      case "unwatch" -> ClientRequest.Operation.UNWATCH;
      default ->
          throw new RefusedException(
              Reason.MALFORMED,
              "op must be one of call, tell, create, lookup, watch, unwatch, flush, ping");
    };
  }

  @Override
  public void handleIdle() {
    if (pendingFlush != null && session != null && session.tryFlush()) {
      sendResult(
          pendingFlush.getId(),
          session.hasUnconfirmedTell()
              ? new Result.Unknown("a host has not confirmed the tells of this connection")
              : Result.DONE);
      pendingFlush = null;
    }
    super.handleIdle();
  }

  private void sendResult(long id, Result result) {
    if (id != ClientMessage.NO_ID || !(result instanceof Result.Ok)) {
      sendText(gateway.encodeResult(result, value -> MessageWriter.writeResult(id, value)));
    }
  }

  private void sendText(byte[] message) {
    if (!isClosing()) {
      writer.writeMessage(message);
    }
  }

  @Override
  public UpdateFormat getUpdateFormat() {
    return UpdateFormat.JSON_MESSAGE;
  }

  @Override
  public Watches.Sink getUpdateSink(String actor) {
    return this;
  }

  @Override
  public boolean isWritable() {
    return writer.isWritable();
  }

  @Override
  public void sendUpdate(Update update, byte[] message) {
    if (!isClosing() || writer.isCloseDeferred()) {
      writer.writeUpdate(message);
    }
  }

  @Override
  public void handleWatchEnd(String actor, Result.Refused refusal) {
    sendText(MessageWriter.writeWatchEnded(actor, refusal));
  }

  @Override
  void sendGateways(List<String> otherUrls) {
    sendText(MessageWriter.writeGateways(otherUrls));
  }

  /** A browser answers pings even while it throttles the timers of a hidden page. */
  @Override
  void runPeriodicTasks(long nowNanos) {
    long intervalNanos = gateway.limits.idleTimeoutNanos() / 2;
    if (gateway.presence != null) {
      intervalNanos = Math.min(intervalNanos, gateway.limits.presenceIntervalNanos() / 2);
    }
    if (getSilenceNanos(nowNanos) > intervalNanos && nowNanos - lastPingNanos > intervalNanos) {
      lastPingNanos = nowNanos;
      writer.writeFrame(new PingWebSocketFrame());
    }
  }

  @Override
  public void refuseConnection(Result.Refused refusal) {
    sendResult(ClientMessage.NO_ID, refusal);
    sendClose(refusal);
  }

  /**
   * Requests get no result during the close, so {@code closing} must send them to another gateway.
   */
  @Override
  boolean canDeferClose() {
    return reportsTellCount && writer.usesParts();
  }

  @Override
  boolean writeClose(int code, String explanation, Result.@Nullable Refused cause) {
    boolean doUpdatesFollow =
        canDeferClose()
            && code == CLOSE_CODE_BASE + Reason.UNAVAILABLE.getHttpStatus()
            && writer.isSendingLastUpdate();
    if (reportsTellCount) {
      sendText(MessageWriter.writeClosing(tellCount, doUpdatesFollow));
    }
    Runnable close = () -> writer.writeFrame(new CloseWebSocketFrame(code, explanation));
    if (doUpdatesFollow) {
      writer.deferClose(close);
    } else {
      close.run();
    }
    // Only `closing` tells it which of its one-way messages were not read.
    return doUpdatesFollow || (reportsTellCount && tellCount > 0);
  }
}
