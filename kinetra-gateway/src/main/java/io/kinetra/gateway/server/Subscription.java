package io.kinetra.gateway.server;

import org.jspecify.annotations.Nullable;

/** One connection's watch of one actor. It holds at most one unsent update: the latest. */
final class Subscription {
  private final Runnable onUpdateWaiting;
  private @Nullable Update waitingUpdate;

  Subscription(Runnable onUpdateWaiting) {
    this.onUpdateWaiting = onUpdateWaiting;
  }

  /** Offers {@code update}; returns whether it replaced one that the client was too slow for. */
  boolean offerUpdate(Update update) {
    boolean isReplacement = waitingUpdate != null;
    waitingUpdate = update;
    if (!isReplacement) {
      onUpdateWaiting.run();
    }
    return isReplacement;
  }

  @Nullable Update takeUpdate() {
    Update update = waitingUpdate;
    waitingUpdate = null;
    return update;
  }
}
