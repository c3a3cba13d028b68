package io.kinetra.store;

import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The reminders of one actor. Encoding: for each, its name and its due time, and after a failed
 * attempt its name again with the time of the next one.
 */
final class Reminders {
  private static final int MAX_COUNT = 1_024;
  private static final int MAX_NAME_LENGTH = 255;
  private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(500);
  private static final Duration MAX_RETRY_DELAY = Duration.ofMinutes(1);
  private static final Codec<Instant> TIME_CODEC = Codecs.forType(Instant.class);

  /** {@code attemptTime} is the due time until an attempt has failed. */
  record Reminder(String name, Instant dueTime, Instant attemptTime) {}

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
      Reminder first = remindersByName.get(name);
      remindersByName.put(name, new Reminder(name, first == null ? time : first.dueTime(), time));
    }
  }

  /** Delays the next attempt by as much as the reminder is overdue, so the delays double. */
  void postpone(Reminder reminder, Instant now) {
    Instant dueTime = reminder.dueTime();
    Instant attemptTime =
        dueTime.isBefore(now.minus(MAX_RETRY_DELAY))
            ? now.plus(MAX_RETRY_DELAY)
            : now.plus(Duration.between(dueTime, now)).plus(MIN_RETRY_DELAY);
    remindersByName.put(reminder.name(), new Reminder(reminder.name(), dueTime, attemptTime));
  }

  void set(String name, Instant dueTime) {
    if (name.length() > MAX_NAME_LENGTH) {
      throw new IllegalArgumentException(
          "reminder name length=" + name.length() + " must be <= " + MAX_NAME_LENGTH);
    }
    if (remindersByName.size() >= MAX_COUNT && !remindersByName.containsKey(name)) {
      throw new IllegalArgumentException("an actor may have at most " + MAX_COUNT + " reminders");
    }
    remindersByName.put(name, new Reminder(name, dueTime, dueTime));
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

  @Nullable Reminder findEarliest() {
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
      if (!reminder.attemptTime().equals(reminder.dueTime())) {
        TIME_CODEC.encode(reminder.attemptTime(), writer.writeString(reminder.name()));
      }
    }
    return writer.toByteArray();
  }
}
