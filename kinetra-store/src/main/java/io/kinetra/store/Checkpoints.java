package io.kinetra.store;

import io.kinetra.api.ActorContext;
import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.api.StartFailedException;
import io.kinetra.core.actor.InputSessions;
import io.kinetra.core.actor.StoreClaim;
import io.kinetra.core.callback.CallbackBinder;
import io.kinetra.core.codec.CodecInterceptor;
import io.kinetra.core.codec.IncompatibleSchemaException;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One activation's access to its checkpoint. All instances of an activation share its claim and the
 * order of its writes. If another activation holds the claim, this one is stopped and the callback
 * does not run. If the stored state's schema conflicts with the codec's, or a save would lose one
 * of its components, the actor fails and the state stays as it is. The last checkpoint stays in
 * memory, and is saved again if an operator accepts a database that may lack it.
 */
public final class Checkpoints<S> {
  static final long MIN_RETRY_NANOS = 50_000_000;
  static final long MAX_RETRY_NANOS = 2_000_000_000;

  private final ActorContext<?, ?> context;
  private final Codec<S> codec;
  private final CheckpointSession session;
  private final SavedCheckpoint saved;
  private @Nullable String failure;

  public Checkpoints(ActorContext<?, ?> context, Codec<S> codec) {
    this.context = context;
    this.codec = codec;
    session = CheckpointSession.of(context);
    saved = SavedCheckpoint.of(context);
  }

  /**
   * Fences all predecessors and passes the last checkpoint to {@code callback}. It retries while
   * the store fails, so that a failure is never mistaken for an absent checkpoint.
   */
  public void restore(Consumer<Optional<S>> callback) {
    restore(CallbackBinder.of(context).bindToInput(callback), MIN_RETRY_NANOS);
  }

  /**
   * Writes {@code state}. The callback receives true once it, or a later state, is durable, and
   * false if the store failed, in which case the write may or may not have happened.
   */
  public void save(S state, Consumer<Boolean> callback) {
    write(encodeState(state), callback);
  }

  /** Removes the checkpoint; the callback is as for {@link #save}. */
  public void delete(Consumer<Boolean> callback) {
    write(encodeWatermarks().toDeletedState(), callback);
  }

  /** Returns why the latest attempt to restore, save or delete failed, if it did. */
  public Optional<String> getFailure() {
    return Optional.ofNullable(failure);
  }

  private void restore(Consumer<Optional<S>> callback, long retryNanos) {
    Consumer<String> retry =
        cause -> {
          failure = cause;
          context.schedule(
              retryNanos, () -> restore(callback, Math.min(2 * retryNanos, MAX_RETRY_NANOS)));
        };
    StoreClaim.checkAccess(context);
    saved.startLoad(() -> load(callback, retry), retry);
  }

  private void load(Consumer<Optional<S>> callback, Consumer<String> retry) {
    session.load(
        StoredState.getSchema(codec),
        (bytes, rewriter) -> {
          failure = null;
          Optional<S> state = decodeState(bytes, rewriter);
          saved.handleLoad(session.isNameNew() ? null : () -> convertToSave(bytes));
          callback.accept(state);
        },
        cause -> {
          saved.handleLoad(null);
          retry.accept(cause);
        });
  }

  private StoredState encodeState(S state) {
    return StoredState.encode(codec, state).withStreams(encodeWatermarks().toPartial());
  }

  /**
   * Returns what a save of the restored {@code bytes} would write; the actor may change its copy.
   */
  private @Nullable StoredState convertToSave(byte @Nullable [] bytes) {
    StoredState stored = bytes == null ? null : StoredState.fromBytes(bytes);
    if (stored == null || stored.streams().isDeleted()) {
      return stored;
    }
    S state = CodecInterceptor.runUnobserved(() -> Codecs.fromBytes(codec, stored.value()));
    return StoredState.encode(codec, state).withStreams(stored.streams().toPartial());
  }

  private Optional<S> decodeState(byte @Nullable [] bytes, StateRewriter rewriter) {
    try {
      rewriter.checkReadable();
      // The state goes into the actor's memory, from where a move would take it incomplete.
      rewriter.checkRewritable();
      if (bytes == null) {
        return Optional.empty();
      }
      StoredState stored = StoredState.fromBytes(bytes);
      restoreWatermarks(stored.streams());
      rewriter.keepDurableParts(bytes);
      return stored.streams().isDeleted()
          ? Optional.empty()
          : Optional.ofNullable(
              CodecInterceptor.runUnobserved(() -> Codecs.fromBytes(codec, stored.value())));
    } catch (RuntimeException e) {
      throw new StartFailedException(e);
    }
  }

  private void restoreWatermarks(StoredStreams streams) {
    if (streams.outbox().length > 0) {
      throw new IncompatibleSchemaException(
          "the stored state has undelivered messages, which only a durable kind can send");
    }
    if (streams.sessions().length > 0) {
      context.getLocal(InputSessions.class, InputSessions::new).addWatermarks(streams.sessions());
    }
  }

  /** With them, no message of a client's earlier connection follows this write. */
  private StoredStreams encodeWatermarks() {
    StoreClaim.checkAccess(context);
    InputSessions sessions = InputSessions.find(context);
    return sessions == null
        ? StoredStreams.NONE
        : StoredStreams.ofSessions(
            sessions.encodeWatermarks(context.getWallTime().getEpochSecond()));
  }

  private void write(@Nullable StoredState state, Consumer<Boolean> callback) {
    Consumer<Boolean> bound = CallbackBinder.of(context).bindToInput(callback);
    saved.write(
        state,
        cause -> {
          failure = cause;
          bound.accept(cause == null);
        });
  }
}
