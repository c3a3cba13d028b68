package io.kinetra.workload;

import io.kinetra.core.control.ControlConfig;
import io.kinetra.core.control.OwnershipPolicy;
import io.kinetra.scenario.Scenario;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Checks the states and reminders of all {@link Alarm}s of one simulation. Its nodes share this
 * instance, and one thread, as they share the store. A {@code reporter} receives each violation.
 */
public final class AlarmChecker {
  static final long INITIAL_VERSION = 0;

  /** What a callback persists before it throws. */
  static final long FAILED_VERSION = -1;

  /** How long a reminder may be overdue while every request to an alarm is answered. */
  private static final Duration MAX_LATENESS = Duration.ofSeconds(20);

  /** A longer time without any outcome counts as an outage, since all callers may be down. */
  private static final Duration MAX_ANSWER_INTERVAL = Duration.ofSeconds(2);

  /** One state; {@code parent} is the lower id of the state from which a callback made it. */
  private record Version(long parent, SortedMap<String, Instant> reminders) {}

  private record Reminder(String actorName, Instant dueTime) {}

  private final List<Version> versions =
      new ArrayList<>(List.of(new Version(INITIAL_VERSION, new TreeMap<>())));
  private final Map<String, Long> confirmedVersionsByActor = new TreeMap<>();

  /** The durable reminders whose callback has not run, by their names. */
  private final Map<String, Reminder> pendingReminders = new TreeMap<>();

  /** For each reminder that has fired, the highest fencing token with which it did. */
  private final Map<String, Long> firedTokensByName = new TreeMap<>();

  private final Set<String> failedReminderNames = new TreeSet<>();
  private final boolean allowsDuplicates;
  private long reminderCount;
  private Instant lastAnswerTime = Instant.EPOCH;
  private Instant lastOutageTime = Instant.EPOCH;

  /** Creates a checker for the ownership policy of {@code scenario}. */
  public AlarmChecker(Scenario scenario) {
    this(scenario.config().get(ControlConfig.POLICY) == OwnershipPolicy.AVAILABLE);
  }

  AlarmChecker(boolean allowsDuplicates) {
    this.allowsDuplicates = allowsDuplicates;
  }

  String createReminderName() {
    return "r" + reminderCount++;
  }

  /** Returns the id of a new version. */
  long addVersion(long parent, SortedMap<String, Instant> reminders) {
    versions.add(new Version(parent, reminders));
    return versions.size() - 1L;
  }

  /** Checks that an actor has a state that was persisted, with the reminders of that same write. */
  void checkState(long version, SortedMap<String, Instant> reminders, Consumer<String> reporter) {
    if (version == FAILED_VERSION) {
      reporter.accept("has the state of a callback that threw");
    } else if (!reminders.equals(getVersion(version).reminders())) {
      reporter.accept(
          "has "
              + reminders.size()
              + " reminders, which differ from the "
              + getVersion(version).reminders().size()
              + " that were persisted with version="
              + version);
    }
  }

  /** Notes that {@code version} is durable. Of two durable versions, one must extend the other. */
  void confirmVersion(String actorName, long version, Consumer<String> reporter) {
    long previous = confirmedVersionsByActor.getOrDefault(actorName, INITIAL_VERSION);
    long older = Math.min(previous, version);
    long newer = Math.max(previous, version);
    long ancestor = newer;
    while (ancestor > older) {
      ancestor = getVersion(ancestor).parent();
    }
    if (ancestor != older) {
      reporter.accept("durable version=" + newer + " lacks the change of durable version=" + older);
    }
    confirmedVersionsByActor.put(actorName, newer);
    getVersion(version)
        .reminders()
        .forEach(
            (name, dueTime) -> {
              if (!firedTokensByName.containsKey(name)) {
                pendingReminders.put(name, new Reminder(actorName, dueTime));
              }
            });
  }

  /**
   * Checks a reminder whose callback runs at {@code now}. A duplicate under the available policy
   * may repeat one at any later time, once its successor has fired it.
   */
  void checkReminderTime(
      String name, Instant dueTime, Instant now, long fencingToken, Consumer<String> reporter) {
    boolean hasFiredInSuccessor =
        firedTokensByName.merge(name, fencingToken, Math::max) > fencingToken;
    pendingReminders.remove(name);
    if (now.isBefore(dueTime)
        || (isOverdue(dueTime, now)
            && !failedReminderNames.contains(name)
            && !(allowsDuplicates && hasFiredInSuccessor))) {
      reporter.accept("reminder=" + name + " fired " + describeLateness(dueTime, now));
    }
  }

  /** Notes that the callback has thrown, so that its repetition may wait for up to a minute. */
  void noteFailedReminder(String name) {
    failedReminderNames.add(name);
  }

  /** Notes a request that failed although its handler did not throw. */
  void noteOutage(Instant now) {
    lastOutageTime = now;
  }

  /** Notes a reply, and reports each reminder that should have fired by now. */
  void noteAnswer(Instant now, Function<String, Consumer<String>> reportersByActor) {
    if (!hasRecentAnswer(now)) {
      noteOutage(now);
    }
    lastAnswerTime = now;
    pendingReminders.forEach(
        (name, reminder) -> {
          if (isOverdue(reminder.dueTime(), now)) {
            reportersByActor
                .apply(reminder.actorName())
                .accept(
                    "reminder="
                        + name
                        + " has not fired "
                        + describeLateness(reminder.dueTime(), now));
          }
        });
    pendingReminders.values().removeIf(reminder -> isOverdue(reminder.dueTime(), now));
  }

  private boolean isOverdue(Instant dueTime, Instant now) {
    Instant limit = now.minus(MAX_LATENESS);
    return dueTime.isBefore(limit) && lastOutageTime.isBefore(limit) && hasRecentAnswer(now);
  }

  private boolean hasRecentAnswer(Instant now) {
    return !now.isAfter(lastAnswerTime.plus(MAX_ANSWER_INTERVAL));
  }

  private static String describeLateness(Instant dueTime, Instant now) {
    return Duration.between(dueTime, now).toMillis() + " ms after its due time";
  }

  private Version getVersion(long id) {
    return versions.get(Math.toIntExact(id));
  }
}
