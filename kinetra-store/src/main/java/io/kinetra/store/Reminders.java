package io.kinetra.store;

import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import java.time.Instant;
import java.util.Collections;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The reminders of one actor. Encoding: for each, its name and its due time. */
final class Reminders {
  private static final int MAX_COUNT = 1_024;
  private static final int MAX_NAME_LENGTH = 255;
  private static final Codec<Instant> TIME_CODEC = Codecs.forType(Instant.class);

  private final SortedMap<String, Instant> dueTimes = new TreeMap<>();

  Reminders(byte[] encoded) {
    WireReader reader = new WireReader().wrap(encoded);
    while (reader.getRemaining() > 0) {
      dueTimes.put(reader.readString(), TIME_CODEC.decode(reader));
    }
  }

  void set(String name, Instant dueTime) {
    if (name.length() > MAX_NAME_LENGTH) {
      throw new IllegalArgumentException(
          "reminder name length=" + name.length() + " must be <= " + MAX_NAME_LENGTH);
    }
    if (dueTimes.size() >= MAX_COUNT && !dueTimes.containsKey(name)) {
      throw new IllegalArgumentException("an actor may have at most " + MAX_COUNT + " reminders");
    }
    dueTimes.put(name, dueTime);
  }

  /** Returns whether the reminder existed. */
  boolean remove(String name) {
    return dueTimes.remove(name) != null;
  }

  void clear() {
    dueTimes.clear();
  }

  SortedMap<String, Instant> copyDueTimes() {
    return Collections.unmodifiableSortedMap(new TreeMap<>(dueTimes));
  }

  Map.@Nullable Entry<String, Instant> findEarliest() {
    return dueTimes.entrySet().stream()
        .min(Map.Entry.comparingByValue())
        .map(entry -> Map.entry(entry.getKey(), entry.getValue()))
        .orElse(null);
  }

  /** Returns the earliest due time in Unix milliseconds, rounded up, or {@code Long.MAX_VALUE}. */
  long getEarliestMillis() {
    Map.Entry<String, Instant> earliest = findEarliest();
    if (earliest == null || earliest.getValue().getEpochSecond() >= Long.MAX_VALUE / 2_000) {
      return Long.MAX_VALUE;
    }
    Instant time = earliest.getValue();
    return time.isBefore(Instant.EPOCH) ? 0 : time.plusNanos(999_999).toEpochMilli();
  }

  byte[] toBytes() {
    WireWriter writer = new WireWriter(32 * dueTimes.size());
    dueTimes.forEach((name, dueTime) -> TIME_CODEC.encode(dueTime, writer.writeString(name)));
    return writer.toByteArray();
  }
}
