package io.kinetra.gateway.server;

import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The subscriptions to one {@link Topic} on one I/O thread. */
final class FanOut {
  private final IoThread ioThread;
  private final GatewayContext gateway;
  private final Set<Subscription> subscriptions = new ObjectLinkedOpenHashSet<>(1);
  private final UpdateQueue waitingUpdates = new UpdateQueue();
  private @Nullable Update latestUpdate;

  FanOut(IoThread ioThread, GatewayContext gateway, @Nullable Update latestUpdate) {
    this.ioThread = ioThread;
    this.gateway = gateway;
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
      ioThread.wakeUpPolicy.addItems(subscriptions.size());
      // This process may have been paused since the update arrived.
      boolean isLeased = gateway.node.isLeased();
      for (Subscription subscription : subscriptions) {
        boolean isSent = isLeased && subscription.isEmpty() && subscription.trySendNow(update);
        gateway.metrics.countUpdate(!isSent && subscription.offerUpdate(update));
      }
    }
  }
}
