package io.kinetra.gateway.server;

import io.kinetra.gateway.protocol.ClientMessage;
import io.kinetra.gateway.protocol.MessageWriter;
import io.kinetra.gateway.protocol.Reason;
import io.kinetra.gateway.protocol.RefusedException;
import io.kinetra.gateway.protocol.Result;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Holds the messages of one WebSocket that are read after their deadline. Their client may have
 * sent newer ones through another gateway since, so they are handled only once a message within its
 * deadline shows that the client still uses this connection. The client is told how long they have
 * been held and extends its deadline by that time, so the deadline comes to exceed any constant
 * delay of its uplink.
 */
final class LateMessages {
  private static final int MAX_HELD_BYTES = 1 << 20;

  /** Roughly the memory of a message beyond its JSON. */
  private static final int OVERHEAD_BYTES = 256;

  private static final long REPORT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final Result.Refused EXPIRED =
      new Result.Refused(Reason.UNAVAILABLE, "the message arrived after its deadline");

  private final ClientSession.Output output;
  private final Consumer<ClientMessage> handler;
  private final long timeoutNanos;

  /** The zero of the connection's clock. It precedes the result of the hello. */
  private final long startNanos = System.nanoTime();

  private final Queue<ClientMessage> messages = new ArrayDeque<>(0);
  private long heldBytes;
  private long holdStartNanos;
  private long lastHoldNanos;
  private long lastReportNanos;

  /** {@code handler} gets the released messages, and must not throw. */
  LateMessages(ClientSession.Output output, Consumer<ClientMessage> handler, long timeoutNanos) {
    this.output = output;
    this.handler = handler;
    this.timeoutNanos = timeoutNanos;
  }

  /** Handles the held messages if {@code message} has a deadline and is within it. */
  void releaseIfTimely(ClientMessage message) {
    if (!messages.isEmpty() && message.getDeadlineMillis() > getClockMillis()) {
      removeAll(handler);
    }
  }

  /** Holds {@code message} if it is late or follows a held one, or throws a refusal. */
  boolean tryHold(ClientMessage message) {
    long deadlineMillis = message.getDeadlineMillis();
    if (messages.isEmpty()) {
      if (deadlineMillis == ClientMessage.NO_DEADLINE || deadlineMillis > getClockMillis()) {
        return false;
      }
      holdStartNanos = System.nanoTime();
    }
    long nowNanos = System.nanoTime();
    if (messages.isEmpty()
        || message.getOperation().equals("ping")
        || nowNanos - lastReportNanos >= REPORT_INTERVAL_NANOS) {
      lastReportNanos = nowNanos;
      long heldMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos - holdStartNanos);
      output.sendText(MessageWriter.writeLate(getClockMillis(), heldMillis));
    }
    if (heldBytes >= MAX_HELD_BYTES) {
      throw new RefusedException(EXPIRED.reason(), EXPIRED.message());
    }
    messages.add(message);
    lastHoldNanos = nowNanos;
    heldBytes += message.getLength() + OVERHEAD_BYTES;
    return true;
  }

  /** The timeout runs from the latest held message, because the timely one is behind them all. */
  void refuseIfExpired(long nowNanos) {
    if (nowNanos - lastHoldNanos > timeoutNanos) {
      refuseAll();
    }
  }

  void refuseAll() {
    removeAll(message -> output.sendResult(message.getId(), EXPIRED));
  }

  private void removeAll(Consumer<ClientMessage> consumer) {
    heldBytes = 0;
    while (!messages.isEmpty()) {
      consumer.accept(messages.remove());
    }
  }

  private long getClockMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }
}
