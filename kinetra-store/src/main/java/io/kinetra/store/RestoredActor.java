package io.kinetra.store;

import static io.kinetra.core.actor.StoreClaim.STOPPED_AT_START;

import io.kinetra.api.ActorContext;
import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import io.kinetra.api.Reply;
import io.kinetra.api.StartReason;
import io.kinetra.api.StopReason;
import io.kinetra.core.actor.ActorFields;
import io.kinetra.core.actor.FailureText;
import io.kinetra.core.actor.NumberedInput;
import io.kinetra.core.actor.StoreClaim;
import io.kinetra.core.actor.ThreadAbandonedError;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.store.CheckpointStore.WakeUp;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Runs the callbacks of a {@link DurableActor} from its restore on, and decides after each what is
 * written, which outputs leave and whether messages wait. {@link ReminderTimer} and {@link
 * IdleTimer} start callbacks too, and {@link StopSequence} ends the actor.
 */
final class RestoredActor<S, M, R> extends StateContext<S, M, R> {
  /** RUNNING to STOPPING, and back if a reminder then throws; either to FAILING. */
  private enum Phase {
    RUNNING,
    /** The actor has decided to stop, or is idle. Only its outbox still takes steps. */
    STOPPING,
    /** A callback has thrown, and only the changes of earlier ones are still written. */
    FAILING
  }

  private record HeldMessage<M, R>(M message, Reply<R> reply) {}

  final DurableKind.Definition<S, M, R> definition;
  final DurableActor<S, M, R> actor;
  final StoreClaim claim;
  private final InputGate inputGate;
  private final ClaimChecks claimChecks;
  private final DurableInputs<M, R> inputs;
  private Phase phase = Phase.RUNNING;
  private @Nullable ReminderTimer<S, M, R> reminderTimer;
  private @Nullable StopSequence<S, M, R> stopSequence;
  private long armedWakeUpVersion = -1;
  private long lastActivityNanos;

  /**
   * Whether the actor runs only for its streams, without {@code onStart}. It had stopped, or its
   * outbox must first make room.
   */
  private boolean isDormant;

  /** What {@code onStart} gets at the end of the dormancy. */
  private StartReason delayedStartReason = StartReason.ON_DEMAND;

  /** During an {@code onStart} on demand, the version that has the restored content; or -1. */
  private long demandStartVersion = -1;

  /** Whether such an {@code onStart} has only stopped, so that the waiting messages are refused. */
  private boolean isRefusingMessages;

  /** The message that ended the dormancy, while {@code onStart} holds messages. */
  private @Nullable HeldMessage<M, R> heldMessage;

  /** Throws the exception that fails this actor, once what was persisted before it is durable. */
  private @Nullable Runnable deferredFailure;

  RestoredActor(
      ActorContext<M, R> context,
      DurableKind.Definition<S, M, R> definition,
      DurableState<S> state,
      DurableActor<S, M, R> actor) {
    super(context, definition, state);
    this.definition = definition;

    claim = context.getLocal(StoreClaim.class, StoreClaim::new);
    inputGate = new InputGate(context, () -> {});
    this.actor = actor;
    claimChecks = new ClaimChecks(context, this::updateGates);
    inputs =
        new DurableInputs<>(
            this, state, writer, (message, reply) -> actor.onMessage(this, message, reply));
    Runnable checker = definition.isReplicated() ? writer::requireStore : claimChecks::startCheck;
    session.setClaimChecker(() -> runCallback(checker));
    claim.acceptanceListener = this::handleAcceptance;
    claim.doubtListener = this::markSaveInDoubt;
    claim.isWrittenAtShutdown = true;
  }

  void handleAcceptance(boolean areSendersInDoubt) {
    if (!isEnding()) {
      runCallback(() -> saveAgain(areSendersInDoubt));
    } else if (areSendersInDoubt && !definition.isReplicated()) {
      runGuarded(this::markLastWrite); // The node marks each row of a replicated actor.
    }
  }

  /** Requires a further version with the mark, because the write in flight may have succeeded. */
  private void markLastWrite() {
    if (!isFailing()) {
      saveAgain(/* areSendersInDoubt= */ true);
      getStopSequence().requireVersion(state.getVersion());
    } else if (writer.hasPendingVersion()) {
      EncodedVersion last = writer.encodeCurrentVersion();
      StoredState marked =
          Objects.requireNonNullElse(last.state(), StoredState.DELETED)
              .withSendersInDoubt(getWallTime().getEpochSecond(), claim.epochNumber);
      writer.setCompleted(new EncodedVersion(last.version() + 1, marked, last.wakeUp()));
      writer.freeze();
    }
    writer.flush();
  }

