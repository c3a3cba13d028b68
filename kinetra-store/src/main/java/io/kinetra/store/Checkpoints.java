package io.kinetra.store;

import io.kinetra.api.ActorContext;
import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import io.kinetra.store.CheckpointStore.Loaded;
import io.kinetra.store.CheckpointStore.Write;
import io.kinetra.store.CheckpointStore.Writer;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One activation's access to its checkpoint; create it in {@code onStart}. If the store has seen a
 * higher fencing token, the activation is stopped and the callback does not run.
 */
public final class Checkpoints<S> {
  private static final long MIN_RETRY_NANOS = 50_000_000;
  private static final long MAX_RETRY_NANOS = 2_000_000_000;

  private final ActorContext<?, ?> context;
  private final Codec<S> codec;
  private final Writer writer;
  private long sequence;

  public Checkpoints(ActorContext<?, ?> context, Codec<S> codec) {
    this.context = context;
    this.codec = codec;
    writer =
        new Writer(
            context.getSelf().kind().name(),
            context.getSelf().getName(),
            context.getFencingToken());
  }

  /**
   * Fences all predecessors and passes the last checkpoint to {@code callback}. It retries while
   * the store fails, so that a failure is never mistaken for an absent checkpoint.
   */
  public void restore(Consumer<Optional<S>> callback) {
    restore(callback, MIN_RETRY_NANOS);
  }

  /**
   * Writes {@code state}. The callback receives true once it, or a later state, is durable, and
   * false if the store failed, in which case the write may or may not have happened.
   */
  public void save(S state, Consumer<Boolean> callback) {
    write(Codecs.toBytes(codec, state), callback);
  }

  /** Removes the checkpoint; the callback is as for {@link #save}. */
  public void delete(Consumer<Boolean> callback) {
    write(null, callback);
  }

  private void restore(Consumer<Optional<S>> callback, long retryNanos) {
    context.runEffect(
        CheckpointStore.LOAD,
        writer,
        outcome -> {
          checkRetryable(outcome);
          if (!(outcome instanceof Outcome.Ok<Loaded> ok)) {
            context.schedule(
                retryNanos, () -> restore(callback, Math.min(2 * retryNanos, MAX_RETRY_NANOS)));
          } else if (ok.value().isOwner()) {
            callback.accept(
                Optional.ofNullable(ok.value().state())
                    .map(bytes -> Codecs.fromBytes(codec, bytes)));
          } else {
            context.stop();
          }
        });
  }

  private void write(byte @Nullable [] state, Consumer<Boolean> callback) {
    context.runEffect(
        CheckpointStore.SAVE,
        new Write(writer, ++sequence, state),
        outcome -> {
          checkRetryable(outcome);
          if (outcome instanceof Outcome.Ok<Boolean> ok && !ok.value()) {
            context.stop();
          } else {
            callback.accept(outcome instanceof Outcome.Ok);
          }
        });
  }

  /** Fails the actor if no repetition of the call could succeed. */
  private static void checkRetryable(Outcome<?> outcome) {
    if (outcome instanceof Outcome.Refused<?> refused) {
      if (refused.reason() == Refusal.UNKNOWN_KIND) {
        throw new IllegalStateException("this node has no CheckpointStore among its applications");
      }
      if (refused.reason() == Refusal.TOO_LARGE) {
        throw new IllegalArgumentException("the checkpoint exceeds actor.max_message_size");
      }
    }
  }
}
