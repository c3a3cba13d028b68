package io.kinetra.workload;

import io.kinetra.api.ActorSystem;
import io.kinetra.api.Outcome;
import io.kinetra.events.Cursor;
import io.kinetra.events.EventPage;
import io.kinetra.events.TopicMessage;
import io.kinetra.events.follow.SubscriberGroup;
import io.kinetra.workload.EventClients.Topic;
import io.kinetra.workload.InputClients.ActorType;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One connection of a subscriber, with both its ends. It stalls at times, until its socket is full,
 * and the subscriber may then abandon it with frames under way.
 */
final class EventConnection implements SubscriberGroup.Sink<EventPage.Entry> {
  private static final long MAX_STALL_NANOS = 3_000_000_000L;
  private static final int TICKS_PER_STALL = 200;
  private static final int TICKS_PER_READ = 50;
  private static final int MAX_QUEUED_COUNT = 4;

  /** Reads are a second apart. */
  private static final int MAX_STALLED_READ_COUNT = 10;

  /** A later start at the next event may begin with a gap, by docs/reference/protocol.md. */
  private static final long MAX_START_DELAY_NANOS = 1_000_000_000;

  final EventLoad.Feed feed;
  private final EventLoad events;
  private final ActorSystem system;
  private final EventClients.Subscriber client;
  private final Topic topic;
  private final int epoch;
  private final Consumer<String> reporter;
  private final SubscriberGroup<EventPage.Entry>.Subscriber subscription;
  private final Queue<Runnable> downlink = new ArrayDeque<>();
  private final long startNanos;
  private final long priorFailedReadCount;
  private final long priorFencingToken;
  private long stallEndNanos;
  private long tickCount;
  private boolean hasPosition;

  /**
   * The reads in a row that found later events, while none arrived and the link was not stalled.
   */
  private int stalledReadCount;

  EventConnection(
      EventLoad events, ActorSystem system, EventClients.Subscriber client, EventLoad.Feed feed) {
    this.events = events;
    this.system = system;
    this.client = client;
    this.feed = feed;
    topic = client.topic;
    startNanos = system.getNanoTime();
    priorFailedReadCount = feed.failedReadCount;
    priorFencingToken = topic.checker().lastFencingToken;
    epoch = ++client.epoch;
    reporter =
        problem ->
            events.checks.report(
                system.getNanoTime(),
                "S12",
                topic.getName(),
                "subscriber=" + client.index + ": " + problem);
    subscription =
        feed.group.addSubscriber(new TopicMessage.Read(client.cursor, isFromOldest()), this);
  }

  /** Returns false once this connection has ended. */
  boolean runTick() {
    if (epoch != client.epoch || !system.isReady()) {
      return false;
    }
    InputLoad load = events.load;
    long nowNanos = load.getTrueNanos();
    if (nowNanos >= stallEndNanos) {
      client.lastHeardNanos = nowNanos;
      while (!downlink.isEmpty()) {
        stalledReadCount = 0;
        downlink.remove().run();
      }
      subscription.resume();
      if (load.random.nextInt(TICKS_PER_STALL) == 0) {
        stallEndNanos = nowNanos + load.random.nextLong(MAX_STALL_NANOS);
      }
    }
    double meanCount = load.spec.rate() * InputLoad.TICK_NANOS / 1e9;
    for (int count = (int) (meanCount + load.random.nextDouble()); count > 0; count--) {
      appendEvent();
    }
    if (++tickCount % TICKS_PER_READ == 0) {
      system.ask(feed.topic, TopicMessage.Read.END, this::checkProgress);
    }
    return true;
  }

  void close() {
    subscription.cancel();
  }

  private void appendEvent() {
    EventChecker.Append append = topic.checker().beginAppend();
    system.ask(
        feed.topic,
        topic.kind().createAppend((long) append.event()),
        outcome -> {
          if (outcome instanceof Outcome.Ok<EventPage> ok) {
            topic.checker().lastFencingToken = ok.fencingToken();
            topic.checker().checkConfirmation(append, ok.value().start(), reporter);
          } else if (outcome instanceof Outcome.Refused) {
            topic.checker().checkRefusal(append, reporter);
          }
        });
  }

  private void checkProgress(Outcome<EventPage> outcome) {
    boolean isBehind =
        outcome instanceof Outcome.Ok<EventPage> ok
            && !ok.value().start().equals(client.cursor)
            && downlink.isEmpty();
    stalledReadCount = isBehind ? stalledReadCount + 1 : 0;
    if (stalledReadCount == MAX_STALLED_READ_COUNT) {
      reporter.accept(
          "stays at "
              + client.cursor
              + ", although its topic answered "
              + MAX_STALLED_READ_COUNT
              + " reads in a row with another end");
    }
  }

  @Override
  public boolean canSend() {
    return downlink.size() < MAX_QUEUED_COUNT;
  }

  @Override
  public void sendPosition(Cursor cursor, boolean isGap) {
    // Events that are appended while the downlink stalls do not explain this gap.
    boolean isRetentionFilled = topic.checker().isRetentionFilledAfter(cursor);
    boolean isLateStart = isGap && !isFromOldest() && cursor.offset() > 0 && isStartLate();
    if (isLateStart
        && client.cursor == null
        && topic.checker().lastFencingToken == priorFencingToken) {
      events.checks.recordFirstGap(system.getNanoTime());
    }
    downlink.add(
        () ->
            handlePosition(
                client.cursor,
                cursor,
                isGap && !(isLateStart && client.cursor == null),
                isRetentionFilled));
  }

  private boolean isFromOldest() {
    return client.index % 2 == 0;
  }

  private boolean isStartLate() {
    return feed.failedReadCount > priorFailedReadCount
        || system.getNanoTime() - startNanos > MAX_START_DELAY_NANOS;
  }

  private void handlePosition(
      @Nullable Cursor from, Cursor cursor, boolean isGap, boolean isRetentionFilled) {
    if (!isGap && (hasPosition || (from != null && !from.equals(cursor)))) {
      reporter.accept("went from " + from + " to " + cursor + " without a gap");
    } else if (isGap && (from == null || cursor.compareTo(from) <= 0)) {
      reporter.accept("has a gap from " + from + " back to " + cursor);
    } else if (isGap && from != null && !(isRetentionFilled && cursor.offset() > from.offset())) {
      if (topic.type() == ActorType.REPLICATED) {
        events.checks.recordStateLoss(system.getNanoTime(), topic.nameId());
      } else if (topic.type() == ActorType.DURABLE || events.clients.keepsStatesInMemory()) {
        reporter.accept("has a gap from " + from + " to " + cursor + " without a cause");
      }
    }
    hasPosition = true;
    client.cursor = cursor;
  }

  @Override
  public boolean trySendEvent(EventPage.Entry entry) {
    int event = EventLoad.decodeEvent(Objects.requireNonNull(entry.event()));
    downlink.add(
        () -> {
          if (!hasPosition || client.cursor == null) {
            reporter.accept("got event=" + event + " before its position");
          } else {
            topic.checker().checkEvent(client.cursor, entry.cursor(), event, reporter);
          }
          client.cursor = entry.cursor();
        });
    return true;
  }
}
