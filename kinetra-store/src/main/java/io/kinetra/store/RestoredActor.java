package io.kinetra.store;

import io.kinetra.api.ActorContext;
import io.kinetra.api.Cancellable;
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
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link DurableActor} from its restore to its stop, with its reminders and idle timeout.
 */
final class RestoredActor<S, M, R> extends StateContext<S, M, R> {
  /** A longer wait is taken in steps, because the wall clock can be set meanwhile. */
  private static final long MAX_REMINDER_DELAY_MILLIS = 60_000;

  private static final long IDLE_RECHECK_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** How long a move or a shutdown waits for the write that the stop callback's outputs need. */
  private static final long STOP_WRITE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Long enough for the receivers' and senders' last steps. */
  private static final Duration DORMANT_IDLE_TIMEOUT = Duration.ofSeconds(1);

  private record HeldMessage<M, R>(M message, Reply<R> reply) {}

  private final DurableKind.Definition<S, M, R> definition;

  private final StoreClaim claim;

  private final InputGate inputGate;
  private final ClaimChecks claimChecks;
  private final DurableInputs<M, R> inputs;
  private final DurableActor<S, M, R> actor;
  private @Nullable Cancellable reminderTimer;
  private long armedWakeUpVersion = -1;

  private long lastActivityNanos;

  /** The reminders that were due at the start; null once one has fired or none is near. */
  private @Nullable List<Reminders.Reminder> startReminders;

  /** Whether the actor had stopped, and runs only for its streams, without {@code onStart}. */
  private boolean isDormant;

  /** The message that ended the dormancy, while {@code onStart} holds messages. */
  private @Nullable HeldMessage<M, R> heldMessage;

  private boolean isStopping;
  private boolean hasRunStopCallback;
  private boolean isStopPostponed;

  /** Throws the exception that fails this actor, once what was persisted before it is durable. */
  private @Nullable Runnable deferredFailure;

