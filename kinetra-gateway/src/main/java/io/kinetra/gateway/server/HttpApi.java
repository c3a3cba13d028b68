package io.kinetra.gateway.server;

import com.dynatrace.hash4j.hashing.Hashing;
import io.kinetra.core.codec.StreamStamp;
import io.kinetra.core.codec.TraceParent;
import io.kinetra.gateway.auth.Caller;
import io.kinetra.gateway.auth.Credential;
import io.kinetra.gateway.metrics.GatewayMetrics;
import io.kinetra.gateway.protocol.MessageWriter;
import io.kinetra.gateway.protocol.Payload;
import io.kinetra.gateway.protocol.Reason;
import io.kinetra.gateway.protocol.RefusedException;
import io.kinetra.gateway.protocol.Result;
import io.kinetra.node.NodeStatus;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.AsciiString;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Maps HTTP paths to actors, administration, health, metrics and static files. */
final class HttpApi {
  static final String LIVENESS_PATH = "/health/live";

  static final String READINESS_PATH = "/health/ready";
  private static final String METRICS_PATH = "/metrics";
  private static final List<String> BINARY_TYPES =
      List.of("application/octet-stream", "application/protobuf", "application/x-protobuf");
  private static final String ACTORS_PREFIX = "/v1/actors/";
  private static final String PATH_REFUSAL = "the name must be percent-encoded UTF-8";
  private static final String BEARER_PREFIX = "Bearer ";
  private static final AsciiString PLAYER_HEADER = AsciiString.cached("kinetra-player");
  private static final AsciiString CONTENT_TYPE_OPTIONS =
      AsciiString.cached("x-content-type-options");
  private static final AsciiString IDEMPOTENCY_HEADER = AsciiString.cached("idempotency-key");
  private static final AsciiString TRACE_HEADER = AsciiString.cached("traceparent");
  private static final AsciiString NO_SNIFF = AsciiString.cached("nosniff");
  private static final AsciiString ANY_ORIGIN = AsciiString.cached("*");

  private final GatewayContext gateway;
  private final ActorCalls calls;
  private final IoThread ioThread;

  HttpApi(GatewayContext gateway, ActorCalls calls, IoThread ioThread) {
    this.calls = calls;
    this.ioThread = ioThread;
    this.gateway = gateway;
  }

  /**
   * Either throws a {@link RefusedException} or calls {@code responder} once, on the I/O thread.
   */
  void handleRequest(
      FullHttpRequest request,
      String path,
      InetSocketAddress client,
      Consumer<FullHttpResponse> responder) {
    if (request.method().equals(HttpMethod.OPTIONS)) {
      responder.accept(createPreflightResponse());
    } else if (path.startsWith(ACTORS_PREFIX)) {
      handleActorRequest(request, path, result -> responder.accept(createResponse(result)));
    } else if (path.startsWith("/v1/") || path.equals(METRICS_PATH)) {
      handleAdminRequest(
          request.method() + " " + path, authenticate(request).getCaller(), responder);
    } else if (request.method().equals(HttpMethod.GET)
        || request.method().equals(HttpMethod.HEAD)) {
      gateway.addressLimiter.getAdmission(client.getHostString()).run();
      handlePublicRequest(path, responder);
    } else {
      throw new RefusedException(
          Reason.UNKNOWN_METHOD, "this path accepts only GET; actors are below " + ACTORS_PREFIX);
    }
  }

  /** Like {@link #handleRequest}, for the port that needs no token and can change nothing. */
  void handleMonitoringRequest(
      HttpMethod method, String path, Consumer<FullHttpResponse> responder) {
    boolean isRead = method.equals(HttpMethod.GET) || method.equals(HttpMethod.HEAD);
    if (isRead && path.equals(METRICS_PATH)) {
      respondWithStatus(responder, this::createMetricsResponse);
    } else if (isRead && (path.equals(READINESS_PATH) || path.equals(LIVENESS_PATH))) {
      handlePublicRequest(path, responder);
    } else {
      throw new RefusedException(
          Reason.NOT_FOUND, "this port serves only GET /health/ready, /health/live and /metrics");
    }
  }

  private FullHttpResponse createMetricsResponse(NodeStatus status) {
    return createResponse(
        200,
        GatewayMetrics.CONTENT_TYPE,
        gateway
            .metrics
            .scrape(status, gateway.node.getServices())
            .getBytes(StandardCharsets.UTF_8));
  }

  /**
   * Decodes {@code bytes}, which has one character per byte. It refuses invalid UTF-8, because a
   * replacement character would merge names.
   */
  private static String decodeUtf8(String bytes, String refusalMessage) {
    try {
      return bytes.isEmpty()
          ? bytes
          : StandardCharsets.UTF_8
              .newDecoder()
              .decode(StandardCharsets.ISO_8859_1.encode(bytes))
              .toString();
    } catch (CharacterCodingException e) {
      throw new RefusedException(Reason.MALFORMED, refusalMessage);
    }
  }

