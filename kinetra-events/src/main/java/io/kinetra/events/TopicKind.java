package io.kinetra.events;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.Application;
import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.core.codec.StoredValues;
import io.kinetra.store.DurableKind;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A family of topics. A topic is an actor that keeps a bounded log of events, and each of its
 * subscribers gets every event once and in order, or an explicit gap. Add it to each node with
 * {@link #configure}.
 *
 * @param <E> the event type
 */
public final class TopicKind<E> implements Application {
  /** The limit on an encoded event. */
  public static final int MAX_EVENT_SIZE = 32 << 10;

  private static final int DEFAULT_RETENTION_SIZE = 256 << 10;

  /** With the excess before a trim, a log stays below the 1 MiB that backups hold. */
  private static final int MAX_RETENTION_SIZE = 768 << 10;

  private static final Duration MEMORY_IDLE_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration STORE_IDLE_TIMEOUT = Duration.ofDays(7);

  /** A gateway with subscribers uses their topic once a minute. */
  private static final Duration MIN_IDLE_TIMEOUT = Duration.ofMinutes(2);

  private static final Duration MAX_IDLE_TIMEOUT = Duration.ofDays(3_650);

  private enum Storage {
    MEMORY,
    STORE,
    BACKUPS
  }

  private final Codec<E> eventCodec;
  private final Storage storage;
  private final int retentionSize;
  private final @Nullable Duration idleTimeout;
  private final ActorKind<TopicMessage, EventPage> actorKind;

  private TopicKind(
      String name,
      Codec<E> eventCodec,
      Storage storage,
      int retentionSize,
      @Nullable Duration idleTimeout) {
    this.eventCodec = eventCodec;
    this.storage = storage;
    this.retentionSize = retentionSize;
    this.idleTimeout = idleTimeout;
    TopicActors actors =
        new TopicActors(
            new EventType(eventCodec),
            retentionSize,
            Objects.requireNonNullElse(
                idleTimeout, storage == Storage.MEMORY ? MEMORY_IDLE_TIMEOUT : STORE_IDLE_TIMEOUT));
    actorKind = defineActorKind(name, storage, actors).withParallelExecution();
  }

  private static ActorKind<TopicMessage, EventPage> defineActorKind(
      String name, Storage storage, TopicActors actors) {
    Codec<TopicMessage> messageCodec = actors.eventType().createMessageCodec();
    Codec<EventPage> pageCodec = actors.eventType().createPageCodec();
    if (storage == Storage.MEMORY) {
      return ActorKind.of(name, messageCodec, pageCodec, actors::createMemoryTopic)
          .withActivationOnDemand();
    }
    DurableKind<EventLog, TopicMessage, EventPage> kind =
        DurableKind.of(
            name,
            actors.eventType().createLogCodec(),
            EventLog::new,
            messageCodec,
            pageCodec,
            actors::createDurableTopic);
    return (storage == Storage.BACKUPS ? kind.withReplication() : kind).toKind();
  }

  /** Defines topics in memory. They move with their logs, and a crash of the host is a gap. */
  public static <E> TopicKind<E> of(String name, Codec<E> eventCodec) {
    return new TopicKind<>(name, eventCodec, Storage.MEMORY, DEFAULT_RETENTION_SIZE, null);
  }

  /**
   * Delivers each event once it is in the store, so no failure is a gap. Each write holds the whole
   * log, which suits rare events, such as a player's invitations.
   */
  public TopicKind<E> withPersistence() {
    return new TopicKind<>(actorKind.name(), eventCodec, Storage.STORE, retentionSize, idleTimeout);
  }

  /**
   * Delivers each event once another machine has it, so the loss of one machine or zone is no gap.
   * Only the new bytes are copied, which suits frequent events. The nodes need a store.
   */
  public TopicKind<E> withReplication() {
    return new TopicKind<>(
        actorKind.name(), eventCodec, Storage.BACKUPS, retentionSize, idleTimeout);
  }

  /**
   * Keeps at least the latest {@code size} bytes of each topic, and at most a quarter and one event
   * more. An event counts as its encoded size plus 16. The default is 256 KiB.
   *
   * @throws IllegalArgumentException unless {@code size} is from 1 KiB to 768 KiB
   */
  public TopicKind<E> withRetention(int size) {
    if (size < 1 << 10 || size > MAX_RETENTION_SIZE) {
      throw new IllegalArgumentException(
          "size=" + size + " must be between 1024 and " + MAX_RETENTION_SIZE + " bytes");
    }
    return new TopicKind<>(actorKind.name(), eventCodec, storage, size, idleTimeout);
  }

  /**
   * Deletes a topic between one and two times {@code timeout} after its last event or subscriber.
   * The default is 10 minutes in memory, and otherwise 7 days.
   *
   * @throws IllegalArgumentException unless {@code timeout} is from 2 minutes to 10 years
   */
  public TopicKind<E> withIdleTimeout(Duration timeout) {
    if (timeout.compareTo(MIN_IDLE_TIMEOUT) < 0 || timeout.compareTo(MAX_IDLE_TIMEOUT) > 0) {
      throw new IllegalArgumentException(
          "timeout=" + timeout + " must be between 2 minutes and 10 years");
    }
    return new TopicKind<>(actorKind.name(), eventCodec, storage, retentionSize, timeout);
  }

  @Override
  public void configure(ApplicationBuilder builder) {
    builder.addKind(actorKind);
    builder.addSharedType("the events of kind '" + actorKind.name() + "'", eventCodec);
  }

  /**
   * Appends {@code event} with {@link ActorSystem#tell}, whose result it returns. An event that a
   * crash keeps from its topic is in no log, and so is no gap. Ask, or send durably, the result of
   * {@link #createAppend} to rule that out.
   */
  public boolean append(ActorSystem system, String topicName, E event) {
    return system.tell(getRef(topicName), createAppend(event));
  }

  /** Returns the message that appends {@code event}. Its reply means that the log has it. */
  public TopicMessage createAppend(E event) {
    return new TopicMessage.Append(
        Codecs.toBytes(eventCodec, event), StoredValues.getSchema(eventCodec).clone());
  }

  public ActorRef<TopicMessage, EventPage> getRef(String topicName) {
    return actorKind.getRef(topicName);
  }

  public ActorKind<TopicMessage, EventPage> getActorKind() {
    return actorKind;
  }

  public Codec<E> getEventCodec() {
    return eventCodec;
  }
}
