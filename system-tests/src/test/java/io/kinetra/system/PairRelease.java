package io.kinetra.system;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Reply;
import io.kinetra.api.StartReason;
import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.events.EventPage;
import io.kinetra.events.TopicKind;
import io.kinetra.events.TopicMessage;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.store.Checkpoints;
import io.kinetra.store.DurableKind;
import java.time.Duration;
import java.util.Optional;

/** One release of an application that keeps one value in one {@link Storage}. */
final class PairRelease {
  /** Everything that stores or queues a value of {@code Codecs.forType}. */
  enum Storage {
    DURABLE_STATE,
    REPLICATED_STATE,
    CHECKPOINT,
    DURABLE_MESSAGE,
    KEYED_REPLY,
    PERSISTENT_TOPIC,
    REPLICATED_TOPIC,
    DURABLE_APPEND,
    MOVED_STATE,
    COMPOSITE_MOVED_STATE,
    MEMORY_TOPIC,
    LIVE_REPLY;

    /** Returns whether only a rolling deploy brings the value to another release. */
    boolean isInMemory() {
      return compareTo(MOVED_STATE) >= 0;
    }
  }

  private static final String NAME = "a";

  private final Storage storage;
  private final Codec<Object> codec;

  /** Null except in the release that writes it, so a lost value cannot pass as a kept one. */
  private final Object value;

  /** While false, the release lacks the receiver, so a durable message stays in its outbox. */
  private final boolean hasReceiver;

  private final TopicKind<Object> topic;
  private final ActorKind<Object, Boolean> receiver;
  private final ActorKind<Boolean, Object> replier;

  /** Its message says whether to write {@link #value}, or to read and rewrite what it has. */
  private final ActorKind<Boolean, Boolean> holder;

  private Object handledValue;

  PairRelease(Storage storage, Codec<Object> codec, Object value, boolean hasReceiver) {
    this.storage = storage;
    this.codec = codec;
    this.value = value;
    this.hasReceiver = hasReceiver;
    TopicKind<Object> memoryTopic = TopicKind.of("topic", codec);
    topic =
        switch (storage) {
          case MEMORY_TOPIC -> memoryTopic;
          case REPLICATED_TOPIC -> memoryTopic.withReplication();
          default -> memoryTopic.withPersistence();
        };
    receiver =
        DurableKind.<Boolean, Object, Boolean>of(
                "receiver",
                Codecs.BOOLEAN,
                () -> true,
                codec,
                Codecs.BOOLEAN,
                () -> (context, message, reply) -> handledValue = message)
            .toKind();
    replier =
        DurableKind.<Boolean, Boolean, Object>of(
                "replier",
                Codecs.BOOLEAN,
                () -> true,
                Codecs.BOOLEAN,
                codec,
                () -> (context, message, reply) -> reply.send(value))
            .toKind();
    holder = defineHolder();
  }

  private ActorKind<Boolean, Boolean> defineHolder() {
    if (storage == Storage.CHECKPOINT || storage.isInMemory()) {
      return ActorKind.of("holder", Codecs.BOOLEAN, Codecs.BOOLEAN, PlainHolder::new)
          .withActivationOnDemand();
    }
    if (storage == Storage.DURABLE_MESSAGE || storage == Storage.DURABLE_APPEND) {
      return DurableKind.<Boolean, Boolean, Boolean>of(
              "holder",
              Codecs.BOOLEAN,
              () -> true,
              Codecs.BOOLEAN,
              Codecs.BOOLEAN,
              () ->
                  (context, isWrite, reply) -> {
                    if (isWrite && storage == Storage.DURABLE_APPEND) {
                      context.tellDurably(topic.getRef(NAME), topic.createAppend(value));
                    } else if (isWrite) {
                      context.tellDurably(receiver.getRef(NAME), value);
                    }
                    reply.send(true);
                  })
          .toKind();
    }
    DurableKind<Object, Boolean, Boolean> kind =
        DurableKind.of(
            "holder",
            codec,
            () -> value,
            Codecs.BOOLEAN,
            Codecs.BOOLEAN,
            () ->
                (context, isWrite, reply) -> {
                  handledValue = context.getState();
                  context.persist(context.getState());
                  reply.send(true);
                });
    return (storage == Storage.REPLICATED_STATE ? kind.withReplication() : kind).toKind();
  }

