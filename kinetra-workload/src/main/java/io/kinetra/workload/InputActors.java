package io.kinetra.workload;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.api.Refusal;
import io.kinetra.api.Reply;
import io.kinetra.store.DurableContext;
import io.kinetra.store.DurableKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The actors that get numbered inputs. A state has one bit for each input that it contains. */
final class InputActors {
  /** An input, or with the sequence {@link #READ} a request for the state. */
  record Message(int clientIndex, long sequence) {}

  static final long READ = 0;
  static final String KIND_PREFIX = "workload-input-";

  private static final Codec<Message> MESSAGE_CODEC = Codecs.forType(Message.class);
  private static final Codec<long[]> BITS_CODEC = Codecs.forType(long[].class);
  private static final Duration IDLE_TIMEOUT = Duration.ofMillis(200);

  /** Longer than an input waits for its write. */
  private static final Duration DEFERRAL = Duration.ofMillis(300);

  private final InputLoad load;
  private final List<ActorKind<Message, long[]>> kinds = new ArrayList<>();

  InputActors(InputLoad load, boolean isReplicated) {
    this.load = load;
    kinds.add(
        ActorKind.of(KIND_PREFIX + "plain", MESSAGE_CODEC, BITS_CODEC, PlainActor::new)
            .withActivationOnDemand());
    kinds.add(defineKind(KIND_PREFIX + "durable").withIdleTimeout(IDLE_TIMEOUT).toKind());
    if (isReplicated) {
      kinds.add(defineKind(KIND_PREFIX + "replicated").withReplication().toKind());
    }
  }

  private DurableKind<long[], Message, long[]> defineKind(String name) {
    return DurableKind.of(
        name, BITS_CODEC, () -> new long[0], MESSAGE_CODEC, BITS_CODEC, () -> this::handleDurably);
  }

  void addKinds(ApplicationBuilder builder) {
    kinds.forEach(builder::addKind);
    load.events.clients.kinds.forEach(kind -> kind.configure(builder));
  }

  ActorRef<Message, long[]> getRef(InputClient client) {
    return kinds.get(client.actorType.ordinal()).getRef(client.actorName);
  }

  private void handleDurably(
      DurableContext<long[], Message, long[]> context, Message message, Reply<long[]> reply) {
    boolean isPersisted = true;
    if (message.sequence() != READ) {
      InputClient client = load.getClient(message.clientIndex());
      InputClient.Input input = client.getInput(message.sequence());
      isPersisted = input.action() == InputClient.Action.PERSIST;
      if (input.isDeferred()) {
        client.deferringTokens.put(input.sequence(), context.getFencingToken());
      } else if (input.action() == InputClient.Action.THROW) {
        load.checker.activations.recordFailure(client.actorName, context.getFencingToken());
      }
    }
    Consumer<long[]> setter = isPersisted ? context::replicate : context::setState;
    setter.accept(context.getState());
    handleMessage(context, context::getState, setter, message, reply);
  }

  private void handleMessage(
      ActorSystem system,
      Supplier<long[]> getter,
      Consumer<long[]> setter,
      Message message,
      Reply<long[]> reply) {
    if (message.sequence() == READ) {
      reply.send(getter.get());
      return;
    }
    InputClient client = load.getClient(message.clientIndex());
    InputClient.Input input = client.getInput(message.sequence());
    load.checker.checkHandler(
        client,
        input,
        client.selectSequences(BitSet.valueOf(getter.get())),
        load.getTrueNanos(),
        load.createReporter(system, client));
    Runnable action =
        () -> {
          switch (input.action()) {
            case THROW ->
                throw new IllegalStateException("an input of the workload fails on purpose");
            case REFUSE -> reply.refuse(Refusal.MALFORMED, "");
            case SET_STATE, PERSIST -> {
              BitSet bits = BitSet.valueOf(getter.get());
              bits.set(client.getBit(input.sequence()));
              setter.accept(bits.toLongArray());
              reply.send(new long[] {input.sequence()});
            }
          }
        };
    if (input.isDeferred()) {
      system.schedule(DEFERRAL, action);
    } else {
      action.run();
    }
  }

  private final class PlainActor implements Actor<Message, long[]> {
    private long[] state = {};

    @Override
    public void onMessage(
        ActorContext<Message, long[]> context, Message message, Reply<long[]> reply) {
      handleMessage(context, () -> state, bits -> state = bits, message, reply);
    }

    @Override
    public byte[] saveState() {
      return Codecs.toBytes(BITS_CODEC, state);
    }

    @Override
    public void restoreState(byte[] bytes) {
      state = Codecs.fromBytes(BITS_CODEC, bytes);
    }
  }
}
