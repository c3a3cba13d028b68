package io.kinetra.events;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorRef;
import io.kinetra.api.Codecs;
import io.kinetra.api.Refusal;
import io.kinetra.api.Reply;
import io.kinetra.api.StartReason;
import io.kinetra.store.DurableActor;
import io.kinetra.store.DurableContext;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** The actors of one {@link TopicKind}. */
record TopicActors(EventType eventType, int retentionSize, Duration idleTimeout) {
  private static final String EXPIRY_REMINDER = "expiry";

  Actor<TopicMessage, EventPage> createMemoryTopic() {
    return new MemoryTopic(this);
  }

  DurableActor<EventLog, TopicMessage, EventPage> createDurableTopic() {
    return new DurableTopic(this);
  }

  /** Returns whether the outputs depend on a write of {@code log}. */
  private boolean handleMessage(
      ActorContext<TopicMessage, EventPage> context,
      EventLog log,
      TopicMessage message,
      Reply<EventPage> reply) {
    if (!(message instanceof TopicMessage.Append append)) {
      TopicMessage.Read read = (TopicMessage.Read) message;
      EventPage page = log.readPage(read);
      reply.send(addSchemas(page, log));
      // A duplicate under the policy available lacks later events too, but it cannot write.
      return read.cursor() != null && page.start().compareTo(read.cursor()) < 0;
    }
    if (append.event().length > TopicKind.MAX_EVENT_SIZE) {
      reply.refuse(
          Refusal.TOO_LARGE,
          "event size=" + append.event().length + " must be <= " + TopicKind.MAX_EVENT_SIZE);
      return false;
    }
    byte[] schema = Objects.requireNonNullElse(append.schema(), eventType.getSchema());
    EventPage page =
        log.appendEvent(context.getFencingToken(), append.event(), schema, retentionSize);
    context.publish(addSchemas(page, log));
    Cursor end = page.entries().get(0).cursor();
    reply.send(
        new EventPage(
            end, List.of(), /* isGap= */ false, /* isFirst= */ false, /* isLast= */ true));
    return true;
  }

  private EventPage addSchemas(EventPage page, EventLog log) {
    List<byte[]> schemas = log.listSchemasAfter(page.start().offset());
    schemas.removeIf(schema -> Arrays.equals(schema, eventType.getSchema()));
    return schemas.isEmpty()
        ? page
        : new EventPage(
            page.start(), page.entries(), page.isGap(), page.isFirst(), page.isLast(), schemas);
  }

  private static final class MemoryTopic implements Actor<TopicMessage, EventPage> {
    private final TopicActors settings;
    private EventLog log = new EventLog();
    private boolean isUsed;

    MemoryTopic(TopicActors settings) {
      this.settings = settings;
    }

    @Override
    public void onStart(ActorContext<TopicMessage, EventPage> context, StartReason reason) {
      if (!log.isOpen()) {
        log.open(context.getFencingToken());
      }
      context.scheduleAtFixedRate(
          settings.idleTimeout(),
          (skippedCount, latenessNanos) -> {
            if (!isUsed) {
              context.stop();
            }
            isUsed = false;
          });
    }

    @Override
    public void onMessage(
        ActorContext<TopicMessage, EventPage> context,
        TopicMessage message,
        Reply<EventPage> reply) {
      isUsed = true;
      settings.handleMessage(context, log, message, reply);
    }

    @Override
    public byte[] saveState() {
      return Codecs.toBytes(EventLog.CODEC, log);
    }

    @Override
    public void restoreState(byte[] state) {
      log = Codecs.fromBytes(settings.eventType().createLogCodec(), state);
    }
  }

  /** Its updates and replies leave only with a write, so no subscriber gets what a crash undoes. */
  private record DurableTopic(TopicActors settings)
      implements DurableActor<EventLog, TopicMessage, EventPage> {
    @Override
    public Optional<EventLog> onStateLoss(ActorRef<TopicMessage, EventPage> self, EventLog log) {
      log.markLoss();
      return Optional.of(log);
    }

    @Override
    public void onStart(
        DurableContext<EventLog, TopicMessage, EventPage> context, StartReason reason) {
      if (context.getState().recordLoss(context.getFencingToken())) {
        context.replicate(context.getState());
      }
    }

    @Override
    public void onMessage(
        DurableContext<EventLog, TopicMessage, EventPage> context,
        TopicMessage message,
        Reply<EventPage> reply) {
      EventLog log = context.getState();
      boolean isNew = !log.isOpen();
      if (isNew) {
        log.open(context.getFencingToken());
      }
      Instant earliestExpiry = context.getWallTime().plus(settings.idleTimeout());
      if (context
          .getReminders()
          .getOrDefault(EXPIRY_REMINDER, Instant.MIN)
          .isBefore(earliestExpiry)) {
        context.setReminder(EXPIRY_REMINDER, earliestExpiry.plus(settings.idleTimeout()));
      }
      if (settings.handleMessage(context, log, message, reply) || isNew) {
        context.replicate(log);
      }
    }

    /** The stop gives the next log a higher fencing token. */
    @Override
    public void onReminder(
        DurableContext<EventLog, TopicMessage, EventPage> context, String name, Instant dueTime) {
      context.deleteState();
      context.stop();
    }
  }
}
