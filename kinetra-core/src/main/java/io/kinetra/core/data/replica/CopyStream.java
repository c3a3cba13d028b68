package io.kinetra.core.data.replica;

import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.link.LinkConfig;
import io.kinetra.core.data.replica.CopyProgress.Phase;
import io.kinetra.core.model.MemberRef;
import io.kinetra.core.wire.CopyMessages;
import java.util.ArrayDeque;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Sends a host's records to one holder. Its queues hold names, and a name's record is read when the
 * window has capacity, so a slow holder gets only the newest and delays no other.
 *
 * <p><i>Writes</i> change what the holder has. <i>Bulk</i> is the rest: first copies and repairs.
 * Each has a window of its own, so neither starves the other.
 */
final class CopyStream extends DataComponent {
  /** Other messages can pass between the pieces of a large record. */
  private static final int MAX_PIECE_LENGTH = 16 << 10;

  private static final long MAX_WRITE_WINDOW_BYTES = 512 << 10;

  /** A link's window grows only while more waits, and a write waits behind that excess. */
  private static final int MAX_LINK_WINDOW_COUNT = 2;

  /** OPENING to OPEN when the holder accepts; either to CLOSED. */
  enum State {
    OPENING,
    OPEN,
    CLOSED
  }

  /** A message in flight; {@code isLast} if it ends {@code record}. */
  private record Piece(
      CopyProgress progress,
      ReplicaRecord record,
      int length,
      boolean isLast,
      boolean isWrite,
      long sentNanos) {}

  /** A record of which the pieces from {@code offset} on remain to be sent. */
  private record Remainder(
      CopyProgress progress,
      ReplicaRecord record,
      byte[] payload,
      boolean isDelta,
      int offset,
      boolean isWrite) {
    boolean isStarted() {
      return offset > 0;
    }

    /** A holder assembles one long record at a time, and takes short ones between its pieces. */
    boolean isLong() {
      return payload.length > MAX_PIECE_LENGTH;
    }
  }

  /** See {@link CopyMessages.DemoteCopies}; it only advances. */
  enum Demotion {
    NONE,
    REQUESTED,
    CONFIRMED
  }

  Demotion demotion = Demotion.NONE;
  final MemberRef holder;
  final int id;

  /** Distinct among the host's streams that are not closed. */
  final int index;

  private final DeltaCache deltas;
  private final long writeWindowBytes;
  private final long maxBulkWindowBytes;
  private final BulkWindow bulkWindow = new BulkWindow();
  private final AckDelayMeter delays;
  private final ArrayDeque<CopyProgress> writes = new ArrayDeque<>();
  private final BulkQueue bulkQueue = new BulkQueue();
  private final ArrayDeque<Piece> inFlight = new ArrayDeque<>();
  private final byte[] pieceBuffer = new byte[MAX_PIECE_LENGTH];
  private State state = State.OPENING;
  private @Nullable Remainder nextWrite;
  private @Nullable Remainder nextBulk;
  private long inFlightWriteBytes;

  /** Whether a long write has been sent since the last piece of bulk, whose turn it then is. */
  private boolean isAfterLongWrite;

  private long waitStartNanos;

  /**
   * What the holder has last said of its own acks, and when the piece that it answered was sent.
   */
  private boolean isHolderDelayed;

  private long ackedSentNanos = Long.MIN_VALUE;

  private long sentByteCount;
  private int barrierCount;
  private int refusedCount;

  CopyStream(
      DataContext context,
      MemberRef holder,
      int id,
      int index,
      DeltaCache deltas,
      AckDelayMeter delays) {
    super(context);
    this.holder = holder;
    this.id = id;
    this.index = index;
    this.deltas = deltas;
    this.delays = delays;
    maxBulkWindowBytes = config.get(LinkConfig.PEER_QUEUE) / 3;
    writeWindowBytes = Math.min(MAX_WRITE_WINDOW_BYTES, config.get(LinkConfig.PEER_QUEUE) / 4);
    waitStartNanos = time.getNowNanos();
  }

  State getState() {
    return state;
  }

  void setState(State newState) {
    state = newState;
  }

