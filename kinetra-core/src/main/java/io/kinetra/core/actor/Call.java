package io.kinetra.core.actor;

import io.kinetra.api.ActorRef;
import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.api.Effect;
import io.kinetra.api.Outcome;
import io.kinetra.core.codec.StreamStamp;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * An operation with exactly one outcome. The same object is the caller's output, the router's
 * pending request, and then the input that carries the outcome back.
 */
public final class Call<T> extends Input implements Output {
  /** The operations that have an outcome. */
  public enum Type {
    ASK,
    CREATE,
    CREATE_LOCALLY,
    LOOKUP,
    WATCH,
    EFFECT
  }

  /** Begins the names of the checkpoint store's effects. */
  public static final String STORE_EFFECT_PREFIX = "kinetra.checkpoint.";

  /** Names the first save of a moved state. */
  public static final String TRANSFER_EFFECT_NAME = STORE_EFFECT_PREFIX + "transfer_and_save";

  /** Names the removal of a claim under which nothing was saved. Its failure loses nothing. */
  public static final String RELEASE_EFFECT_NAME = STORE_EFFECT_PREFIX + "release";

  /**
   * Names the call in which an ending activation leaves its state to its node. It needs no lease.
   */
  public static final String RETAIN_EFFECT_NAME = STORE_EFFECT_PREFIX + "retain";

  /** Why a call has failed while the checkpoint store finishes others. */
  public static final String STORE_BUSY_CAUSE = "the checkpoint store is busy";

  /** Room for the predecessors' tokens, so that every state that can be saved can also move. */
  private static final int TRANSFER_EXTRA_BYTES = 64 << 10;

  private static final byte[] NO_PAYLOAD = {};

  public final Type type;
  public final long timeoutNanos;

  /** The encoded message or input, until it is taken. */
  public byte[] payload = NO_PAYLOAD;

  /** In place of {@link #payload}, a buffer that is valid until this output has been released. */
  @Nullable WireWriter lentPayload;

  /** Present for a client's stream, a durable message or an idempotency key. */
  public @Nullable StreamStamp stamp;

  /**
   * Null until the executor or the data loop has decided it. The value of an {@code Ok} is still
   * encoded, unless it is an owner.
   */
  public @Nullable Outcome<?> outcome;

  // Only the data loop reads and writes the fields from here to the listener.
  public long id;
  public long deadlineNanos;

  /** The member that has the message or has answered it; negative values are the router's. */
  public int slot;

  /** The activation that made the call, or null for the node. */
  public @Nullable ActivationRecord caller;

  /** The replicated activation on whose row the node makes this call. */
  public @Nullable ActivationRecord rowOwner;

  /** Whether this is a write to the store that no output awaits. */
  public boolean isBackground;

  /** Lets a waiting background write go first, because an output now awaits it. */
  public @Nullable Runnable priorityRaiser;

  public @Nullable Consumer<Call<?>> listener;

  /**
   * Whether a successor would make this call again: it comes from the start callback, or from the
   * callback of such a call. Only the executor reads and writes it.
   */
  boolean isRestartable;

  /** An {@link Effect} for {@code EFFECT}, and otherwise an {@link ActorRef}. */
  private final Object target;

  /** Null if the value of an {@code Ok} needs no decoding. */
  private final @Nullable Codec<T> resultCodec;

  private Consumer<Outcome<T>> callback;

  /** Creates a call of the data loop itself, which never becomes an input. */
  public Call(Type type, ActorRef<?, ?> target, long timeoutNanos) {
    this(type, target, timeoutNanos, null, unused -> {});
  }

  /** Creates an effect's call of the data loop itself, whose result stays encoded. */
  public static <I> Call<?> createEffectCall(Effect<I, ?> effect, I input) {
    Call<?> call = new Call<>(Type.EFFECT, effect, effect.timeout().toNanos(), null, unused -> {});
    call.payload = Codecs.toBytes(effect.inputCodec(), input);
    return call;
  }

