package io.kinetra.store;

import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The reminders of one actor. Encoding: for each, its name and its due time, and after a failed
 * attempt its name twice more, with the times of the first failure and of the next attempt. Release
 * 0.2.0 omits the middle entry, and ignores it.
 */
final class Reminders {
  private static final int MAX_COUNT = 1_024;
  private static final int MAX_NAME_LENGTH = 255;
  private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(500);
  private static final Duration MAX_RETRY_DELAY = Duration.ofMinutes(1);
  private static final Codec<Instant> TIME_CODEC = Codecs.forType(Instant.class);

  /** The last two times are the due time until an attempt has failed. */
  record Reminder(String name, Instant dueTime, Instant firstFailureTime, Instant attemptTime) {
    boolean hasFailed() {
      return !attemptTime.equals(dueTime);
    }
  }

  private final SortedMap<String, Reminder> remindersByName = new TreeMap<>();

  Reminders(byte[] encoded) {
    replaceAll(encoded);
  }

  void replaceAll(byte[] encoded) {
    clear();
    WireReader reader = new WireReader().wrap(encoded);
    while (reader.getRemaining() > 0) {
      String name = reader.readString();
      Instant time = TIME_CODEC.decode(reader);
      Reminder earlier = remindersByName.get(name);
      remindersByName.put(
          name,
          earlier == null
              ? new Reminder(name, time, time, time)
              : new Reminder(name, earlier.dueTime(), earlier.attemptTime(), time));
    }
  }

  /** Delays the next attempt by as long as the reminder has been failing, so the delays double. */
  void postpone(Reminder reminder, Instant now) {
    Instant firstFailureTime =
        reminder.hasFailed() && reminder.firstFailureTime().isBefore(now)
            ? reminder.firstFailureTime()
            : now;
    Instant attemptTime =
        firstFailureTime.isBefore(now.minus(MAX_RETRY_DELAY))
            ? now.plus(MAX_RETRY_DELAY)
            : now.plus(Duration.between(firstFailureTime, now)).plus(MIN_RETRY_DELAY);
    remindersByName.put(
        reminder.name(),
        new Reminder(reminder.name(), reminder.dueTime(), firstFailureTime, attemptTime));
  }

  void set(String name, Instant dueTime) {
    if (name.length() > MAX_NAME_LENGTH) {
      throw new IllegalArgumentException(
          "reminder name length=" + name.length() + " must be <= " + MAX_NAME_LENGTH);
    }
    if (remindersByName.size() >= MAX_COUNT && !remindersByName.containsKey(name)) {
      throw new IllegalArgumentException("an actor may have at most " + MAX_COUNT + " reminders");
    }
    remindersByName.put(name, new Reminder(name, dueTime, dueTime, dueTime));
  }

  /** Returns whether the reminder existed. */
  boolean remove(String name) {
    return remindersByName.remove(name) != null;
  }

  void clear() {
    remindersByName.clear();
  }

  SortedMap<String, Instant> copyDueTimes() {
    SortedMap<String, Instant> copy = new TreeMap<>();
    remindersByName.forEach((name, reminder) -> copy.put(name, reminder.dueTime()));
    return Collections.unmodifiableSortedMap(copy);
  }

  boolean contains(Reminder reminder) {
    return reminder.equals(remindersByName.get(reminder.name()));
  }

  /** Returns the reminders whose attempt is due at {@code now}, earliest first. */
  List<Reminder> listDue(Instant now) {
    return remindersByName.values().stream()
        .filter(reminder -> !reminder.attemptTime().isAfter(now))
        .sorted(Comparator.comparing(Reminder::attemptTime))
        .toList();
  }

  @Nullable Reminder findEarliest() {
    if (remindersByName.isEmpty()) {
      return null;
    }
    return remindersByName.values().stream()
        .min(Comparator.comparing(Reminder::attemptTime))
        .orElse(null);
  }

  /**
   * Returns the earliest attempt's time in Unix milliseconds, rounded up, or {@code
   * Long.MAX_VALUE}.
   */
  long getEarliestMillis() {
    Reminder earliest = findEarliest();
    if (earliest == null || earliest.attemptTime().getEpochSecond() >= Long.MAX_VALUE / 2_000) {
      return Long.MAX_VALUE;
    }
    Instant time = earliest.attemptTime();
    return time.isBefore(Instant.EPOCH) ? 0 : time.plusNanos(999_999).toEpochMilli();
  }

  byte[] toBytes() {
    WireWriter writer = new WireWriter(32 * remindersByName.size());
    for (Reminder reminder : remindersByName.values()) {
      TIME_CODEC.encode(reminder.dueTime(), writer.writeString(reminder.name()));
      if (reminder.hasFailed()) {
        TIME_CODEC.encode(reminder.firstFailureTime(), writer.writeString(reminder.name()));
        TIME_CODEC.encode(reminder.attemptTime(), writer.writeString(reminder.name()));
      }
    }
    return writer.toByteArray();
  }
}
