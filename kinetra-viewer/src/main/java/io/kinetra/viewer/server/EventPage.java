package io.kinetra.viewer.server;

import io.kinetra.trace.EventFields;
import io.kinetra.trace.TraceEvent;
import io.kinetra.verify.history.TraceIndex;
import io.kinetra.viewer.explain.EventText;
import io.kinetra.viewer.explain.Provenance;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The events of one list around a position. A position is a time and an ordinal among the list's
 * events of that time.
 *
 * @param fromNanos the time from which no event is left out before the first row; 0 at the start
 * @param toNanos the same after the last row; above the run's end if no event follows
 */
record EventPage(List<Row> rows, long fromNanos, long toNanos) {
  /** The number of rows on each side of the position. */
  static final int SIDE_ROW_COUNT = 120;

  /**
   * One event.
   *
   * @param tone the word by which the page colours it
   * @param json its exported form, as text because a browser would round 64-bit numbers
   */
  record Row(
      long timeNanos,
      int ordinal,
      int node,
      String type,
      String tone,
      String text,
      String json,
      boolean isInferred) {}

  /** Cuts the page from {@code window}. */
  static EventPage cut(
      TraceIndex index, SlotNames slots, EventWindow window, long timeNanos, int ordinal) {
    List<TraceEvent> events = window.events();
    int position = window.findPosition(timeNanos, ordinal);
    int first = Math.max(0, position - SIDE_ROW_COUNT);
    int limit = Math.min(events.size(), position + SIDE_ROW_COUNT);
    return new EventPage(
        // Decoding moves an event's reader, and other requests share the cached events.
        IntStream.range(first, limit)
            .mapToObj(i -> toRow(index, slots, events.get(i).copy(), window.findOrdinal(i)))
            .toList(),
        first > 0 ? events.get(first).getTimeNanos() + 1 : window.fromNanos(),
        limit < events.size() ? events.get(limit - 1).getTimeNanos() : window.toNanos());
  }

  private static Row toRow(TraceIndex index, SlotNames slots, TraceEvent event, int ordinal) {
    Map<String, Object> fields = EventFields.describe(event, index.getTrace().getWallClock());
    Object tone =
        Stream.of("status", "event", "result", "type")
            .map(fields::get)
            .filter(Objects::nonNull)
            .findFirst()
            .orElseThrow();
    return new Row(
        event.getTimeNanos(),
        ordinal,
        event.getNode(),
        String.valueOf(fields.get("type")),
        tone.toString(),
        EventText.describe(event),
        EventFields.formatJson(slots.addNodes(fields, event.getTimeNanos())),
        Provenance.isInferred(index, event));
  }
}
