package io.kinetra.core.data.hosting;

import io.kinetra.api.Refusal;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataConfig;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.data.migration.BufferedMessage;
import io.kinetra.core.data.routing.Responder;
import io.kinetra.core.wire.DataMessageType;
import io.kinetra.core.wire.Envelope;
import io.kinetra.core.wire.WatchMessages;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The host's side of {@code watch}. It is kept apart so that an unwatched actor pays nothing. */
final class Subscriptions extends DataComponent {
  private record Subscriber(int slot, long watchId) {
    @Override
    public int hashCode() {
      return Long.hashCode(watchId) * 8_191 + slot;
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Subscriber that && slot == that.slot && watchId == that.watchId;
    }
  }

  /** The watchers of one activation and the sequence number of its last update. */
  private static final class Topic {
    final ObjectLinkedOpenHashSet<Subscriber> subscribers = new ObjectLinkedOpenHashSet<>(2);

    /** Those of {@link #subscribers} that are actors. */
    final ObjectLinkedOpenHashSet<Subscriber> actors = new ObjectLinkedOpenHashSet<>(0);

    /** Those of {@link #subscribers} whose references are pinned to this activation. */
    final ObjectLinkedOpenHashSet<Subscriber> pinned = new ObjectLinkedOpenHashSet<>(0);

    long sequence;
  }

  private final UpdateSender updates;
  private final int maxSubscriberCount;
  private final long moveTimeoutNanos;
  private final Object2ObjectOpenHashMap<ActorKey, Topic> topics = new Object2ObjectOpenHashMap<>();
  private final Object2ObjectLinkedOpenHashMap<Subscriber, Topic> topicsBySubscriber =
      new Object2ObjectLinkedOpenHashMap<>();

  Subscriptions(DataContext context, Responder responder) {
    super(context);
    updates = new UpdateSender(context, responder);
    maxSubscriberCount = config.get(DataConfig.MAX_PENDING_REQUESTS);
    moveTimeoutNanos = Watches.MOVE_TIMEOUT_FACTOR * config.get(DataConfig.REQUEST_TIMEOUT);
  }

  /** Returns null if the watcher that sent {@code watch} is subscribed now, or else why not. */
  @Nullable Refusal handleRequest(int slot, Envelope watch) {
    WatchMessages.Request request = WatchMessages.Request.read(watch);
    if (request.isRenewal()) {
      // Only an activation that continues the watched one has received its subscriptions.
      return topicsBySubscriber.containsKey(new Subscriber(slot, request.watchId()))
          ? null
          : Refusal.NOT_FOUND;
    }
    return tryAdd(slot, watch) ? null : Refusal.OVERLOADED;
  }

  /** Adds the watcher that sent {@code watch} from {@code slot}, unless it is present. */
  boolean tryAdd(int slot, Envelope watch) {
    Subscriber subscriber = new Subscriber(slot, WatchMessages.Request.read(watch).watchId());
    if (topicsBySubscriber.size() >= maxSubscriberCount) {
      return topicsBySubscriber.containsKey(subscriber);
    }
    Topic topic = topics.computeIfAbsent(watch.key(), unused -> new Topic());
    topic.subscribers.add(subscriber);
    if (watch.hasFlag(Envelope.FROM_ACTOR)) {
      topic.actors.add(subscriber);
    }
    if (watch.pinnedToken() != 0) {
      topic.pinned.add(subscriber);
    }
    topicsBySubscriber.put(subscriber, topic);
    return true;
  }

  void remove(int slot, long watchId) {
    updates.discardWatch(slot, watchId);
    Subscriber subscriber = new Subscriber(slot, watchId);
    Topic topic = topicsBySubscriber.remove(subscriber);
    if (topic != null) {
      topic.subscribers.remove(subscriber);
      topic.actors.remove(subscriber);
      topic.pinned.remove(subscriber);
    }
  }

  boolean hasActorSubscriber(ActorKey key) {
    Topic topic = topics.get(key);
    return topic != null && !topic.actors.isEmpty();
  }

  /** Sends an update to each watcher. */
  void publish(HostedActor publisher, byte[] body) {
    Topic topic = topics.get(publisher.getKey());
    if (topic == null) {
      return;
    }
    topic.sequence++;

    for (Subscriber subscriber : topic.subscribers) {
      updates.sendUpdate(
          publisher,
          subscriber.slot(),
          new WatchMessages.Update(
              subscriber.watchId(), publisher.getFencingToken(), topic.sequence, body));
    }
  }

  /**
   * Tells the watchers of {@code publisher} that it has ended. If {@code isMoving}, it returns the
   * messages that subscribe the unpinned watchers outside the actors to the successor.
   */
  List<BufferedMessage> terminate(HostedActor publisher, boolean isMoving) {
    List<BufferedMessage> movedWatches = new ArrayList<>(0);
    Topic topic = topics.isEmpty() ? null : topics.remove(publisher.getKey());
    if (topic != null) {
      for (Subscriber subscriber : topic.subscribers) {
        topicsBySubscriber.remove(subscriber);
        boolean isWatchMoving =
            isMoving && !topic.actors.contains(subscriber) && !topic.pinned.contains(subscriber);
        updates.sendTermination(publisher, subscriber.slot(), subscriber.watchId(), isWatchMoving);
        if (isWatchMoving) {
          movedWatches.add(createMovedWatch(publisher.getKey(), subscriber));
        }
      }
    }
    return movedWatches;
  }

  private BufferedMessage createMovedWatch(ActorKey key, Subscriber subscriber) {
    long id = WatchMessages.MOVED_WATCH_ENVELOPE_ID;
    byte[] payload = new WatchMessages.Request(subscriber.watchId(), false).encode();
    int timeoutMillis = (int) (moveTimeoutNanos / 1_000_000);
    return new BufferedMessage(
        subscriber.slot(),
        cluster.getView().getGeneration(subscriber.slot()),
        new Envelope(DataMessageType.WATCH, id, 0, id, timeoutMillis, 0, 0, key, payload),
        time.getNowNanos());
  }

  /** Removes the watchers on members that {@code previous} had and the current view lacks. */
  void handleView(ShardTable previous) {
    updates.handleView(previous);
    for (Subscriber subscriber : new ArrayList<>(topicsBySubscriber.keySet())) {
      if (!cluster.getShards().hasSameMember(subscriber.slot(), previous)) {
        remove(subscriber.slot(), subscriber.watchId());
      }
    }
  }
}
