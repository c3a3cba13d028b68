package io.kinetra.verify.history;

import com.fasterxml.jackson.databind.JsonNode;
import io.kinetra.trace.ActorSelector;
import io.kinetra.trace.BlockScan;
import io.kinetra.trace.FileRanges;
import io.kinetra.trace.Records;
import io.kinetra.trace.Trace;
import io.kinetra.trace.TraceEvent;
import io.kinetra.trace.TraceReader;
import io.kinetra.trace.WorkloadNames;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads an index. Each list is returned in time order, as events that stay valid. It is
 * thread-safe.
 */
public final class TraceIndex {
  private static final int BLOCK_FIELD_COUNT = 4;

  private final Trace trace;
  private final Path path;
  private final IndexSummary summary;
  private final IndexKeys keys;

  private TraceIndex(Trace trace, Path path, IndexSummary summary) {
    this.trace = trace;
    this.path = path;
    this.summary = summary;
    keys = new IndexKeys(trace.getManifest().nodeCount());
  }

  /** Returns the index at {@code path}, or null if it is absent, of another version or stale. */
  public static @Nullable TraceIndex tryOpen(Trace trace, Path path) throws IOException {
    if (!Files.isRegularFile(path)
        || !Files.isReadable(path)
        || Files.size(path) < IndexSummary.TRAILER_LENGTH) {
      return null;
    }
    try (FileChannel file = FileChannel.open(path)) {
      long trailerOffset = file.size() - IndexSummary.TRAILER_LENGTH;
      ByteBuffer trailer = FileRanges.read(file, trailerOffset, IndexSummary.TRAILER_LENGTH);
      long offset = trailer.getLong();
      int length = trailer.getInt();
      if (trailer.getInt() != IndexSummary.FORMAT_VERSION
          || trailer.getInt() != IndexSummary.MAGIC) {
        return null;
      }
      byte[] json = FileRanges.decompress(file, offset, (int) (trailerOffset - offset), length);
      IndexSummary summary = IndexSummary.MAPPER.readValue(json, IndexSummary.class);
      return summary.traceLength() == trace.computeLength()
          ? new TraceIndex(trace, path, summary)
          : null;
    }
  }

  public Trace getTrace() {
    return trace;
  }

  public long getEndNanos() {
    return summary.endNanos();
  }

  /** Returns the run's report in its JSON form. */
  public JsonNode getReport() {
    return summary.report();
  }

  /** Returns the counts of each {@link Activity}, by its lower-case name. */
  public Map<String, int[]> getActivity() {
    return summary.activity();
  }

  /**
   * Returns the faults, process events, gaps and notes, the first installation of each view, and
   * the first suspicion and verdict of each incarnation.
   */
  public List<TraceEvent> readOverview() {
    return read(IndexKeys.OVERVIEW, event -> true);
  }

  /** Returns the node's process, member, view and lease events, with its gaps and notes. */
  public List<TraceEvent> readNode(int node) {
    return read(keys.getNodeKey(node), event -> true);
  }

  /**
   * Returns the suspicions and verdicts that other nodes formed of the node on their own evidence.
   */
  public List<TraceEvent> readAccusations(int node) {
    return read(keys.getSubjectKey(node), event -> true);
  }

  /** Returns the transitions, players, steps and exceptions of all activations of the actor. */
  public List<TraceEvent> readActor(ActorSelector actor) {
    return actor.listNames().stream()
        .map(name -> keys.getNameKey(new Records.Name(WorkloadNames.NO_ID, name)))
        .distinct()
        .flatMap(key -> read(key, actor::matches).stream())
        .sorted(Comparator.comparingLong(TraceEvent::getTimeNanos))
        .toList();
  }

  public int getBucketCount() {
    return keys.getBucketCount();
  }

  /** Returns the same for one bucket's names. */
  public List<TraceEvent> readBucket(int bucket) {
    return read(keys.getBucketKey(bucket), event -> true);
  }

  /**
   * Returns a reader of the streams that hold events of any of {@code nodes}, or of all if it is
   * empty.
   */
  public TraceReader readFrom(long timeNanos, BitSet nodes) {
    return trace.readFrom(timeNanos, source -> hasAnyNode(source, nodes));
  }

  /** Prepares a parallel search of the same streams. */
  public BlockScan scan(long fromNanos, long toNanos, BitSet nodes) {
    return trace.scan(fromNanos, toNanos, source -> hasAnyNode(source, nodes));
  }

  private boolean hasAnyNode(int source, BitSet nodes) {
    List<long[]> nodesBySource = summary.nodesBySource();
    return nodes.isEmpty()
        || (source < nodesBySource.size()
            && BitSet.valueOf(nodesBySource.get(source)).intersects(nodes));
  }

  private List<TraceEvent> read(int key, Predicate<TraceEvent> filter) {
    List<TraceEvent> events = new ArrayList<>();
    long[] blocks = summary.blocks();
    try (FileChannel file = FileChannel.open(path)) {
      for (int i = 0; i < blocks.length; i += BLOCK_FIELD_COUNT) {
        if (blocks[i] == key) {
          byte[] bytes =
              FileRanges.decompress(file, blocks[i + 1], (int) blocks[i + 2], (int) blocks[i + 3]);
          TraceEvent event = new TraceEvent().wrap(bytes, 0, bytes.length, 0);
          while (event.advance()) {
            if (filter.test(event)) {
              events.add(event.copy());
            }
          }
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    events.sort(Comparator.comparingLong(TraceEvent::getTimeNanos));
    return events;
  }
}
