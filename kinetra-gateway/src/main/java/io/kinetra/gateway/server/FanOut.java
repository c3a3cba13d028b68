package io.kinetra.gateway.server;

import io.kinetra.gateway.metrics.GatewayMetrics;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** The subscriptions to one {@link Topic} on one I/O thread. */
final class FanOut {
  private final Executor ioThread;
  private final GatewayMetrics metrics;
  private final Set<Subscription> subscriptions = new LinkedHashSet<>();
  private final AtomicReference<@Nullable Update> waitingUpdate = new AtomicReference<>();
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
  void offerUpdate(Update update) {
    if (waitingUpdate.getAndSet(update) == null) {
      ioThread.execute(this::sendWaitingUpdate);
    }
  }

  private void sendWaitingUpdate() {
    Update update = waitingUpdate.getAndSet(null);
    if (update != null) {
      latestUpdate = update;
      for (Subscription subscription : subscriptions) {
        metrics.countUpdate(subscription.offerUpdate(update));
      }
    }
  }
}
