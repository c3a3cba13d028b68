package io.kinetra.viewer.server;

import io.kinetra.trace.BlockScan;
import io.kinetra.trace.EventType;
import io.kinetra.trace.Records;
import io.kinetra.trace.TraceEvent;
import io.kinetra.verify.history.TraceIndex;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;

/**
 * Finds the events around a position that the index does not hold. It reads only the streams of the
 * chosen nodes, on all cores and in growing slices of time, until the page is full or the time is
 * up.
 */
final class TraceScanner {
  /** How long each direction is searched. The page asks for the next page before it needs it. */
  private static final long MAX_SEARCH_NANOS = 400_000_000;

  private static final long FIRST_SLICE_NANOS = 1_000_000;

  /** Bounds how far one slice can overrun the search's time. */
  private static final long MAX_SLICE_LENGTH =
      (16L << 20) * Runtime.getRuntime().availableProcessors();

  /** Bounds the memory of a slice in which every event matches. */
  private static final int MAX_SLICE_EVENT_COUNT = 100_000;

  private final TraceIndex index;
  private final BitSet nodes;
  private final Predicate<TraceEvent> filter;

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

  EventWindow readWindow(long timeNanos) {
    List<TraceEvent> events = new ArrayList<>();
    long fromNanos = search(timeNanos, -1, events);
    events.addAll(index.scan(timeNanos, timeNanos + 1, nodes).listEvents(filter));
    long toNanos = search(timeNanos + 1, 1, events);
    return new EventWindow(events, fromNanos, toNanos);
  }

  /** Adds the events on one side of {@code startNanos}, and returns the time that it reached. */
  private long search(long startNanos, int direction, List<TraceEvent> events) {
    long deadlineNanos = System.nanoTime() + MAX_SEARCH_NANOS;
    long limitNanos = direction < 0 ? 0 : index.getEndNanos() + 1;
    int fullCount = events.size() + EventPage.SIDE_ROW_COUNT;
    long edgeNanos = startNanos;
    long sliceNanos = FIRST_SLICE_NANOS;
    while (direction * (limitNanos - edgeNanos) > 0
        && events.size() < fullCount
        && System.nanoTime() < deadlineNanos) {
      long nextNanos =
          edgeNanos + direction * Math.min(sliceNanos, Math.abs(limitNanos - edgeNanos));
      BlockScan scan =
          index.scan(Math.min(edgeNanos, nextNanos), Math.max(edgeNanos, nextNanos), nodes);
      AtomicInteger matchCount = new AtomicInteger();
      int maxCount = sliceNanos > FIRST_SLICE_NANOS ? MAX_SLICE_EVENT_COUNT : Integer.MAX_VALUE;
      List<TraceEvent> found =
          scan.listEvents(event -> filter.test(event) && matchCount.incrementAndGet() <= maxCount);
      if (matchCount.get() > maxCount) {
        sliceNanos = FIRST_SLICE_NANOS;
      } else {
        events.addAll(direction < 0 ? 0 : events.size(), found);
        edgeNanos = nextNanos;
        sliceNanos *= scan.computeLength() < MAX_SLICE_LENGTH / 4 ? 4 : 1;
      }
    }
    return edgeNanos;
  }
}
