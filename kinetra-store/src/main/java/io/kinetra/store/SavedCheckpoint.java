package io.kinetra.store;

import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorLocal;
import io.kinetra.api.StopReason;
import io.kinetra.core.actor.Activation;
import io.kinetra.core.actor.SessionKeeper;
import io.kinetra.core.actor.StoreClaim;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What an actor has last saved or restored through {@link Checkpoints}. A database that an operator
 * accepts may lack it, so it is then saved again. Until then it moves with the actor's claim, or
 * stays with the node if the actor ends.
 */
final class SavedCheckpoint implements ActorLocal {
  /** A stored state is never empty, and is longer than this. */
  private static final byte[] DELETED = {0};

  private final ActorContext<?, ?> context;
  private final CheckpointSession session;
  private final StoreClaim claim;

  /** Null before the first restore or save. It supplies null for a deleted checkpoint. */
  private @Nullable Supplier<@Nullable StoredState> state;

  /** Whether {@link #state} has come with a move, and no write has succeeded since. */
  private boolean isMoved;

  private boolean isRepeatDue;
  private int pendingCount;
  private long retryNanos = Checkpoints.MIN_RETRY_NANOS;

  private SavedCheckpoint(ActorContext<?, ?> context, CheckpointSession session) {
    this.context = context;
    this.session = session;
    claim = context.getLocal(StoreClaim.class, StoreClaim::new);
    // A durable actor saves again by itself.
    if (context instanceof Activation<?, ?> activation
        && !(activation.getActor() instanceof SessionKeeper)) {
      claim.acceptanceListener = isCertain -> handleAcceptance();
      claim.doubtListener = this::markInDoubt;
      claim.refusalListener = this::retainRunningState;
      decodeState(session.getMovedCheckpoint());
      isMoved = state != null;
      claim.isSaveInDoubt |= isMoved;
    }
  }

  static SavedCheckpoint of(ActorContext<?, ?> context) {
    CheckpointSession session = CheckpointSession.of(context);
    return context.getLocal(SavedCheckpoint.class, () -> new SavedCheckpoint(context, session));
  }

  /** Prepares an activation for a check of its claim, which it may have got with a move. */
  static void openSession(ActorContext<?, ?> context) {
    if (CheckpointSession.of(context).getMovedCheckpoint().length > 0) {
      var unused = of(context);
    }
  }

  /** Writes {@code newState}, or deletes the checkpoint for null. */
  void write(@Nullable StoredState newState, CheckpointSession.WriteCallback callback) {
    boolean wasRepeatDue = isRepeatDue;
    session.write(
        newState,
        null,
        failure -> {
          pendingCount--;
          isRepeatDue |= wasRepeatDue && failure != null;
          handleResult(failure == null);
          callback.complete(failure);
        });
    pendingCount++;
    isRepeatDue = false;
    setState(() -> newState);
  }

  /**
   * Runs {@code load} once a checkpoint that has moved here is in the store, and {@code onFailure}
   * if that write fails. {@link #handleLoad} must follow the load.
   */
  void startLoad(Runnable load, Consumer<String> onFailure) {
    if (isMoved && state != null) {
      write(
          state.get(),
          failure -> {
            if (failure == null) {
              startLoad(load, onFailure);
            } else {
              onFailure.accept(failure);
            }
          });
    } else {
      load.run();
      pendingCount++;
    }
  }

  /** Takes the result of a load; {@code restored} is null if it has failed or found a new name. */
  void handleLoad(@Nullable Supplier<@Nullable StoredState> restored) {
    pendingCount--;
    if (restored != null) {
      setState(restored);
    }
    repeatIfDue();
  }

  private void setState(Supplier<@Nullable StoredState> newState) {
    state = newState;
    if (claim.isSaveInDoubt) {
      markInDoubt();
    }
  }

  private void markInDoubt() {
    claim.isSaveInDoubt = true;
    session.setMovedCheckpoint(encodeState());
  }

  private void retainRunningState() {
    if (state != null) {
      session.retainRunningState(state.get(), null);
    }
  }

  private void handleAcceptance() {
    isRepeatDue = true;
    repeatIfDue();
  }

  private void handleResult(boolean isSaved) {
    if (isSaved && !isRepeatDue) {
      isMoved = false;
      claim.isSaveInDoubt = false;
      retryNanos = Checkpoints.MIN_RETRY_NANOS;
      session.setMovedCheckpoint(new byte[0]);
    } else if (isRepeatDue) {
      markInDoubt();
      context.runAsStart(() -> context.schedule(retryNanos, (StoreClaim.Task) this::repeatIfDue));
      retryNanos = Math.min(2 * retryNanos, Checkpoints.MAX_RETRY_NANOS);
    }
  }

  /** A pending load may return a later state, and a pending write may precede the acceptance. */
  private void repeatIfDue() {
    if (isRepeatDue && pendingCount == 0 && state != null) {
      write(state.get(), failure -> {});
    }
  }

  @Override
  public void onStop() {
    if (claim.stopReason == StopReason.MIGRATED || claim.stopReason == StopReason.SHUTDOWN) {
      return; // The claim takes the state along, or the node ends too.
    }
    if ((claim.isSaveInDoubt || isRepeatDue) && state != null) {
      session.retainState(state.get(), null);
    }
  }

  private byte[] encodeState() {
    if (state == null) {
      return new byte[0];
    }
    StoredState stored = state.get();
    return stored == null ? DELETED : stored.toBytes();
  }

  private void decodeState(byte[] bytes) {
    state = bytes.length == 0 ? null : () -> bytes.length == DELETED.length ? null : toSave(bytes);
  }

  private static StoredState toSave(byte[] bytes) {
    StoredState stored = StoredState.fromBytes(bytes);
    return stored.streams().isDeleted() ? stored : stored.withStreams(stored.streams().toPartial());
  }

  @Override
  public byte[] saveSnapshot() {
    return new WireWriter()
        .writeBytes(encodeState())
        .writeBoolean(isMoved)
        .writeBoolean(isRepeatDue)
        .writeBoolean(claim.isSaveInDoubt)
        .toByteArray();
  }

  @Override
  public void restoreSnapshot(byte[] snapshot) {
    WireReader reader = new WireReader().wrap(snapshot);
    decodeState(reader.readBytes());
    isMoved = reader.readBoolean();
    isRepeatDue = reader.readBoolean();
    claim.isSaveInDoubt = reader.readBoolean();
    pendingCount = 0;
  }
}
