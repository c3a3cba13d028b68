package io.kinetra.core.wire;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import java.util.Map;

/** The messages between a watched actor's host and its watchers. */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public final class WatchMessages {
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

    @Override
    public void describe(Map<String, Object> fields) {
      fields.put("id", watchId);
      fields.put("fencing_token", token);
      fields.put("payload_size", payload.length);
    }
  }

  /** The watched activation has ended. */
  public record Terminated(long watchId) implements DataMessage {
    public static Terminated read(WireReader reader) {
      return new Terminated(reader.readVarLong());
    }

    @Override
    public DataMessageType type() {
      return DataMessageType.TERMINATED;
    }

    @Override
    public void write(WireWriter writer) {
      writer.writeVarLong(watchId);
    }

    @Override
    public void describe(Map<String, Object> fields) {
      fields.put("id", watchId);
    }
  }

  /** The watcher has cancelled. */
  public record Unwatch(long watchId) implements DataMessage {
    public static Unwatch read(WireReader reader) {
      return new Unwatch(reader.readVarLong());
    }

    @Override
    public DataMessageType type() {
      return DataMessageType.UNWATCH;
    }

    @Override
    public void write(WireWriter writer) {
      writer.writeVarLong(watchId);
    }

    @Override
    public void describe(Map<String, Object> fields) {
      fields.put("id", watchId);
    }
  }
}
