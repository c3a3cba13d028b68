package io.kinetra.store;

import io.kinetra.api.Codecs;
import io.kinetra.core.actor.ReplicaEffects.RowWrite;
import io.kinetra.core.actor.ReplicaEffects.WakeUpFacts;
import io.kinetra.store.CheckpointStore.WakeUp;

/**
 * The wake-up of a replicated actor's row. Whether the row is open or complete, and whichever
 * activation writes it, it covers the row's reminders, its outbox and the actor's restart.
 *
 * @param refreshDelayMillis that of the write's result
 */
record RowWakeUp(WakeUp wakeUp, long refreshDelayMillis) {
  /** However short its reminders are, they make a running actor write its row only this often. */
  private static final long MIN_REFRESH_DELAY_MILLIS = 10_000;

  private static final long MAX_REFRESH_DELAY_MILLIS = 86_400_000;

  static RowWakeUp derive(RowWrite write) {
    WakeUpFacts facts = write.facts();
    long nowMillis = facts.wallMillis();
    StoredState state = StoredState.fromBytes(write.row().state());
    Reminders reminders = new Reminders(state.reminders());
    long dueMillis = WakeUps.getDueMillis(reminders);
    boolean isStopped = state.streams().isStopped();
    if (facts.requestedWakeUp().length > 0) {
      WakeUp requested = Codecs.fromBytes(ReplicaRows.WAKE_UP_CODEC, facts.requestedWakeUp());
      isStopped = requested.host().isEmpty();
      // An actor that stops as soon as it starts asks for a wake-up without a lead.
      dueMillis = Math.min(reminders.getEarliestMillis(), requested.dueMillis());
    }
    long refreshDelayMillis = 0;
    if (write.row().isOpen()
        && facts.isRunning()
        && reminders.getEarliestMillis() != WakeUp.NEVER) {
      // The actor fires the reminder without writing its row, so the node replaces that afterwards.
      long firedMillis = reminders.getEarliestMillis() + WakeUps.POLL_INTERVAL_MILLIS;
      refreshDelayMillis =
          Math.min(
              MAX_REFRESH_DELAY_MILLIS,
              Math.max(MIN_REFRESH_DELAY_MILLIS, firedMillis - nowMillis));
      dueMillis = Math.max(dueMillis, nowMillis + MIN_REFRESH_DELAY_MILLIS + WakeUps.LEASE_MILLIS);
    }
    String host = isStopped ? "" : facts.restartHost();
    // The report of the activation's end may have reached the store before this write.
    long restartMillis = facts.isRunning() ? nowMillis + WakeUps.CHECK_INTERVAL_MILLIS : 0;
    long wakeMillis = host.isEmpty() ? dueMillis : Math.min(dueMillis, restartMillis);
    long outboxMillis = Outbox.readWakeMillis(state.streams().outbox());
    return new RowWakeUp(
        WakeUps.limitTime(new WakeUp(dueMillis, wakeMillis, host), outboxMillis),
        refreshDelayMillis);
  }
}
