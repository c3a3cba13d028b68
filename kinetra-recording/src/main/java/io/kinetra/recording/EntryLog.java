package io.kinetra.recording;

import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.config.Config;
import io.kinetra.core.model.NodeIdentity;
import io.kinetra.core.transport.Channel;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Collects one loop's entries into blocks and segments, on that loop's thread. */
final class EntryLog implements EntrySink {
  /** The longest time that an entry stays in memory, and so the most that a crash loses. */
  static final long FLUSH_INTERVAL_NANOS = 200_000_000;

  private static final int BLOCK_LENGTH = 64 << 10;

  private final Channel channel;
  private final boolean hasInputs;
  private final BlockQueue queue;
  private final HeaderFactory headers;
  private final WireWriter block = new WireWriter();
  private @Nullable SegmentHeader header;

  private long segmentDurationNanos;

  private long blockStartNanos;
  private long nowNanos;
  private long lastEntryNanos;
  private long entryCount;

  EntryLog(Channel channel, boolean hasInputs, BlockQueue queue, HeaderFactory headers) {
    this.channel = channel;
    this.hasInputs = hasInputs;
    this.queue = queue;
    this.headers = headers;
  }

  void start(long startNanos, NodeIdentity identity, Config config, WireWriter startPayload) {
    advanceTo(startNanos);
    segmentDurationNanos = config.get(RecordingConfig.SEGMENT_DURATION);
    beginSegment(headers.createFirst(identity, config, channel, hasInputs, nowNanos));
    append(EntryType.START, startPayload);
    flush();
  }

  /** Sets the time of the following entries. */
  void advanceTo(long timeNanos) {
    nowNanos = timeNanos;
  }

  @Override
  public void append(EntryType type, WireWriter payload) {
    if (block.getLength() == 0) {
      blockStartNanos = nowNanos;
    }
    Entry.write(block, type, nowNanos - lastEntryNanos, payload);
    lastEntryNanos = nowNanos;
    entryCount++;
    if (block.getLength() >= BLOCK_LENGTH) {
      flush();
    }
  }

  /** Appends an entry as a block of its own, whose {@code payload} the writer thread builds. */
  void appendDeferred(EntryType type, Supplier<WireWriter> payload) {
    flush();
    long elapsedNanos = nowNanos - lastEntryNanos;
    lastEntryNanos = nowNanos;
    entryCount++;
    queue.offerDeferred(
        Objects.requireNonNull(header),
        () -> {
          WireWriter entry = new WireWriter();
          Entry.write(entry, type, elapsedNanos, payload.get());
          return entry.toByteArray();
        });
  }

  boolean hasDeferredEntry() {
    return queue.hasDeferredBlock();
  }

  boolean hasUnflushedEntries() {
    return block.getLength() > 0;
  }

  /** Flushes unless the loop's next poll, at {@code deadlineNanos}, is early enough to do it. */
  void flushIfDue(long deadlineNanos) {
    if (hasUnflushedEntries()
        && Math.max(nowNanos, deadlineNanos) >= blockStartNanos + FLUSH_INTERVAL_NANOS) {
      flush();
    }
  }

  boolean isRotationDue() {
    return queue.isRotationDue(Objects.requireNonNull(header), nowNanos, segmentDurationNanos);
  }

  /** Begins a new segment. */
  void rotate() {
    SegmentHeader last = Objects.requireNonNull(header);
    flush();
    beginSegment(headers.createNext(last, entryCount, nowNanos));
  }

  void stop(long stopNanos) {
    advanceTo(stopNanos);
    append(EntryType.STOP, new WireWriter(0));
    flush();
    queue.close();
  }

  private void beginSegment(SegmentHeader next) {
    header = next;

    lastEntryNanos = nowNanos;
  }

  private void flush() {
    if (hasUnflushedEntries()) {
      queue.offer(Objects.requireNonNull(header), block.toByteArray());

      block.clear();
    }
  }
}
