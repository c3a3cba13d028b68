package io.kinetra.gateway.server;

import io.kinetra.gateway.protocol.Reason;
import io.kinetra.gateway.protocol.RefusedException;
import io.kinetra.gateway.protocol.Result;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.websocketx.WebSocketDecoderConfig;
import io.netty.handler.codec.http.websocketx.WebSocketHandshakeException;
import io.netty.handler.codec.http.websocketx.WebSocketServerHandshaker13;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One client's HTTP connection. It answers pipelined requests in order, and upgrades to WebSocket.
 */
final class HttpConnection extends Connection<FullHttpRequest> {
  private static final String JSON_PATH = "/v1/websocket";
  private static final String BINARY_PATH = "/v2/websocket";
  private static final String WEB_SOCKET_VERSION = "13";
  private static final int MAX_PIPELINED_REQUEST_COUNT = 32;
  private static final int CHUNK_LENGTH = 16 << 10;
  private static final Pattern ACTOR_NAME = Pattern.compile("^(/v1/actors/[^/]*/)[^/]*");

  private final HttpApi api;
  private final Queue<Runnable> waitingRequests = new ArrayDeque<>();
  private final Queue<FullHttpRequest> retainedRequests = new ArrayDeque<>();
  private final boolean isOverLimit;
  private final boolean isMonitoringPort;

  /** The path of the current request, without the actor's name. */
  private String operation = "";

  /** Whether the response to the current request has begun. */
  private boolean hasResponse;

  private boolean isBusy;
  private boolean isClosing;

  HttpConnection(GatewayContext gateway, Channel channel, boolean isMonitoringPort) {
    super(FullHttpRequest.class, gateway, channel);
    api = new HttpApi(gateway, calls, ioThread);
    this.isMonitoringPort = isMonitoringPort;
    isOverLimit = ConnectionLimit.isOverLimit(channel);
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    super.handlerAdded(context);
    channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
  }

