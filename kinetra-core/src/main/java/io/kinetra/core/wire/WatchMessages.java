package io.kinetra.core.wire;

import static io.kinetra.core.wire.Encoded.Form.TRAILING;

import io.kinetra.api.Codecs;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;

/** The messages between a watched actor's host and its watchers. */
public final class WatchMessages {
  /** The id of a {@code WATCH} envelope that moves with a state; no request has it. */
  public static final long MOVED_WATCH_ENVELOPE_ID = 0;

  /**
   * The payload of a watch's envelope.
   *
   * @param isRenewal whether it only confirms a subscription that has moved with the actor; it is
   *     written only if it is true, which it can be from wire version 6
   */
  public record Request(long watchId, boolean isRenewal) {
    public static Request read(Envelope watch) {
      WireReader reader = new WireReader().wrap(watch.payload());
      return new Request(
          Codecs.LONG.decode(reader), reader.getRemaining() > 0 && reader.readBoolean());
    }

    public byte[] encode() {
      WireWriter writer = new WireWriter();
      Codecs.LONG.encode(watchId, writer);
      return (isRenewal ? writer.writeBoolean(true) : writer).toByteArray();
    }
  }

  private WatchMessages() {}

  /** One published update. */
  public record Update(long watchId, long token, long sequence, byte[] payload)
      implements DataMessage {
    public static Update read(WireReader reader) {
      return new Update(
          reader.readVarLong(),
          reader.readVarLong(),
          reader.readVarLong(),
          reader.readRawBytes(reader.getRemaining()));
    }

    @Override
    public DataMessageType type() {
      return DataMessageType.UPDATE;
    }

    @Override
    public void write(WireWriter writer) {
      writer.writeVarLong(watchId);
      writer.writeVarLong(token);
      writer.writeVarLong(sequence);
      writer.writeRawBytes(payload, 0, payload.length);
    }
  }

  /** The watched activation has ended; if {@code isMoving}, the watch moves with its state. */
  public record Terminated(long watchId, @Encoded(TRAILING) boolean isMoving)
      implements DataMessage {}

  /** The watcher has cancelled. */
  public record Unwatch(long watchId) implements DataMessage {}
}
