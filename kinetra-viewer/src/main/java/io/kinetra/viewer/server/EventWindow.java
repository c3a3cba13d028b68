package io.kinetra.viewer.server;

import io.kinetra.trace.TraceEvent;
import java.util.Collections;
import java.util.List;

/** All events of a list from {@code fromNanos} up to, but not including, {@code toNanos}. */
record EventWindow(List<TraceEvent> events, long fromNanos, long toNanos) {
  /** Returns the number of events of the same time that precede the one at {@code index}. */
  int findOrdinal(int index) {
    return index - findPosition(events.get(index).getTimeNanos(), -1);
  }

  /** Returns the number of events at or before a time and an ordinal. */
  int findPosition(long timeNanos, int ordinal) {
    int first = findFirstAtOrAfter(timeNanos);
    return (int) Math.min(first + 1L + ordinal, findFirstAtOrAfter(timeNanos + 1));
  }

  private int findFirstAtOrAfter(long timeNanos) {
    // The comparator never reports a match, so the result encodes the insertion point.
    return -1
        - Collections.binarySearch(
            events, new TraceEvent(), (event, unused) -> event.getTimeNanos() < timeNanos ? -1 : 1);
  }
}
