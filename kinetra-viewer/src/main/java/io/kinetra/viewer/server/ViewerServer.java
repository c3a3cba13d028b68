package io.kinetra.viewer.server;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.kinetra.config.BadInputException;
import io.kinetra.verify.history.TraceIndex;
import java.io.IOException;
import java.io.InputStream;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Serves the viewer's page and its data on the loopback interface. */
public final class ViewerServer implements AutoCloseable {
  private static final int THREAD_COUNT = 6;
  private static final String API_PREFIX = "/api/";
  private static final Pattern ASSET_PATH = Pattern.compile("/([a-z-]+\\.(html|css|js|svg))");

  /** Any port is accepted, so that the page also works through an SSH tunnel. */
  private static final Pattern LOOPBACK_HOST =
      Pattern.compile("(127\\.0\\.0\\.1|localhost|\\[::1])(:\\d+)?");

  private static final Map<String, String> CONTENT_TYPES =
      Map.of(
          "html", "text/html", "css", "text/css", "js", "text/javascript", "svg", "image/svg+xml");
  private static final ObjectMapper MAPPER = new ObjectMapper();

  private record Response(int status, String contentType, byte[] body) {
    static Response ofText(int status, String text) {
      return new Response(status, "text/plain", text.getBytes(StandardCharsets.UTF_8));
    }
  }

  private final ViewerApi api;
  private final HttpServer server;
  private final ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT);

  /** Starts the server; {@code port} 0 chooses a free one. */
  public ViewerServer(TraceIndex index, int port) throws IOException {
    api = new ViewerApi(index);
    // Without this, the JDK's server delays each response by a delayed ACK's 40 ms.
    System.setProperty("sun.net.httpserver.nodelay", "true");
    try {
      server =
          HttpServer.create(
              new InetSocketAddress(InetAddress.getByAddress(new byte[] {127, 0, 0, 1}), port), 0);
    } catch (BindException e) {
      throw new BadInputException(
          "port="
              + port
              + " cannot be bound ("
              + e.getMessage()
              + "); choose another, or 0 for a free one");
    }
    server.setExecutor(executor);
    server.createContext("/", this::handle);
    server.start();
  }

  public URI getUri() {
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort() + "/");
  }

  @Override
  public void close() {
    server.stop(0);
    executor.shutdown();
  }

  private void handle(HttpExchange exchange) throws IOException {
    try (exchange) {
      Response response;
      try {
        response = respond(exchange);
      } catch (BadInputException e) {
        response = Response.ofText(400, String.valueOf(e.getMessage()));
      } catch (RuntimeException e) {
        response = Response.ofText(500, e.toString());
      }
      Headers headers = exchange.getResponseHeaders();
      headers.set("Content-Type", response.contentType() + "; charset=utf-8");
      headers.set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'");
      headers.set("X-Content-Type-Options", "nosniff");
      headers.set("Cache-Control", "no-store");
      exchange.sendResponseHeaders(response.status(), response.body().length);
      exchange.getResponseBody().write(response.body());
    }
  }

  private Response respond(HttpExchange exchange) throws IOException {
    // A page of another site could otherwise read the trace by pointing its own name at loopback.
    if (!LOOPBACK_HOST
        .matcher(String.valueOf(exchange.getRequestHeaders().getFirst("Host")))
        .matches()) {
      return Response.ofText(403, "the Host header must name 127.0.0.1 or localhost");
    }
    if (!exchange.getRequestMethod().equals("GET")) {
      return Response.ofText(405, "the method must be GET");
    }
    String path = exchange.getRequestURI().getPath();
    Object answer =
        path.startsWith(API_PREFIX)
            ? api.answer(
                path.substring(API_PREFIX.length()), exchange.getRequestURI().getRawQuery())
            : null;
    return answer != null
        ? new Response(200, "application/json", MAPPER.writeValueAsBytes(answer))
        : readAsset(path.equals("/") ? "/index.html" : path);
  }

  private static Response readAsset(String path) throws IOException {
    Matcher matcher = ASSET_PATH.matcher(path);
    try (InputStream asset =
        matcher.matches()
            ? ViewerServer.class.getResourceAsStream("/io/kinetra/viewer/page/" + matcher.group(1))
            : null) {
      return asset == null
          ? Response.ofText(404, "there is no such file or endpoint")
          : new Response(
              200,
              Objects.requireNonNull(CONTENT_TYPES.get(matcher.group(2))),
              asset.readAllBytes());
    }
  }
}
