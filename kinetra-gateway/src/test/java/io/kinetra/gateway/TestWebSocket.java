package io.kinetra.gateway;

import com.fasterxml.jackson.databind.JsonNode;
import io.kinetra.gateway.protocol.Json;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;

/** A client that reads from its socket only when asked. A close appears as the op {@code close}. */
final class TestWebSocket implements WebSocket.Listener {
  private final BlockingQueue<String> received = new LinkedBlockingQueue<>();
  private final Queue<JsonNode> skippedMessages = new ArrayDeque<>();
  private final StringBuilder partialText = new StringBuilder();
  private final WebSocket socket;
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
      JsonNode message = skippedMessages.isEmpty() ? readMessage() : skippedMessages.remove();
      if (message.path("op").asText().equals(operation) || message.has("code")) {
        return message;
      }
    }
  }

  private JsonNode readMessage() throws IOException, InterruptedException {
    socket.request(1);
    return Json.MAPPER.readTree(received.take());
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
