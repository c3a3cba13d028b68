package io.kinetra.gateway.server;

import io.kinetra.gateway.protocol.Reason;
import io.kinetra.gateway.protocol.RefusedException;
import io.kinetra.gateway.protocol.Result;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.websocketx.WebSocketDecoderConfig;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;
import io.netty.handler.codec.http.websocketx.WebSocketHandshakeException;
import io.netty.handler.codec.http.websocketx.WebSocketServerHandshaker13;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * One client's HTTP connection. It answers pipelined requests in order, and upgrades to WebSocket.
 */
final class HttpConnection extends Connection<FullHttpRequest> {
  private static final String WEB_SOCKET_PATH = "/v1/websocket";
  private static final String WEB_SOCKET_VERSION = "13";
  private static final int MAX_PIPELINED_REQUEST_COUNT = 32;

  private final HttpApi api;
  private final Queue<Runnable> waitingRequests = new ArrayDeque<>();
  private final Queue<FullHttpRequest> retainedRequests = new ArrayDeque<>();
  private final boolean isOverLimit;
  private final boolean isMonitoringPort;
  private boolean isBusy;
  private boolean isClosing;

  HttpConnection(GatewayContext gateway, Channel channel, boolean isMonitoringPort) {
    super(FullHttpRequest.class, gateway, channel);
    api = new HttpApi(gateway, calls, ioThread);
    this.isMonitoringPort = isMonitoringPort;
    isOverLimit = ConnectionLimit.isOverLimit(channel);
  }

  /** Returns the handler that precedes this one, and answers an oversized body in JSON. */
  HttpObjectAggregator createAggregator() {
    return new HttpObjectAggregator(
        gateway.limits.maxRequestSize(), /* closeOnExpectationFailed= */ true) {
      @Override
      protected Object newContinueResponse(
          HttpMessage message, int maxLength, ChannelPipeline pipeline) {
        return HttpUtil.is100ContinueExpected(message)
                && HttpUtil.getContentLength(message, 0L) > maxLength
            ? createOversizeResponse()
            : super.newContinueResponse(message, maxLength, pipeline);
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
    if (waitingRequests.size() >= MAX_PIPELINED_REQUEST_COUNT) {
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
    setTimeout(gateway.limits.idleTimeoutNanos());
    try {
      Consumer<FullHttpResponse> responder =
          response -> sendResponse(response, isKeptAlive, needsKeepAliveHeader);
      RequestTarget target = RequestTarget.parse(request);
      checkRequest(request, target);
      if (isMonitoringPort) {
        api.handleMonitoringRequest(request.method(), target.path(), responder);
      } else if (target.path().equals(WEB_SOCKET_PATH)) {
        upgradeToWebSocket(request, responder);
      } else {
        api.handleRequest(
            request, target.path(), (InetSocketAddress) channel.remoteAddress(), responder);
      }
    } catch (RuntimeException e) {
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
      gateway.authenticator.checkAuthority(target.authority());
      gateway.authenticator.checkAuthority(request.headers().get(HttpHeaderNames.ORIGIN));
    } else if (request.headers().contains(HttpHeaderNames.ORIGIN)) {
      throw new RefusedException(Reason.FORBIDDEN, "web pages may not read the monitoring port");
    }
  }

  private void upgradeToWebSocket(FullHttpRequest request, Consumer<FullHttpResponse> responder) {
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
    WebSocketDecoderConfig config =
        WebSocketDecoderConfig.newBuilder()
            .maxFramePayloadLength(gateway.limits.maxRequestSize())
            .closeOnProtocolViolation(false)
            .build();
    try {
      var unused =
          new WebSocketServerHandshaker13(WEB_SOCKET_PATH, null, config)
              .handshake(channel, request);
    } catch (WebSocketHandshakeException e) {
      throw new RefusedException(Reason.MALFORMED, String.valueOf(e.getMessage()));
    }
    channel
        .pipeline()
        .addLast(
            new WebSocketFrameAggregator(gateway.limits.maxRequestSize()),
            new WebSocketConnection(gateway, channel))
        .remove(this);
  }

  private void sendResponse(
      FullHttpResponse response, boolean isKeptAlive, boolean needsKeepAliveHeader) {
    if (isKeptAlive) {
      if (needsKeepAliveHeader) {
        response.headers().set(HttpHeaderNames.CONNECTION, "keep-alive");
      }
      var unused = channel.writeAndFlush(response, channel.voidPromise());
      isBusy = false;
      runWaitingRequests();
    } else {
      isClosing = true;
      HttpUtil.setKeepAlive(response, false);
      channel.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE);
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    super.handlerRemoved(context);
    isClosing = true;
    while (!retainedRequests.isEmpty()) {
      retainedRequests.remove().release();
    }
  }
}
