package io.kinetra.core.data.replica;

import io.kinetra.core.codec.DeltaCodec;
import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.model.MemberRef;
import io.kinetra.core.wire.CopyMessages;
import io.kinetra.core.wire.CopyMessages.Copy;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** The holder's end of one {@link CopyStream}. It acknowledges once in each turn of the loop. */
final class CopyReceiver extends DataComponent {
  final MemberRef host;
  final HeldCopies records;
  final int streamId;
  private final LongPredicate hasCapacity;
  private final BooleanSupplier isDelayed;
  private int unackedCount;

  /** Whether a view has removed some member since the stream was opened. */
  boolean hasSeenRemoval;

  /** See {@link CopyMessages.DemoteCopies}. */
  boolean isDemoted;

  /** The record whose further pieces are expected, with its payload at full length. */
  private @Nullable Copy partial;

  private int partialLength;

  CopyReceiver(
      DataContext context,
      MemberRef host,
      int streamId,
      HeldCopies records,
      LongPredicate hasCapacity,
      BooleanSupplier isDelayed) {
    super(context);
    this.host = host;
    this.streamId = streamId;
    this.records = records;
    this.hasCapacity = hasCapacity;
    this.isDelayed = isDelayed;
  }

  /** {@code payload} is at the end of {@code header}. */
  void handleCopy(Copy header, WireReader payload) {
    if (header.remainingLength() == 0) {
      store(header, payload);
      return;
    }
    Copy copy = header.readPayload(payload);
    partialLength = copy.payload().length;
    if (copy.remainingLength() > ReplicaRecord.MAX_STATE_LENGTH - partialLength) {
      throw new MalformedMessageException(
          "remainingLength=" + copy.remainingLength() + " exceeds the limit on a state");
    }
    byte[] bytes = Arrays.copyOf(copy.payload(), partialLength + copy.remainingLength());
    partial =
        new Copy(
            copy.key(),
            copy.token(),
            copy.sequence(),
            copy.metadata(),
            copy.isDelta(),
            copy.isUrgent(),
            0,
            bytes);
    countPiece();
  }

  void handlePart(byte[] bytes) {
    Copy copy = partial;
    if (copy == null || bytes.length > copy.payload().length - partialLength) {
      throw new MalformedMessageException("a part of length=" + bytes.length + " is not expected");
    }
    System.arraycopy(bytes, 0, copy.payload(), partialLength, bytes.length);
    partialLength += bytes.length;
    if (partialLength < copy.payload().length) {
      countPiece();
    } else {
      partial = null;
      store(copy, new WireReader().wrap(copy.payload()));
    }
  }

  /** Cancels the pending ack, since the host's slot may pass to another member. */
  void close() {
    unackedCount = 0;
  }

  private void store(Copy header, WireReader payload) {
    HeldCopies.Entry entry = records.findEntry(header.key());
    if (entry != null
        && header.isDelta()
        && header.metadata() == null
        && DeltaCodec.tryApplyInPlace(entry.state, payload)) {
      entry.token = header.token();
      entry.sequence = header.sequence();
      countPiece();
    } else {
      replaceRecord(header.readPayload(payload), entry == null ? null : entry.toRecord());
    }
  }

  private void replaceRecord(Copy copy, @Nullable ReplicaRecord base) {
    byte[] metadata = copy.metadata() == null && base != null ? base.metadata() : copy.metadata();
    if (metadata == null || (copy.isDelta() && base == null)) {
      throw new MalformedMessageException("the copy of name=" + copy.key() + " lacks its base");
    }
    byte[] state =
        base != null && copy.isDelta()
            ? DeltaCodec.apply(base.state(), copy.payload(), ReplicaRecord.MAX_STATE_LENGTH)
            : copy.payload();
    ReplicaRecord record = new ReplicaRecord(copy.token(), copy.sequence(), metadata, state);
    // Metadata may grow beyond the budget, so that a host can always name, mark or close a record.
    if (state.length <= (base == null ? 0 : base.state().length)
        || hasCapacity.test(
            ReplicaRecord.estimateSize(record) - ReplicaRecord.estimateSize(base))) {
      records.put(copy.key(), record);
      countPiece();
    } else {
      unackedCount++;
      sendAck(/* isLastRefused= */ true);
    }
  }

  private void countPiece() {
    if (unackedCount++ == 0) {
      time.defer(() -> sendAck(/* isLastRefused= */ false));
    }
  }

  private void sendAck(boolean isLastRefused) {
    if (unackedCount > 0) {
      sender.send(
          host.slot(),
          new CopyMessages.CopyAck(
              streamId, unackedCount, isLastRefused, isDelayed.getAsBoolean()));
      unackedCount = 0;
    }
  }
}
