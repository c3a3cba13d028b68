package io.kinetra.core.actor;

import io.kinetra.api.ActorRef;
import io.kinetra.api.Codec;
import io.kinetra.api.Outcome;
import io.kinetra.core.codec.InputOutcome;
import io.kinetra.core.codec.StreamStamp;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * One attempt of a request with an idempotency key. It turns the actor's {@link InputAck} into the
 * caller's outcome.
 */
record KeyedCall<R>(Scope scope, Codec<R> replyCodec, Consumer<Outcome<R>> callback)
    implements Consumer<Outcome<byte[]>> {
  static <M, R> void start(
      Scope scope,
      ActorRef<M, R> target,
      StreamStamp stamp,
      M message,
      Consumer<Outcome<R>> callback) {
    Call<byte[]> call =
        new Call<>(
            Call.Type.ASK,
            target,
            scope.executor.environment.requestTimeoutNanos(),
            null,
            new KeyedCall<>(
                scope, target.kind().replyCodec(), Objects.requireNonNull(callback, "callback")));
    call.stamp = stamp;
    scope.startCall(call, target.kind().messageCodec(), message);
  }

  @Override
  @SuppressWarnings("unchecked") // Only Ok holds a value.
  public void accept(Outcome<byte[]> outcome) {
    if (outcome instanceof Outcome.Ok<byte[]> ok) {
      callback.accept(convertAck(ok));
    } else if (outcome instanceof Outcome.Unknown<byte[]> unknown
        && !unknown.cause().startsWith(Outcome.Unknown.STORE_FAILURE_PREFIX)) {
      // This call's own exception is an acknowledgement, so the actor has failed on another's.
      callback.accept(new Outcome.Unknown<>(unknown.cause()));
    } else {
      callback.accept((Outcome<R>) outcome);
    }
  }

  private Outcome<R> convertAck(Outcome.Ok<byte[]> ok) {
    InputAck ack = InputAck.decode(ok.value());
    if (ack.type() == InputAck.Type.REPEAT) {
      return new Outcome.Unknown<>("an earlier call with this idempotency key awaits its reply");
    }
    if (ack.outcome().type() == InputOutcome.Type.APPLIED) {
      return new Outcome.Unknown<>(
          "a call with this idempotency key has reached the handler, and no reply is retained",
          true);
    }
    if (ack.outcome().type() != InputOutcome.Type.REPLIED) {
      return InputAck.toFailure(ack.outcome());
    }
    R value = scope.tryDecode(replyCodec, ack.outcome().body());
    return value == null
        ? new Outcome.Unknown<>(
            "the result could not be decoded: " + scope.executor.codecFailure, true)
        : new Outcome.Ok<>(value, ok.host(), ok.fencingToken());
  }
}
