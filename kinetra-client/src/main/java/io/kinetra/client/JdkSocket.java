package io.kinetra.client;

import io.kinetra.protocol.ClientFrame;
import io.kinetra.protocol.Frame;
import io.kinetra.protocol.FrameOutput;
import io.kinetra.protocol.MalformedFrameException;
import java.io.ByteArrayOutputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.net.http.WebSocketHandshakeException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * A socket on the JDK's WebSocket. If that reads the end of the stream without an outstanding
 * demand, it never reports the end. It renews the demand in time only if the listener runs within
 * the read. So the HTTP client has a direct executor, the demand is unlimited, and nothing is sent,
 * or therefore received, until the opening thread has left the WebSocket.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Each last stage handles the failure, or has none.
final class JdkSocket implements Socket, WebSocket.Listener {
  /** Gets the events of sockets, also of aborted ones. */
  interface Events {
    void onOpen(Socket socket);

    void onMessage(Socket socket, byte[] message);

    void onClose(Socket socket, String cause);
  }

  private final Executor executor;
  private final Events events;
  private final Runnable onWelcome;
  private final Parts messageParts = new Parts();
  private final Queue<byte[]> queuedFrames = new ArrayDeque<>();
  private @Nullable WebSocket openSocket;
  private long queuedSize;
  private boolean isSending;
  private volatile boolean isAborted;

  private JdkSocket(Executor executor, Events events, Runnable onWelcome) {
    this.onWelcome = onWelcome;
    this.executor = executor;
    this.events = events;
  }

  static HttpClient buildHttpClient(HttpClient.Builder builder) {
    return builder.executor(Runnable::run).build();
  }

  static JdkSocket openSocket(
      HostAddresses addresses, URI url, Duration timeout, Executor executor, Events events) {
    int attemptIndex = addresses.beginAttempt(url);
    JdkSocket socket =
        new JdkSocket(executor, events, () -> addresses.keepAddress(url, attemptIndex));
    CompletableFuture.supplyAsync(() -> addresses.findTarget(url, attemptIndex), executor)
        .thenComposeAsync(
            target ->
                target
                    .client()
                    .newWebSocketBuilder()
                    .connectTimeout(timeout)
                    .buildAsync(target.url(), socket),
            executor)
        .whenCompleteAsync(
            (webSocket, failure) -> {
              if (failure == null) {
                socket.handleOpened(webSocket);
              } else {
                if (failure.getCause() instanceof WebSocketHandshakeException) {
                  addresses.noteRefusal(url, attemptIndex);
                }
                events.onClose(socket, describeFailure(failure));
              }
            },
            executor);
    return socket;
  }

  @Override
  public synchronized void sendFrame(ClientFrame frame) {
    byte[] bytes = FrameOutput.encodeFrames(frame);
    queuedFrames.add(bytes);
    queuedSize += bytes.length;
    WebSocket webSocket = openSocket;
    if (!isSending && webSocket != null) {
      isSending = true;
      executor.execute(() -> sendMessages(webSocket));
    }
  }

  @Override
  public synchronized long getQueuedSize() {
    return queuedSize;
  }

  @Override
  public void noteWelcome() {
    onWelcome.run();
  }

  @Override
  public synchronized void abort() {
    isAborted = true;
    queuedFrames.clear();
    if (openSocket != null) {
      executor.execute(openSocket::abort);
    }
  }

  @Override
  public void onOpen(WebSocket webSocket) {
    webSocket.request(Long.MAX_VALUE);
  }

  @Override
  public @Nullable CompletionStage<?> onBinary(
      WebSocket webSocket, ByteBuffer data, boolean isLast) {
    byte[] bytes = new byte[data.remaining()];
    data.get(bytes);
    try {
      if (isLast) {
        events.onMessage(this, messageParts.takeAll(bytes));
      } else {
        messageParts.addBytes(bytes);
      }
    } catch (MalformedFrameException e) {
      events.onClose(this, describeFailure(e));
    }
    if (isAborted) {
      // The end of the stream follows a GOODBYE, and must not meet the executor's half-done abort.
      webSocket.abort();
    }
    return null;
  }

  @Override
  public @Nullable CompletionStage<?> onText(
      WebSocket webSocket, CharSequence data, boolean isLast) {
    events.onClose(this, "the gateway sent a text message");
    return null;
  }

  @Override
  public @Nullable CompletionStage<?> onClose(WebSocket webSocket, int statusCode, String reason) {
    events.onClose(this, ("the socket was closed with code=" + statusCode + " " + reason).strip());
    return null;
  }

  @Override
  public void onError(WebSocket webSocket, Throwable error) {
    events.onClose(this, describeFailure(error));
  }

  private void handleOpened(WebSocket webSocket) {
    synchronized (this) {
      openSocket = webSocket;
      if (isAborted) {
        abort();
        return;
      }
    }
    events.onOpen(this);
  }

  /** A failure only ends the sending, because a GOODBYE may still wait to be read. */
  private void sendMessages(WebSocket webSocket) {
    for (byte[] message = takeMessage(); message != null; message = takeMessage()) {
      CompletableFuture<WebSocket> result = webSocket.sendBinary(ByteBuffer.wrap(message), true);
      if (!result.isDone() || result.isCompletedExceptionally()) {
        result.thenAcceptAsync(this::sendMessages, executor);
        return;
      }
    }
  }

  /** Joins the frames that have queued up, to a length that every gateway accepts. */
  private synchronized byte @Nullable [] takeMessage() {
    if (queuedFrames.isEmpty()) {
      isSending = false;
      return null;
    }
    ByteArrayOutputStream message = new ByteArrayOutputStream();
    do {
      message.writeBytes(queuedFrames.remove());
    } while (!queuedFrames.isEmpty()
        && message.size() + queuedFrames.element().length <= Frame.MAX_PART_LENGTH);
    queuedSize -= message.size();
    return message.toByteArray();
  }

  private static String describeFailure(Throwable failure) {
    Throwable cause = failure.getCause();
    if (cause != null && failure instanceof CompletionException) {
      return describeFailure(cause);
    }
    return cause != null && failure.getMessage() == null
        ? failure + ": " + cause
        : failure.toString();
  }
}