  private boolean isFailing;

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
    if (!definition.isReplicated()) { // The node writes a replicated actor's row in each epoch.
      claim.acceptanceListener = () -> runCallback(writer::requireStore);
    }
    claim.isWrittenAtShutdown = true;
  }

  void start(StartReason reason) {
    if (definition.isRestarted()) {
      requireWakeUps("withRestartAfterHostLoss");
    }
    state.removeExpired(getWallTime().getEpochSecond());
    isDormant =
        state.isStopped
            && !isReminderNear()
            && (state.hasOutbox() || reason != StartReason.CREATED);
    state.isStopped = isDormant;
    if (state.hasOutbox()) {
      getOutboxSender().resumeStreams(definition.isReplicated(), reason);
    }
    // A wake-up with nothing to do is left over from another release, and would repeat for ever.
    if (definition.isRestarted() || (reason == StartReason.CREATED && !isReminderNear())) {
      persistWakeUp();
    }
    startReminders = isReminderNear() ? state.reminders.listDue(getWallTime()) : null;
    startIdleTimer();
    runAsStart(() -> runCallback(isDormant ? () -> {} : () -> actor.onStart(this, reason)));
  }

  private void endDormancy() {
    if (isDormant && !isEnding()) {
      isDormant = false;
      state.isStopped = false;
      if (definition.isRestarted()) {
        persistWakeUp();
      }
      runCallback(() -> runAsStart(() -> actor.onStart(this, StartReason.ON_DEMAND)));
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
          getOutboxSender().resumeFromSnapshot();
          isPersistRequested = false;
        });
  }

  /** Returns null while a write, a delivery or a stop is under way, or a first reminder is near. */
  byte @Nullable [] saveSnapshot() {
    if (!writer.isIdle()
        || isEnding()
        || startReminders != null
        || claimChecks.isPending()
        || isDormant
        || (state.hasOutbox() && !getOutboxSender().isQuiet())) {
      return null;
    }
    WireWriter snapshot = new WireWriter();
    state.writeSnapshot(snapshot);
    writer.writeSnapshot(snapshot);
    return snapshot
        .writeSignedVarLong(lastActivityNanos)
        .writeBytes(ActorFields.saveFields(actor))
        .toByteArray();
  }

  DurableActivation.StateView getStateView() {
    return new DurableActivation.StateView(state.getValue(), getReminders(), actor);
  }

  private void startIdleTimer() {
    lastActivityNanos = getNanoTime();
    checkIdle();
  }

  void handleMessage(M message, Reply<R> reply) {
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

    lastActivityNanos = getNanoTime();
    runCallback(
        () -> {
          try {
            actor.onMessage(this, message, wrapReply(reply));
            requirePersistedVersion();
          } catch (ThreadAbandonedError nodeFailure) {
            throw nodeFailure;
          } catch (Throwable failure) {
            if (writer.hasPendingVersion()) {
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
      if (isHoldingMessages()) {
        input.refuseTransmission(Refusal.UNAVAILABLE, "the actor is starting");
        return;
      }
    }
    String overdueCause = findOverdueCause();
    if (overdueCause == null) {
      lastActivityNanos = getNanoTime();
      runCallback(() -> inputs.handleInput(input));
    } else {
      input.refuseTransmission(Refusal.UNAVAILABLE, overdueCause);
    }
  }

  void handleStop(StopReason reason) {
    String cause = "the actor stopped as " + reason + " before its write was durable";
    gate.failReplies(cause);
    if (heldMessage != null) {
      heldMessage
          .reply()
          .refuse(Refusal.START_FAILED, "the actor stopped before its first message");
      heldMessage = null;
    }
    if (reason == StopReason.FAILED) {
      isFailing = true;
      writer.freeze(); // The state may be half changed.
    }
    boolean isWaiting = false;
    boolean isPlanned = reason == StopReason.MIGRATED || reason == StopReason.SHUTDOWN;
    List<Runnable> backgroundCallbacks =
        isPlanned && !isEnding() ? writer.takeBackgroundCallbacks() : List.of();
    try {
      if (reason != StopReason.MIGRATED || isStopPostponed || definition.isReplicated()) {
        saveFinalState(reason); // Before the callback too, which may throw.
      }
      long savedVersion = state.getVersion();
      isEndingBackgroundSaves = true;
      backgroundCallbacks.forEach(Runnable::run);
      isEndingBackgroundSaves = false;
      runStopCallback(reason);
      if (state.getVersion() != savedVersion && !isFailing) {
        saveFinalState(reason);
        isWaiting = tryPostponeStop(reason);
      }
      if (!isFailing && !isPersistRequested) {
        gate.sealOutputs(writer.getRequiredVersion());
      }
      gate.releaseOutputs(writer.getDurableVersion());
      throwDeferredFailure();
    } finally {
      if (!isWaiting) {
        if (isPlanned && claim.loss == null && gate.hasCall()) {
          claim.loss = "its last effects or requests never started, because their write was late";
        }
        gate.discardOutputs(cause);
      }
    }
  }

  /** Lets the outputs of a stop callback that has persisted wait for its write. */
  private boolean tryPostponeStop(StopReason reason) {
    if ((reason != StopReason.MIGRATED && reason != StopReason.SHUTDOWN)
        || !isPersistRequested
        || gate.isEmpty()
        || claim.loss != null
        || findOverdueCause() != null) {
      return false;
    }
    isStopPostponed = true;
    claim.finalState = null;
    claim.postponeStop(
        stop -> {
          context.schedule(STOP_WRITE_TIMEOUT_NANOS, (StoreClaim.Task) stop::run);
          flushBefore(stop);
          updateGates();
        });
    return true;
  }

  private void runStopCallback(StopReason reason) {
    if (!hasRunStopCallback && !isDormant) {
      hasRunStopCallback = true;
      actor.onStop(this, reason);
    }
  }

  /** Passes unsaved changes to the successor, or to the node, which repeats a failed write. */
  private void saveFinalState(StopReason reason) {
    claim.loss = null;
    try {
      if (reason == StopReason.MIGRATED) {
        claim.finalState = encodeUnsavedState();
      }
      boolean isWritten =
          reason == StopReason.MIGRATED
              ? definition.isReplicated()
              : reason == StopReason.SHUTDOWN || reason == StopReason.FAILED;
      if (isWritten && !isSaved()) {
        writer.startWrite();
      } else if (reason == StopReason.LOST && isStopPostponed && !isSaved()) {
        claim.loss = CheckpointSession.CLAIM_LOST;
      }
    } catch (RuntimeException e) {
      claim.loss = "its last state cannot be written: " + e;
    }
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
    if (!isStopping) {
      runCallback(step);
    } else if (!isFailing && !isStopPostponed) {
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

  private boolean isEnding() {
    return isStopping || isFailing || isStopPostponed;
  }

  private void completeCallback() {
    if (isStopping) {
      runStartReminders();
      addStopOutput();
    }
    writeChanges();
    if (armedWakeUpVersion != state.getWakeUpVersion()) {
      armReminderTimer();
    }
  }

  private void writeChanges() {
    requirePersistedVersion();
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
      if (!writer.hasPendingVersion()) {
        throw failure;
      }
      writer.freeze();
      claim.reportDeferredFailure(context, failure);
      inputs.discardAcks();
      gate.discardUnsealedOutputs("the callback threw " + failure.getClass().getName());
      if (!isFailing) {
        isFailing = true;
        deferredFailure =
            () -> {
              throw failure;
            };
      }
      writer.flush();
      updateGates();
    }
  }

  private void throwDeferredFailure() {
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
      isStopping = true;
      state.isStopped = true;
    } else {
      context.schedule(0, (StoreClaim.Task) () -> runCallback(this::stop));
    }
  }

  /** An actor that stops before its first timer, as in {@code onStart}, would never fire these. */
  private void runStartReminders() {
    if (startReminders == null) {
      return;
    }
    for (Reminders.Reminder reminder : startReminders) {
      if (state.reminders.contains(reminder)) {
        requirePersistedVersion();
        gate.sealOutputs(writer.getRequiredVersion());
        runReminder(reminder);
      }
    }
  }

  @Override
  WakeUp createWakeUp() {
    WakeUp wakeUp =
        isStopping && startReminders != null && isReminderNear()
            ? WakeUps.createWithoutLead(context, state.reminders)
            : WakeUps.create(
                context, state.reminders, definition.isRestarted() && !isStopping && !isDormant);
    return state.hasOutbox() ? WakeUps.limitTime(wakeUp, state.getOutbox().wakeMillis) : wakeUp;
  }

  private void addStopOutput() {
    // A near reminder's wake-up may have been taken, and found this activation running.
    if (definition.isRestarted() || isReminderNear()) {
      persistWakeUp();
    }
    if (state.isStopped && !isDormant && state.hasOpenStream()) {
      state.markStreamsChanged();
    }
    isPersistRequested |= !isSaved();
    gate.addOutput(this::finishStop, null, 0);
  }

  /**
   * The stop waits for what {@code onStop} changes, because a successor would fence a later write.
   */
  private void finishStop() {
    runStopCallback(StopReason.FINISHED);
    flushBefore(
        state.hasOutbox()
            ? () -> getOutboxSender().finishBefore(() -> flushBefore(context::stop))
            : context::stop);
  }

  /** Runs {@code stop} once the state is durable and all outputs have left. */
  private void flushBefore(Runnable stop) {
    isPersistRequested = true;
    requirePersistedVersion();
    gate.addOutput(stop, null, 0);
    gate.sealOutputs(writer.getRequiredVersion());
    writer.flush();
  }

  private @Nullable String findOverdueCause() {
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
    if (state.hasOutbox() && !isFailing) {
      getOutboxSender().sendSavedMessages();
    }
    if (!writer.hasPendingVersion()) {
      throwDeferredFailure();
    }
    String overdueCause = findOverdueCause();
    if (overdueCause != null) {
      gate.failReplies(Outcome.Unknown.STORE_FAILURE_PREFIX + overdueCause);
      inputGate.setStoreOverdue(overdueCause);
    } else if (isFailing) {
      inputGate.closeUntilFailure(writer::getFailure);
    } else {
      inputGate.setClosed(isEnding() || gate.isBacklogged() || claimChecks.isPending());
    }
    HeldMessage<M, R> released = heldMessage;
    if (released != null && !isDormant && !isHoldingMessages()) {
      heldMessage = null;
      handleMessage(released.message(), released.reply());
    }
  }

  private void armReminderTimer() {
    armedWakeUpVersion = state.getWakeUpVersion();
    startReminders = isReminderNear() ? startReminders : null;
    if (reminderTimer != null) {
      reminderTimer.cancel();
      reminderTimer = null;
    }
    long dueMillis = state.reminders.getEarliestMillis();
    if (dueMillis != Long.MAX_VALUE && !isEnding()) {
      long delayMillis = Math.max(0, dueMillis - getWallTime().toEpochMilli());
      long delayNanos =
          TimeUnit.MILLISECONDS.toNanos(Math.min(delayMillis, MAX_REMINDER_DELAY_MILLIS));
      runAsStart(() -> reminderTimer = context.schedule(delayNanos, this::fireReminder));
    }
  }

  private void fireReminder() {
    Reminders.Reminder reminder = state.reminders.findEarliest();
    if (reminder == null || isStopping || reminder.attemptTime().isAfter(getWallTime())) {
      armReminderTimer();
      return;
    }
    lastActivityNanos = getNanoTime();
    startReminders = null;
    endDormancy();
    runCallback(() -> runReminder(reminder));
    // If the handler persisted nothing, its outputs leave before the removal is written.
    runCallback(() -> isPersistRequested = true);
  }

  /** If the handler throws, the time of the next attempt is persisted in place of its changes. */
  private void runReminder(Reminders.Reminder reminder) {
    StoredState previousState = state.encodeValue();
    state.reminders.remove(reminder.name());
    state.markWakeUpChanged();
    try {
      actor.onReminder(this, reminder.name(), reminder.dueTime());
      requirePersistedVersion();
    } catch (OutOfMemoryError | ThreadAbandonedError nodeFailure) {
      throw nodeFailure;
    } catch (Throwable failure) {
      state.revertTo(previousState);
      state.reminders.postpone(reminder, getWallTime());
      persistWakeUp();
      isStopping = false;
      isDeleteRequested = false;
      requirePersistedVersion();
      throw failure;
    }
  }

  private void checkIdle() {
    Duration timeout = isDormant ? DORMANT_IDLE_TIMEOUT : definition.idleTimeout();
    if (timeout == null) {
      return;
    }
    long remainingNanos = lastActivityNanos + timeout.toNanos() - getNanoTime();
    if (remainingNanos <= 0
        && !isAwaitingOutcome()
        && !hasWaitingCaller()
        && !isReminderNear()
        && !state.hasOutbox()) {
      runCallback(() -> isStopping = true);
    } else {
      long delayNanos = remainingNanos > 0 ? remainingNanos : IDLE_RECHECK_NANOS;
      runAsStart(() -> context.schedule(delayNanos, this::checkIdle));
    }
  }
}
