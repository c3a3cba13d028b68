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
import io.kinetra.core.codec.StreamStamp;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.store.CheckpointStore.WakeUp;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link DurableActor} from its restore to its stop, with its reminders and idle timeout.
 */
final class RestoredActor<S, M, R> extends GatedContext<M, R> implements DurableContext<S, M, R> {
  /** A longer wait is taken in steps, because the wall clock can be set meanwhile. */
  private static final long MAX_REMINDER_DELAY_MILLIS = 60_000;

  private static final long IDLE_RECHECK_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** How long a move or a shutdown waits for the write that the stop callback's outputs need. */
  private static final long STOP_WRITE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final DurableKind.Definition<S, M, R> definition;
  private final DurableState<S> state;
  private final CheckpointSession session;
  private final StoreClaim claim;
  private final StateWriter writer;
  private final InputGate inputGate;
  private final ClaimChecks claimChecks;
  private final DurableInputs<M, R> inputs;
  private final DurableActor<S, M, R> actor;
  private @Nullable Cancellable reminderTimer;
  private long armedWakeUpVersion = -1;

  private long lastActivityNanos;

  /** The reminders that were due at the start; null once one has fired or none is near. */
  private @Nullable List<Reminders.Reminder> startReminders;

  private boolean isPersistRequested;
  private boolean isDeleteRequested;
  private boolean isStopping;
  private boolean hasRunStopCallback;
  private boolean isStopPostponed;

  /** Whether the callbacks that wait behind a failed write run, as part of the stop callback. */
  private boolean isEndingBackgroundSaves;

  /** Throws the exception that fails this actor, once what was persisted before it is durable. */
  private @Nullable Runnable deferredFailure;

  private boolean isFailing;

  RestoredActor(
      ActorContext<M, R> context,
      DurableKind.Definition<S, M, R> definition,
      DurableState<S> state,
      DurableActor<S, M, R> actor) {
    super(context);
    this.definition = definition;
    this.state = state;
    session = CheckpointSession.of(context);
    claim = context.getLocal(StoreClaim.class, StoreClaim::new);
    inputGate = new InputGate(context, () -> {});
    writer =
        new StateWriter(
            context, state, definition, this::createWakeUp, this::updateGates, this::runGuarded);
    this.actor = actor;
    claimChecks = new ClaimChecks(context, this::updateGates);
    inputs = new DurableInputs<>(this, state, writer, this::runInputHandler);
    Runnable checker = definition.isReplicated() ? writer::requireStore : claimChecks::startCheck;
    session.setClaimChecker(() -> runCallback(checker));
    claim.isWrittenAtShutdown = true;
  }

