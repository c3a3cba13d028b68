package io.kinetra.store;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.Cancellable;
import io.kinetra.api.Owner;
import io.kinetra.api.Refusal;
import io.kinetra.api.Reply;
import io.kinetra.api.StartFailedException;
import io.kinetra.api.StartReason;
import io.kinetra.api.StopReason;
import io.kinetra.core.actor.Call;
import io.kinetra.core.actor.NumberedInput;
import io.kinetra.core.actor.ReplicaEffects.Restored;
import io.kinetra.core.actor.ReplicaEffects.StoreWait;
import io.kinetra.core.actor.ReplicaEffects.Verdict;
import io.kinetra.core.actor.SelfDescribingActor;
import io.kinetra.core.actor.SessionKeeper;
import io.kinetra.core.actor.StoreClaim;
import io.kinetra.core.actor.ThreadAbandonedError;
import io.kinetra.core.codec.IncompatibleSchemaException;
import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.StreamStamp;
import io.kinetra.core.codec.WireReader;
import java.time.Instant;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The actor that the runtime sees for a {@link DurableActor}. It restores the state while messages
 * wait in the mailbox, and then passes everything to a {@link RestoredActor}.
 */
final class DurableActivation<S, M, R>
    implements Actor<M, R>, SelfDescribingActor, SessionKeeper<M, R> {
  /** How long a lost name is refused before its row and any returning host are asked again. */
  private static final long LOSS_REFUSAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final byte[] NO_STATE = {};

  private final DurableKind.Definition<S, M, R> definition;
  private @Nullable RestoredActor<S, M, R> restored;
  private Refusal refusal = Refusal.UNAVAILABLE;
  private String refusalDetail = StateWriter.NO_ANSWER;

  /** What the previous host had not written, until it is durable. */
  private byte[] migratedState = NO_STATE;

  /** Set while a repeated close is all that has reached a blank actor. It starts it as dormant. */
  private @Nullable Runnable dormantStart;

  /** Whether the store had {@link #migratedState} before an outage. A shutdown then drops it. */
  private boolean isMigratedStateSaved;

  /** Whether an acceptance has preceded the end of the restore. */
  private boolean hasSeenAcceptance;

  private boolean isAcceptanceCertain;

  /** What a replay starts from, in place of the store. */
  private byte @Nullable [] snapshot;

  /** What a replay shows of a durable actor; {@code fields} is the application's object. */
  record StateView(
      @Nullable Object state, Map<String, Instant> reminders, @Nullable Object fields) {}

  DurableActivation(DurableKind.Definition<S, M, R> definition) {
    this.definition = definition;
  }

  @Override
  public void restoreState(byte[] state) {
    if (state.length > 0 && !StoredState.hasFooter(state)) {
      throw new IncompatibleSchemaException(
          "the moved state is a plain actor's, and must not replace the checkpoint of a durable one");
    }
    migratedState = state;
  }

  @Override
  public void onStart(ActorContext<M, R> context, StartReason reason) {
    if (!definition.isReplicated()) {
      context.getLocal(StoreClaim.class, StoreClaim::new).refusalListener =
          () -> retainRunningState(context);
    }
    if (snapshot == null) {
      new Restore(context, reason).attempt();
      if (definition.isRestarted() && reason == StartReason.CREATED) {
        // Until its wake-up is durable, nothing would start this actor again.
        context.getLocal(StoreClaim.class, StoreClaim::new).deferStart(context);
      } else if (isRefusableStart(reason)) {
        context.getLocal(StoreClaim.class, StoreClaim::new).deferStart(context);
      }
    } else {
      restored = new RestoredActor<>(context, definition, createAbsentState(), createActor());
      restored.startFromSnapshot(snapshot);
    }
  }

  @Override
  public byte @Nullable [] saveSnapshot() {
    return restored == null ? null : restored.saveSnapshot();
  }

  @Override
  public void restoreSnapshot(byte[] bytes) {
    snapshot = bytes;
  }

  @Override
  public Object getStateView() {
    if (restored != null) {
      return restored.getStateView();
    } else if (snapshot == null && migratedState.length == 0) {
      return new StateView(null, Map.of(), null);
    }
    DurableState<S> state =
        new DurableState<>(
            definition.stateCodec(),
            definition.initialState(),
            snapshot == null ? migratedState : null);
    if (snapshot != null) {
      state.readSnapshot(new WireReader().wrap(snapshot));
    }
    return new StateView(state.getValue(), state.reminders.copyDueTimes(), null);
  }

  /** Returns whether lookups and watches wait for the restore, which may find the state lost. */
  private boolean isRefusableStart(StartReason reason) {
    return definition.isReplicated() && reason == StartReason.ON_DEMAND;
  }

  private DurableActor<S, M, R> createActor() {
    return Objects.requireNonNull(definition.factory().get(), "the factory returned null");
  }

  private DurableState<S> createAbsentState() {
    return new DurableState<>(definition.stateCodec(), definition.initialState(), null);
  }

  @Override
  public void onMessage(ActorContext<M, R> context, M message, Reply<R> reply) {
    runDormantStart();
    if (restored == null) {
      reply.refuse(refusal, refusalDetail);
    } else {
      restored.handleMessage(message, reply);
    }
  }

  @Override
  public void onNumberedInput(NumberedInput<M, R> input) {
    if (dormantStart != null && input.tryConfirmClose()) {
      return;
    }
    runDormantStart();
    if (restored == null) {
      input.refuseTransmission(refusal, refusalDetail);
    } else {
      restored.handleInput(input);
    }
  }

  private void runDormantStart() {
    Runnable start = dormantStart;
    dormantStart = null;
    if (start != null) {
      start.run();
    }
  }

  @Override
  public boolean tryAdvanceEpoch(StreamStamp stamp) {
    runDormantStart();
    return restored == null || restored.tryAdvanceEpoch(stamp);
  }

  @Override
  public byte[] saveState() {
    return restored == null ? migratedState : restored.encodeUnsavedState();
  }

  @Override
  public boolean isStateDurable() {
    return restored == null
        ? migratedState.length == 0 || isMigratedStateSaved
        : restored.isSaved();
  }

  @Override
  public void onStop(ActorContext<M, R> context, StopReason reason, @Nullable Owner winner) {
    if (reason == StopReason.MIGRATED || reason == StopReason.SHUTDOWN) {
      // The creation has timed out. A failed start would also refuse the waiting messages.
      context.getLocal(StoreClaim.class, StoreClaim::new).confirmStart(context);
    }
    if (reason == StopReason.LOST && !definition.isReplicated()) {
      retainStateInDoubt(context);
    }
    if (restored != null) {
      restored.handleStop(reason);
      if (reason == StopReason.FINISHED) {
        CheckpointSession.of(context).releaseUnusedClaim();
      }
    } else if (reason == StopReason.SHUTDOWN && !isStateDurable()) {
      writeMigratedState(context, failure -> {});
    } else if (reason == StopReason.LOST && !isStateDurable()) {
      context.getLocal(StoreClaim.class, StoreClaim::new).loss = CheckpointSession.CLAIM_LOST;
    }
  }

  private void retainStateInDoubt(ActorContext<M, R> context) {
    StoreClaim claim = context.getLocal(StoreClaim.class, StoreClaim::new);
    try {
      StoredState state = claim.isSaveInDoubt ? encodeRetainedState(context) : null;
      if (state != null) {
        CheckpointSession.of(context).retainState(state, createWakeUp(context, state));
      }
    } catch (RuntimeException unwritable) {
      claim.reportDeferredFailure(context, unwritable);
    }
  }

  private void retainRunningState(ActorContext<M, R> context) {
    try {
      StoredState state =
          restored != null && restored.isFailing() && !restored.writer.hasPendingVersion()
              ? null
              : encodeRetainedState(context);
      if (state != null) {
        CheckpointSession.of(context).retainRunningState(state, createWakeUp(context, state));
      }
    } catch (RuntimeException unwritable) {
      // The write after the acceptance reports it.
    }
  }

  /** The state is written only if an acceptance follows, so it doubts its senders already. */
  private @Nullable StoredState encodeRetainedState(ActorContext<M, R> context) {
    if (restored == null ? migratedState.length == 0 : restored.state.isUnused()) {
      return null;
    }
    if (restored == null) {
      CheckpointSession.of(context).discardUnknownComponents();
    }
    StoredState state =
        restored == null
            ? StoredState.fromBytes(migratedState)
            : Objects.requireNonNullElse(
                restored.writer.encodeCurrentVersion().state(), StoredState.DELETED);
    return state.withSendersInDoubt(
        context.getWallTime().getEpochSecond(),
        context.getLocal(StoreClaim.class, StoreClaim::new).epochNumber + 1);
  }

  private CheckpointStore.WakeUp createWakeUp(ActorContext<M, R> context, StoredState state) {
    return WakeUps.limitTime(
        WakeUps.create(context, new Reminders(state.reminders()), definition.isRestarted()),
        Outbox.readWakeMillis(state.streams().outbox()));
  }

  /** The bytes are written as they came, so even a release that cannot read them loses nothing. */
  private void writeMigratedState(
      ActorContext<M, R> context, CheckpointSession.WriteCallback callback) {
    CheckpointSession session = CheckpointSession.of(context);
    session.discardUnknownComponents();
    StoredState state = StoredState.fromBytes(migratedState);
    session.write(state, createWakeUp(context, state), callback);
  }

  /** The attempts to restore. Messages wait for them in an {@link InputGate}. */
  private final class Restore {
    private final ActorContext<M, R> context;
    private final StartReason reason;
    private final CheckpointSession session;
    private final InputGate inputGate;
    private final Cancellable holdTimer;
    private long retryNanos = Checkpoints.MIN_RETRY_NANOS;
    private boolean isAttempting;

    Restore(ActorContext<M, R> context, StartReason reason) {
      this.context = context;
      this.reason = reason;
      session = CheckpointSession.of(context);
      isMigratedStateSaved = session.isMovedStateSaved();
      StoreClaim claim = context.getLocal(StoreClaim.class, StoreClaim::new);
      claim.isSaveInDoubt = isMigratedStateSaved;
      claim.acceptanceListener =
          isCertain -> {
            hasSeenAcceptance = true;
            isAcceptanceCertain |= isCertain;
            clearSavedMark();
          };
      inputGate = new InputGate(context, this::stopUnlessStateIsUnsaved);
      inputGate.closeForRestore();
      holdTimer =
          context.schedule(
              StoreClaim.getTimeouts(context).getRestoreNanos(),
              () -> {
                context.runAsStart(() -> inputGate.setStoreOverdue(refusalDetail));
                confirmRefusableStart();
              });
    }

    private void clearSavedMark() {
      isMigratedStateSaved = false;
      session.setMovedStateSaved(false);
      context.getLocal(StoreClaim.class, StoreClaim::new).isSaveInDoubt = false;
    }

    private void confirmRefusableStart() {
      if (isRefusableStart(reason)) {
        context.getLocal(StoreClaim.class, StoreClaim::new).confirmStart(context);
      }
    }

    /** A creation has been acknowledged, so only a failure after the timeout ends its actor. */
    private void stopUnlessStateIsUnsaved() {
      boolean maySucceed = isAttempting || refusalDetail.equals(Call.STORE_BUSY_CAUSE);
      if (migratedState.length == 0
          && !(reason == StartReason.CREATED && maySucceed)
          && !(definition.isReplicated() && reason == StartReason.MIGRATED)
          && (!definition.isRestarted() || reason == StartReason.ON_DEMAND)) {
        stopUnlessRestored();
      }
    }

    /** The stop follows the waiting messages, which would otherwise start a successor. */
    private void stopUnlessRestored() {
      context.schedule(
          0,
          () -> {
            if (restored == null) {
              context.stop();
            }
          });
    }

    void attempt() {
      isAttempting = true;
      if (migratedState.length == 0) {
        StoreClaim claim = context.getLocal(StoreClaim.class, StoreClaim::new);
        claim.startLoadCount = 1;
        Consumer<String> onFailure =
            failure -> {
              claim.startLoadCount = 0;
              retry(failure);
            };
        if (definition.isReplicated()) {
          ReplicaSession.restore(context, definition, this::handleReplica, onFailure);
        } else {
          session.load(
              StoredState.getSchema(definition.stateCodec()),
              (bytes, rewriter) -> complete(bytes, rewriter, Verdict.PROVEN),
              onFailure);
        }
        return;
      }
      writeMigratedState(
          context,
          failure -> {
            if (failure == null) {
              migratedState = NO_STATE;
              clearSavedMark();
              attempt();
            } else {
              retry(failure);
            }
          });
    }

    private void retry(String failure) {
      refusalDetail = failure;
      isAttempting = false;
      if (inputGate.hasTimedOut()) {
        stopUnlessStateIsUnsaved();
      } else if (inputGate.isStoreOverdue()) {
        inputGate.setStoreOverdue(failure);
      }
      // A successor would restore too, so these timers keep the actor from no move.
      context.runAsStart(() -> context.schedule(retryNanos, this::attempt));
      retryNanos = Math.min(2 * retryNanos, Checkpoints.MAX_RETRY_NANOS);
    }

    private void handleReplica(Restored replica, StateRewriter rewriter) {
      if (replica.verdict() == Verdict.FINISHED) {
        context.stop();
      } else {
        complete(ReplicaRows.toNullable(replica.state()), rewriter, replica.verdict());
      }
    }

    private void refuseAsLost() {
      refusal = Refusal.STATE_LOST;
      refusalDetail = "the state may lack confirmed changes, and onStateLoss does not accept it";
      context.getLocal(StoreClaim.class, StoreClaim::new).confirmStart(context);
      context.schedule(LOSS_REFUSAL_NANOS, context::stop);
    }

    /** The node completes the row. All actors of an operator's command would not fit on it. */
    private void saveAndStop(DurableState<S> state) {
      EncodedVersion version = new EncodedVersion(state.getVersion(), state.encode(), null);
      ReplicaSession.write(context, version, StoreWait.PERSIST, false, failure -> {});
      context.stop();
    }

    private void complete(byte @Nullable [] bytes, StateRewriter rewriter, Verdict verdict) {
      boolean isLost = verdict != Verdict.PROVEN;
      context.getLocal(StoreClaim.class, StoreClaim::new).startLoadCount = 0;
      StoreClaim.recordRestore(context);
      holdTimer.cancel();
      inputGate.setClosed(false);
      try {
        DurableState<S> state = decodeState(bytes, rewriter);
        DurableActor<S, M, R> actor = createActor();
        Optional<S> accepted =
            isLost ? actor.onStateLoss(context.getSelf(), state.getValue()) : Optional.empty();
        if (verdict == Verdict.LOST && accepted.isEmpty()) {
          refuseAsLost();
          return;
        }
        if (isLost) {
          // The outputs of later inputs may have left, so none of those may be repeated.
          state.endClientSessions();
        }
        if (verdict == Verdict.ACCEPTED) {
          rewriter.checkRewritable();
          accepted.ifPresent(state::setValue);
          saveAndStop(state);
          return;
        }
        if (!isLost
            && state.isBlank()
            && context.getLocal(StoreClaim.class, StoreClaim::new).isStartedForClose) {
          awaitRepeatedClose(state, actor, /* hasRow= */ bytes != null);
        } else {
          restored = new RestoredActor<>(context, definition, state, actor);
          accepted.ifPresent(restored::replicate);
          restored.start(reason);
          if (hasSeenAcceptance && (definition.isReplicated() || reason == StartReason.MIGRATED)) {
            // The state may come from memory. One from the row is as old as its senders.
            restored.handleAcceptance(isAcceptanceCertain && reason == StartReason.MIGRATED);
          }
        }
        confirmRefusableStart();
      } catch (UnreadableStateException | OutOfMemoryError | ThreadAbandonedError e) {
        throw e;
      } catch (Throwable e) {
        throw new StartFailedException(e);
      }
    }

    /**
     * The first close has removed the flag of a finished actor, so {@code onStart} would revive it.
     * This activation writes nothing, which keeps the restart of one that has not finished.
     */
    private void awaitRepeatedClose(
        DurableState<S> state, DurableActor<S, M, R> actor, boolean hasRow) {
      Cancellable hold = context.holdMigration();
      dormantStart =
          () -> {
            hold.cancel();
            state.setStopState(StopState.DORMANT);
            restored = new RestoredActor<>(context, definition, state, actor);
            restored.start(reason);
          };
      if (hasRow && definition.isReplicated()) {
        runDormantStart(); // Its node has opened the row, and would complete it with a restart.
      }
      stopUnlessRestored();
    }

    private DurableState<S> decodeState(byte @Nullable [] bytes, StateRewriter rewriter) {
      try {
        rewriter.checkReadable();
        if (definition.isRestarted() || reason == StartReason.CREATED) {
          rewriter.checkRewritable(); // Such a start writes, or fires a reminder.
        }
        return new DurableState<>(definition.stateCodec(), definition.initialState(), bytes);
      } catch (IncompatibleSchemaException | MalformedMessageException e) {
        throw new UnreadableStateException(e);
      }
    }
  }
}
