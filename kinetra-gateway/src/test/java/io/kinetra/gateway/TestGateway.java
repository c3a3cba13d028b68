package io.kinetra.gateway;

import static io.kinetra.node.EmbeddedCluster.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import io.kinetra.api.Outcome;
import io.kinetra.api.Owner;
import io.kinetra.api.Placement;
import io.kinetra.api.Refusal;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.gateway.protocol.Json;
import io.kinetra.node.KinetraNode;
import io.kinetra.node.socket.HostPort;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;

/** A gateway of {@link TestApplication} on a node's third port, with the JDK's client for it. */
final class TestGateway {
  static final HttpClient CLIENT =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  record Response(int status, String body) {
    JsonNode parseBody() throws IOException {
      return Json.MAPPER.readTree(body);
    }
  }

  private final KinetraNode node;
  private final NodeAddress address;
  private final Gateway gateway;

  TestGateway(KinetraNode node, Gateway.Builder builder) throws IOException {
    this(node, builder, builder::bind);
  }

  TestGateway(KinetraNode node, Gateway.Builder builder, Function<String, Gateway.Builder> binder)
      throws IOException {
    this.node = node;
    address = node.getAddress().withPort(node.getAddress().port() + 2);
    gateway = binder.apply(address.toString()).addApplication(new TestApplication()).start(node);
  }

  void close() {
    gateway.close();
  }

  KinetraNode getNode() {
    return node;
  }

  URI getUri(String scheme, String path) {
    return URI.create(scheme + "://" + address.toString() + path);
  }

  /** An attempt that waits for a failover may end as unknown and still create the room. */
  void createRoom(String name) throws Exception {
    AtomicBoolean mayExist = new AtomicBoolean();
    waitUntil(
        () -> {
          Outcome<Owner> outcome =
              node.create(TestApplication.ROOM.getRef(name), Placement.LOCAL).join();
          mayExist.compareAndSet(false, outcome instanceof Outcome.Unknown);
          return outcome instanceof Outcome.Ok
              || (mayExist.get() && outcome.equals(new Outcome.Refused<>(Refusal.ALREADY_EXISTS)));
        });
  }

  /**
   * Sends {@code requestLine}, such as {@code GET /}; {@code headers} alternate names and values.
   */
  Response send(String requestLine, String body, String... headers)
      throws IOException, InterruptedException {
    String[] parts = requestLine.split(" ", 2);
    HttpRequest.Builder request =
        HttpRequest.newBuilder(getUri("http", parts[1]))
            .method(parts[0], HttpRequest.BodyPublishers.ofString(body));
    if (headers.length > 0) {
      request.headers(headers);
    }
    HttpResponse<String> response =
        CLIENT.send(request.build(), HttpResponse.BodyHandlers.ofString());
    return new Response(response.statusCode(), response.body());
  }

  Socket connect() throws IOException {
    Socket socket = new Socket();
    socket.connect(HostPort.toSocketAddress(address));
    return socket;
  }

  /** Writes {@code text} as it is, and returns all that arrives until the gateway closes. */
  String sendRaw(String text) throws IOException {
    try (Socket socket = connect()) {
      socket.getOutputStream().write(text.getBytes(StandardCharsets.UTF_8));
      return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  TestWebSocket openWebSocket() {
    return new TestWebSocket(CLIENT, getUri("ws", "/v1/websocket"));
  }

  /** Opens a WebSocket whose hello has been accepted. */
  TestWebSocket openWebSocket(String helloFields) throws Exception {
    TestWebSocket socket = openWebSocket();
    JsonNode result = socket.request("'op':'hello'," + helloFields);
    if (!result.path("outcome").asText().equals("ok")) {
      throw new AssertionError("hello ended in " + result);
    }
    return socket;
  }
}