  void start(StartReason reason) {
    if (definition.isRestarted()) {
      requireWakeUps("withRestartAfterHostLoss");
    }
    // A wake-up with nothing to do is left over from another release, and would repeat for ever.
    if (definition.isRestarted() || (reason == StartReason.CREATED && !isReminderNear())) {
      persistWakeUp();
    }
    startReminders = isReminderNear() ? state.reminders.listDue(getWallTime()) : null;
    startIdleTimer();
    runAsStart(() -> runCallback(() -> actor.onStart(this, reason)));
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
          isPersistRequested = false;
        });
  }

  /**
   * Returns null while a write is under way, the actor is stopping, or a first reminder is near.
   */
  byte @Nullable [] saveSnapshot() {
    if (!writer.isIdle() || isEnding() || startReminders != null || claimChecks.isPending()) {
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
    Duration idleTimeout = definition.idleTimeout();
    if (idleTimeout != null) {
      checkIdle(idleTimeout.toNanos());
    }
  }

  void handleMessage(M message, Reply<R> reply) {
    String overdueCause = findOverdueCause();
    if (overdueCause != null) {
      reply.refuse(Refusal.UNAVAILABLE, overdueCause);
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
    String overdueCause = findOverdueCause();
    if (overdueCause == null) {
      lastActivityNanos = getNanoTime();
      runCallback(() -> inputs.handleInput(input));
    } else {
      input.refuseTransmission(Refusal.UNAVAILABLE, overdueCause);
    }
  }

  /** An input that is not written is repeated, so its outputs wait for its write. */
  private void runInputHandler(M message, Reply<R> reply) {
    actor.onMessage(this, message, reply);
    isPersistRequested |= gate.hasUnsealedOutput();
  }

  boolean tryAdvanceEpoch(StreamStamp stamp) {
    return state.tryAdvanceEpoch(stamp, getWallTime().getEpochSecond());
  }

  void handleStop(StopReason reason) {
    String cause = "the actor stopped as " + reason + " before its write was durable";
    gate.failReplies(cause);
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
    if (!hasRunStopCallback) {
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

  boolean isSaved() {
    return writer.isSaved();
  }

  byte[] encodeUnsavedState() {
    return writer.encodeUnsavedState();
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

  private boolean isEnding() {
    return isStopping || isFailing || isStopPostponed;
  }

  private void completeCallback() {
    if (isStopping) {
      runStartReminders();
      addStopOutput();
    }
    requirePersistedVersion();
    gate.sealOutputs(writer.getRequiredVersion());
    writer.flush();
    updateGates();
    if (armedWakeUpVersion != state.getWakeUpVersion()) {
      armReminderTimer();
    }
  }

  private void requirePersistedVersion() {
    if (isDeleteRequested) {
      isDeleteRequested = false;
      session.discardUnknownComponents();
    }
    if (isPersistRequested) {
      isPersistRequested = false;
      writer.requireCurrentVersion();
    }
  }

  /**
   * If {@code step} throws, no further callback runs, and the actor fails once the changes of the
   * earlier ones are durable and their outputs have left. Its messages wait for the successor.
   */
  private void runGuarded(Runnable step) {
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
  public S getState() {
    return state.getValue();
  }

  @Override
  public void persist(S value) {
    replicate(value);
    writer.markPersisted();
  }

  @Override
  public void replicate(S value) {
    beginChange();
    state.setValue(value);
    isPersistRequested = true;
  }

  @Override
  public void setState(S value) {
    beginChange();
    session.checkRewritable();
    state.setValue(value);
  }

  @Override
  public void saveInBackground(Consumer<Optional<String>> callback) {
    beginChange();
    writer.addBackgroundCallback(
        failure -> {
          Runnable completion = () -> callback.accept(Optional.ofNullable(failure));
          if (isEndingBackgroundSaves) {
            completion.run();
          } else {
            runCallback(completion);
          }
        });
  }

  @Override
  public void deleteState() {
    beginChange();
    state.delete();
    writer.markPersisted();
    isDeleteRequested = true;
    isPersistRequested = true;
  }

  @Override
  public void setReminder(String name, Instant dueTime) {
    beginChange();
    requireWakeUps("setReminder");
    state.reminders.set(name, Objects.requireNonNull(dueTime, "dueTime"));
    persistWakeUp();
  }

  @Override
  public void cancelReminder(String name) {
    beginChange();
    if (state.reminders.remove(name)) {
      persistWakeUp();
    }
  }

  @Override
  public SortedMap<String, Instant> getReminders() {
    return state.reminders.copyDueTimes();
  }

  @Override
  public void stop() {
    beginChange();
    if (isInOwnCallback()) {
      isStopping = true;
    } else {
      context.schedule(0, (StoreClaim.Task) () -> runCallback(this::stop));
    }
  }

  private void requireWakeUps(String methodName) {
    if (!StoreClaim.hasWakeUps(context)) {
      throw new UnsupportedOperationException(
          methodName + " needs a CheckpointStore that implements takeWakeUps");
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

  private WakeUp createWakeUp() {
    return isStopping && startReminders != null && isReminderNear()
        ? WakeUps.createWithoutLead(context, state.reminders)
        : WakeUps.create(context, state.reminders, definition.isRestarted() && !isStopping);
  }

  private void addStopOutput() {
    // A near reminder's wake-up may have been taken, and found this activation running.
    if (definition.isRestarted() || isReminderNear()) {
      persistWakeUp();
    }
    isPersistRequested |= !isSaved();
    gate.addOutput(this::finishStop, null, 0);
  }

  /**
   * The stop waits for what {@code onStop} changes, because a successor would fence a later write.
   */
  private void finishStop() {
    runStopCallback(StopReason.FINISHED);
    flushBefore(context::stop);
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

  private void persistWakeUp() {
    state.markWakeUpChanged();
    isPersistRequested = true;
  }

  private void updateGates() {
    if (writer.getDurableVersion() > 0) {
      claim.confirmStart(context);
    }
    runGuarded(() -> gate.releaseOutputs(writer.getDurableVersion()));
    inputs.releaseAcks();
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
  }

  private boolean isReminderNear() {
    return WakeUps.isNear(state.reminders.getEarliestMillis(), getWallTime().toEpochMilli());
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

  private void checkIdle(long timeoutNanos) {
    long remainingNanos = lastActivityNanos + timeoutNanos - getNanoTime();
    if (remainingNanos <= 0 && !isAwaitingOutcome() && !hasWaitingCaller() && !isReminderNear()) {
      runCallback(this::stop);
    } else {
      long delayNanos = remainingNanos > 0 ? remainingNanos : IDLE_RECHECK_NANOS;
      runAsStart(() -> context.schedule(delayNanos, () -> checkIdle(timeoutNanos)));
    }
  }
}
