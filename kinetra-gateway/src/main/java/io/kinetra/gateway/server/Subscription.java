package io.kinetra.gateway.server;

import java.util.List;

/** One connection's watch of one actor. */
final class Subscription {
  private final Runnable onUpdateWaiting;
  private final UpdateQueue waitingUpdates = new UpdateQueue();

  Subscription(Runnable onUpdateWaiting) {
    this.onUpdateWaiting = onUpdateWaiting;
  }

  /** Offers {@code update}; returns whether it replaced one that the client was too slow for. */
  boolean offerUpdate(Update update) {
    boolean wasEmpty = waitingUpdates.isEmpty();
    boolean isReplacement = waitingUpdates.addUpdate(update);
    if (wasEmpty) {
      onUpdateWaiting.run();
    }
    return isReplacement;
  }

  boolean isEndWaiting() {
    return waitingUpdates.endsWithDetached();
  }

  int estimateAllocation() {
    return waitingUpdates.estimateAllocation();
  }

  List<Update> takeUpdates() {
    return waitingUpdates.takeUpdates();
  }
}
