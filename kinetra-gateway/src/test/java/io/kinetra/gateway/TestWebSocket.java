package io.kinetra.gateway;

import com.fasterxml.jackson.databind.JsonNode;
import io.kinetra.gateway.protocol.Json;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;

/** A client that reads from its socket only when asked. A close appears as the op {@code close}. */
final class TestWebSocket implements WebSocket.Listener {
  private static final int LAST_UPDATE_PART = 3;

  private final BlockingQueue<String> received = new LinkedBlockingQueue<>();
  private final Queue<JsonNode> skippedMessages = new ArrayDeque<>();
  private final StringBuilder partialText = new StringBuilder();
  private final WebSocket socket;
  private final StringBuilder partialUpdate = new StringBuilder();
  private int partFlags = -1;
  private int nextId;

  TestWebSocket(HttpClient client, URI uri) {
    socket = client.newWebSocketBuilder().buildAsync(uri, this).join();
  }

  /** Sends {@code text} with its single quotes replaced by double quotes. */
  void send(String text) {
    socket.sendText(text.replace('\'', '"'), true).join();
  }

  /** Sends an object of {@code fields} and a new id, and returns its result. */
  JsonNode request(String fields) throws IOException, InterruptedException {
    send("{'id':" + ++nextId + "," + fields + "}");
    JsonNode message = readMessage();
    while (message.path("id").asInt() != nextId && !message.has("code")) {
      skippedMessages.add(message);
      message = readMessage();
    }
    return message;
  }

  /** Returns the next message with {@code operation}, or the close. */
  JsonNode takeMessage(String operation) throws IOException, InterruptedException {
    while (true) {
      JsonNode message = takeMessage();
      if (message.path("op").asText().equals(operation) || message.has("code")) {
        return message;
      }
    }
  }

  JsonNode takeMessage() throws IOException, InterruptedException {
    return skippedMessages.isEmpty() ? readMessage() : skippedMessages.remove();
  }

  private JsonNode readMessage() throws IOException, InterruptedException {
    socket.request(1);
    return Json.MAPPER.readTree(received.take());
  }

  /** The JDK answers pings only while it has a demand, which a ping does not use up. */
  TestWebSocket startPongs() {
    socket.request(1);
    return this;
  }

  void abort() {
    socket.abort();
  }

  @Override
  public void onOpen(WebSocket webSocket) {}

  @Override
  public @Nullable CompletionStage<?> onText(
      WebSocket webSocket, CharSequence text, boolean isLast) {
    partialText.append(text);
    if (isLast) {
      received.add(partialText.toString());
      partialText.setLength(0);
    } else {
      webSocket.request(1);
    }
    return null;
  }

  /** Joins the parts of an update, which must be ASCII. */
  @Override
  public @Nullable CompletionStage<?> onBinary(
      WebSocket webSocket, ByteBuffer data, boolean isLast) {
    partFlags = partFlags < 0 && data.hasRemaining() ? data.get() : partFlags;
    partialUpdate.append(StandardCharsets.US_ASCII.decode(data));
    if (isLast && partFlags == LAST_UPDATE_PART) {
      received.add(partialUpdate.toString());
      partialUpdate.setLength(0);
    } else {
      webSocket.request(1);
    }
    partFlags = isLast ? -1 : partFlags;
    return null;
  }

  @Override
  public @Nullable CompletionStage<?> onClose(WebSocket webSocket, int code, String reason) {
    received.add("{\"op\":\"close\",\"code\":" + code + "}");
    return null;
  }

  @Override
  public void onError(WebSocket webSocket, Throwable failure) {
    received.add("{\"op\":\"close\",\"code\":1006}");
  }
}