  /** Returns for how long the holder has owed an answer without giving any. */
  long getSilenceNanos() {
    return state == State.OPEN && inFlight.isEmpty() ? 0 : time.getNowNanos() - waitStartNanos;
  }

  boolean isHolderDelayed() {
    return isHolderDelayed;
  }

  /** A holder that shares this host's delay may have noticed it later. */
  boolean isHolderTimely() {
    return !isHolderDelayed && delays.wasLateAt(ackedSentNanos);
  }

  void setHolderDelayed(boolean isDelayed) {
    isHolderDelayed = isDelayed;
  }

  long getSentByteCount() {
    return sentByteCount;
  }

  boolean hasReachedBarriers() {
    return barrierCount == 0;
  }

  /** Returns the number of names whose last answered record the holder refused. */
  int getRefusedCount() {
    return refusedCount;
  }

  /**
   * Sends the newest record of {@code copy}.
   *
   * @param isAwaited whether its actor serves, so that a first copy precedes those of other names
   */
  void addWrite(HostedCopy copy, boolean isAwaited) {
    CopyProgress progress = copy.getProgress(this);
    if (progress.phase == Phase.IDLE
        || progress.phase == Phase.REPAIR_QUEUED
        || progress.phase == Phase.FIRST_QUEUED) {
      queueWrite(progress, isAwaited);
      sendQueued();
    }
  }

  private void queueWrite(CopyProgress progress, boolean isAwaited) {
    if (progress.acked != null) {
      progress.phase = Phase.WRITE_QUEUED;
      writes.add(progress);
    } else if (isAwaited) {
      bulkQueue.addAwaitedCopy(progress);
    } else {
      bulkQueue.addFirstCopy(progress);
    }
  }

  /** Sends the newest record of {@code copy} if the holder lacks it, and may make it a barrier. */
  void addRepair(HostedCopy copy, boolean isBarrier) {
    CopyProgress progress = copy.getProgress(this);
    if (progress.hasNewest()) {
      return;
    }
    if (isBarrier) {
      barrierCount += progress.barrier == null ? 1 : 0;
      progress.barrier = copy.newest;
    }
    if (progress.phase == Phase.IDLE) {
      bulkQueue.addRepair(progress);
      sendQueued();
    }
  }

  /** Returns whether the holder has the newest record of {@code copy}, or provably none. */
  boolean canDrop(HostedCopy copy) {
    CopyProgress progress = copy.getProgress(this);
    return progress.hasNewest()
        || (progress.acked == null && progress.phase == Phase.IDLE && progress.hasRefusedNewest());
  }

  /** Removes {@code copy} from the holder; it requires {@link #canDrop}. */
  void drop(HostedCopy copy) {
    CopyProgress progress = copy.getProgress(this);
    barrierCount -= progress.barrier == null ? 0 : 1;
    refusedCount -= progress.refused == null ? 0 : 1;
    if (progress.acked != null) {
      sender.send(holder.slot(), new CopyMessages.DropCopy(copy.key));
    }
  }

  /** Records the answer to the oldest piece; returns its name if the piece ended a record. */
  @Nullable HostedCopy handleAck(boolean isRefused) {
    Piece piece = inFlight.poll();
    if (piece == null) {
      throw new MalformedMessageException("holder=" + holder + " acknowledged an unsent piece");
    }
    waitStartNanos = time.getNowNanos();
    if (piece.isWrite()) {
      inFlightWriteBytes -= piece.length();
    } else {
      long linkBytes = links.getWindowBytes(holder.slot());
      bulkWindow.setLinkState(linkBytes, links.getPathRoundTripNanos(holder.slot()));
      bulkWindow.handleAck(
          piece.length(),
          piece.sentNanos(),
          waitStartNanos,
          Math.min(maxBulkWindowBytes, MAX_LINK_WINDOW_COUNT * linkBytes));
    }
    ackedSentNanos = piece.sentNanos();
    delays.addAck(waitStartNanos, piece.sentNanos());
    if (!piece.isLast()) {
      return null;
    }
    CopyProgress progress = piece.progress();
    refusedCount += (isRefused ? 1 : 0) - (progress.refused == null ? 0 : 1);
    progress.refused = isRefused ? piece.record() : null;
    progress.acked = isRefused ? progress.acked : piece.record();
    if (progress.barrier != null && !progress.barrier.isNewerThan(progress.acked)) {
      progress.barrier = null;
      barrierCount--;
    }
    progress.phase = Phase.IDLE;
    if (progress.copy.newest.isNewerThan(piece.record())) {
      queueWrite(progress, /* isAwaited= */ true);
    }
    return progress.copy;
  }

