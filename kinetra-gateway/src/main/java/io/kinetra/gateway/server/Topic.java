package io.kinetra.gateway.server;

import io.kinetra.api.ActorSystem;
import io.kinetra.api.Cancellable;
import io.kinetra.api.Owner;
import io.kinetra.api.Watcher;
import io.kinetra.gateway.auth.Caller;
import io.kinetra.gateway.protocol.MessageWriter;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicIntegerArray;
import org.jspecify.annotations.Nullable;

/**
 * The gateway's one watch of a name. It writes each update once for all subscribers, keeps the
 * latest for new ones, and watches the successor when an activation ends.
 */
final class Topic<M, R> {
  /** The first retries are quick, because a migration takes only milliseconds. */
  private static final long MIN_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private static final long MAX_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final long FIRST_REFRESH_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final GatewayContext gateway;
  private final int coreIndex;
  private final Target<M, R> target;
  private final Map<IoThread, FanOut> fanOutsByThread = new HashMap<>();
  private final AtomicIntegerArray messageLengths = Update.createLengths();
  private @Nullable Update latestUpdate;
  private volatile boolean isStopped;

  // Only the data loop uses these.
  private Cancellable watchOrTimer = () -> {};
  private long retryDelayNanos = MIN_RETRY_DELAY_NANOS;
  private boolean isDetached;

  Topic(GatewayContext gateway, Target<M, R> target, int coreIndex) {
    this.coreIndex = coreIndex;
    this.gateway = gateway;
    this.target = target;
  }

  /** Returns false if the data loop's queue is full. */
  boolean tryStart() {
    return gateway.node.execute(coreIndex, this::attachWatch);
  }

  void stop() {
    isStopped = true;
    // If the queue is full, the watch cancels itself on its next callback.
    boolean unused = gateway.node.execute(coreIndex, system -> watchOrTimer.cancel());
  }

  /** Returns the part of this topic on {@code ioThread}, which is the calling thread. */
  synchronized FanOut getFanOut(IoThread ioThread) {
    return fanOutsByThread.computeIfAbsent(
        ioThread, unused -> new FanOut(ioThread, gateway, latestUpdate));
  }

  /** Runs on {@code ioThread}; returns whether the topic has no subscription left. */
  synchronized boolean removeSubscription(IoThread ioThread, Subscription subscription) {
    fanOutsByThread.computeIfPresent(
        ioThread, (unused, fanOut) -> fanOut.removeSubscription(subscription) ? null : fanOut);
    return fanOutsByThread.isEmpty();
  }

  private synchronized void publishUpdate(Update update) {
    latestUpdate = update;
    fanOutsByThread.values().forEach(fanOut -> fanOut.offerUpdate(update));
  }

  private byte @Nullable [] writeUpdate(
      Caller caller,
      UpdateFormat format,
      int maxLength,
      long fencingToken,
      long sequence,
      R value) {
    try {
      Object rendered = target.render(caller, value);
      return format == UpdateFormat.BODY
          ? MessageWriter.tryWriteBody(rendered, maxLength)
          : MessageWriter.tryWriteUpdate(
              target.actor(), fencingToken, sequence, rendered, maxLength);
    } catch (Throwable e) {
      gateway.failures.logFailure("An update cannot be written as JSON", e);
      return writeDetached(format);
    }
  }

  private byte[] writeDetached(UpdateFormat format) {
    return format == UpdateFormat.BODY
        ? Update.NO_BODY
        : MessageWriter.writeDetached(target.actor());
  }

  void attachWatch(ActorSystem system) {
    if (!isStopped) {
      watchOrTimer = system.watch(target.ref(), new Listener(system));
    }
  }

  private final class Listener implements Watcher<R> {
    private final ActorSystem system;
    private Cancellable refreshTimer = () -> {};
    private boolean isAttached;

    Listener(ActorSystem system) {
      this.system = system;
    }

    @Override
    public void onAttached(Owner owner) {
      if (isAttached) {
        publishDetached(); // The watch has moved to a successor.
      }
      retryDelayNanos = MIN_RETRY_DELAY_NANOS;
      isAttached = true;
      requestState(owner, FIRST_REFRESH_DELAY_NANOS);
    }

    /** Repeats the route's message until an update arrives, because overload may drop it. */
    private void requestState(Owner owner, long delayNanos) {
      M message = target.route().refreshMessage();
      if (message != null && !isStopped) {
        system.tell(target.ref().pinTo(owner.fencingToken()), message);
        refreshTimer = system.schedule(delayNanos, () -> requestState(owner, 2 * delayNanos));
      }
    }

    @Override
    public void onUpdate(long fencingToken, long sequence, R value) {
      refreshTimer.cancel();
      if (isStopped) {
        watchOrTimer.cancel();
      } else {
        isDetached = false;
        publishUpdate(
            new Update(
                fencingToken,
                sequence,
                target.route().renderer().isPerCaller(),
                messageLengths,
                (caller, format, maxLength) ->
                    writeUpdate(caller, format, maxLength, fencingToken, sequence, value)));
      }
    }

    @Override
    public void onMalformedUpdate(long fencingToken, long sequence) {
      publishDetached();
    }

    private void publishDetached() {
      refreshTimer.cancel();
      if (!isDetached) {
        isDetached = true;
        publishUpdate(
            new Update(
                /* fencingToken= */ 0,
                /* sequence= */ 0,
                /* isPerCaller= */ false,
                Update.createLengths(),
                (caller, format, maxLength) -> writeDetached(format)));
      }
    }

    @Override
    public void onTerminated() {
      publishDetached();
      if (isAttached) {
        // A successor awaits the acknowledgement of this end, so the new watch can precede its
        // start.
        attachWatch(system);
        return;
      }
      long delayNanos = ThreadLocalRandom.current().nextLong(retryDelayNanos / 2, retryDelayNanos);
      retryDelayNanos = Math.min(MAX_RETRY_DELAY_NANOS, retryDelayNanos * 3 / 2);
      watchOrTimer = system.schedule(delayNanos, () -> attachWatch(system));
    }
  }
}
