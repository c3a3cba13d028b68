package io.kinetra.verify.history;

import com.github.luben.zstd.Zstd;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.event.MemberCause;
import io.kinetra.core.event.MemberStatus;
import io.kinetra.trace.ActorName;
import io.kinetra.trace.EventType;
import io.kinetra.trace.NodeAddresses;
import io.kinetra.trace.Records;
import io.kinetra.trace.RequestResult;
import io.kinetra.trace.TraceEvent;
import io.kinetra.trace.TraceWriter;
import io.kinetra.trace.WorkloadNames;
import io.kinetra.verify.report.Report;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Writes an index while the chunks of a trace pass by. It copies the records that explain changes
 * of status and ownership into lists, each a series of compressed blocks in one file. The records
 * of a list are not in time order; {@link TraceIndex} sorts them.
 */
public final class IndexBuilder implements AutoCloseable {
  private static final int BLOCK_LENGTH = 16 << 10;

  /** The limit on the length of a series: about eleven days. */
  private static final int MAX_PERIOD_COUNT = 10_000_000;

  /** A view's id, or a status of an incarnation. */
  private record Novelty(long id, int refutation, int status) {}

  private final Path path;
  private final Path temporaryPath;
  private final OutputStream output;
  private final IndexKeys keys;
  private final @Nullable WireWriter[] buffers;
  private final long[] lastNanos;
  private final LongArrayList blocks = new LongArrayList();
  private final List<IntArrayList> activity = new ArrayList<>();
  private final List<BitSet> nodesBySource = new ArrayList<>();
  private final Map<Novelty, TraceEvent> firstEvents = new LinkedHashMap<>();
  private final TraceEvent event = new TraceEvent();
  private long offset;

  public IndexBuilder(Path path, int nodeCount) throws IOException {
    this.path = path;
    // The JDK creates it with mode 0600, which suits the actor names in it.
    temporaryPath =
        Files.createTempFile(path.toAbsolutePath().getParent(), path.getFileName() + ".", ".tmp");
    output = new BufferedOutputStream(Files.newOutputStream(temporaryPath), 1 << 20);
    keys = new IndexKeys(nodeCount);
    buffers = new WireWriter[keys.getKeyCount()];
    lastNanos = new long[buffers.length];
    Arrays.stream(Activity.values()).forEach(unused -> activity.add(new IntArrayList()));
  }

  /** Lets {@link #noteSource} run for that many streams at once, and beside {@link #add}. */
  public void reserveSources(int sourceCount) {
    while (nodesBySource.size() < sourceCount) {
      nodesBySource.add(new BitSet());
    }
  }

  /** Notes that a stream has events of the node. */
  public void noteSource(int sourceIndex, int node) {
    reserveSources(sourceIndex + 1);
    if (node != NodeAddresses.NO_NODE && !nodesBySource.get(sourceIndex).get(node)) {
      nodesBySource.get(sourceIndex).set(node);
    }
  }

  /**
   * Indexes one batch.
   *
   * @param areSources whether each chunk continues the stored stream of the same index
   */
  public void add(List<TraceWriter.Chunk> chunks, boolean areSources) {
    for (int i = 0; i < chunks.size(); i++) {
      event.wrap(chunks.get(i));
      while (event.advance()) {
        if (event.getType() != EventType.DATAGRAM && event.getType() != EventType.HANDLED) {
          addEvent();
        }
        if (areSources && event.getType() == EventType.PROCESS) {
          noteSource(i, event.getNode());
        }
      }
    }
  }

  /** Returns {@code chunk} without the frequent events that {@link #add} ignores. */
  public static TraceWriter.Chunk removeBulkEvents(TraceWriter.Chunk chunk) {
    TraceWriter kept = new TraceWriter();
    for (TraceEvent next = new TraceEvent().wrap(chunk); next.advance(); ) {
      boolean isIgnored =
          switch (next.getType()) {
            case DATAGRAM, HANDLED, ROUTE, ONE_WAY, REGISTRATION -> true;
            case REQUEST -> Records.Request.read(next).result() == RequestResult.OK;
            default -> false;
          };
      if (!isIgnored) {
        kept.copy(next);
      }
    }
    return kept.takeChunk(new WireWriter());
  }

  /** Completes the file and moves it to its path. */
  public void finish(Report report, long traceLength, long endNanos) throws IOException {
    firstEvents.values().forEach(first -> append(IndexKeys.OVERVIEW, first));
    for (int key = 0; key < buffers.length; key++) {
      flush(key);
    }
    Map<String, int[]> series = new LinkedHashMap<>();
    for (Activity kind : Activity.values()) {
      series.put(Records.formatConstant(kind), activity.get(kind.ordinal()).toIntArray());
    }
    IndexSummary summary =
        new IndexSummary(
            traceLength,
            endNanos,
            IndexSummary.MAPPER.readTree(report.toJson()),
            series,
            nodesBySource.stream().map(BitSet::toLongArray).toList(),
            blocks.toLongArray());
    byte[] json = IndexSummary.MAPPER.writeValueAsBytes(summary);
    output.write(Zstd.compress(json, 1));
    WireWriter trailer = new WireWriter().writeLong(offset).writeInt(json.length);
    output.write(
        trailer.writeInt(IndexSummary.FORMAT_VERSION).writeInt(IndexSummary.MAGIC).toByteArray());
    output.close();
    Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
  }

