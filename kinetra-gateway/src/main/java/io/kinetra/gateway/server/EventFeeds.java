package io.kinetra.gateway.server;

import io.kinetra.api.ActorRef;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.Cancellable;
import io.kinetra.events.EventPage;
import io.kinetra.events.TopicMessage;
import io.kinetra.events.follow.ActorFollower;
import io.kinetra.gateway.protocol.Reason;
import io.kinetra.gateway.protocol.RefusedException;
import io.kinetra.gateway.route.TopicAccess;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;

/** The gateway's one watch of each topic that has subscribers. It is thread-safe. */
final class EventFeeds {
  private static final long STOP_RETRY_MILLIS = 100;

  private final GatewayContext gateway;
  private final Map<ActorRef<TopicMessage, EventPage>, Feed> feedsByTopic = new HashMap<>();

  private static final class Feed implements ActorFollower.Listener<EventPage> {
    final int coreIndex;
    final List<EventFanOut<?>> fanOuts = new CopyOnWriteArrayList<>();

    /** Only the data loop uses it. */
    Cancellable follower = () -> {};

    Feed(int coreIndex) {
      this.coreIndex = coreIndex;
    }

    void start(ActorSystem system, ActorRef<TopicMessage, EventPage> topic) {
      follower = new ActorFollower<>(system, topic, TopicMessage.Read.END, this);
    }

    @Override
    public void handleAttach() {
      fanOuts.forEach(EventFanOut::offerAttach);
    }

    @Override
    public void handleUpdate(EventPage page) {
      fanOuts.forEach(fanOut -> fanOut.offerUpdate(page));
    }
  }

  EventFeeds(GatewayContext gateway) {
    this.gateway = gateway;
  }

  /** Runs on {@code ioThread}; counts a subscriber of the result, or throws a refusal. */
  synchronized EventFanOut<?> acquireFanOut(
      TopicAccess<?> access, String topicName, IoThread ioThread) {
    ActorRef<TopicMessage, EventPage> topic = access.kind().getRef(topicName);
    Feed feed = feedsByTopic.computeIfAbsent(topic, unused -> startFeed(topic, ioThread.coreIndex));
    EventFanOut<?> fanOut =
        feed.fanOuts.stream().filter(other -> other.ioThread == ioThread).findAny().orElse(null);
    if (fanOut == null) {
      fanOut = new EventFanOut<>(gateway, ioThread, feed.coreIndex, access, topic);
      feed.fanOuts.add(fanOut);
    }
    fanOut.subscriberCount++;
    gateway.metrics.subscriptionCount.incrementAndGet();
    return fanOut;
  }

  private Feed startFeed(ActorRef<TopicMessage, EventPage> topic, int coreIndex) {
    Feed feed = new Feed(coreIndex);
    if (!gateway.node.execute(coreIndex, system -> feed.start(system, topic))) {
      throw new RefusedException(Reason.OVERLOADED, Reason.OVERLOADED.getDefaultMessage());
    }
    return feed;
  }

  synchronized void releaseFanOut(EventFanOut<?> fanOut) {
    gateway.metrics.subscriptionCount.decrementAndGet();
    if (--fanOut.subscriberCount == 0) {
      Feed feed = Objects.requireNonNull(feedsByTopic.get(fanOut.topic));
      feed.fanOuts.remove(fanOut);
      if (feed.fanOuts.isEmpty()) {
        feedsByTopic.remove(fanOut.topic);
        stopFeed(feed, fanOut.ioThread);
      }
    }
  }

  private void stopFeed(Feed feed, IoThread ioThread) {
    if (!gateway.node.execute(feed.coreIndex, system -> feed.follower.cancel())
        && !gateway.isClosing) {
      ioThread.schedule(STOP_RETRY_MILLIS, () -> stopFeed(feed, ioThread));
    }
  }
}
