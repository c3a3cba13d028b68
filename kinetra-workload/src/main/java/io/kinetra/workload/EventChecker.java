package io.kinetra.workload;

import io.kinetra.events.Cursor;
import io.kinetra.events.EventPage;
import java.util.BitSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Judges S12 for one topic, from what appenders are told and what subscribers get. Each event is
 * its own number. A {@code reporter} receives each violation.
 */
final class EventChecker {
  static final int RETENTION_SIZE = 1 << 10;

  /** An event takes at most 3 bytes here, and counts 16 more. */
  private static final int MIN_RETAINED_COUNT = RETENTION_SIZE / 19;

  /** The events that were confirmed or delivered. */
  private final NavigableMap<Cursor, Integer> eventsByCursor = new TreeMap<>();

  private final Map<Integer, Cursor> cursorsByEvent = new TreeMap<>();

  /** For each cursor, the farthest that a subscriber has got from it in one step without a gap. */
  private final NavigableMap<Cursor, Cursor> stepsByStart = new TreeMap<>();

  private final BitSet refusedEvents = new BitSet();
  private int eventCount;
  private @Nullable Cursor lastConfirmed;
  private @Nullable Cursor lastRead;

  /** The fencing token of the activation that has last answered a subscriber's read or append. */
  long lastFencingToken;

  /** One request to append; {@code predecessor} was confirmed before it began. */
  record Append(int event, @Nullable Cursor predecessor) {}

  Append beginAppend() {
    return new Append(eventCount++, lastConfirmed);
  }

  void checkConfirmation(Append append, Cursor cursor, Consumer<String> reporter) {
    if (append.predecessor() != null && cursor.compareTo(append.predecessor()) <= 0) {
      reporter.accept("appended at " + cursor + " after a confirmation of " + append.predecessor());
    }
    if (lastConfirmed == null || cursor.compareTo(lastConfirmed) > 0) {
      lastConfirmed = cursor;
    }
    addEvent(append.event(), cursor, reporter);
  }

  void checkRefusal(Append append, Consumer<String> reporter) {
    refusedEvents.set(append.event());
    if (cursorsByEvent.containsKey(append.event())) {
      reporter.accept("refused event=" + append.event() + ", which a subscriber has got");
    }
  }

  /** Checks that a subscriber at {@code from} gets {@code event} next, without a gap. */
  void checkEvent(Cursor from, Cursor cursor, int event, Consumer<String> reporter) {
    if (cursor.compareTo(from) <= 0) {
      reporter.accept("got event=" + event + " at " + cursor + " after " + from);
      return;
    }
    addEvent(event, cursor, reporter);
    Cursor next = eventsByCursor.higherKey(from);
    if (!cursor.equals(next)) {
      reporter.accept("went from " + from + " to " + cursor + ", and missed the event at " + next);
    }
    stepsByStart.merge(from, cursor, (left, right) -> left.compareTo(right) > 0 ? left : right);
  }

  private void addEvent(int event, Cursor cursor, Consumer<String> reporter) {
    Integer otherEvent = eventsByCursor.putIfAbsent(cursor, event);
    Cursor otherCursor = cursorsByEvent.putIfAbsent(event, cursor);
    Map.Entry<Cursor, Cursor> step = stepsByStart.lowerEntry(cursor);
    if (otherEvent != null && otherEvent != event) {
      reporter.accept(cursor + " has both event=" + event + " and event=" + otherEvent);
    } else if (otherCursor != null && !otherCursor.equals(cursor)) {
      reporter.accept("event=" + event + " is both at " + cursor + " and at " + otherCursor);
    } else if (refusedEvents.get(event)) {
      reporter.accept("event=" + event + " is at " + cursor + ", although it was refused");
    } else if (step != null && step.getValue().compareTo(cursor) > 0) {
      reporter.accept(
          "went from " + step.getKey() + " to " + step.getValue() + ", and missed " + cursor);
    }
  }

  /** Records how far the log reaches. It fits one page, so a page with a gap has its last entry. */
  void recordPage(EventPage page) {
    if (!page.entries().isEmpty()) {
      Cursor cursor = page.entries().get(page.entries().size() - 1).cursor();
      lastRead = lastRead == null || cursor.compareTo(lastRead) > 0 ? cursor : lastRead;
    }
  }

  /**
   * Returns whether a page has shown so many entries after {@code cursor} that they fill the log.
   */
  boolean isRetentionFilledAfter(Cursor cursor) {
    long filledOffset = cursor.offset() + MIN_RETAINED_COUNT;
    return lastRead != null
        && filledOffset <= lastRead.offset()
        && filledOffset <= eventCount - refusedEvents.cardinality();
  }
}
