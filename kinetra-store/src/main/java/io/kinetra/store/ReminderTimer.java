package io.kinetra.store;

import io.kinetra.api.Cancellable;
import io.kinetra.core.actor.ThreadAbandonedError;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Fires the reminders of a running durable actor. An actor that has had none has no timer. */
final class ReminderTimer<S, M, R> {
  /** A longer wait is taken in steps, because the wall clock can be set meanwhile. */
  private static final long MAX_DELAY_MILLIS = 60_000;

  private final RestoredActor<S, M, R> owner;
  private final DurableState<S> state;
  private @Nullable Cancellable timer;
  private boolean isSuspended;

  /** The reminders that were due at the start; null once one has fired or none is near. */
  private @Nullable List<Reminders.Reminder> startReminders;

  ReminderTimer(RestoredActor<S, M, R> owner) {
    this.owner = owner;
    state = owner.state;
  }

  /** Notes that the actor may have been started for a near reminder. */
  void handleStart() {
    startReminders = state.reminders.listDue(owner.getWallTime());
  }

  boolean isAwaitingFirstReminder() {
    return startReminders != null;
  }

  /** A reminder would run {@code onStart}, which must await the outbox's first round. */
  void suspendTimer() {
    isSuspended = true;
  }

  void resumeTimer() {
    isSuspended = false;
    armTimer();
  }

  /** Replaces the timer with one for the earliest reminder. */
  void armTimer() {
    startReminders = owner.isReminderNear() ? startReminders : null;
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
    long dueMillis = state.reminders.getEarliestMillis();
    if (dueMillis != Long.MAX_VALUE && !owner.isEnding() && !isSuspended) {
      long delayMillis = Math.max(0, dueMillis - owner.getWallTime().toEpochMilli());
      long delayNanos = TimeUnit.MILLISECONDS.toNanos(Math.min(delayMillis, MAX_DELAY_MILLIS));
      owner.runAsStart(() -> timer = owner.context.schedule(delayNanos, this::fireReminder));
    }
  }

  /** An actor that stops before its first timer, as in {@code onStart}, would never fire these. */
  void runStartReminders() {
    if (startReminders == null) {
      return;
    }
    for (Reminders.Reminder reminder : startReminders) {
      if (state.reminders.contains(reminder)) {
        owner.requirePersistedVersion();
        owner.gate.sealOutputs(owner.writer.getRequiredVersion());
        runReminder(reminder);
      }
    }
  }

  private void fireReminder() {
    Reminders.Reminder reminder = state.reminders.findEarliest();
    if (reminder == null
        || owner.isEnding()
        || reminder.attemptTime().isAfter(owner.getWallTime())) {
      armTimer();
      return;
    }
    owner.recordActivity();
    startReminders = null;
    owner.endDormancy();
    if (!state.reminders.contains(reminder)) {
      return; // onStart has replaced or removed it, which has armed the next timer.
    }
    owner.runCallback(() -> runReminder(reminder));
    // If the handler persisted nothing, its outputs leave before the removal is written.
    owner.runCallback(() -> owner.isPersistRequested = true);
  }

  /** If the handler throws, the time of the next attempt is persisted in place of its changes. */
  private void runReminder(Reminders.Reminder reminder) {
    StoredState previousState = state.encodeValue();
    state.reminders.remove(reminder.name());
    state.markWakeUpChanged();
    try {
      owner.actor.onReminder(owner, reminder.name(), reminder.dueTime());
      owner.requirePersistedVersion();
    } catch (OutOfMemoryError | ThreadAbandonedError nodeFailure) {
      throw nodeFailure;
    } catch (Throwable failure) {
      state.revertTo(previousState);
      state.reminders.postpone(reminder, owner.getWallTime());
      owner.persistWakeUp();
      owner.withdrawStop();
      owner.isDeleteRequested = false;
      owner.requirePersistedVersion();
      throw failure;
    }
  }
}
