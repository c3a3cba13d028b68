package io.kinetra.trace;

import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.event.RejectReason;
import io.kinetra.core.transport.Channel;
import io.kinetra.core.transport.DatagramHeader;
import io.kinetra.scenario.DiskState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes one stream of events without allocating. A stream is confined to one thread at a time and
 * may hold the events of several nodes. Times are run times; one that is earlier than its
 * predecessor is raised to it. Events of a node's loops are written through a {@link NodeTrace}.
 *
 * <p>Record layout: type (uint8), the length of the rest (uint24), the time since the previous
 * record and the node index plus 1 (varints), then the body that {@link TraceEvent} decodes.
 */
public class TraceWriter {
  /** Receives the stream's bytes as soon as they change. */
  interface CommitListener {
    /** Reports that the buffer changed from {@code offset} to its end. */
    void onCommit(WireWriter buffer, int offset);

    /** Reports that a record follows, before which the listener may take the buffer. */
    void beforeRecord(int bufferLength);
  }

  /** A piece of a stream; its first record's time is relative to {@code baseNanos}. */
  public record Chunk(long baseNanos, long lastNanos, WireWriter bytes) {}

  static final int RECORD_HEADER_LENGTH = Integer.BYTES;
  private static final int NO_OFFSET = -1;

  private final @Nullable CommitListener listener;
  private WireWriter buffer = new WireWriter();
  private long baseNanos;
  private long lastNanos;
  private int recordOffset;
  private int deliveryOffset = NO_OFFSET;
  private int deliveryNode;
  private int controlCaptureLength = Integer.MAX_VALUE;
  private int dataCaptureLength = Integer.MAX_VALUE;

  /** Creates a stream that accumulates in memory until {@link #takeChunk}. */
  public TraceWriter() {
    this(null);
  }

  TraceWriter(@Nullable CommitListener listener) {
    this.listener = listener;
  }

  /** Stores only the header of each datagram on {@code channel}, which is all the checkers read. */
  public void omitPayloads(Channel channel) {
    if (channel == Channel.CONTROL) {
      controlCaptureLength = DatagramHeader.MAX_LENGTH;
    } else {
      dataCaptureLength = DatagramHeader.MAX_LENGTH;
    }
  }

  /** Returns the number of bytes written since the last {@link #takeChunk}. */
  public int getBufferedLength() {
    return buffer.getLength();
  }

  /** Returns the records written so far, and continues in {@code replacement}. */
  public Chunk takeChunk(WireWriter replacement) {
    Chunk chunk = new Chunk(baseNanos, lastNanos, buffer);
    buffer = replacement.clear();
    baseNanos = lastNanos;
    deliveryOffset = NO_OFFSET;
    return chunk;
  }

  public void recordProcess(long timeNanos, int node, ProcessEvent event) {
    begin(EventType.PROCESS, timeNanos, node).writeByte(event.ordinal());
    commit();
  }

  /** Records that the events of a process begin here, although it started earlier. */
  public void recordRunningProcess(long timeNanos, int node) {
    begin(EventType.PROCESS, timeNanos, node)
        .writeByte(ProcessEvent.START.ordinal())
        .writeByte(DiskState.INTACT.ordinal())
        .writeBoolean(true);
    commit();
  }

  /** Records the start of a process on a data directory in the state {@code disk}. */
  public void recordStart(long timeNanos, int node, DiskState disk) {
    WireWriter body =
        begin(EventType.PROCESS, timeNanos, node).writeByte(ProcessEvent.START.ordinal());
    if (disk != DiskState.INTACT) {
      body.writeByte(disk.ordinal());
    }
    commit();
  }

  /** Records the start or end of entry {@code index} of the scenario's faults. */
  public void recordFault(long timeNanos, int index, boolean isStart, String faultType) {
    WireWriter body = begin(EventType.FAULT, timeNanos, NodeAddresses.NO_NODE);
    body.writeVarLong(index).writeBoolean(isStart).writeString(faultType);
    commit();
  }

  /**
   * Records that the condition {@code id} now consists of {@code impairments}. An empty list ends
   * it.
   */
  public void recordCondition(long timeNanos, int id, List<Impairment> impairments) {
    WireWriter body = begin(EventType.CONDITION, timeNanos, NodeAddresses.NO_NODE);
    body.writeVarLong(id).writeVarLong(impairments.size());
    for (Impairment impairment : impairments) {
      impairment.write(body);
    }
    commit();
  }

  public void recordPhase(long timeNanos, RunPhase phase) {
    begin(EventType.PHASE, timeNanos, NodeAddresses.NO_NODE).writeByte(phase.ordinal());
    commit();
  }

  /** Records that events of {@code node} between the two times may be missing. */
  public void recordGap(long timeNanos, int node, long endNanos, String cause) {
    begin(EventType.GAP, timeNanos, node).writeVarLong(endNanos).writeString(cause);
    commit();
  }

  public void recordNote(long timeNanos, int node, String text) {
    begin(EventType.NOTE, timeNanos, node).writeString(text);
    commit();
  }