  void configure(ApplicationBuilder builder) {
    switch (storage) {
      case KEYED_REPLY, LIVE_REPLY -> builder.addKind(replier);
      case PERSISTENT_TOPIC, REPLICATED_TOPIC, MEMORY_TOPIC -> topic.configure(builder);
      default -> builder.addKind(holder);
    }
    if (hasReceiver && storage == Storage.DURABLE_MESSAGE) {
      builder.addKind(receiver);
    } else if (hasReceiver && storage == Storage.DURABLE_APPEND) {
      topic.configure(builder);
    }
  }

  Outcome<?> writeValue(SimulatedCluster cluster) {
    return switch (storage) {
      case KEYED_REPLY, LIVE_REPLY -> askReplier(cluster, 0);
      case PERSISTENT_TOPIC, REPLICATED_TOPIC, MEMORY_TOPIC ->
          cluster.ask(0, topic.getRef(NAME), topic.createAppend(value));
      default -> cluster.ask(0, holder.getRef(NAME), true);
    };
  }

  private Outcome<Object> askReplier(SimulatedCluster cluster, int node) {
    return storage == Storage.LIVE_REPLY
        ? cluster.ask(node, replier.getRef(NAME), true)
        : cluster.call(
            node,
            (system, callback) -> system.askOnce(replier.getRef(NAME), "key", true, callback));
  }

  /** Returns the value as this release on {@code node} has decoded it, unless it is refused. */
  Optional<Object> readValue(SimulatedCluster cluster, int node) {
    if (storage == Storage.KEYED_REPLY || storage == Storage.LIVE_REPLY) {
      return askReplier(cluster, node) instanceof Outcome.Ok<Object> ok
          ? Optional.of(ok.value())
          : Optional.empty();
    }
    if (!storage.name().endsWith("_TOPIC")) {
      handledValue = storage == Storage.DURABLE_MESSAGE ? handledValue : null;
      cluster.ask(node, holder.getRef(NAME), false);
      cluster.runFor(Duration.ofSeconds(2));
      if (storage != Storage.DURABLE_APPEND) {
        return Optional.ofNullable(handledValue);
      }
    }
    Outcome<EventPage> outcome =
        cluster.ask(node, topic.getRef(NAME), new TopicMessage.Read(null, true));
    try {
      return outcome instanceof Outcome.Ok<EventPage> ok
          ? ok.value().entries().stream()
              .findFirst()
              .map(entry -> Codecs.fromBytes(codec, entry.event()))
          : Optional.empty();
    } catch (MalformedMessageException e) {
      return Optional.empty(); // A gateway reports a gap.
    }
  }

  private final class PlainHolder implements Actor<Boolean, Boolean> {
    private Checkpoints<Object> checkpoints;
    private Object state;

    @Override
    public void onStart(ActorContext<Boolean, Boolean> context, StartReason reason) {
      checkpoints = storage == Storage.CHECKPOINT ? new Checkpoints<>(context, codec) : null;
    }

    @Override
    public void onMessage(
        ActorContext<Boolean, Boolean> context, Boolean isWrite, Reply<Boolean> reply) {
      if (checkpoints == null) {
        state = isWrite ? value : state;
        handledValue = state;
        reply.send(true);
      } else if (isWrite) {
        checkpoints.save(value, reply::send);
      } else {
        checkpoints.restore(
            saved -> {
              handledValue = saved.orElseThrow();
              checkpoints.save(handledValue, reply::send);
            });
      }
    }

    @Override
    public byte[] saveState() {
      if (state == null) {
        return null;
      }
      WireWriter writer = new WireWriter();
      if (storage == Storage.COMPOSITE_MOVED_STATE) {
        writer.writeString("header");
      }
      codec.encode(state, writer);
      return writer.toByteArray();
    }

    @Override
    public void restoreState(byte[] bytes) {
      WireReader reader = new WireReader().wrap(bytes);
      if (storage == Storage.COMPOSITE_MOVED_STATE) {
        reader.readString();
      }
      state = codec.decode(reader);
    }
  }
}
