package io.kinetra.gateway.server;

import io.kinetra.api.ActorRef;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.events.Cursor;
import io.kinetra.events.EventPage;
import io.kinetra.events.TopicMessage;
import io.kinetra.events.follow.SubscriberGroup;
import io.kinetra.gateway.auth.Caller;
import io.kinetra.gateway.auth.RouteCall;
import io.kinetra.gateway.protocol.MessageWriter;
import io.kinetra.gateway.route.TopicAccess;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs the subscribers of one topic on one I/O thread, and renders each event once for them. */
final class EventFanOut<E> implements SubscriberGroup.Environment<EventFanOut.Event> {
  /** An I/O thread that lags by more skips the updates, and its subscribers read the log. */
  private static final int MAX_WAITING_SIZE = 1 << 20;

  /** One event, and its body once that is rendered for all subscribers. */
  static final class Event {
    final byte[] cursor;
    private final byte[] encoded;
    private byte @Nullable [] sharedBody;
    private boolean isRendered;

    private Event(Cursor cursor, byte[] encoded) {
      this.cursor = cursor.toBytes();
      this.encoded = encoded;
    }
  }

  final IoThread ioThread;
  final ActorRef<TopicMessage, EventPage> topic;
  final SubscriberGroup<Event> group;

  /** {@link EventFeeds} keeps it under its lock. */
  int subscriberCount;

  private final GatewayContext gateway;
  private final int coreIndex;
  private final TopicAccess<E> access;

  // What the data loop has passed to the I/O thread, under this object's lock.
  private List<EventPage> waitingUpdates = new ArrayList<>();
  private int waitingSize;
  private boolean isAttachWaiting;

  EventFanOut(
      GatewayContext gateway,
      IoThread ioThread,
      int coreIndex,
      TopicAccess<E> access,
      ActorRef<TopicMessage, EventPage> topic) {
    this.gateway = gateway;
    this.ioThread = ioThread;
    this.coreIndex = coreIndex;
    this.access = access;
    this.topic = topic;
    group = new SubscriberGroup<>(this);
  }

  synchronized void offerAttach() {
    wakeIoThread();
    isAttachWaiting = true;
    clearUpdates();
  }

  synchronized void offerUpdate(EventPage page) {
    wakeIoThread();
    if (waitingSize > MAX_WAITING_SIZE) {
      clearUpdates();
    }
    waitingUpdates.add(page);
    page.entries().forEach(entry -> waitingSize += entry.getSize());
  }

  private void wakeIoThread() {
    if (!isAttachWaiting && waitingUpdates.isEmpty()) {
      ioThread.execute(this::deliverUpdates);
    }
  }

  private void clearUpdates() {
    waitingUpdates = new ArrayList<>();
    waitingSize = 0;
  }

  private void deliverUpdates() {
    List<EventPage> updates;
    synchronized (this) {
      if (isAttachWaiting) {
        isAttachWaiting = false;
        group.handleAttach();
      }
      updates = waitingUpdates;
      clearUpdates();
    }
    updates.forEach(group::handleUpdate);
  }

  /** Returns null if {@code event} cannot be decoded, as after a rollback, or written. */
  byte @Nullable [] getBody(Event event, Caller caller) {
    if (access.renderer().isPerCaller()) {
      return renderBody(event, caller);
    }
    if (!event.isRendered) {
      event.isRendered = true;
      event.sharedBody = renderBody(event, caller);
    }
    return event.sharedBody;
  }

  private byte @Nullable [] renderBody(Event event, Caller caller) {
    try {
      E value = Codecs.fromBytes(access.kind().getEventCodec(), event.encoded);
      return MessageWriter.writeBody(
          access.renderer().function().apply(new RouteCall(caller, topic.getName()), value));
    } catch (Throwable e) {
      gateway.failures.logFailure("An event cannot be rendered, so its subscribers get a gap", e);
      return null;
    }
  }

  @Override
  public long getNanoTime() {
    return System.nanoTime();
  }

  @Override
  public void scheduleTask(long delayNanos, Runnable task) {
    long delayMillis = TimeUnit.NANOSECONDS.toMillis(delayNanos);
    if (delayMillis == 0) {
      ioThread.execute(task);
    } else {
      ioThread.schedule(delayMillis, task);
    }
  }

  @Override
  public void requestPage(TopicMessage.Read read, Consumer<@Nullable EventPage> callback) {
    Consumer<Outcome<EventPage>> handler =
        outcome ->
            ioThread.execute(
                () ->
                    callback.accept(
                        outcome instanceof Outcome.Ok<EventPage> ok ? ok.value() : null));
    if (!gateway.node.execute(coreIndex, system -> system.ask(topic, read, handler))) {
      ioThread.execute(() -> callback.accept(null));
    }
  }

  @Override
  public Event convertEvent(Cursor cursor, byte[] event) {
    return new Event(cursor, event);
  }
}
