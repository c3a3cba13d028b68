package io.kinetra.gateway.server;

import io.kinetra.api.ActorSystem;
import io.kinetra.api.Cancellable;
import io.kinetra.api.Owner;
import io.kinetra.api.Watcher;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The gateway's one watch of a name. It writes each update once for all subscribers, keeps the
 * latest for new ones, and watches the successor when an activation ends.
 */
final class Topic<M, R> {
  /** The first retries are quick, because a migration takes only milliseconds. */
  private static final long MIN_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private static final long MAX_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** An activation's update; without a value, its end or absence. */
  private record Update<R>(long fencingToken, long sequence, @Nullable R value) {}

  private final GatewayContext gateway;
  private final Target<M, R> target;
  private final Set<Subscription> subscriptions = new LinkedHashSet<>();
  private final AtomicReference<@Nullable Update<R>> waitingUpdate = new AtomicReference<>();
  private final Watch watch = new Watch();
  private byte @Nullable [] latestMessage;
  private boolean isDetached;

  Topic(GatewayContext gateway, Target<M, R> target) {
    this.gateway = gateway;
    this.target = target;
  }

  /** Returns false if the data loop's queue is full. */
  boolean tryStart() {
    return gateway.node.execute(watch::attach);
  }

  void stop() {
    watch.isStopped = true;
    // If the queue is full, the watch cancels itself on its next callback.
    boolean unused = gateway.node.execute(system -> watch.cancel());
  }

  void addSubscription(Subscription subscription) {
    subscriptions.add(subscription);
    if (latestMessage != null) {
      subscription.offerMessage(latestMessage);
    }
  }

  /** Returns whether it was the last one. */
  boolean removeSubscription(Subscription subscription) {
    subscriptions.remove(subscription);
    return subscriptions.isEmpty();
  }

  /** Runs on the data loop. While the I/O thread lags, a newer update replaces the waiting one. */
  private void handOver(Update<R> update) {
    if (waitingUpdate.getAndSet(update) == null) {
      gateway.ioThread.execute(this::publishWaitingUpdate);
    }
  }

  private void publishWaitingUpdate() {
    Update<R> update = waitingUpdate.getAndSet(null);
    if (update == null || (update.value() == null && isDetached)) {
      return;
    }
    isDetached = update.value() == null;
    byte[] message = writeMessage(update);
    latestMessage = message;
    for (Subscription subscription : subscriptions) {
      gateway.metrics.countUpdate(subscription.offerMessage(message));
    }
  }

  private byte[] writeMessage(Update<R> update) {
    R value = update.value();
    try {
      if (value != null) {
        return gateway.writer.writeUpdate(
            target.actor(), update.fencingToken(), update.sequence(), target.route().render(value));
      }
    } catch (RuntimeException e) {
      gateway.failures.logFailure("An update cannot be written as JSON", e);
    }
    return gateway.writer.writeDetached(target.actor());
  }

  /** The part that runs on the data loop. */
  private final class Watch implements Cancellable {
    volatile boolean isStopped;
    private Cancellable watchOrTimer = () -> {};
    private long retryDelayNanos = MIN_RETRY_DELAY_NANOS;

    void attach(ActorSystem system) {
      if (!isStopped) {
        watchOrTimer = system.watch(target.ref(), new Listener(system));
      }
    }

    @Override
    public void cancel() {
      watchOrTimer.cancel();
    }

    private final class Listener implements Watcher<R> {
      private final ActorSystem system;

      Listener(ActorSystem system) {
        this.system = system;
      }

      @Override
      public void onAttached(Owner owner) {
        retryDelayNanos = MIN_RETRY_DELAY_NANOS;
        M message = target.route().getRefreshMessage();
        if (message != null && !system.tell(target.ref().pinTo(owner.fencingToken()), message)) {
          cancel();
          onTerminated();
        }
      }

      @Override
      public void onUpdate(long fencingToken, long sequence, R update) {
        if (isStopped) {
          cancel();
        } else {
          handOver(new Update<>(fencingToken, sequence, update));
        }
      }

      @Override
      public void onTerminated() {
        handOver(new Update<>(0, 0, null));
        long delayNanos =
            ThreadLocalRandom.current().nextLong(retryDelayNanos / 2, retryDelayNanos);
        retryDelayNanos = Math.min(MAX_RETRY_DELAY_NANOS, retryDelayNanos * 3 / 2);
        watchOrTimer = system.schedule(delayNanos, () -> attach(system));
      }
    }
  }
}
