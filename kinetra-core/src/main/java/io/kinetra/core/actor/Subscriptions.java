package io.kinetra.core.actor;

import io.kinetra.api.Codec;
import io.kinetra.api.Refusal;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.data.DataPlane;
import io.kinetra.core.data.MessageType;
import io.kinetra.core.data.ShardTable;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.ArrayList;
import org.jspecify.annotations.Nullable;

/** The host's side of {@code watch}. It is kept apart so that an unwatched actor pays nothing. */
final class Subscriptions {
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
    long sequence;
  }

  private final DataPlane plane;
  private final int maxSubscriberCount;
  private final Object2ObjectOpenHashMap<ActorKey, Topic> topics = new Object2ObjectOpenHashMap<>();
  private final Object2ObjectLinkedOpenHashMap<Subscriber, Topic> topicsBySubscriber =
      new Object2ObjectLinkedOpenHashMap<>();

  Subscriptions(DataPlane plane, int maxSubscriberCount) {
    this.plane = plane;
    this.maxSubscriberCount = maxSubscriberCount;
  }

  boolean tryAdd(ActorKey key, int slot, long watchId) {
    if (topicsBySubscriber.size() >= maxSubscriberCount) {
      return false;
    }
    Subscriber subscriber = new Subscriber(slot, watchId);
    Topic topic = topics.computeIfAbsent(key, unused -> new Topic());
    topic.subscribers.add(subscriber);
    topicsBySubscriber.put(subscriber, topic);
    return true;
  }

  void remove(int slot, long watchId) {
    Subscriber subscriber = new Subscriber(slot, watchId);
    Topic topic = topicsBySubscriber.remove(subscriber);
    if (topic != null) {
      topic.subscribers.remove(subscriber);
    }
  }

  /** Sends {@code update}, encoded once, to each watcher whose link has room. */
  <R> void publish(Activation<?, R> publisher, Codec<R> codec, R update) {
    Topic topic = topics.get(publisher.getKey());
    if (topic == null) {
      return;
    }
    topic.sequence++;
    if (topic.subscribers.isEmpty()) {
      return;
    }
    WireWriter writer =
        plane
            .getMessage()
            .clear()
            .writeVarLong(publisher.getFencingToken())
            .writeVarLong(topic.sequence);
    Refusal refusal = plane.appendPayload(codec, update);
    if (refusal != null) {
      throw new IllegalArgumentException("the update cannot be published: " + refusal);
    }
    byte[] body = writer.toByteArray();
    for (Subscriber subscriber : topic.subscribers) {
      if (plane.getLinks().hasCapacity(subscriber.slot(), body.length)) {
        plane
            .beginMessage(MessageType.UPDATE)
            .writeVarLong(subscriber.watchId())
            .writeRawBytes(body, 0, body.length);
        plane.sendMessage(subscriber.slot());
        publisher.noteOutput(subscriber.slot());
      }
    }
  }

  /** Tells the watchers of {@code publisher} that it has ended. */
  void terminate(Activation<?, ?> publisher) {
    Topic topic = topics.isEmpty() ? null : topics.remove(publisher.getKey());
    if (topic != null) {
      for (Subscriber subscriber : topic.subscribers) {
        topicsBySubscriber.remove(subscriber);
        plane.beginMessage(MessageType.TERMINATED).writeVarLong(subscriber.watchId());
        plane.sendMessage(subscriber.slot());
        publisher.noteOutput(subscriber.slot());
      }
    }
  }

  /** Removes the watchers on members that {@code previous} had and the current view lacks. */
  void handleView(ShardTable previous) {
    for (Subscriber subscriber : new ArrayList<>(topicsBySubscriber.keySet())) {
      if (!plane.getShards().hasSameMember(subscriber.slot(), previous)) {
        remove(subscriber.slot(), subscriber.watchId());
      }
    }
  }
}
