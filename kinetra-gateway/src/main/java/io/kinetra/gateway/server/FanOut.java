package io.kinetra.gateway.server;

import io.kinetra.gateway.metrics.GatewayMetrics;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** The subscriptions to one {@link Topic} on one I/O thread. */
final class FanOut {
  private final Executor ioThread;
  private final GatewayMetrics metrics;
  private final Set<Subscription> subscriptions = new LinkedHashSet<>();
  private final UpdateQueue waitingUpdates = new UpdateQueue();
  private @Nullable Update latestUpdate;

  FanOut(Executor ioThread, GatewayMetrics metrics, @Nullable Update latestUpdate) {
    this.ioThread = ioThread;
    this.metrics = metrics;
    this.latestUpdate = latestUpdate;
  }

  void addSubscription(Subscription subscription) {
    subscriptions.add(subscription);
    if (latestUpdate != null) {
      subscription.offerUpdate(latestUpdate);
    }
  }

  /** Returns whether it was the last one. */
  boolean removeSubscription(Subscription subscription) {
    subscriptions.remove(subscription);
    return subscriptions.isEmpty();
  }

  /** Runs on the data loop. While the I/O thread lags, a newer update replaces the waiting one. */
  synchronized void offerUpdate(Update update) {
    if (waitingUpdates.isEmpty()) {
      ioThread.execute(this::sendWaitingUpdates);
    }
    waitingUpdates.addUpdate(update);
  }

  private synchronized List<Update> takeUpdates() {
    return waitingUpdates.takeUpdates();
  }

  private void sendWaitingUpdates() {
    for (Update update : takeUpdates()) {
      latestUpdate = update;
      for (Subscription subscription : subscriptions) {
        metrics.countUpdate(subscription.offerUpdate(update));
      }
    }
  }
}
