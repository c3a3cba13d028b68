package io.kinetra.workload;

import io.kinetra.api.ActorRef;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.Cancellable;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.events.Cursor;
import io.kinetra.events.EventPage;
import io.kinetra.events.TopicMessage;
import io.kinetra.events.follow.ActorFollower;
import io.kinetra.events.follow.SubscriberGroup;
import io.kinetra.workload.EventClients.Topic;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One process as a gateway of the {@link EventClients}, with the code that a real one runs. It
 * takes over the subscribers whose connection is silent, and its connections append events.
 */
final class EventLoad {
  /** This gateway's watch of one topic, while it has subscribers. */
  static final class Feed implements SubscriberGroup.Environment<EventPage.Entry> {
    final SubscriberGroup<EventPage.Entry> group;
    final ActorRef<TopicMessage, EventPage> topic;
    private final ActorSystem system;
    private final EventChecker checker;
    private final Cancellable follower;
    private int connectionCount;
    long failedReadCount;

    private Feed(ActorSystem system, Topic topic) {
      this.system = system;
      this.topic = topic.kind().getRef(topic.getName());
      checker = topic.checker();
      group = new SubscriberGroup<>(this);
      follower = new ActorFollower<>(system, this.topic, TopicMessage.Read.END, group);
    }

    @Override
    public long getNanoTime() {
      return system.getNanoTime();
    }

    @Override
    public void scheduleTask(long delayNanos, Runnable task) {
      system.schedule(delayNanos, task);
    }

    @Override
    public void requestPage(TopicMessage.Read read, Consumer<@Nullable EventPage> callback) {
      system.ask(
          topic,
          read,
          outcome -> {
            EventPage page = outcome instanceof Outcome.Ok<EventPage> ok ? ok.value() : null;
            if (outcome instanceof Outcome.Ok<EventPage> answer) {
              checker.lastFencingToken = answer.fencingToken();
              checker.recordPage(answer.value());
            } else {
              failedReadCount++;
            }
            callback.accept(page);
          });
    }

    @Override
    public EventPage.Entry convertEvent(Cursor cursor, byte[] event) {
      return new EventPage.Entry(cursor, event);
    }
  }

  final InputLoad load;
  final EventClients clients;
  final LocalChecks checks;
  private final Map<Long, Feed> feedsByNameId = new TreeMap<>();
  private final List<EventConnection> connections = new ArrayList<>();

  EventLoad(InputLoad load, EventClients clients, LocalChecks checks) {
    this.load = load;
    this.clients = clients;
    this.checks = checks;
  }

  void runTick(ActorSystem system) {
    if (system.isReady()) {
      clients.noteReadyNode(load.getTrueNanos());
    }
    for (EventClients.Subscriber subscriber : clients.subscribers) {
      if (system.isReady() && load.tryAdopt(subscriber.lastHeardNanos)) {
        Feed feed =
            feedsByNameId.computeIfAbsent(
                subscriber.topic.nameId(), unused -> new Feed(system, subscriber.topic));
        feed.connectionCount++;
        connections.add(new EventConnection(this, system, subscriber, feed));
      }
    }
    for (EventConnection connection : List.copyOf(connections)) {
      if (!connection.runTick()) {
        closeConnection(connection);
      }
    }
  }

  void stop() {
    List.copyOf(connections).forEach(this::closeConnection);
  }

  private void closeConnection(EventConnection connection) {
    connections.remove(connection);
    connection.close();
    if (--connection.feed.connectionCount == 0) {
      connection.feed.follower.cancel();
      feedsByNameId.values().remove(connection.feed);
    }
  }

  static int decodeEvent(byte[] event) {
    return Math.toIntExact(Codecs.fromBytes(Codecs.LONG, event));
  }
}
