package io.kinetra.viewer.server;

import io.kinetra.verify.history.TraceIndex;
import io.kinetra.verify.trace.EventType;
import io.kinetra.verify.trace.Records;
import io.kinetra.verify.trace.TraceEvent;
import io.kinetra.verify.trace.TraceReader;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;

/**
 * Finds the events around a position that the index does not hold. It reads only the streams of the
 * chosen nodes, in growing slices of time, until the page is full or the work is spent.
 */
final class TraceScanner {
  /** The events decoded in each direction: about 0.2 s of work. */
  private static final long MAX_SCANNED_COUNT = 2_500_000;

  private static final long FIRST_SLICE_NANOS = 1_000_000;

  private final TraceIndex index;
  private final BitSet nodes;
  private final Predicate<TraceEvent> filter;
  private long scannedCount;

  private TraceScanner(TraceIndex index, BitSet nodes, Predicate<TraceEvent> filter) {
    this.index = index;
    this.nodes = nodes;
    this.filter = filter;
  }

  /** Scans for the datagrams of one node, among several nodes, or with no node, of all. */
  static TraceScanner forDatagrams(TraceIndex index, BitSet nodes) {
    int nodeCount = nodes.cardinality();
    return new TraceScanner(
        index,
        nodes,
        event -> {
          if (event.getType() != EventType.DATAGRAM
              || (nodeCount > 0 && !nodes.get(event.getNode()))) {
            return false;
          }
          Records.Datagram datagram = Records.Datagram.read(event);
          return nodeCount < 2
              || (datagram.from() >= 0
                  && datagram.to() >= 0
                  && nodes.get(datagram.from())
                  && nodes.get(datagram.to()));
        });
  }

  /** Scans for every event at the nodes. */
  static TraceScanner forAllEvents(TraceIndex index, BitSet nodes) {
    return new TraceScanner(
        index,
        nodes,
        event -> nodes.isEmpty() || (event.getNode() >= 0 && nodes.get(event.getNode())));
  }

  EventPage readPage(long timeNanos, int ordinal) {
    List<TraceEvent> events = new ArrayList<>();
    long toNanos = scanForward(timeNanos, events);
    scannedCount = 0;
    long fromNanos = timeNanos;
    int laterCount = events.size();
    for (long sliceNanos = FIRST_SLICE_NANOS;
        fromNanos > 0
            && events.size() - laterCount < EventPage.SIDE_ROW_COUNT
            && scannedCount < MAX_SCANNED_COUNT / 2;
        sliceNanos *= scannedCount < MAX_SCANNED_COUNT / 100 ? 8 : 2) {
      long startNanos = Math.max(0, fromNanos - sliceNanos);
      events.addAll(0, scanSlice(startNanos, fromNanos));
      fromNanos = startNanos;
    }
    return EventPage.cut(index, events, timeNanos, ordinal, fromNanos, toNanos);
  }

  /** Returns the time before which all events were examined. */
  private long scanForward(long startNanos, List<TraceEvent> events) {
    TraceReader reader = index.readFrom(startNanos, nodes);
    long previousNanos = startNanos;
    int laterCount = 0;
    for (TraceEvent event = reader.readNext(); event != null; event = reader.readNext()) {
      boolean isDone =
          laterCount >= EventPage.SIDE_ROW_COUNT || ++scannedCount >= MAX_SCANNED_COUNT;
      if (isDone && event.getTimeNanos() > previousNanos) {
        return event.getTimeNanos();
      }
      previousNanos = event.getTimeNanos();
      if (filter.test(event)) {
        events.add(event.copy());
        laterCount += previousNanos > startNanos ? 1 : 0;
      }
    }
    return index.getEndNanos() + 1;
  }

  private List<TraceEvent> scanSlice(long startNanos, long endNanos) {
    List<TraceEvent> events = new ArrayList<>();
    TraceReader reader = index.readFrom(startNanos, nodes);
    for (TraceEvent event = reader.readNext();
        event != null && event.getTimeNanos() < endNanos;
        event = reader.readNext()) {
      scannedCount++;
      if (filter.test(event)) {
        events.add(event.copy());
      }
    }
    return events;
  }
}