  /** No output of a replicated actor waits for this write, because its copies have the state. */
  private void saveAgain(boolean areSendersInDoubt) {
    if (areSendersInDoubt) {
      state.markSendersInDoubt(getWallTime().getEpochSecond(), claim.epochNumber);
    }
    if (definition.isReplicated()) {
      state.markSessionsChanged();
      writer.requestStore(state.getVersion());
    } else {
      writer.requireStore();
    }
  }

  /** The node of a replicated actor keeps or passes on its state. */
  private void markSaveInDoubt() {
    if (!definition.isReplicated() && !isFailing() && !state.isUnused()) {
      writer.markSaveInDoubt();
    }
  }

  void start(StartReason reason) {
    if (definition.isRestarted()) {
      requireWakeUps("withRestartAfterHostLoss");
    }
    state.removeExpired(getWallTime().getEpochSecond());
    isDormant =
        state.isStopped()
            && !isReminderNear()
            && (state.hasOutbox() || reason != StartReason.CREATED);
    if (state.hasOutbox()) {
      getOutboxSender().resumeStreams(definition.isReplicated(), reason);
      if (!isDormant && getOutboxSender().tryDelayStart(this::runDelayedStart)) {
        isDormant = true;
        getReminderTimer().suspendTimer();
        delayedStartReason = reason;
      }
    }
    // A wake-up with nothing to do is left over from another release, and would repeat for ever.
    if (definition.isRestarted() || (reason == StartReason.CREATED && !isReminderNear())) {
      persistWakeUp();
    }
    if (isReminderNear()) {
      getReminderTimer().handleStart();
    }
    startIdleTimer();
    // A stopped actor that has moved starts only for its reminder, as if the store had woken it.
    StartReason startReason =
        state.isStopped() && reason == StartReason.MIGRATED ? StartReason.CREATED : reason;
    runAsStart(() -> runCallback(isDormant ? () -> {} : () -> runStartCallback(startReason)));
  }

  private void runStartCallback(StartReason reason) {
    // A failover follows no message, so only the copy can tell that the actor runs again.
    isPersistRequested |= state.isStopped() && definition.isReplicated();
    state.setStopState(StopState.RUNNING);
    demandStartVersion = reason == StartReason.ON_DEMAND ? state.getVersion() : -1;
    StoredState restored = state.takeRestored();
    actor.onStart(this, reason);
    if (phase == Phase.STOPPING && demandStartVersion >= 0 && state.hasSameContent(restored)) {
      demandStartVersion = state.getVersion();
    }
  }

  private void runDelayedStart() {
    endDormancy();
    getReminderTimer().resumeTimer();
  }

  void endDormancy() {
    if (isDormant && !isEnding()) {
      isDormant = false;
      if (definition.isRestarted()) {
        persistWakeUp();
      }
      runCallback(() -> runAsStart(() -> runStartCallback(delayedStartReason)));
    }
  }

  /**
   * Starts in a replay: {@code onStart} creates the timers, and whatever else it did is taken back.
   */
  void startFromSnapshot(byte[] snapshot) {
    state.readSnapshot(new WireReader().wrap(snapshot));
    startIdleTimer();
    runCallback(
        () -> {
          actor.onStart(this, StartReason.MIGRATED);
          WireReader reader = new WireReader().wrap(snapshot);
          state.readSnapshot(reader);
          writer.readSnapshot(reader);
          lastActivityNanos = reader.readSignedVarLong();
          ActorFields.restoreFields(actor, reader.readBytes());
          claim.epochNumber = reader.getRemaining() == 0 ? 0 : reader.readVarLong();
          getOutboxSender().resumeFromSnapshot();
          isPersistRequested = false;
          isStateSet = true;
        });
  }

  /** Returns null while a write, a delivery or a stop is under way, or a first reminder is near. */
  byte @Nullable [] saveSnapshot() {
    if (!writer.isIdle()
        || isEnding()
        || isAwaitingFirstReminder()
        || claimChecks.isPending()
        || inputVersion > writer.getDurableVersion()
        || isDormant
        || keyRollback != null
        || (state.hasOutbox() && !getOutboxSender().isQuiet())) {
      return null;
    }
    WireWriter snapshot = new WireWriter();
    state.writeSnapshot(snapshot);
    writer.writeSnapshot(snapshot);
    snapshot.writeSignedVarLong(lastActivityNanos).writeBytes(ActorFields.saveFields(actor));
    return (claim.epochNumber == 0 ? snapshot : snapshot.writeVarLong(claim.epochNumber))
        .toByteArray();
  }