  /** Records a defect that fails the run; {@code node} may be {@link NodeAddresses#NO_NODE}. */
  public void recordFailure(long timeNanos, int node, String text) {
    begin(EventType.FAILURE, timeNanos, node).writeString(text);
    commit();
  }

  /** Records a plaintext datagram as {@code from} sends it. */
  public void recordSent(
      long timeNanos, Channel channel, int from, int to, byte[] bytes, int offset, int length) {
    begin(EventType.DATAGRAM, timeNanos, from).writeByte(DatagramEvent.SENT.ordinal()).writeByte(0);
    writeDatagram(channel, from, to, bytes, offset, length);
  }

  /**
   * Records a datagram immediately before the loop of {@code to} handles it. If the loop rejects
   * it, the {@link NodeTrace} turns this record into a rejection.
   */
  public void recordDelivered(
      long timeNanos, Channel channel, int from, int to, byte[] bytes, int offset, int length) {
    WireWriter body = begin(EventType.DATAGRAM, timeNanos, to);
    deliveryOffset = body.getLength();
    deliveryNode = to;
    body.writeByte(DatagramEvent.DELIVERED.ordinal()).writeByte(0);
    writeDatagram(channel, from, to, bytes, offset, length);
  }

  /** Records a lost datagram at {@code node}, which is its sender or its destination. */
  public void recordDropped(
      long timeNanos,
      int node,
      DropReason reason,
      Channel channel,
      int from,
      int to,
      byte[] bytes,
      int offset,
      int length) {
    WireWriter body = begin(EventType.DATAGRAM, timeNanos, node);
    body.writeByte(DatagramEvent.DROPPED.ordinal()).writeByte(reason.ordinal());
    writeDatagram(channel, from, to, bytes, offset, length);
  }

  /** Records a datagram that is rejected before it reaches a loop. */
  public void recordRejected(
      long timeNanos,
      RejectReason reason,
      Channel channel,
      int from,
      int to,
      byte[] bytes,
      int offset,
      int length) {
    WireWriter body = begin(EventType.DATAGRAM, timeNanos, to);
    body.writeByte(DatagramEvent.REJECTED.ordinal()).writeByte(reason.ordinal());
    writeDatagram(channel, from, to, bytes, offset, length);
  }

  /** Appends the record at which {@code event} stands, with the time {@code event} reports. */
  public void copy(TraceEvent event) {
    if (event.getType() == EventType.GAP) {
      // Its end is the only absolute time in a body, so it must move to the run's clock too.
      Records.Gap gap = Records.Gap.read(event);
      recordGap(event.getTimeNanos(), event.getNode(), gap.endNanos(), gap.cause());
      return;
    }
    event.copyBodyTo(begin(event.getType(), event.getTimeNanos(), event.getNode()));
    commit();
  }

  /** Turns the latest delivery to {@code node} into a rejection; returns false if there is none. */
  boolean tryRejectDelivery(int node, RejectReason reason) {
    if (deliveryOffset == NO_OFFSET || deliveryNode != node) {
      return false;
    }
    buffer.getBuffer()[deliveryOffset] = (byte) DatagramEvent.REJECTED.ordinal();
    buffer.getBuffer()[deliveryOffset + 1] = (byte) reason.ordinal();
    if (listener != null) {
      listener.onCommit(buffer, deliveryOffset);
    }
    deliveryOffset = NO_OFFSET;
    return true;
  }

  /** Starts a record and returns the writer of its body. */
  WireWriter begin(EventType type, long timeNanos, int node) {
    if (listener != null) {
      listener.beforeRecord(buffer.getLength());
    }
    long elapsedNanos = Math.max(0, timeNanos - lastNanos);
    lastNanos += elapsedNanos;
    recordOffset = buffer.getLength();
    return writeHeader(buffer, type, elapsedNanos, node);
  }

  static WireWriter writeHeader(WireWriter target, EventType type, long elapsedNanos, int node) {
    return target.writeInt(type.ordinal()).writeVarLong(elapsedNanos).writeVarLong(node + 1L);
  }

  /**
   * Stores the length of the record that begins at {@code recordOffset} and ends {@code target}.
   */
  static void completeHeader(WireWriter target, int recordOffset) {
    byte[] bytes = target.getBuffer();
    int length = target.getLength() - recordOffset - RECORD_HEADER_LENGTH;
    bytes[recordOffset + 1] = (byte) length;
    bytes[recordOffset + 2] = (byte) (length >>> 8);
    bytes[recordOffset + 3] = (byte) (length >>> 16);
  }

  /** Returns the time of the record that {@link #begin} started last. */
  long getLastNanos() {
    return lastNanos;
  }

  void commit() {
    completeHeader(buffer, recordOffset);
    if (listener != null) {
      listener.onCommit(buffer, recordOffset);
    }
  }

  private void writeDatagram(
      Channel channel, int from, int to, byte[] bytes, int offset, int length) {
    int captureLength = channel == Channel.CONTROL ? controlCaptureLength : dataCaptureLength;
    buffer.writeByte(channel.ordinal()).writeVarLong(from + 1L).writeVarLong(to + 1L);
    buffer.writeVarLong(length).writeRawBytes(bytes, offset, Math.min(length, captureLength));
    commit();
  }
}
