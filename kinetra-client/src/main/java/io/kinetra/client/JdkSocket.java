package io.kinetra.client;

import io.kinetra.protocol.ClientFrame;
import io.kinetra.protocol.Frame;
import io.kinetra.protocol.FrameOutput;
import io.kinetra.protocol.MalformedFrameException;
import java.io.ByteArrayOutputStream;
import java.net.URI;
import java.net.http.WebSocket;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * A socket on the JDK's WebSocket. That may call its listener from within any of its methods, so
 * only the executor and the listener call those.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Each last stage handles the failure, or has none.
final class JdkSocket implements Socket, WebSocket.Listener {
  /** Gets the events of sockets, also of aborted ones. */
  interface Events {
    void onOpen(Socket socket);

    /** The socket reads on when the result completes. */
    CompletableFuture<Void> onMessage(Socket socket, byte[] message);

    void onClose(Socket socket, String cause);
  }

  private final Executor executor;
  private final Events events;
  private final Parts messageParts = new Parts();
  private final Queue<byte[]> queuedFrames = new ArrayDeque<>();
  private @Nullable WebSocket openSocket;
  private long queuedSize;
  private boolean isSending;
  private boolean isAborted;

  private JdkSocket(Executor executor, Events events) {
    this.executor = executor;
    this.events = events;
  }

  static JdkSocket openSocket(
      WebSocket.Builder builder, URI url, Executor executor, Events events) {
    JdkSocket socket = new JdkSocket(executor, events);
    CompletableFuture.completedFuture(url)
        .thenComposeAsync(target -> builder.buildAsync(target, socket), executor)
        .whenCompleteAsync(
            (webSocket, failure) -> {
              if (failure != null) {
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
  public synchronized void abort() {
    isAborted = true;
    queuedFrames.clear();
    if (openSocket != null) {
      executor.execute(openSocket::abort);
    }
  }

  @Override
  public void onOpen(WebSocket webSocket) {
    synchronized (this) {
      openSocket = webSocket;
      if (isAborted) {
        abort();
        return;
      }
    }
    events.onOpen(this);
    webSocket.request(1);
  }

  @Override
  public @Nullable CompletionStage<?> onBinary(
      WebSocket webSocket, ByteBuffer data, boolean isLast) {
    byte[] bytes = new byte[data.remaining()];
    data.get(bytes);
    try {
      if (!isLast) {
        messageParts.addBytes(bytes);
        webSocket.request(1);
        return null;
      }
      CompletableFuture<Void> capacity = events.onMessage(this, messageParts.takeAll(bytes));
      if (capacity.isDone()) {
        webSocket.request(1);
      } else {
        capacity.thenRunAsync(() -> webSocket.request(1), executor);
      }
    } catch (MalformedFrameException e) {
      events.onClose(this, describeFailure(e));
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
