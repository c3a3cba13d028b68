package io.kinetra.core.wire;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The messages that move an actor to another node, or keep it from starting. */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public final class HostingMessages {
  private HostingMessages() {}

  /** The target's answer to an offered state; the index of a constant is its code. */
  public enum Answer {
    /** The actor has not run here and never will, so the source may try elsewhere. */
    REJECTED,
    STARTED,
    /** The name was granted, but restoring or starting the actor threw an exception. */
    FAILED;

    private static final List<Answer> VALUES = List.of(values());
  }

  /**
   * Offers the state of the stopped activation with {@code token}, its callers' watermarks, and the
   * messages that waited for it.
   */
  public record Migrate(
      ActorKey key, long token, byte @Nullable [] state, byte[] watermarks, byte[] messages)
      implements DataMessage {
    public static Migrate read(WireReader reader) {
      return new Migrate(
          ActorKey.read(reader),
          reader.readVarLong(),
          reader.readBoolean() ? reader.readBytes() : null,
          reader.readBytes(),
          reader.readRawBytes(reader.getRemaining()));
    }

    @Override
    public DataMessageType type() {
      return DataMessageType.MIGRATE;
    }

    @Override
    public void write(WireWriter writer) {
      key.write(writer);
      writer.writeVarLong(token);
      writer.writeBoolean(state != null);
      if (state != null) {
        writer.writeBytes(state);
      }
      writer.writeBytes(watermarks).writeRawBytes(messages, 0, messages.length);
    }

    @Override
    public void describe(Map<String, Object> fields) {
      fields.put("name", key.getName());
      fields.put("fencing_token", token);
      fields.put("payload_size", messages.length + (state == null ? 0 : state.length));
    }
  }

  /** Answers a {@link Migrate}. */
  public record Migrated(Answer answer, ActorKey key) implements DataMessage {
    public static Migrated read(WireReader reader) {
      return new Migrated(reader.readChoice(Answer.VALUES), ActorKey.read(reader));
    }

    @Override
    public DataMessageType type() {
      return DataMessageType.MIGRATED;
    }

    @Override
    public void write(WireWriter writer) {
      writer.writeByte(Answer.VALUES.indexOf(answer));
      key.write(writer);
    }

    @Override
    public void describe(Map<String, Object> fields) {
      fields.put("accepted", answer != Answer.REJECTED);
      fields.put("name", key.getName());
    }
  }

  /**
   * No member may start {@code key} for this long; it is the name's quarantine number {@code
   * strikeCount}.
   */
  public record Quarantine(ActorKey key, int strikeCount, int remainingMillis)
      implements DataMessage {
    public static Quarantine read(WireReader reader) {
      return new Quarantine(ActorKey.read(reader), reader.readVarInt(), reader.readVarInt());
    }

    @Override
    public DataMessageType type() {
      return DataMessageType.QUARANTINE;
    }

    @Override
    public void write(WireWriter writer) {
      key.write(writer);
      writer.writeVarLong(strikeCount);
      writer.writeVarLong(remainingMillis);
    }

    @Override
    public void describe(Map<String, Object> fields) {
      fields.put("name", key.getName());
    }
  }
}
