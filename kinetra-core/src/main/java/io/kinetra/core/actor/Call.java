package io.kinetra.core.actor;

import io.kinetra.api.ActorRef;
import io.kinetra.api.Codec;
import io.kinetra.api.Effect;
import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An output that gets exactly one {@link Input.Result}. */
public final class Call<T> implements Output {
  /** The operations that have an outcome. */
  public enum Type {
    ASK,
    CREATE,
    CREATE_LOCALLY,
    LOOKUP,
    EFFECT
  }

  private static final byte[] NO_PAYLOAD = {};

  private final Type type;

  /** An {@link Effect} for {@code EFFECT}, and otherwise an {@link ActorRef}. */
  private final Object target;

  private final long timeoutNanos;

  /** Null if the value of an {@code Ok} needs no decoding. */
  private final @Nullable Codec<T> resultCodec;

  private final Consumer<Outcome<T>> callback;
  byte[] payload = NO_PAYLOAD;
  @Nullable Refusal refusal;

  Call(
      Type type,
      Object target,
      long timeoutNanos,
      @Nullable Codec<T> resultCodec,
      Consumer<Outcome<T>> callback) {
    this.type = type;
    this.target = target;
    this.timeoutNanos = timeoutNanos;
    this.resultCodec = resultCodec;
    this.callback = callback;
  }

  public Type getType() {
    return type;
  }

  public ActorRef<?, ?> getTarget() {
    return (ActorRef<?, ?>) target;
  }

  public Effect<?, ?> getEffect() {
    return (Effect<?, ?>) target;
  }

  public long getTimeoutNanos() {
    return timeoutNanos;
  }

  /** Returns the encoded message or input, and drops it, because the call outlives its sending. */
  public byte[] takePayload() {
    byte[] taken = payload;
    payload = NO_PAYLOAD;
    return taken;
  }

  /** Returns the payload until it is taken. */
  public byte[] getPayload() {
    return payload;
  }

  /** Returns the outcome that the executor has already decided, or null if the call may leave. */
  public @Nullable Refusal getRefusal() {
    return refusal;
  }

  @SuppressWarnings("unchecked") // The data loop passes an owner exactly if there is no codec.
  void complete(Scope scope, Outcome<?> outcome) {
    Outcome<?> decoded = outcome;
    if (resultCodec != null && outcome instanceof Outcome.Ok<?> ok) {
      T value = scope.tryDecode(resultCodec, (byte[]) ok.value());
      decoded =
          value == null
              ? new Outcome.Unknown<>(
                  "the result could not be decoded: " + scope.executor.codecFailure, true)
              : new Outcome.Ok<>(value, ok.host(), ok.fencingToken());
    }
    callback.accept((Outcome<T>) decoded);
  }
}