  /** A client that has shut down its output still gets the responses to its complete requests. */
  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (!(event instanceof ChannelInputShutdownEvent)) {
      context.fireUserEventTriggered(event);
    } else if (isBusy) {
      waitingRequests.add(this::closeAfterResponses);
    } else {
      closeAfterResponses();
    }
  }

  private void closeAfterResponses() {
    channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
  }

  /** Returns the handler that precedes this one, and answers an oversized body in JSON. */
  HttpObjectAggregator createAggregator() {
    return new HttpObjectAggregator(
        gateway.limits.maxRequestSize(), /* closeOnExpectationFailed= */ true) {
      @Override
      protected @Nullable Object newContinueResponse(
          HttpMessage message, int maxLength, ChannelPipeline pipeline) {
        // The aggregator would write a returned response before those of earlier requests.
        if (HttpUtil.is100ContinueExpected(message)
            && !isContentLengthInvalid(message, maxLength)) {
          queueRequest(
              () -> {
                var unused =
                    channel.writeAndFlush(
                        new DefaultFullHttpResponse(
                            HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
              });
        }
        return null;
      }

      @Override
      protected void handleOversizedMessage(ChannelHandlerContext context, HttpMessage message) {
        // The aggregator discards the body. Closing now would reset the connection before the
        // client has read the response.
        queueRequest(
            () -> {
              var unused = channel.writeAndFlush(createOversizeResponse());
              isClosing = true;
              setTimeout(gateway.limits.requestTimeoutNanos());
            });
      }
    };
  }

  private FullHttpResponse createOversizeResponse() {
    FullHttpResponse response =
        api.createResponse(
            new Result.Refused(
                Reason.TOO_LARGE,
                "the limit is " + gateway.limits.maxRequestSize() + " bytes per request"));
    HttpUtil.setKeepAlive(response, false);
    return response;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
    if (!isClosing) {
      retainedRequests.add(request.retain());
      queueRequest(this::handleNextRequest);
    }
  }

  private void queueRequest(Runnable handler) {
    // A request may have a second handler, for its 100 Continue.
    if (retainedRequests.size() > MAX_PIPELINED_REQUEST_COUNT
        || waitingRequests.size() >= 2 * MAX_PIPELINED_REQUEST_COUNT) {
      isClosing = true;
      closeChannel();
    } else {
      waitingRequests.add(handler);
      runWaitingRequests();
    }
  }

  private void runWaitingRequests() {
    while (!isBusy && !isClosing && !waitingRequests.isEmpty()) {
      waitingRequests.remove().run();
    }
  }

  private void handleNextRequest() {
    FullHttpRequest request = retainedRequests.remove();
    boolean isKeptAlive =
        HttpUtil.isKeepAlive(request) && request.decoderResult().isSuccess() && !isOverLimit;
    boolean needsKeepAliveHeader = !request.protocolVersion().isKeepAliveDefault();
    isBusy = true;
    hasResponse = false;
    setTimeout(gateway.limits.idleTimeoutNanos());
    try {
      Consumer<FullHttpResponse> responder =
          response -> sendResponse(response, isKeptAlive, needsKeepAliveHeader);
      RequestTarget target = RequestTarget.parse(request);
      checkRequest(request, target);
      operation = ACTOR_NAME.matcher(target.path()).replaceFirst("$1");
      if (target.path().startsWith("/v1/actors/") && gateway.outputBudget.isCongested(operation)) {
        gateway.outputBudget.closeStalledChannels();
        throw new RefusedException(
            Reason.OVERLOADED, "too many long replies to this method are being sent");
      }
      if (isMonitoringPort) {
        api.handleMonitoringRequest(request.method(), target.path(), responder);
      } else if (target.path().equals(JSON_PATH) || target.path().equals(BINARY_PATH)) {
        upgradeToWebSocket(request, target.path(), responder);
      } else {
        api.handleRequest(
            request, target.path(), (InetSocketAddress) channel.remoteAddress(), responder);
      }
    } catch (Throwable e) {
      Result.Refused refusal = gateway.failures.toRefusal(e);
      sendResponse(
          api.createResponse(refusal),
          isKeptAlive && refusal.reason() != Reason.UNAUTHENTICATED,
          needsKeepAliveHeader);
    } finally {
      request.release();
    }
  }

  private void checkRequest(FullHttpRequest request, RequestTarget target) {
    if (request.decoderResult().isFailure()) {
      Throwable cause = request.decoderResult().cause();
      throw new RefusedException(
          cause instanceof TooLongFrameException ? Reason.TOO_LARGE : Reason.MALFORMED,
          "invalid HTTP request: " + cause.getMessage());
    }
    // A full gateway is still live, and must not be restarted for it.
    if (isOverLimit && !target.path().equals(HttpApi.LIVENESS_PATH)) {
      throw new RefusedException(
          Reason.OVERLOADED,
          "the limit is " + gateway.limits.maxConnectionCount() + " connections");
    }
    if (!isMonitoringPort) {
      // Health checkers speak HTTP/1.0 too, and nginx always sends a Host header.
      gateway.authenticator.checkNoProxy(
          request.protocolVersion().equals(HttpVersion.HTTP_1_0)
              && request.headers().contains(HttpHeaderNames.HOST)
              && !target.path().equals(HttpApi.LIVENESS_PATH)
              && !target.path().equals(HttpApi.READINESS_PATH),
          request.headers());
      gateway.authenticator.checkAuthority(target.authority());
      gateway.authenticator.checkAuthority(request.headers().get(HttpHeaderNames.ORIGIN));
    } else if (request.headers().contains(HttpHeaderNames.ORIGIN)) {
      throw new RefusedException(Reason.FORBIDDEN, "web pages may not read the monitoring port");
    }
  }

  private void upgradeToWebSocket(
      FullHttpRequest request, String path, Consumer<FullHttpResponse> responder) {
    String version = request.headers().get(HttpHeaderNames.SEC_WEBSOCKET_VERSION, "");
    if (!version.equals(WEB_SOCKET_VERSION)) {
      FullHttpResponse response =
          api.createResponse(
              new Result.Refused(
                  Reason.MALFORMED,
                  "expected a WebSocket handshake with Sec-WebSocket-Version: "
                      + WEB_SOCKET_VERSION));
      response.headers().set(HttpHeaderNames.SEC_WEBSOCKET_VERSION, WEB_SOCKET_VERSION);
      responder.accept(
          version.isEmpty() ? response : response.setStatus(HttpResponseStatus.UPGRADE_REQUIRED));
      return;
    }
    if (gateway.isClosing) {
      throw new RefusedException(Reason.UNAVAILABLE, "this gateway is closing; try another one");
    }
    WebSocketConnection<?> connection =
        path.equals(JSON_PATH)
            ? new JsonConnection(gateway, channel)
            : new BinaryConnection(gateway, channel);
    WebSocketDecoderConfig config =
        WebSocketDecoderConfig.newBuilder()
            .maxFramePayloadLength(connection.getMaxMessageSize())
            .closeOnProtocolViolation(false)
            .build();
    try {
      var unused = new WebSocketServerHandshaker13(path, null, config).handshake(channel, request);
    } catch (WebSocketHandshakeException e) {
      throw new RefusedException(Reason.MALFORMED, String.valueOf(e.getMessage()));
    }
    channel.pipeline().addLast(connection).remove(this);
    channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, false);
    if (channel instanceof DuplexChannel duplex && duplex.isInputShutdown()) {
      closeChannel();
    }
  }

  private void sendResponse(
      FullHttpResponse response, boolean isKeptAlive, boolean needsKeepAliveHeader) {
    hasResponse = true;
    if (!isKeptAlive) {
      isClosing = true;
      HttpUtil.setKeepAlive(response, false);
    } else if (needsKeepAliveHeader) {
      response.headers().set(HttpHeaderNames.CONNECTION, "keep-alive");
    }
    if (isKeptAlive && response.content().readableBytes() <= CHUNK_LENGTH) {
      var unused = channel.writeAndFlush(response, channel.voidPromise());
      finishResponse();
    } else {
      var unused =
          channel.write(
              new DefaultHttpResponse(
                  response.protocolVersion(), response.status(), response.headers()),
              channel.voidPromise());
      // A read-only body is a cached file, which all its downloads share.
      if (!response.content().isReadOnly()
          && response.content().capacity() > CHUNK_LENGTH
          && channel.isActive()) {
        gateway.outputBudget.addResponse(channel, response.content().capacity(), operation);
      }
      writeNextChunk(response.content());
    }
  }

  /** Netty copies each write into direct memory, so a slow client may hold only one chunk. */
  private void writeNextChunk(ByteBuf body) {
    setTimeout(gateway.limits.idleTimeoutNanos());
    ByteBuf chunk = body.readRetainedSlice(Math.min(CHUNK_LENGTH, body.readableBytes()));
    channel
        .writeAndFlush(
            body.isReadable() ? new DefaultHttpContent(chunk) : new DefaultLastHttpContent(chunk))
        .addListener(
            write -> {
              if (!write.isSuccess()) {
                handleFailure(write.cause());
              } else if (body.isReadable()) {
                gateway.outputBudget.noteProgress(channel);
                writeNextChunk(body);
              } else {
                gateway.outputBudget.releaseChannel(channel);
                ioThread.execute(this::finishResponse);
              }
            });
  }

  private void finishResponse() {
    if (isClosing) {
      closeChannel();
    } else {
      isBusy = false;
      runWaitingRequests();
    }
  }

  @Override
  void handleGatewayClose() {
    super.handleGatewayClose();
    isClosing = true;
    if (!isBusy) {
      closeChannel();
    } else if (!hasResponse && !gateway.node.isLive()) {
      // A stopped data loop produces no outcome. One that is already queued extends the timeout.
      setTimeout(WebSocketConnection.CLOSE_TIMEOUT_NANOS);
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    super.handlerRemoved(context);
    gateway.outputBudget.releaseChannel(channel);
    isClosing = true;
    while (!retainedRequests.isEmpty()) {
      retainedRequests.remove().release();
    }
  }
}