  Call(
      Type type,
      Object target,
      long timeoutNanos,
      @Nullable Codec<T> resultCodec,
      Consumer<Outcome<T>> callback) {

    this.type = type;
    this.target = Objects.requireNonNull(target, "target");
    this.timeoutNanos = timeoutNanos;
    this.resultCodec = resultCodec;
    this.callback = Objects.requireNonNull(callback, "callback");
  }

  public ActorRef<?, ?> getTarget() {
    return (ActorRef<?, ?>) target;
  }

  public Effect<?, ?> getEffect() {
    return (Effect<?, ?>) target;
  }

  /** Returns whether this is a call of the very instance {@code effect}. */
  @SuppressWarnings("ReferenceEquality") // It tells the runtime's own effects from all others.
  public boolean isCallOf(Effect<?, ?> effect) {
    return target == effect;
  }

  /** Returns by how much the payload may exceed {@code actor.max_message_size}. */
  int getExtraBytes() {
    return type == Type.EFFECT && getEffect().name().equals(TRANSFER_EFFECT_NAME)
        ? TRANSFER_EXTRA_BYTES
        : 0;
  }

  boolean isStoreCall() {
    return type == Type.EFFECT && getEffect().name().startsWith(STORE_EFFECT_PREFIX);
  }

  /** Returns a call with the same target and payload, and with neither outcome nor callback. */
  public Call<T> copyRequest() {
    Call<T> copy = new Call<>(type, target, timeoutNanos, resultCodec, unused -> {});
    copy.payload = payload;
    return copy;
  }

  /** Returns the payload and drops it, because the call outlives its sending. */
  public byte[] takePayload() {
    byte[] taken = payload;
    payload = NO_PAYLOAD;
    return taken;
  }

  /** Like {@link #takePayload}, also for a lent one, which the caller must read at once. */
  public WireReader readPayload() {
    WireWriter lent = lentPayload;
    lentPayload = null;
    return lent == null
        ? new WireReader().wrap(takePayload())
        : new WireReader().wrap(lent.getBuffer(), 0, lent.getLength());
  }

  /** Sets the outcome of a call that is not queued, with the size that it has as an input. */
  public void setOutcome(Outcome<?> result) {
    outcome = result;
    size =
        OVERHEAD_BYTES
            + (result instanceof Outcome.Ok<?> ok && ok.value() instanceof byte[] bytes
                ? bytes.length
                : 0);
  }

  /** Gives the call its outcome and passes it to the listener, unless it has one. */
  public void finish(Outcome<?> result) {
    if (outcome == null) {
      setOutcome(result);
      Objects.requireNonNull(listener).accept(this);
    }
  }

  void wrapCallback(UnaryOperator<Consumer<Outcome<T>>> wrapper) {
    callback = wrapper.apply(callback);
  }

  /**
   * Drops the callback of a call whose caller has ended, and with it the reference to the actor.
   */
  public void discardCallback() {
    callback = unused -> {};
  }

  /** Reads fields at both ends, which lie in different cache lines; returns a checksum. */
  public int prefetchFields() {
    return size + (resultCodec == null ? 0 : 1);
  }

  @SuppressWarnings(
      "unchecked") // The data loop passes an owner, or the bytes of an InputAck, if there is no
  // codec.
  void runCallback(Scope scope) {
    Outcome<?> decoded = Objects.requireNonNull(outcome);
    if (resultCodec != null && decoded instanceof Outcome.Ok<?> ok) {
      T value = scope.tryDecode(resultCodec, (byte[]) ok.value());
      decoded =
          value == null
              ? new Outcome.Unknown<>(
                  "the result could not be decoded: " + scope.executor.codecFailure, true)
              : new Outcome.Ok<>(value, ok.host(), ok.fencingToken());
    }
    callback.accept((Outcome<T>) decoded);
  }

  /** See {@link #RETAIN_EFFECT_NAME}. */
  public boolean isRetention() {
    return type == Type.EFFECT && getEffect().name().startsWith(RETAIN_EFFECT_NAME);
  }
}