  DurableActivation.StateView getStateView() {
    return new DurableActivation.StateView(state.getValue(), getReminders(), actor);
  }

  private void startIdleTimer() {
    recordActivity();
    new IdleTimer(this).run();
  }

  void recordActivity() {
    lastActivityNanos = getNanoTime();
  }

  long getLastActivityNanos() {
    return lastActivityNanos;
  }

  boolean isDormant() {
    return isDormant;
  }

  void handleMessage(M message, Reply<R> reply) {
    if (isRefusingMessages) {
      reply.refuse(Refusal.START_FAILED, STOPPED_AT_START);
      return;
    }
    String overdueCause = findOverdueCause();
    if (overdueCause != null) {
      reply.refuse(Refusal.UNAVAILABLE, overdueCause);
      return;
    }
    if (isDormant) {
      heldMessage = new HeldMessage<>(message, reply);
      endDormancy(); // Its callback releases the message, unless it holds messages.
      return;
    }

    recordActivity();
    runCallback(
        () -> {
          try {
            actor.onMessage(this, message, wrapReply(reply));
            requirePersistedVersion();
          } catch (ThreadAbandonedError nodeFailure) {
            throw nodeFailure;
          } catch (Throwable failure) {
            if (writer.hasUnsavedCallback() || keyRollback != null) {
              // The runtime gets the exception only later.
              reply.fail(FailureText.describe(failure));
            }
            throw failure;
          }
        });
  }

  void handleInput(NumberedInput<M, R> input) {
    if (isDormant && input.needsActor(state.getSessions())) {
      endDormancy();
      if (claim.hasStoppedInStart && input.isFromActor()) {
        input.refuseTransmission(Refusal.START_FAILED, STOPPED_AT_START);
        return;
      }
      if (isHoldingMessages()) {
        input.refuseTransmission(Refusal.UNAVAILABLE, "the actor is starting");
        return;
      }
    }
    String overdueCause = findOverdueCause();
    if (overdueCause != null) {
      input.refuseTransmission(Refusal.UNAVAILABLE, overdueCause);
    } else if (!isRefusingMessages) {
      recordActivity();
      runCallback(() -> inputs.handleInput(input));
    } else if (input.needsActor(state.getSessions())) {
      input.refuseTransmission(Refusal.START_FAILED, STOPPED_AT_START);
    } else {
      runDeliveryStep(() -> inputs.handleInput(input));
    }
  }

  void handleStop(StopReason reason) {
    keyRollback = null; // The stop callback's outputs are not counted.
    String cause = "the actor stopped as " + reason + " before its write was durable";
    gate.failReplies(cause);
    if (heldMessage != null) {
      heldMessage
          .reply()
          .refuse(Refusal.START_FAILED, "the actor stopped before its first message");
      heldMessage = null;
    }
    if (reason == StopReason.FAILED) {
      phase = Phase.FAILING;
      writer.freeze(); // The state may be half changed.
    }
    getStopSequence().handleStop(reason, cause);
  }

  @Override
  void runCallback(Runnable callback) {
    if (!isEnding()) {
      runGuarded(
          () -> {
            if (hasExternalChange) {
              hasExternalChange = false;
              completeCallback(); // An exception of this callback must not take that change back.
            }
            callback.run();
            completeCallback();
          });
    }
  }

  @Override
  public void runDeliveryStep(Runnable step) {
    if (phase != Phase.STOPPING) {
      runCallback(step);
    } else if (!isStopPostponed()) {
      runGuarded(
          () -> {
            step.run();
            writeChanges();
          });
    }
  }

  @Override
  public void handleDeliveryFailure(DeliveryFailure failure) {
    isPersistRequested = true;
    actor.onDeliveryFailure(this, failure);
  }

  /** Returns whether no further callback of the application runs, except {@code onStop}. */
  boolean isEnding() {
    return phase != Phase.RUNNING || isStopPostponed();
  }

  boolean isFailing() {
    return phase == Phase.FAILING;
  }

  private boolean isStopPostponed() {
    return stopSequence != null && stopSequence.isPostponed();
  }

  private void completeCallback() {
    if (phase == Phase.STOPPING) {
      if (reminderTimer != null) {
        reminderTimer.runStartReminders();
      }
      if (state.getVersion() == demandStartVersion) {
        stopAfterRefusals();
      } else {
        claim.hasStoppedInStart = demandStartVersion >= 0;
        getStopSequence().addStopOutput();
      }
    }
    demandStartVersion = -1;
    writeChanges();
    if (armedWakeUpVersion != state.getWakeUpVersion()) {
      armedWakeUpVersion = state.getWakeUpVersion();
      if (reminderTimer != null || state.reminders.findEarliest() != null) {
        getReminderTimer().armTimer();
      }
    }
  }

