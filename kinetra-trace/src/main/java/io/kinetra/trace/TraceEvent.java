package io.kinetra.trace;

import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import java.util.Arrays;
import java.util.List;

/**
 * A reusable cursor over the records of one chunk. {@link #advance} reads a record's type, time and
 * node; the body is decoded on demand by the classes in {@link Records}.
 */
public final class TraceEvent {
  private static final List<EventType> TYPES = List.of(EventType.values());

  private final WireReader records = new WireReader();
  private final WireReader body = new WireReader();
  private EventType type = EventType.NOTE;
  private long timeNanos;
  private long offsetNanos;
  private int node;
  private int bodyOffset;
  private int bodyLength;

  /** Positions the cursor before the first record of a chunk. */
  public TraceEvent wrap(byte[] bytes, int offset, int length, long baseNanos) {
    records.wrap(bytes, offset, length);
    timeNanos = baseNanos;
    return this;
  }

  public TraceEvent wrap(TraceWriter.Chunk chunk) {
    return wrap(chunk.bytes().getBuffer(), 0, chunk.bytes().getLength(), chunk.baseNanos());
  }

  /** Adds {@code clockOffsetNanos} to every time, to move a machine's events to the run's clock. */
  void setOffsetNanos(long clockOffsetNanos) {
    offsetNanos = clockOffsetNanos;
  }

  long getOffsetNanos() {
    return offsetNanos;
  }

  /** Moves to the next record; returns false at the end of the chunk. */
  public boolean advance() {
    if (records.getRemaining() == 0) {
      return false;
    }
    int header = records.readInt();
    if ((header & 0xFF) >= TYPES.size()) {
      throw new MalformedMessageException("record type=" + (header & 0xFF) + " is unknown");
    }
    type = TYPES.get(header & 0xFF);
    int end = records.getPosition() + (header >>> 8);
    timeNanos += records.readVarLong();
    node = records.readVarInt() - 1;
    bodyLength = end - records.getPosition();
    bodyOffset = records.skip(bodyLength);
    return true;
  }

  public EventType getType() {
    return type;
  }

  public long getTimeNanos() {
    return timeNanos + offsetNanos;
  }

  /** Returns the node at which the event happened, or {@link NodeAddresses#NO_NODE}. */
  public int getNode() {
    return node;
  }

  /** Returns the index in the chunk's array that follows this record. */
  int getEndOffset() {
    return records.getPosition();
  }

  /** Returns a reader at the start of the body, valid until the next call. */
  WireReader openBody() {
    return body.wrap(records.getBuffer(), bodyOffset, bodyLength);
  }

  /** Returns this record as an event that stays valid when the cursor moves. */
  public TraceEvent copy() {
    TraceEvent copy = new TraceEvent();
    copy.records.wrap(Arrays.copyOfRange(records.getBuffer(), bodyOffset, bodyOffset + bodyLength));
    copy.type = type;
    copy.timeNanos = timeNanos;
    copy.offsetNanos = offsetNanos;
    copy.node = node;
    copy.bodyLength = bodyLength;
    return copy;
  }

  /**
   * Appends this record to a list whose last record has the time {@code previousNanos}, which may
   * be later.
   */
  public void copyRecordTo(WireWriter target, long previousNanos) {
    int recordOffset = target.getLength();
    copyBodyTo(TraceWriter.writeHeader(target, type, getTimeNanos() - previousNanos, node));
    TraceWriter.completeHeader(target, recordOffset);
  }

  boolean hasSameContent(TraceEvent other) {
    return type == other.type
        && getTimeNanos() == other.getTimeNanos()
        && node == other.node
        && Arrays.equals(
            records.getBuffer(),
            bodyOffset,
            bodyOffset + bodyLength,
            other.records.getBuffer(),
            other.bodyOffset,
            other.bodyOffset + other.bodyLength);
  }

  void copyBodyTo(WireWriter target) {
    target.writeRawBytes(records.getBuffer(), bodyOffset, bodyLength);
  }
}
