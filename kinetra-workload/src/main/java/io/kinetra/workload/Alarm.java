package io.kinetra.workload;

import io.kinetra.api.Reply;
import io.kinetra.api.StartReason;
import io.kinetra.api.StopReason;
import io.kinetra.store.DurableActor;
import io.kinetra.store.DurableContext;
import java.time.Instant;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A durable actor whose state is the id of a version in {@link AlarmChecker}. Each callback
 * persists a new version. A message is the delay of a reminder in milliseconds, or negative for
 * none, and its reply is that version.
 */
final class Alarm implements DurableActor<Long, Long, Long> {
  static final String FAILURE_MESSAGE = "injected by workload.alarm.failure_share";

  private final Alarms alarms;
  private final AlarmChecker checker;

  /** The version of this activation's last callback that returned. */
  private long persistedVersion = AlarmChecker.INITIAL_VERSION;

  private boolean hasThrown;

  Alarm(Alarms alarms, AlarmChecker checker) {
    this.alarms = alarms;
    this.checker = checker;
  }

  @Override
  public void onStart(DurableContext<Long, Long, Long> context, StartReason reason) {
    checkState(context, context.getReminders());
    if (alarms.shouldStopAtStart(context)) {
      context.stop();
    }
  }

  @Override
  public void onMessage(
      DurableContext<Long, Long, Long> context, Long delayMillis, Reply<Long> reply) {
    checkState(context, context.getReminders());
    if (delayMillis >= 0) {
      context.setReminder(
          checker.createReminderName(), context.getWallTime().plusMillis(delayMillis));
    }
    persistVersionOrThrow(context);
    reply.send(context.getState());
  }

  @Override
  public void onReminder(DurableContext<Long, Long, Long> context, String name, Instant dueTime) {
    SortedMap<String, Instant> reminders = new TreeMap<>(context.getReminders());
    reminders.put(name, dueTime);
    checkState(context, reminders);
    checker.checkReminderTime(
        name,
        dueTime,
        context.getWallTime(),
        context.getFencingToken(),
        alarms.createReporter(context, context.getSelf().getName()));
    try {
      persistVersionOrThrow(context);
    } catch (IllegalStateException e) {
      checker.noteFailedReminder(name);
      throw e;
    }
  }

  @Override
  public void onStop(DurableContext<Long, Long, Long> context, StopReason reason) {
    // An actor that has thrown fails only when its earlier changes are durable.
    if (reason == StopReason.FAILED && hasThrown) {
      String name = context.getSelf().getName();
      checker.confirmVersion(name, persistedVersion, alarms.createReporter(context, name));
    }
  }

  private void checkState(
      DurableContext<Long, Long, Long> context, SortedMap<String, Instant> reminders) {
    checker.checkState(
        context.getState(), reminders, alarms.createReporter(context, context.getSelf().getName()));
  }

  private void persistVersionOrThrow(DurableContext<Long, Long, Long> context) {
    if (context.getRandom().nextDouble() < alarms.getSpec().failureShare()) {
      hasThrown = true;
      context.persist(AlarmChecker.FAILED_VERSION);
      throw new IllegalStateException(FAILURE_MESSAGE);
    }
    persistedVersion = checker.addVersion(context.getState(), context.getReminders());
    context.persist(persistedVersion);
  }
}