  /** Sends pieces until the windows are full. */
  void sendQueued() {
    while (state == State.OPEN) {
      boolean hasWriteCapacity = inFlightWriteBytes < writeWindowBytes;
      if (nextWrite == null && hasWriteCapacity && !writes.isEmpty()) {
        nextWrite = encodeRecord(writes.remove(), /* isWrite= */ true);
      }
      if (nextBulk == null && bulkWindow.hasCapacity()) {
        CopyProgress progress = bulkQueue.pollNext();
        nextBulk = progress == null ? null : encodeRecord(progress, /* isWrite= */ false);
      }
      Remainder write = hasWriteCapacity ? nextWrite : null;
      if (write != null && !isBehindBulk(write)) {
        nextWrite = sendPiece(write);
      } else if (nextBulk != null
          && !(nextBulk.isLong() && nextWrite != null && nextWrite.isStarted())
          && (write != null || bulkWindow.hasCapacity())) {
        nextBulk = sendPiece(nextBulk); // A long write hastens the record that it waits for.
      } else {
        return;
      }
    }
  }

  private boolean isBehindBulk(Remainder write) {
    return write.isLong()
        && !write.isStarted()
        && nextBulk != null
        && (nextBulk.isStarted() || isAfterLongWrite);
  }

  private Remainder encodeRecord(CopyProgress progress, boolean isWrite) {
    progress.phase = Phase.IN_FLIGHT;
    ReplicaRecord record = progress.copy.newest;
    byte[] delta = progress.acked == null ? null : deltas.getDelta(progress.acked, record);
    return new Remainder(
        progress, record, delta == null ? record.state() : delta, delta != null, 0, isWrite);
  }

  /** Returns what is left of {@code part} after its next piece, or null. */
  private @Nullable Remainder sendPiece(Remainder part) {
    byte[] payload = part.payload();
    int end = Math.min(payload.length, part.offset() + MAX_PIECE_LENGTH);
    byte[] bytes = part.isLong() ? copyPiece(payload, part.offset(), end) : payload;
    int length =
        sender.send(
            holder.slot(),
            part.isStarted() ? new CopyMessages.CopyPart(bytes) : createFirstPiece(part, bytes));
    boolean isLast = end == payload.length;
    waitStartNanos = inFlight.isEmpty() ? time.getNowNanos() : waitStartNanos;
    inFlight.add(
        new Piece(
            part.progress(), part.record(), length, isLast, part.isWrite(), time.getNowNanos()));
    isAfterLongWrite = part.isWrite() && (isAfterLongWrite || part.isLong());
    if (part.isWrite()) {
      inFlightWriteBytes += length;
    } else {
      bulkWindow.addPiece(length);
    }
    sentByteCount += length;
    return isLast
        ? null
        : new Remainder(
            part.progress(), part.record(), payload, part.isDelta(), end, part.isWrite());
  }

  /** The result is valid until the next call, so that a repair leaves little garbage. */
  private byte[] copyPiece(byte[] payload, int start, int end) {
    byte[] bytes = end - start == MAX_PIECE_LENGTH ? pieceBuffer : new byte[end - start];
    System.arraycopy(payload, start, bytes, 0, bytes.length);
    return bytes;
  }

  private static CopyMessages.Copy createFirstPiece(Remainder part, byte[] bytes) {
    HostedCopy copy = part.progress().copy;
    ReplicaRecord record = part.record();
    ReplicaRecord base = part.progress().acked;
    boolean hasMetadata = base != null && Arrays.equals(base.metadata(), record.metadata());
    return new CopyMessages.Copy(
        copy.key,
        record.token(),
        record.sequence(),
        hasMetadata ? null : record.metadata(),
        part.isDelta(),
        copy.isUrgent && record.isNewerThan(copy.confirmed),
        part.payload().length - bytes.length,
        bytes);
  }
}
