package io.kinetra.core.wire;

import static io.kinetra.core.codec.WireVersions.V6;
import static io.kinetra.core.codec.WireVersions.V7;
import static io.kinetra.core.wire.Encoded.Form.REST;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The messages between a host and the holders of its copies. Their link is reliable and ordered, so
 * an ack only counts pieces: each {@link Copy} and each {@link CopyPart} is one.
 */
public final class CopyMessages {
  private CopyMessages() {}

  /** Why a member does or does not become a holder. */
  public enum OpenResult {
    ACCEPTED,
    TOO_MANY_HOSTS,
    NO_CAPACITY,
    DRAINING
  }

  /**
   * Asks the receiver to hold the sender's copies.
   *
   * @param streamId tells the answers apart from those to the sender's earlier streams
   * @param maxHostCount the limit on the hosts that the receiver then serves
   * @param byteCount the heap that the sender's records need at present
   */
  @Since(V6)
  public record OpenCopies(int streamId, int maxHostCount, long byteCount) implements DataMessage {}

  /**
   * Answers {@link OpenCopies}; {@code hostCount} is the number of hosts that the sender serves.
   */
  @Since(V6)
  public record CopiesOpened(int streamId, OpenResult result, int hostCount)
      implements DataMessage {}

  /** Drops the sender's copies: neither its installed pair nor its next one names the receiver. */
  @Since(V6)
  public record CloseCopies() implements DataMessage {}

  /**
   * A record, or its first piece.
   *
   * @param metadata null if it equals that of the receiver's record
   * @param isDelta whether the payload edits the state of the receiver's record
   * @param isUrgent whether a reply waits for the ack, so that the receiver should batch briefly
   * @param remainingLength the bytes of the payload that follow in {@link CopyPart}s
   */
  @Since(V6)
  public record Copy(
      ActorKey key,
      long token,
      long sequence,
      byte @Nullable [] metadata,
      boolean isDelta,
      boolean isUrgent,
      int remainingLength,
      byte[] payload)
      implements DataMessage {
    private static final int METADATA_FLAG = 1;
    private static final int DELTA_FLAG = 2;
    private static final int URGENT_FLAG = 4;

    private static final byte[] NO_BYTES = {};

    public static Copy read(WireReader reader) {
      return readHeader(reader).readPayload(reader);
    }

    /** Returns the message without its payload, which is the rest of {@code reader}. */
    public static Copy readHeader(WireReader reader) {
      int flags = reader.readUnsignedByte();
      return new Copy(
          ActorKey.read(reader),
          reader.readVarLong(),
          reader.readVarLong(),
          (flags & METADATA_FLAG) == 0 ? null : reader.readBytes(),
          (flags & DELTA_FLAG) != 0,
          (flags & URGENT_FLAG) != 0,
          reader.readVarInt(),
          NO_BYTES);
    }

    /** Completes a result of {@link #readHeader}. */
    public Copy readPayload(WireReader reader) {
      byte[] bytes = reader.readRawBytes(reader.getRemaining());
      return new Copy(key, token, sequence, metadata, isDelta, isUrgent, remainingLength, bytes);
    }

    @Override
    public DataMessageType type() {
      return DataMessageType.COPY;
    }

    @Override
    public void write(WireWriter writer) {
      writer.writeByte(
          (metadata == null ? 0 : METADATA_FLAG)
              | (isDelta ? DELTA_FLAG : 0)
              | (isUrgent ? URGENT_FLAG : 0));
      key.write(writer);
      writer.writeVarLong(token).writeVarLong(sequence);
      (metadata == null ? writer : writer.writeBytes(metadata)).writeVarLong(remainingLength);
      writer.writeRawBytes(payload, 0, payload.length);
    }
  }

  /** Continues the payload of the last {@link Copy}. */
  @Since(V6)
  public record CopyPart(@Encoded(REST) byte[] payload) implements DataMessage {}

  /**
   * Acknowledges the next {@code pieceCount} pieces.
   *
   * @param isLastRefused whether the sender lacks the heap for the record that the last one ends
   * @param isDelayed whether the acks for the sender's own records are late
   */
  @Since(V6)
  public record CopyAck(int streamId, int pieceCount, boolean isLastRefused, boolean isDelayed)
      implements DataMessage {
    public static CopyAck read(WireReader reader) {
      return new CopyAck(
          reader.readVarInt(), reader.readVarInt(), reader.readBoolean(), reader.readBoolean());
    }

    @Override
    public DataMessageType type() {
      return DataMessageType.COPY_ACK;
    }

    @Override
    public void write(WireWriter writer) {
      writer
          .writeVarLong(streamId)
          .writeVarLong(pieceCount)
          .writeBoolean(isLastRefused)
          .writeBoolean(isDelayed);
    }
  }

  /** Makes the receiver ask the store before it continues from any record of the stream. */
  @Since(V7)
  public record DemoteCopies(int streamId) implements DataMessage {}

  /** Answers {@link DemoteCopies}. */
  @Since(V7)
  public record CopiesDemoted(int streamId) implements DataMessage {}

  /** Drops the copy of a retired name. It is not acknowledged. */
  @Since(V6)
  public record DropCopy(ActorKey key) implements DataMessage {}
}
