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
 */
final class CopyStream extends DataComponent {
  /** Other messages can pass between the pieces of a large record. */
  private static final int MAX_PIECE_LENGTH = 16 << 10;

  /** Writes and repairs each have a window of at most this size, so neither starves the other. */
  private static final long MAX_WINDOW_BYTES = 512 << 10;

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
      CopyProgress progress, ReplicaRecord record, byte[] payload, int offset, boolean isWrite) {}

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
  private final RepairWindow repairWindow;
  private final AckDelayMeter delays;
  private final ArrayDeque<CopyProgress> writes = new ArrayDeque<>();
  private final ArrayDeque<CopyProgress> repairs = new ArrayDeque<>();
  private final ArrayDeque<Piece> inFlight = new ArrayDeque<>();
  private State state = State.OPENING;
  private @Nullable Remainder remainder;
  private long inFlightWriteBytes;

  /** Whether the latest record was a write in several pieces, during which no repair can start. */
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
    writeWindowBytes = Math.min(MAX_WINDOW_BYTES, config.get(LinkConfig.PEER_QUEUE) / 4);
    repairWindow = new RepairWindow(writeWindowBytes);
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

  /** Sends the newest record of {@code copy} ahead of all repairs. */
  void addWrite(HostedCopy copy) {
    CopyProgress progress = copy.getProgress(this);
    if (progress.phase == Phase.IDLE || progress.phase == Phase.REPAIR_QUEUED) {
      progress.phase = Phase.WRITE_QUEUED;
      writes.add(progress);
      sendQueued();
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
      progress.phase = Phase.REPAIR_QUEUED;
      repairWindow.addRecord(copy.newest, /* isFirst= */ repairs.isEmpty());
      repairs.add(progress);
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
      repairWindow.handleAck(piece.length(), waitStartNanos - piece.sentNanos());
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
      progress.phase = Phase.WRITE_QUEUED;
      writes.add(progress);
    }
    return progress.copy;
  }

  /** Sends pieces until the windows are full. */
  void sendQueued() {
    while (state == State.OPEN) {
      boolean hasWriteCapacity = inFlightWriteBytes < writeWindowBytes;
      boolean canWrite = hasWriteCapacity && !writes.isEmpty();
      if (remainder != null) {
        // The pieces of a record are consecutive, so a write hastens the repair that it waits for.
        if (remainder.isWrite() ? !hasWriteCapacity : !canWrite && !repairWindow.hasCapacity()) {
          return;
        }
        sendPart(remainder);
      } else if (canWrite && !(isAfterLongWrite && canRepair())) {
        sendRecord(writes.remove(), /* isWrite= */ true);
      } else if (canRepair()) {
        CopyProgress progress = repairs.remove();
        if (progress.phase == Phase.REPAIR_QUEUED) {
          sendRecord(progress, /* isWrite= */ false);
        }
      } else {
        return;
      }
    }
  }

  private boolean canRepair() {
    return !repairs.isEmpty() && repairWindow.hasCapacity();
  }

  private void sendRecord(CopyProgress progress, boolean isWrite) {
    progress.phase = Phase.IN_FLIGHT;
    ReplicaRecord record = progress.copy.newest;
    ReplicaRecord base = progress.acked;
    byte[] delta = base == null ? null : deltas.getDelta(base, record);
    byte[] payload = delta == null ? record.state() : delta;
    int end = Math.min(payload.length, MAX_PIECE_LENGTH);
    boolean hasMetadata = base != null && Arrays.equals(base.metadata(), record.metadata());
    int length =
        sender.send(
            holder.slot(),
            new CopyMessages.Copy(
                progress.copy.key,
                record.token(),
                record.sequence(),
                hasMetadata ? null : record.metadata(),
                delta != null,
                isWrite && progress.copy.isUrgent,
                payload.length - end,
                end == payload.length ? payload : Arrays.copyOf(payload, end)));
    addPiece(new Remainder(progress, record, payload, end, isWrite), length);
  }

  private void sendPart(Remainder part) {
    int end = Math.min(part.payload().length, part.offset() + MAX_PIECE_LENGTH);
    byte[] bytes = Arrays.copyOfRange(part.payload(), part.offset(), end);
    int length = sender.send(holder.slot(), new CopyMessages.CopyPart(bytes));
    addPiece(
        new Remainder(part.progress(), part.record(), part.payload(), end, part.isWrite()), length);
  }

  private void addPiece(Remainder rest, int length) {
    boolean isLast = rest.offset() == rest.payload().length;
    remainder = isLast ? null : rest;
    waitStartNanos = inFlight.isEmpty() ? time.getNowNanos() : waitStartNanos;
    inFlight.add(
        new Piece(
            rest.progress(), rest.record(), length, isLast, rest.isWrite(), time.getNowNanos()));
    isAfterLongWrite = rest.isWrite() && rest.offset() > MAX_PIECE_LENGTH;
    if (rest.isWrite()) {
      inFlightWriteBytes += length;
    } else {
      repairWindow.addPiece(length);
    }
    sentByteCount += length;
  }
}
