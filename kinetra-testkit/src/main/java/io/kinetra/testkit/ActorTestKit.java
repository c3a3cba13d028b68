package io.kinetra.testkit;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.api.Effect;
import io.kinetra.api.EffectHandler;
import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import io.kinetra.api.Reply;
import io.kinetra.api.StartReason;
import io.kinetra.core.actor.ApplicationCatalog;
import io.kinetra.core.actor.Call;
import io.kinetra.core.actor.RawCodec;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.store.DurableContext;
import io.kinetra.store.DurableKind;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;

/**
 * Runs one actor on the test's thread, without a cluster. It has the real context, codecs, timers,
 * reminders and outbox, and a store in memory. Every other actor is a stub that records its
 * messages. A stub takes durable messages whatever its kind. The wall clock starts at
 * 2030-01-01T00:00:00Z, and advances only in {@link #advance} and while a reply is awaited. An
 * exception from the actor fails the call in which it happens.
 */
public final class ActorTestKit<M, R> {
  /** Stands in for the actors of one kind. */
  @FunctionalInterface
  public interface Stub<T, U> {
    void onMessage(String name, T message, Reply<U> reply);
  }

  private static final String SENDER_KIND_NAME = "kinetra.test_sender";

  private final ActorRef<M, R> ref;
  private final LocalNode node;
  private final LocalActor actor;
  private final Map<String, Stub<byte[], byte[]>> stubsByKind = new HashMap<>();
  private final Map<ActorKey, List<byte[]>> messagesByTarget = new HashMap<>();
  private boolean allowsFailures;

  public ActorTestKit(ActorRef<M, R> ref) {
    this(ref, 1);
  }

  /** {@code seed} decides the actor's random numbers. */
  public ActorTestKit(ActorRef<M, R> ref, long seed) {
    this.ref = ref;
    node =
        new LocalNode(
            seed,
            target ->
                target.key().equals(ref.key()) ? ref.kind() : createStubKind(target.kind().name()));
    node.effects.replicatedKey = List.of(ref.kind().name(), ref.getName());
    actor = node.getActor(ref);
  }

  /**
   * Lets {@code stub} handle the messages to other actors of {@code kind}. Without one, their
   * requests are refused.
   */
  public <T, U> ActorTestKit<M, R> setStub(ActorKind<T, U> kind, Stub<T, U> stub) {
    stubsByKind.put(
        kind.name(),
        (name, payload, reply) ->
            stub.onMessage(
                name,
                Codecs.fromBytes(kind.messageCodec(), payload),
                new EncodingReply<>(kind.replyCodec(), reply)));
    return this;
  }

  /**
   * Sets the handler of {@code effect}, which runs on the test's thread. An asynchronous one must
   * complete there too.
   */
  public <I, O> ActorTestKit<M, R> setEffect(Effect<I, O> effect, EffectHandler<I, O> handler) {
    node.effects.setHandler(effect, handler);
    return this;
  }

  /** Lets the actor throw without failing the test. */
  public ActorTestKit<M, R> allowFailures() {
    allowsFailures = true;
    return this;
  }

  /** Starts the actor with {@link StartReason#CREATED}, unless it runs. */
  public ActorTestKit<M, R> create() {
    runCall(new Call<>(Call.Type.CREATE, ref, LocalNode.REQUEST_TIMEOUT_NANOS));
    return this;
  }

  public void tell(M message) {
    actor.addMessage(Codecs.toBytes(ref.kind().messageCodec(), message), null);
    advance(Duration.ZERO);
  }

  /** Sends {@code message} as another actor's {@code tellDurably} would. */
  public void tellDurably(M message) {
    node.getActor(createStubKind(SENDER_KIND_NAME).getRef("sender"))
        .addMessage(Codecs.toBytes(ref.kind().messageCodec(), message), null);
    advance(Duration.ZERO);
  }

  @SuppressWarnings("unchecked") // Only Ok holds a value.
  public Outcome<R> ask(M message) {
    Call<?> call = new Call<>(Call.Type.ASK, ref, LocalNode.REQUEST_TIMEOUT_NANOS);
    call.payload = Codecs.toBytes(ref.kind().messageCodec(), message);
    Outcome<?> outcome = runCall(call);
    return outcome instanceof Outcome.Ok<?> ok
        ? new Outcome.Ok<>(
            Codecs.fromBytes(ref.kind().replyCodec(), (byte[]) ok.value()),
            ok.host(),
            ok.fencingToken())
        : (Outcome<R>) outcome;
  }