  private Credential authenticate(FullHttpRequest request) {
    String authorization = request.headers().get(HttpHeaderNames.AUTHORIZATION, "");
    boolean isBearer =
        authorization.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length());
    Credential credential =
        gateway.authenticator.authenticate(
            isBearer ? authorization.substring(BEARER_PREFIX.length()).strip() : "",
            decodeUtf8(
                request.headers().get(PLAYER_HEADER, ""),
                "the header Kinetra-Player must be UTF-8"));
    gateway.getAdmission(credential.getCaller()).run();
    return credential;
  }

  private void handleActorRequest(FullHttpRequest request, String path, Consumer<Result> callback) {
    Credential credential = authenticate(request);
    Caller caller = credential.getCaller();
    gateway.checkBan(caller);
    String[] segments = path.substring(ACTORS_PREFIX.length()).split("/", -1);
    HttpMethod method = request.method();
    boolean isCall = segments.length == 3 && method.equals(HttpMethod.POST);
    if (!isCall
        && !(segments.length == 2
            && (method.equals(HttpMethod.GET) || method.equals(HttpMethod.PUT)))) {
      throw new RefusedException(
          Reason.MALFORMED,
          "expected POST "
              + ACTORS_PREFIX
              + "KIND/NAME/METHOD, or GET or PUT "
              + ACTORS_PREFIX
              + "KIND/NAME");
    }
    Target<?, ?> target =
        Target.resolve(gateway.routes, caller, segments[0] + "/" + decodePath(segments[1]));
    byte[] body = ByteBufUtil.getBytes(request.content());
    StreamStamp stamp =
        isCall
            ? StreamStamp.addTrace(
                findKeyStamp(request, caller, segments[2], body),
                TraceParent.parse(request.headers().get(TRACE_HEADER)))
            : null;
    boolean isJson = isJsonString(request, body);
    Runnable action =
        () -> {
          if (isCall) {
            calls.ask(
                caller,
                target,
                segments[2],
                new Payload(body, 0, body.length, isJson),
                stamp,
                callback);
          } else if (method.equals(HttpMethod.PUT)) {
            calls.create(caller, target, callback);
          } else {
            calls.lookup(caller, target, callback);
          }
        };
    if (target.needsAuthorization(caller)) {
      Runnable delayedAction =
          () -> {
            // The access may have ended while the hook has decided.
            credential.checkValidity();
            gateway.checkBan(caller);
            action.run();
          };
      calls.authorize(
          caller,
          target,
          refusal -> gateway.failures.runUnlessRefused(refusal, delayedAction, callback::accept));
    } else {
      action.run();
    }
  }

  /** A repeat is known by its body, because a route may put the time into the message. */
  private static @Nullable StreamStamp findKeyStamp(
      FullHttpRequest request, Caller caller, String methodName, byte[] body) {
    String key = request.headers().get(IDEMPOTENCY_HEADER);
    try {
      return key == null
          ? null
          : StreamStamp.forKey(
              caller.id(),
              key,
              Hashing.komihash5_0()
                      .hashStream()
                      .putString(methodName)
                      .putByteArray(body)
                      .getAsLong()
                  | 1);
    } catch (IllegalArgumentException e) {
      throw new RefusedException(Reason.MALFORMED, String.valueOf(e.getMessage()));
    }
  }

  private static String decodePath(String path) {
    if (path.chars().anyMatch(character -> character >= 0x80)) {
      throw new RefusedException(Reason.MALFORMED, PATH_REFUSAL);
    }
    try {
      return path.indexOf('%') < 0
          ? path
          : decodeUtf8(
              URLDecoder.decode(path.replace("+", "%2B"), StandardCharsets.ISO_8859_1),
              PATH_REFUSAL);
    } catch (IllegalArgumentException e) {
      throw new RefusedException(Reason.MALFORMED, PATH_REFUSAL);
    }
  }

  private void handleAdminRequest(
      String requestLine, Caller caller, Consumer<FullHttpResponse> responder) {
    if (!gateway.authenticator.canMonitor(caller)) {
      throw new RefusedException(
          Reason.FORBIDDEN, "a player or a service may not use administration");
    }
    if (!requestLine.startsWith("GET ") && !gateway.authenticator.canOperate(caller)) {
      throw new RefusedException(
          Reason.FORBIDDEN,
          "this takes a token with the role admin; without gateway.token_key_file, use `kinetra cluster`");
    }
    switch (requestLine) {
      case "GET " + METRICS_PATH -> respondWithStatus(responder, this::createMetricsResponse);
      case "GET /v1/admin/status" ->
          respondWithStatus(
              responder,
              status -> createResponse(200, HttpHeaderValues.APPLICATION_JSON, status.toJson()));
      case "POST /v1/admin/init" -> startCommand(gateway.node::initialize, responder);
      case "POST /v1/admin/recover" -> startCommand(gateway.node::recover, responder);
      case "POST /v1/admin/drain" ->
          startCommand(
              () -> {
                var unused = gateway.node.drain();
              },
              responder);
      default ->
          throw new RefusedException(
              Reason.UNKNOWN_METHOD,
              "expected GET /metrics, GET /v1/admin/status, or POST /v1/admin/init, recover or drain");
    }
  }

  private void startCommand(Runnable command, Consumer<FullHttpResponse> responder) {
    try {
      command.run();
    } catch (IllegalStateException e) {
      throw new RefusedException(Reason.UNAVAILABLE, String.valueOf(e.getMessage()));
    }
    responder.accept(createResponse(Result.DONE).setStatus(HttpResponseStatus.ACCEPTED));
  }

  private void handlePublicRequest(String path, Consumer<FullHttpResponse> responder) {
    switch (path) {
      case READINESS_PATH ->
          responder.accept(createHealthResponse(gateway.node.isReady(), gateway.findProblems()));
      case LIVENESS_PATH ->
          responder.accept(createHealthResponse(gateway.node.isLive(), List.of()));
      default -> {
        StaticFiles.File file = gateway.staticFiles.getFile(decodePath(path));
        FullHttpResponse response = createResponse(200, file.getContentType(), file.getContent());
        response.headers().set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_CACHE);
        responder.accept(response.replace(response.content().asReadOnly()));
      }
    }
  }

  private static FullHttpResponse createHealthResponse(
      boolean isNodeHealthy, List<String> problems) {
    boolean isHealthy = isNodeHealthy && problems.isEmpty();
    String details = problems.stream().map(problem -> problem + "\n").collect(Collectors.joining());
    return createResponse(
        isHealthy ? 200 : 503,
        HttpHeaderValues.TEXT_PLAIN,
        (isHealthy ? "ok\n" : "unavailable\n" + details).getBytes(StandardCharsets.UTF_8));
  }

  /** Formats the status off the I/O thread, because it may list thousands of members. */
  private void respondWithStatus(
      Consumer<FullHttpResponse> responder, Function<NodeStatus, FullHttpResponse> formatter) {
    var unused =
        gateway
            .node
            .requestStatus()
            .thenApplyAsync(formatter)
            .whenCompleteAsync(
                (response, failure) ->
                    responder.accept(
                        response != null
                            ? response
                            : createResponse(
                                new Result.Refused(
                                    Reason.UNAVAILABLE, "the node reports no status: " + failure))),
                ioThread);
  }

  private static FullHttpResponse createPreflightResponse() {
    FullHttpResponse response = createResponse(200, HttpHeaderValues.TEXT_PLAIN, new byte[0]);
    response
        .headers()
        .set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_METHODS, "GET, POST, PUT")
        .set(
            HttpHeaderNames.ACCESS_CONTROL_ALLOW_HEADERS,
            "authorization, content-type, "
                + PLAYER_HEADER
                + ", "
                + IDEMPOTENCY_HEADER
                + ", "
                + TRACE_HEADER
                + ", tracestate")
        .setInt(HttpHeaderNames.ACCESS_CONTROL_MAX_AGE, 3_600);
    return response;
  }

  FullHttpResponse createResponse(Result result) {
    FullHttpResponse response =
        gateway.encodeResult(
            result,
            value ->
                createResponse(
                    value.getHttpStatus(),
                    HttpHeaderValues.APPLICATION_JSON,
                    MessageWriter.writeResult(value)));
    switch (response.status().code()) {
      case 401 -> response.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
      case 429, 503 -> response.headers().setInt(HttpHeaderNames.RETRY_AFTER, 1);
      default -> {}
    }
    return response;
  }

  /** Any origin may read a response, because no browser adds a token by itself. */
  private static FullHttpResponse createResponse(
      int status, CharSequence contentType, byte[] body) {
    FullHttpResponse response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(status), Unpooled.wrappedBuffer(body));
    response
        .headers()
        .add(HttpHeaderNames.CONTENT_TYPE, contentType)
        .addInt(HttpHeaderNames.CONTENT_LENGTH, body.length)
        .add(HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN, ANY_ORIGIN)
        .add(CONTENT_TYPE_OPTIONS, NO_SNIFF);
    return response;
  }

  /** Returns the index after a UTF-8 BOM and whitespace. */
  private static int findJsonStart(byte[] body) {
    boolean hasBom =
        body.length >= 3
            && body[0] == (byte) 0xEF
            && body[1] == (byte) 0xBB
            && body[2] == (byte) 0xBF;
    int index = hasBom ? 3 : 0;
    while (index < body.length && Character.isWhitespace(body[index])) {
      index++;
    }
    return index;
  }

  /** A route's own bytes come in such a string, or else as they are. */
  private static boolean isJsonString(FullHttpRequest request, byte[] body) {
    String type =
        Objects.toString(HttpUtil.getMimeType(request), "").strip().toLowerCase(Locale.ROOT);
    // In another type, such as Protobuf without a header, leading whitespace may be data.
    int start = type.equals("application/json") ? findJsonStart(body) : 0;
    return start < body.length
        && body[start] == '"'
        && !BINARY_TYPES.contains(type)
        && new String(body, StandardCharsets.ISO_8859_1).stripTrailing().endsWith("\"");
  }
}