  /** Removes an unfinished file. */
  @Override
  public void close() throws IOException {
    output.close();
    Files.deleteIfExists(temporaryPath);
  }

  private void addEvent() {
    switch (event.getType()) {
      case MEMBER -> addMember(Records.MemberChange.read(event));
      case LEASE -> append(keys.getNodeKey(event.getNode()), event);
      case VIEW -> {
        append(keys.getNodeKey(event.getNode()), event);
        if (keepIfFirst(new Novelty(Records.ViewChange.read(event).id(), 0, -1))) {
          count(Activity.VIEWS);
        }
      }
      case ACTOR -> addActor(Records.ActorChange.read(event));
      case REQUEST -> {
        Records.Request request = Records.Request.read(event);
        if (!request.isOneWay() && request.result() != RequestResult.OK) {
          count(Activity.FAILED_REQUESTS);
        }
      }
      case PROCESS, FAULT, PHASE, CONDITION, GAP, NOTE, FAILURE -> {
        append(IndexKeys.OVERVIEW, event);
        if (event.getNode() != NodeAddresses.NO_NODE) {
          append(keys.getNodeKey(event.getNode()), event);
        }
      }
      case CALLER, MOVE, STEP, EXCEPTION -> {
        String name = Objects.requireNonNull(ActorName.find(event)).name();
        append(keys.getNameKey(new Records.Name(WorkloadNames.NO_ID, name)), event);
        if (event.getType() == EventType.EXCEPTION) {
          append(keys.getNodeKey(event.getNode()), event);
        }
      }
      case LOOKUP,
          HANDLED,
          DATAGRAM,
          PROBE,
          ROUTE,
          TELL,
          STATE,
          REPLICA,
          LOAD,
          VIOLATION,
          ONE_WAY,
          LEDGER,
          GENERATION,
          DRAIN,
          PAIRS,
          REGISTRATION -> {}
    }
  }

  private void addMember(Records.MemberChange change) {
    append(keys.getNodeKey(event.getNode()), event);
    if (change.member() == NodeAddresses.NO_NODE || change.status() == MemberStatus.ALIVE) {
      return;
    }
    long generationKey = (long) change.member() << Integer.SIZE | change.generation();
    boolean isFirstHand =
        change.cause() == MemberCause.PROBE_TIMEOUT
            || change.cause() == MemberCause.SUSPICION_TIMEOUT;
    if (isFirstHand) {
      append(keys.getSubjectKey(change.member()), event);
    }
    if ((isFirstHand || change.cause() == MemberCause.VIEW)
        && keepIfFirst(
            new Novelty(generationKey, change.refutation(), change.status().ordinal()))) {
      count(change.status() == MemberStatus.SUSPECT ? Activity.SUSPICIONS : Activity.DEATHS);
    }
  }

  private void addActor(Records.ActorChange change) {
    append(keys.getNameKey(change.name()), event);
    if (!change.wasRunning()) {
      count(Activity.ACTOR_CHANGES);
    }
  }

  /** Keeps the event if it is the earliest of its kind, and returns whether the kind is new. */
  private boolean keepIfFirst(Novelty novelty) {
    TraceEvent first = firstEvents.get(novelty);
    if (first == null || event.getTimeNanos() < first.getTimeNanos()) {
      firstEvents.put(novelty, event.copy());
    }
    return first == null;
  }

  private void count(Activity kind) {
    IntArrayList counts = activity.get(kind.ordinal());
    int period = (int) Math.min(MAX_PERIOD_COUNT, event.getTimeNanos() / Activity.PERIOD_NANOS);
    while (counts.size() <= period) {
      counts.add(0);
    }
    counts.set(period, counts.getInt(period) + 1);
  }

  private void append(int key, TraceEvent record) {
    WireWriter buffer = buffers[key];
    if (buffer == null) {
      buffer = new WireWriter();
      buffers[key] = buffer;
    }
    record.copyRecordTo(buffer, lastNanos[key]);
    lastNanos[key] = record.getTimeNanos();
    if (buffer.getLength() >= BLOCK_LENGTH - 256) {
      flush(key);
    }
  }

  private void flush(int key) {
    WireWriter buffer = buffers[key];
    if (buffer == null || buffer.getLength() == 0) {
      return;
    }
    byte[] compressed = Zstd.compress(buffer.toByteArray(), 1);
    try {
      output.write(compressed);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    blocks.addElements(
        blocks.size(), new long[] {key, offset, compressed.length, buffer.getLength()});
    offset += compressed.length;
    buffer.clear();
    lastNanos[key] = 0;
  }
}
