package io.kinetra.core.wire;

import static io.kinetra.core.wire.Encoded.Form.TRAILING;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;

/** The messages between a watched actor's host and its watchers. */
public final class WatchMessages {
  /** The id of a {@code WATCH} envelope that moves with a state; no request has it. */
  public static final long MOVED_WATCH_ENVELOPE_ID = 0;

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