  /** Each successor would stop in the same way, and pass the waiting messages to the next. */
  private void stopAfterRefusals() {
    isRefusingMessages = true;
    Runnable stop =
        () -> {
          isRefusingMessages = false;
          getStopSequence().addStopOutput();
        };
    context.schedule(0, (StoreClaim.Task) () -> runDeliveryStep(stop));
  }

  private void writeChanges() {
    requirePersistedVersion();
    if (isStateSet) {
      isStateSet = false;
      writer.keepCurrentVersion();
    }
    updateKeyRollback();
    gate.sealOutputs(writer.getRequiredVersion());
    writer.flush();
    updateGates();
  }

  /**
   * If {@code step} throws, no further callback runs, and the actor fails once the changes of the
   * earlier ones are durable and their outputs have left. Its messages wait for the successor.
   */
  @Override
  void runGuarded(Runnable step) {
    try {
      step.run();
    } catch (ThreadAbandonedError nodeFailure) {
      throw nodeFailure;
    } catch (Throwable failure) {
      freezeWriter();
      if (!writer.hasPendingVersion()) {
        throw failure;
      }
      claim.reportDeferredFailure(context, failure);
      inputs.discardAcks();
      gate.discardUnsealedOutputs("the callback threw " + failure.getClass().getName());
      if (!isFailing()) {
        phase = Phase.FAILING;
        deferredFailure =
            () -> {
              throw failure;
            };
      }
      writer.flush();
      updateGates();
    }
  }

  void throwDeferredFailure() {
    Runnable failure = deferredFailure;
    deferredFailure = null;
    if (failure != null) {
      failure.run();
    }
  }

  @Override
  public void stop() {
    beginChange();
    if (isInOwnCallback()) {
      requestStop();
      isStopCalled = true;
    } else {
      context.schedule(0, (StoreClaim.Task) () -> runCallback(this::stop));
    }
  }

  /** Makes the end of the running callback begin the stop. */
  void requestStop() {
    phase = phase == Phase.RUNNING ? Phase.STOPPING : phase;
  }

  void withdrawStop() {
    phase = phase == Phase.STOPPING ? Phase.RUNNING : phase;
    isStopCalled = false;
  }

  @Override
  WakeUp createWakeUp() {
    boolean isStopping = phase == Phase.STOPPING;
    WakeUp wakeUp =
        isStopping && isAwaitingFirstReminder() && isReminderNear()
            ? WakeUps.createWithoutLead(context, state.reminders)
            : WakeUps.create(
                context, state.reminders, definition.isRestarted() && !isStopping && !isDormant);
    return state.hasOutbox() ? WakeUps.limitTime(wakeUp, state.getOutbox().wakeMillis) : wakeUp;
  }

  @Nullable String findOverdueCause() {
    String cause = claimChecks.findOverdueCause();
    return cause == null ? writer.findOverdueCause() : cause;
  }

  @Override
  void updateGates() {
    if (writer.getDurableVersion() > 0) {
      claim.confirmStart(context);
    }
    runGuarded(() -> gate.releaseOutputs(writer.getDurableVersion()));
    inputs.releaseAcks();
    if (state.hasOutbox() && !isFailing()) {
      getOutboxSender().sendSavedMessages();
    }
    if (!writer.hasPendingVersion()) {
      throwDeferredFailure();
    }
    String overdueCause = findOverdueCause();
    if (overdueCause != null) {
      gate.failReplies(Outcome.Unknown.STORE_FAILURE_PREFIX + overdueCause);
      inputGate.setStoreOverdue(overdueCause);
    } else if (isFailing()) {
      inputGate.closeUntilFailure(writer::getFailure);
    } else {
      inputGate.setClosed(
          (isEnding() && !isRefusingMessages) || gate.isBacklogged() || claimChecks.isPending());
    }
    HeldMessage<M, R> released = heldMessage;
    if (released != null && !isDormant && !isHoldingMessages()) {
      heldMessage = null;
      handleMessage(released.message(), released.reply());
    }
  }

  private boolean isAwaitingFirstReminder() {
    return reminderTimer != null && reminderTimer.isAwaitingFirstReminder();
  }

  private ReminderTimer<S, M, R> getReminderTimer() {
    if (reminderTimer == null) {
      reminderTimer = new ReminderTimer<>(this);
    }
    return reminderTimer;
  }

  private StopSequence<S, M, R> getStopSequence() {
    if (stopSequence == null) {
      stopSequence = new StopSequence<>(this);
    }
    return stopSequence;
  }
}
