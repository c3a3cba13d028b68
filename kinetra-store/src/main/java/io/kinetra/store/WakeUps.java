package io.kinetra.store;

import io.kinetra.api.ActorSystem;
import io.kinetra.store.CheckpointStore.WakeUp;

/**
 * The times that actors, pollers and stores agree on. A wake-up only starts an actor, a little
 * early; the actor's own timer then fires the reminder on time.
 */
final class WakeUps {
  static final long POLL_INTERVAL_MILLIS = 1_000;
  static final int MAX_TAKEN_COUNT = 256;

  /**
   * The limit for a kind that restarts, whose poller waits for the starts: one full batch of loads.
   */
  static final int MAX_RESTART_COUNT = 1_024;

  /** How long a taken wake-up is left to its poller, before any poller takes it again. */
  static final long LEASE_MILLIS = 2_000;

  /** How long a host may miss its polls, before the actors that name it are looked up. */
  static final long HOST_TIMEOUT_MILLIS = 4_000;

  /** How often a restarted actor is looked up although its host polls and reports no stop. */
  static final long CHECK_INTERVAL_MILLIS = 300_000;

  /** Covers one poll interval and a second attempt. */
  private static final long LEAD_MILLIS = POLL_INTERVAL_MILLIS + LEASE_MILLIS;

  private WakeUps() {}

  static int getMaxTakenCount(CheckpointStore.Poll poll) {
    return poll.host().isEmpty() ? MAX_TAKEN_COUNT : MAX_RESTART_COUNT;
  }

  static WakeUp create(ActorSystem system, Reminders reminders, boolean isRestarted) {
    return createWithLead(system, reminders, isRestarted, LEAD_MILLIS);
  }

  /** Returns the wake-up of an actor that would stop again if it were started early. */
  static WakeUp createWithoutLead(ActorSystem system, Reminders reminders) {
    return createWithLead(system, reminders, false, 0);
  }

  /** Returns when a stopped actor must start for {@code reminders}. */
  static long getDueMillis(Reminders reminders) {
    return getDueMillis(reminders, LEAD_MILLIS);
  }

  /** Returns {@code wakeUp}, but due at {@code maxMillis} at the latest. */
  static WakeUp limitTime(WakeUp wakeUp, long maxMillis) {
    return new WakeUp(
        Math.min(wakeUp.dueMillis(), maxMillis),
        Math.min(wakeUp.wakeMillis(), maxMillis),
        wakeUp.host());
  }

  private static long getDueMillis(Reminders reminders, long leadMillis) {
    long earliestMillis = reminders.getEarliestMillis();
    return earliestMillis == WakeUp.NEVER ? WakeUp.NEVER : earliestMillis - leadMillis;
  }

  private static WakeUp createWithLead(
      ActorSystem system, Reminders reminders, boolean isRestarted, long leadMillis) {
    long dueMillis = getDueMillis(reminders, leadMillis);
    return isRestarted
        ? new WakeUp(
            dueMillis,
            Math.min(dueMillis, system.getWallTime().toEpochMilli() + CHECK_INTERVAL_MILLIS),
            system.getNodeAddress())
        : new WakeUp(dueMillis, dueMillis, "");
  }

  /**
   * Returns whether the wake-up for {@code reminderMillis} may be taken, by a slightly fast clock.
   */
  static boolean isNear(long reminderMillis, long nowMillis) {
    return reminderMillis <= nowMillis + LEAD_MILLIS + POLL_INTERVAL_MILLIS;
  }

  /**
   * Returns whether leases from before {@code nowMillis} may end much too late, and must be
   * revoked.
   */
  static boolean hasClockSteppedBack(long previousMillis, long nowMillis) {
    return nowMillis < previousMillis - POLL_INTERVAL_MILLIS;
  }

  /** A later expiry of a host is from before a step of the clock, and counts as passed. */
  static long getMaxExpiryMillis(long nowMillis) {
    return nowMillis + 2 * HOST_TIMEOUT_MILLIS;
  }
}
