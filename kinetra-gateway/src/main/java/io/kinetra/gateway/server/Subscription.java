package io.kinetra.gateway.server;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One connection's watch of one actor. It holds at most one unsent message: the latest. */
final class Subscription {
  private final Consumer<Subscription> onMessageWaiting;
  private byte @Nullable [] waitingMessage;

  Subscription(Consumer<Subscription> onMessageWaiting) {
    this.onMessageWaiting = onMessageWaiting;
  }

  /** Offers {@code message}; returns whether it replaced one that the client was too slow for. */
  boolean offerMessage(byte[] message) {
    boolean isReplacement = waitingMessage != null;
    waitingMessage = message;
    if (!isReplacement) {
      onMessageWaiting.accept(this);
    }
    return isReplacement;
  }

  byte @Nullable [] takeMessage() {
    byte[] message = waitingMessage;
    waitingMessage = null;
    return message;
  }
}
