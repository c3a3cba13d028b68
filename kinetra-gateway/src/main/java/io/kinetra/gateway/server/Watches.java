package io.kinetra.gateway.server;

import io.kinetra.gateway.auth.Caller;
import io.kinetra.gateway.protocol.Reason;
import io.kinetra.gateway.protocol.RefusedException;
import io.kinetra.gateway.route.Route;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The actors that one WebSocket watches or is connected to, and the updates that wait for it. */
final class Watches {
  private record Watch(
      Target<?, ?> target, Subscription subscription, @Nullable Presence<?> presence) {}

  private final Connection<?> connection;
  private final GatewayContext gateway;
  private final Caller caller;
  private final Consumer<byte[]> sender;
  private final Map<String, Watch> watchesByActor = new HashMap<>();
  private final Map<String, Presence<?>> ownPresencesByActor = new HashMap<>();
  private final Queue<Watch> waitingWatches = new ArrayDeque<>();

  Watches(Connection<?> connection, Caller caller, Consumer<byte[]> sender) {
    this.connection = connection;
    this.caller = caller;
    this.sender = sender;
    gateway = connection.gateway;
  }

  /** Connects to the actors that are named after the player, or throws a refusal. */
  void connectPlayer() {
    for (Route<?, ?> route : gateway.routes.routesByKind().values()) {
      if (route.connectionEvents().connectsEachPlayer()) {
        Target<?, ?> target = Target.of(route, caller.id());
        ownPresencesByActor.put(target.actor(), new Presence<>(caller, target, connection.calls));
      }
    }
  }

  @Nullable Target<?, ?> findTarget(String actor) {
    Watch watch = watchesByActor.get(actor);
    return watch == null ? null : watch.target();
  }

  /** Begins a watch unless it exists, or throws a refusal. */
  void addWatch(Target<?, ?> target) {
    String actor = target.actor();
    if (!target.route().isWatchAllowed()) {
      throw new RefusedException(Reason.FORBIDDEN, "actors of this kind cannot be watched");
    }
    if (watchesByActor.containsKey(actor)) {
      return;
    }
    if (watchesByActor.size() >= gateway.limits.maxWatchCount()) {
      throw new RefusedException(
          Reason.FORBIDDEN,
          "the limit is " + gateway.limits.maxWatchCount() + " watches per connection");
    }
    // Without a lease, the topic's latest state may be that of a replaced activation.
    connection.calls.checkReady();
    FanOut fanOut = gateway.topics.getFanOut(target, connection.ioThread);
    Subscription subscription = new Subscription(() -> queueUpdate(actor));
    Presence<?> presence =
        ownPresencesByActor.containsKey(actor)
            ? null
            : new Presence<>(caller, target, connection.calls);
    watchesByActor.put(actor, new Watch(target, subscription, presence));
    fanOut.addSubscription(subscription);
  }

  void removeWatch(String actor) {
    Watch watch = watchesByActor.remove(actor);
    if (watch != null) {
      waitingWatches.remove(watch);
      gateway.topics.unsubscribe(actor, connection.ioThread, watch.subscription());
      if (watch.presence() != null) {
        watch.presence().end();
      }
    }
  }

  void removeAll() {
    List.copyOf(watchesByActor.keySet()).forEach(this::removeWatch);
    ownPresencesByActor.values().forEach(Presence::end);
    ownPresencesByActor.clear();
  }

  /** Runs about once a second. */
  void renewPresences(long nowNanos) {
    long intervalNanos = gateway.limits.presenceIntervalNanos();
    ownPresencesByActor.values().forEach(presence -> presence.renew(nowNanos, intervalNanos));
    for (Watch watch : watchesByActor.values()) {
      if (watch.presence() != null) {
        watch.presence().renew(nowNanos, intervalNanos);
      }
    }
  }

  private void queueUpdate(String actor) {
    waitingWatches.add(Objects.requireNonNull(watchesByActor.get(actor)));
    sendWaitingUpdates();
  }

  /**
   * Checks the lease for each update, because this process may have been paused since it arrived.
   */
  void sendWaitingUpdates() {
    while (!waitingWatches.isEmpty()
        && connection.channel.isWritable()
        && gateway.node.isLeased()) {
      Watch watch = waitingWatches.remove();
      Update update = watch.subscription().takeUpdate();
      if (update != null) {
        sender.accept(update.getMessage(caller));
        gateway.node.noteCaller(watch.target().ref(), update.getFencingToken(), caller.id());
        if (watch.presence() != null) {
          watch.presence().handleActivation(update.getFencingToken());
        }
      }
    }
  }
}
