package io.kinetra.verify.input;

import io.kinetra.config.BadInputException;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.trace.EventType;
import io.kinetra.trace.NodeAddresses;
import io.kinetra.trace.Trace;
import io.kinetra.trace.TraceDigest;
import io.kinetra.trace.TraceEvent;
import io.kinetra.trace.TraceReader;
import io.kinetra.trace.TraceWriter;
import io.kinetra.verify.model.Limits;
import java.util.BitSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sorts a stored trace into the partitions of {@link BatchedStreams}, on all cores, one slice of
 * time after another. Each group of streams first routes its events, and each partition then merges
 * what the groups have routed to it. The order is that of one {@link TraceReader}.
 */
public final class TracePartitioner {
  private static final int GROUP_COUNT = 64;
  private static final long MIN_SLICE_NANOS = Limits.MILLISECOND;

  /** A list of events, whose memory each second slice reuses. */
  private static final class Buffer {
    final TraceWriter writer = new PaddedWriters.Trace();
    private WireWriter spare = new PaddedWriters.Wire();

    TraceEvent takeEvents() {
      TraceWriter.Chunk chunk = writer.takeChunk(spare);
      spare = chunk.bytes();
      return new TraceEvent().wrap(chunk);
    }
  }

  /** One buffer for the events without a node, and then one for each partition. */
  private final class Routes {
    final List<Buffer> buffers = Stream.generate(Buffer::new).limit(partitionCount + 1L).toList();

    TraceWriter getWriter(int node) {
      if (node >= nodeCount) {
        throw new BadInputException(
            "the trace has an event of node=" + node + ", but node_count=" + nodeCount);
      }
      return buffers.get(node == NodeAddresses.NO_NODE ? 0 : 1 + node % partitionCount).writer;
    }
  }

  /** Some streams of one machine. */
  private final class Group {
    final TraceReader reader;
    final Routes routes = new Routes();

    /** The few events from which others are inferred. */
    final Buffer evidence = new Buffer();

    @Nullable TraceEvent next;
    int hostPosition;
    long lastNanos;

    Group(TraceReader reader) {
      this.reader = reader;
      next = reader.readNext();
      hostPosition = next == null ? 0 : reader.getHostPosition();
    }

    void routeEvents(long endNanos) {
      TraceEvent event = next;
      long nowNanos = lastNanos;
      for (; event != null && event.getTimeNanos() < endNanos; event = reader.readNext()) {
        nowNanos = event.getTimeNanos();
        routes.getWriter(event.getNode()).copy(event);
        if (gaps.isEvidence(event, hostPosition)) {
          evidence.writer.copy(event);
        }
        sourceListener.accept(reader.getSourceIndex(), event.getNode());
      }
      next = event;
      lastNanos = nowNanos;
    }
  }

  /** Learns that a stream has an event of a node. Different streams may call it at once. */
  public interface SourceListener {
    void accept(int sourceIndex, int node);
  }

  private record Cursor(TraceEvent event, int bufferIndex) implements Comparable<Cursor> {
    @Override
    public int compareTo(Cursor other) {
      int order = Long.compare(event.getTimeNanos(), other.event.getTimeNanos());
      return order != 0 ? order : Integer.compare(bufferIndex, other.bufferIndex);
    }
  }

  private final int nodeCount;
  private final int partitionCount;
  private final TaskPool pool;
  private final List<Group> groups;
  private final Routes inferredEvents;
  private final AssumedProcesses assumed;
  private final GapInference gaps;
  private final SourceListener sourceListener;

  public TracePartitioner(
      Trace trace, int partitionCount, TaskPool pool, SourceListener sourceListener) {
    this.partitionCount = partitionCount;
    this.pool = pool;
    this.sourceListener = sourceListener;
    nodeCount = trace.getManifest().nodeCount();
    inferredEvents = new Routes();
    assumed = new AssumedProcesses(trace, inferredEvents::getWriter);
    gaps = new GapInference(trace, inferredEvents::getWriter, assumed.getNodes());
    groups = trace.readInGroups(GROUP_COUNT).stream().map(Group::new).toList();
  }

  public BitSet getAssumedNodes() {
    return assumed.getNodes();
  }

  /** Returns the trace's digest, once all events are submitted. */
  public String formatDigest() {
    return groups.isEmpty() ? new TraceDigest(0).format() : groups.get(0).reader.formatDigest();
  }

  /** Submits every event to {@code streams}, and returns the time that follows the last one. */
  public long submitAll(BatchedStreams streams) {
    long sliceNanos = MIN_SLICE_NANOS;
    for (long startNanos = findNextNanos();
        startNanos != Limits.NEVER;
        startNanos = findNextNanos()) {
      long limitNanos = startNanos + Math.min(sliceNanos, Limits.NEVER - Math.max(0, startNanos));
      pool.run(groups.size(), index -> groups.get(index).routeEvents(limitNanos));
      long endNanos = findNextNanos() == Limits.NEVER ? findEndNanos() : limitNanos;
      inferEvents(startNanos, endNanos);
      pool.run(partitionCount + 1, index -> mergePartition(index, streams));
      sliceNanos =
          streams.isFull()
              ? Math.max(MIN_SLICE_NANOS, sliceNanos / 2)
              : Math.min(Limits.SECOND, sliceNanos * 5 / 4);
      streams.submit(endNanos, false);
    }
    streams.submit(findEndNanos(), true);
    return findEndNanos();
  }

  private long findNextNanos() {
    return groups.stream()
        .mapToLong(group -> group.next == null ? Limits.NEVER : group.next.getTimeNanos())
        .min()
        .orElse(Limits.NEVER);
  }

  private long findEndNanos() {
    return groups.stream().mapToLong(group -> group.lastNanos).max().orElse(0) + 1;
  }

  private void inferEvents(long startNanos, long endNanos) {
    assumed.advanceTo(startNanos, /* isPhase= */ false);
    drainInOrder(
        groups.stream().map(group -> group.evidence).toList(),
        (event, groupIndex) -> {
          assumed.advanceTo(event.getTimeNanos(), event.getType() == EventType.PHASE);
          gaps.advanceTo(event.getTimeNanos());
          gaps.inspect(event, groups.get(groupIndex).hostPosition);
        });
    assumed.advanceTo(endNanos - 1, /* isPhase= */ false);
    gaps.advanceTo(endNanos - 1);
  }

  private void mergePartition(int index, BatchedStreams streams) {
    TraceWriter target =
        index == 0 ? streams.getGlobalWriter() : streams.getPartitionWriter(index - 1);
    drainInOrder(
        Stream.concat(Stream.of(inferredEvents), groups.stream().map(group -> group.routes))
            .map(routes -> routes.buffers.get(index))
            .toList(),
        (event, unused) -> target.copy(event));
  }

  /** Passes the events of {@code buffers} on by time and then by their buffer's index. */
  private static void drainInOrder(List<Buffer> buffers, ObjIntConsumer<TraceEvent> consumer) {
    PriorityQueue<Cursor> cursors = new PriorityQueue<>();
    for (int index = 0; index < buffers.size(); index++) {
      TraceEvent event = buffers.get(index).takeEvents();
      if (event.advance()) {
        cursors.add(new Cursor(event, index));
      }
    }
    for (Cursor cursor = cursors.poll(); cursor != null; cursor = cursors.poll()) {
      consumer.accept(cursor.event(), cursor.bufferIndex());
      if (cursor.event().advance()) {
        cursors.add(cursor);
      }
    }
  }
}
