package io.kinetra.client;

import io.kinetra.protocol.ClientFrame;
import io.kinetra.protocol.Status;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The messages that are sent at most once: those that wait for a connection, and those in flight.
 */
final class Requests {
  /** A gateway's default limit on unanswered requests, which a new connection gets at once. */
  static final int MAX_WAITING_COUNT = 256;

  static final long MAX_QUEUED_SIZE = 16 << 20;

  record Request(
      ClientFrame.Operation operation,
      String actor,
      String method,
      byte[] body,
      @Nullable String traceParent,
      Consumer<RawOutcome> onOutcome) {}

  private record Entry(Request request, long deadlineMillis) {}

  private final long timeoutMillis;
  private final Queue<Entry> waiting = new ArrayDeque<>();

  /** In the order of the deadlines. */
  private final Map<Long, Entry> pendingById = new LinkedHashMap<>();

  /** Set while a gateway reads frames. */
  private @Nullable Socket socket;

  private long maxBodySize;
  private long nextId = 1;
  private String lastError = "";

  /** {@code timeoutMillis} applies to the wait for a connection, and again to the result. */
  Requests(long timeoutMillis) {
    this.timeoutMillis = timeoutMillis;
  }

  void addRequest(Request request, long nowMillis) {
    RawOutcome refusal = checkRequest(request);
    if (refusal != null) {
      request.onOutcome().accept(refusal);
    } else if (socket == null) {
      waiting.add(new Entry(request, nowMillis + timeoutMillis));
    } else {
      long id = nextId++;
      pendingById.put(id, new Entry(request, nowMillis + timeoutMillis));
      if (request.traceParent() != null) {
        socket.sendFrame(new ClientFrame.Trace(request.traceParent()));
      }
      socket.sendFrame(
          new ClientFrame.Request(
              id, request.operation(), request.actor(), request.method(), request.body()));
    }
  }

  /** Records why no gateway is connected, for the refusals. */
  void setLastError(String error) {
    lastError = "; the last error: " + error;
  }

  void resume(Socket newSocket, long newMaxBodySize, long nowMillis) {
    applyTimeouts(nowMillis);
    socket = newSocket;
    maxBodySize = newMaxBodySize;
    lastError = "";
    while (!waiting.isEmpty()) {
      addRequest(waiting.remove().request(), nowMillis);
    }
  }

  /** Sends nothing more on this connection, which may still deliver results. */
  void suspend() {
    socket = null;
  }

  @Nullable Request takePending(long id) {
    Entry entry = pendingById.remove(id);
    return entry == null ? null : entry.request();
  }

  void endPending(RawOutcome outcome) {
    suspend();
    pendingById.values().forEach(entry -> entry.request().onOutcome().accept(outcome));
    pendingById.clear();
  }

  /** Like {@link #endPending}, but the tells continue to wait for a refusal. */
  void endPendingExceptTells(RawOutcome outcome) {
    suspend();
    for (Iterator<Entry> entries = pendingById.values().iterator(); entries.hasNext(); ) {
      Request request = entries.next().request();
      if (request.operation() != ClientFrame.Operation.TELL) {
        entries.remove();
        request.onOutcome().accept(outcome);
      }
    }
  }

  void refuseWaiting(RawOutcome refusal) {
    waiting.forEach(entry -> entry.request().onOutcome().accept(refusal));
    waiting.clear();
  }

  void applyTimeouts(long nowMillis) {
    while (!waiting.isEmpty() && waiting.element().deadlineMillis() <= nowMillis) {
      waiting.remove().request().onOutcome().accept(createUnavailable());
    }
    for (Iterator<Entry> entries = pendingById.values().iterator(); entries.hasNext(); ) {
      Entry entry = entries.next();
      if (entry.deadlineMillis() > nowMillis) {
        return;
      }
      entries.remove();
      String message = "no result within " + timeoutMillis + " ms";
      entry.request().onOutcome().accept(RawOutcome.createUnknown(message));
    }
  }

  private @Nullable RawOutcome checkRequest(Request request) {
    RawOutcome refusal = Outcomes.checkNames(request.actor(), request.method());
    if (refusal != null) {
      return refusal;
    }
    if (socket == null) {
      return waiting.size() < MAX_WAITING_COUNT ? null : createUnavailable();
    }
    return socket.getQueuedSize() > MAX_QUEUED_SIZE
        ? RawOutcome.createRefusal(
            Status.OVERLOADED, "over " + MAX_QUEUED_SIZE + " bytes wait to be sent")
        : Outcomes.checkBodySize(request.body(), maxBodySize);
  }

  private RawOutcome createUnavailable() {
    return RawOutcome.createRefusal(Status.UNAVAILABLE, "no gateway is connected" + lastError);
  }
}