  /** Like {@link #ask}, but any outcome other than a reply fails the test. */
  public R askForValue(M message) {
    Outcome<R> outcome = ask(message);
    if (outcome instanceof Outcome.Ok<R> ok) {
      return ok.value();
    }
    throw new AssertionError(
        "expected a reply of " + ref + " to " + message + ", but got " + outcome);
  }

  /** Runs every timer and reminder that is due within {@code duration}. */
  public void advance(Duration duration) {
    if (duration.isNegative()) {
      throw new IllegalArgumentException("duration=" + duration + " must not be negative");
    }
    runUntil(duration.toNanos(), () -> false);
  }

  /**
   * Ends the activation as the crash of its node would. What it has saved stays, and a replicated
   * actor continues.
   */
  public void crash() {
    if (actor.isRunning()) {
      actor.crash();
      if (ApplicationCatalog.isReplicated(ref.kind())) {
        actor.start(StartReason.MIGRATED);
      }
    }
  }

  /** Passes {@code update} to the actor's watches of {@code source}. */
  public <U> void publishFrom(ActorRef<?, U> source, U update) {
    node.getActor(source).publish(Codecs.toBytes(source.kind().replyCodec(), update));
    advance(Duration.ZERO);
  }

  /**
   * Removes and returns the requests, one-way messages and durable messages that {@code target} has
   * received.
   */
  public <T> List<T> takeMessages(ActorRef<T, ?> target) {
    return takeValues(
        messagesByTarget.computeIfAbsent(target.key(), unused -> new ArrayList<>()),
        target.kind().messageCodec());
  }

  /** Removes and returns what the actor has published. */
  public List<R> takeUpdates() {
    return takeValues(actor.updates, ref.kind().replyCodec());
  }

  public boolean isRunning() {
    return actor.isRunning();
  }

  public Instant getWallTime() {
    return Instant.ofEpochSecond(0, node.readNanos() + node.getWallOffsetNanos());
  }

  private static <T> List<T> takeValues(List<byte[]> payloads, Codec<T> codec) {
    List<T> values = payloads.stream().map(payload -> Codecs.fromBytes(codec, payload)).toList();
    payloads.clear();
    return values;
  }

  private Outcome<?> runCall(Call<?> call) {
    call.listener = unused -> {};
    node.startCall(call);
    runUntil(call.timeoutNanos, () -> call.outcome != null);
    return Objects.requireNonNull(call.outcome);
  }

  private void runUntil(long durationNanos, BooleanSupplier isDone) {
    node.runUntil(
        node.readNanos() + durationNanos,
        () -> isDone.getAsBoolean() || (!allowsFailures && !node.failures.isEmpty()));
    List<Throwable> failures = List.copyOf(node.failures);
    node.failures.clear();
    for (Throwable failure : failures) {
      if (!allowsFailures || failure instanceof AssertionError) {
        throw new AssertionError(
            ref + " or a stub failed at " + getWallTime() + ": " + failure, failure);
      }
    }
  }

  /** A stub is a durable actor, so that it takes durable messages and idempotency keys. */
  private ActorKind<byte[], byte[]> createStubKind(String kindName) {
    return DurableKind.<Boolean, byte[], byte[]>of(
            kindName,
            Codecs.BOOLEAN,
            () -> false,
            RawCodec.INSTANCE,
            RawCodec.INSTANCE,
            () -> this::runStub)
        .withoutIdleTimeout()
        .toKind();
  }

  private void runStub(
      DurableContext<Boolean, byte[], byte[]> context, byte[] payload, Reply<byte[]> reply) {
    ActorRef<?, ?> self = context.getSelf();
    if (self.kind().name().equals(SENDER_KIND_NAME)) {
      context.tellDurably(ref, Codecs.fromBytes(ref.kind().messageCodec(), payload));
      return;
    }
    messagesByTarget.computeIfAbsent(self.key(), unused -> new ArrayList<>()).add(payload);
    Stub<byte[], byte[]> stub = stubsByKind.get(self.kind().name());
    if (stub != null) {
      stub.onMessage(self.getName(), payload, reply);
    } else if (reply.isRequest()) {
      reply.refuse(Refusal.UNKNOWN_KIND, "the test has set no stub for kind=" + self.kind().name());
    }
    if (!reply.isRequest()) {
      context.setState(true); // It confirms a durable message.
    }
  }

  private record EncodingReply<U>(Codec<U> codec, Reply<byte[]> reply) implements Reply<U> {
    @Override
    public void send(U value) {
      reply.send(Codecs.toBytes(codec, value));
    }

    @Override
    public void fail(String cause) {
      reply.fail(cause);
    }

    @Override
    public void refuse(Refusal reason, String detail) {
      reply.refuse(reason, detail);
    }

    @Override
    public boolean isRequest() {
      return reply.isRequest();
    }
  }
}
