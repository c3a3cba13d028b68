package io.kinetra.gateway.server;

import io.kinetra.gateway.auth.Caller;
import io.kinetra.gateway.protocol.Reason;
import io.kinetra.gateway.protocol.RefusedException;
import io.kinetra.gateway.route.Route;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The actors that one WebSocket watches or is connected to, and the updates that wait for it. */
final class Watches {
  private record Watch(
      Target<?, ?> target, Subscription subscription, @Nullable Presence<?> presence) {}

  private final Connection<?> connection;
  private final GatewayContext gateway;
  private final Supplier<Caller> caller;
  private final Grants grants;
  private final ClientSession.Output output;
  private final Map<String, Watch> watchesByActor = new HashMap<>();
  private final Map<String, Presence<?>> ownPresencesByActor = new HashMap<>();
  private final Queue<Watch> waitingWatches = new ArrayDeque<>();

  /** The watched actors whose updates wait for a grant. */
  private final Set<String> suspendedActors = new HashSet<>();

  /** The watched actors whose updates have waited for the {@link UpdateBudget}. */
  private final Set<String> retriedActors = new HashSet<>();

  Watches(
      Connection<?> connection,
      Supplier<Caller> caller,
      Grants grants,
      ClientSession.Output output) {
    this.grants = grants;
    this.connection = connection;
    this.caller = caller;
    this.output = output;
    gateway = connection.gateway;
  }

  /** Connects to the actors that are named after the player, or throws a refusal. */
  void connectPlayer() {
    for (Route<?, ?> route : gateway.routes.routesByKind().values()) {
      if (route.connectionEvents().connectsEachPlayer()) {
        Target<?, ?> target = Target.of(route, caller.get().id());
        ownPresencesByActor.put(target.actor(), new Presence<>(caller, target, connection.calls));
      }
    }
  }

  boolean isWatching(String actor) {
    return watchesByActor.containsKey(actor);
  }

  List<Target<?, ?>> listTargets() {
    return watchesByActor.values().stream().<Target<?, ?>>map(Watch::target).toList();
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
    FanOut fanOut =
        gateway.topics.get(connection.ioThread.coreIndex).getFanOut(target, connection.ioThread);
    Subscription subscription =
        new Subscription(output.getUpdateFormat(), () -> queueUpdate(actor));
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
      suspendedActors.remove(actor);
      retriedActors.remove(actor);
      gateway
          .topics
          .get(connection.ioThread.coreIndex)
          .unsubscribe(actor, connection.ioThread, watch.subscription());
      if (watch.presence() != null) {
        watch.presence().end();
      }
    }
  }

  void removeAll() {
    List.copyOf(watchesByActor.keySet()).forEach(this::removeWatch);
    endPresences();
  }

  /** Sends the disconnect messages; updates continue. */
  void endPresences() {
    for (Watch watch : watchesByActor.values()) {
      if (watch.presence() != null) {
        watch.presence().end();
      }
    }
    ownPresencesByActor.values().forEach(Presence::end);
    ownPresencesByActor.clear();
  }

  /** Runs about once a second. */
  void renewPresences(long nowNanos) {
    long intervalNanos = gateway.limits.presenceIntervalNanos();
    ownPresencesByActor.values().forEach(presence -> presence.renew(nowNanos, intervalNanos));
    for (Watch watch : watchesByActor.values()) {
      if (watch.presence() != null && grants.isGranted(watch.target())) {
        watch.presence().renew(nowNanos, intervalNanos);
      }
    }
  }

  /** Runs when {@code actor} has a new grant. */
  void resumeWatch(String actor) {
    Watch watch = watchesByActor.get(actor);
    if (watch != null && watch.presence() != null) {
      watch.presence().renew(System.nanoTime(), gateway.limits.presenceIntervalNanos());
    }
    if (suspendedActors.remove(actor)) {
      queueUpdate(actor);
    }
  }

  /** Sends {@code update} of {@code actor} again, unless a later one waits. */
  void repeatUpdate(String actor, Update update) {
    Watch watch = watchesByActor.get(actor);
    if (watch != null && watch.subscription().isEmpty()) {
      watch.subscription().offerUpdate(update);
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
      boolean isRetry = retriedActors.remove(watch.target().actor());
      if (!grants.isGranted(watch.target())) {
        suspendedActors.add(watch.target().actor());
        // After this task, because a refusal would end the watch while its topic iterates.
        connection.ioThread.execute(() -> grants.renewGrant(watch.target()));
      } else if (!trySendUpdates(watch, isRetry)) {
        scheduleRetry(watch);
      }
    }
  }

  /**
   * Sends the waiting messages of the activations that have ended, also to a slow client, because
   * no other gateway has their last updates. Returns those that must wait for the {@link
   * UpdateBudget}. They have passed the checks of the lease and the grant, and outlive the watches.
   */
  List<FrameWriter.UnrenderedUpdates> sendLastUpdates() {
    List<FrameWriter.UnrenderedUpdates> unsentUpdates = new ArrayList<>();
    for (Watch watch : List.copyOf(watchesByActor.values())) {
      if (watch.subscription().isEndWaiting()
          && gateway.node.isLeased()
          && grants.isGranted(watch.target())
          && !trySendUpdates(watch, /* isRetry= */ true)) {
        int expectedLength = watch.subscription().estimateAllocation();
        List<Update> updates = watch.subscription().takeUpdates();
        unsentUpdates.add(
            new FrameWriter.UnrenderedUpdates(
                expectedLength, () -> sendEndedUpdates(watch.target(), updates)));
      }
    }
    return unsentUpdates;
  }

  private void sendEndedUpdates(Target<?, ?> target, List<Update> updates) {
    for (Update update : updates) {
      output.sendUpdate(
          target.actor(), update, update.getMessage(caller.get(), output.getUpdateFormat()));
      gateway.node.noteCaller(target.ref(), update.getFencingToken(), caller.get().id());
    }
  }

  /**
   * A caller's own message that turns out much longer than its last is discarded if it must wait.
   */
  private boolean trySendUpdates(Watch watch, boolean isRetry) {
    Subscription subscription = watch.subscription();
    int expectedLength = subscription.estimateAllocation();
    if (!checkCapacity(expectedLength, isRetry)) {
      return false;
    }
    List<byte[]> messages = subscription.renderMessages(caller.get());
    int length = subscription.estimateAllocation();
    if (length / 2 > expectedLength && !checkCapacity(length, isRetry)) {
      return false;
    }
    List<Update> updates = subscription.takeUpdates();
    for (int index = 0; index < updates.size(); index++) {
      sendUpdate(watch, updates.get(index), messages.get(index));
    }
    return true;
  }

  private boolean checkCapacity(int length, boolean isRetry) {
    return length <= FrameWriter.PART_LENGTH || gateway.updateBudget.checkCapacity(length, isRetry);
  }

  private void scheduleRetry(Watch watch) {
    String actor = watch.target().actor();
    Runnable retry =
        () -> {
          if (watch.equals(watchesByActor.get(actor))) {
            retriedActors.add(actor);
            queueUpdate(actor);
          }
        };
    connection.ioThread.schedule(UpdateBudget.RETRY_DELAY_MILLIS, retry);
  }

  private void sendUpdate(Watch watch, Update update, byte[] message) {
    output.sendUpdate(watch.target().actor(), update, message);
    gateway.node.noteCaller(watch.target().ref(), update.getFencingToken(), caller.get().id());
    if (watch.presence() != null) {
      watch.presence().handleActivation(update.getFencingToken());
    }
  }
}
