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
import java.util.Queue;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The actors that one WebSocket watches or is connected to, and the updates that wait for it. */
final class Watches {
  /** Where the messages of one watch go. */
  interface Sink {
    boolean isWritable();

    /** Sends {@code message}, which later results may pass. */
    void sendUpdate(Update update, byte[] message);
  }

  private final class Watch extends Subscription {
    final Target<?, ?> target;
    final @Nullable Presence<?> presence;
    private final Sink sink;
    private final boolean needsGrant;

    /** The activation that the recording and the presence have had within the last second. */
    long notedToken = NO_TOKEN;

    Watch(Target<?, ?> target, @Nullable Presence<?> presence) {
      super(output.getUpdateFormat());
      this.target = target;
      this.presence = presence;
      sink = output.getUpdateSink(target.actor());
      needsGrant = target.needsAuthorization(caller.get());
    }

    @Override
    boolean trySendNow(Update update) {
      if (update.isPerCaller() || !sink.isWritable() || (needsGrant && !grants.isGranted(target))) {
        return false;
      }
      byte[] message = update.findSharedMessage(format);
      if (message == null && update.estimateAllocation(format) > FrameWriter.PART_LENGTH) {
        return false;
      }
      sendUpdate(update, message == null ? update.getMessage(caller.get(), format) : message);
      return true;
    }

    @Override
    void handleUpdateWaiting() {
      queueWatch(this);
    }

    void sendUpdate(Update update, byte[] message) {
      sink.sendUpdate(update, message);
      long token = update.getFencingToken();
      if (token != notedToken) {
        notedToken = token;
        gateway.node.noteCaller(target.ref(), token, caller.get().id());
        if (presence != null) {
          presence.handleActivation(token);
        }
      }
    }
  }

  private static final long NO_TOKEN = -1;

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
    return watchesByActor.values().stream().<Target<?, ?>>map(watch -> watch.target).toList();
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
    Presence<?> presence =
        ownPresencesByActor.containsKey(actor)
            ? null
            : new Presence<>(caller, target, connection.calls);
    Watch watch = new Watch(target, presence);
    watchesByActor.put(actor, watch);
    fanOut.addSubscription(watch);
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
          .unsubscribe(actor, connection.ioThread, watch);
      if (watch.presence != null) {
        watch.presence.end();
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
      if (watch.presence != null) {
        watch.presence.end();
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
      watch.notedToken = NO_TOKEN; // Each segment of the recording needs its own notes.
      if (watch.presence != null && grants.isGranted(watch.target)) {
        watch.presence.renew(nowNanos, intervalNanos);
      }
    }
  }

  /** Runs when {@code actor} has a new grant. */
  void resumeWatch(String actor) {
    Watch watch = watchesByActor.get(actor);
    if (watch != null && watch.presence != null) {
      watch.presence.renew(System.nanoTime(), gateway.limits.presenceIntervalNanos());
    }
    if (watch != null && suspendedActors.remove(actor)) {
      queueWatch(watch);
    }
  }

  /** Sends {@code update} of {@code actor} again, unless a later one waits. */
  void repeatUpdate(String actor, Update update) {
    Watch watch = watchesByActor.get(actor);
    if (watch != null && watch.isEmpty()) {
      watch.offerUpdate(update);
    }
  }

  private void queueWatch(Watch watch) {
    waitingWatches.add(watch);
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
      boolean isRetry = retriedActors.remove(watch.target.actor());
      if (!grants.isGranted(watch.target)) {
        suspendedActors.add(watch.target.actor());
        // After this task, because a refusal would end the watch while its topic iterates.
        connection.ioThread.execute(() -> grants.renewGrant(watch.target));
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
      if (watch.isEndWaiting()
          && gateway.node.isLeased()
          && grants.isGranted(watch.target)
          && !trySendUpdates(watch, /* isRetry= */ true)) {
        int expectedLength = watch.estimateAllocation();
        List<Update> updates = watch.takeUpdates();
        unsentUpdates.add(
            new FrameWriter.UnrenderedUpdates(
                expectedLength, () -> sendEndedUpdates(watch, updates)));
      }
    }
    return unsentUpdates;
  }

  private void sendEndedUpdates(Watch watch, List<Update> updates) {
    for (Update update : updates) {
      watch.sendUpdate(update, update.getMessage(caller.get(), watch.format));
    }
  }

  /**
   * Only rendering shows whether a caller's own message has grown like those of others. Without
   * room for such a one, its encoding ends at the length of a part. One that turns out much longer
   * than expected is discarded if it must wait.
   */
  private boolean trySendUpdates(Watch watch, boolean isRetry) {
    int expectedLength = watch.estimateAllocation();
    if (!checkCapacity(expectedLength, isRetry)) {
      return false;
    }
    int othersLength = watch.estimateOthersAllocation();
    boolean hasRoom = othersLength <= expectedLength || checkCapacity(othersLength, isRetry);
    List<byte[]> messages =
        watch.renderMessages(caller.get(), hasRoom ? Integer.MAX_VALUE : FrameWriter.PART_LENGTH);
    int length = watch.estimateAllocation();
    if (messages == null
        || (length / 2 > Math.max(expectedLength, othersLength)
            && !checkCapacity(length, isRetry))) {
      return false;
    }
    List<Update> updates = watch.takeUpdates();
    for (int index = 0; index < updates.size(); index++) {
      watch.sendUpdate(updates.get(index), messages.get(index));
    }
    return true;
  }

  private boolean checkCapacity(int length, boolean isRetry) {
    return length <= FrameWriter.PART_LENGTH || gateway.updateBudget.checkCapacity(length, isRetry);
  }

  private void scheduleRetry(Watch watch) {
    String actor = watch.target.actor();
    Runnable retry =
        () -> {
          if (watch.equals(watchesByActor.get(actor))) {
            retriedActors.add(actor);
            queueWatch(watch);
          }
        };
    connection.ioThread.schedule(UpdateBudget.RETRY_DELAY_MILLIS, retry);
  }
}
