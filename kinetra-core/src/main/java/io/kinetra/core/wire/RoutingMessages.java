package io.kinetra.core.wire;

import io.kinetra.api.Refusal;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * The answers to an {@link Envelope}, and the messages that keep its order while a route changes.
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public final class RoutingMessages {
  /** The index of a refusal is its code, so constants are only appended. */
  private static final List<Refusal> REFUSALS = List.of(Refusal.values());

  private RoutingMessages() {}

  /** The reply to request {@code id}; a creation, lookup or watch gets no payload. */
  public record Reply(long id, long token, byte[] payload) implements DataMessage {
    public static Reply read(WireReader reader) {
      return new Reply(
          reader.readVarLong(), reader.readVarLong(), reader.readRawBytes(reader.getRemaining()));
    }

    @Override
    public DataMessageType type() {
      return DataMessageType.REPLY;
    }

    @Override
    public void write(WireWriter writer) {
      writer.writeVarLong(id);
      writer.writeVarLong(token);
      writer.writeRawBytes(payload, 0, payload.length);
    }

    @Override
    public void describe(Map<String, Object> fields) {
      fields.put("id", id);
      fields.put("fencing_token", token);
      fields.put("payload_size", payload.length);
    }
  }

  /** Request {@code id} was certainly not handled. */
  public record Refused(long id, Refusal reason, String detail) implements DataMessage {
    public static Refused read(WireReader reader) {
      return new Refused(reader.readVarLong(), reader.readChoice(REFUSALS), reader.readString());
    }

    @Override
    public DataMessageType type() {
      return DataMessageType.REFUSED;
    }

    @Override
    public void write(WireWriter writer) {
      writer.writeVarLong(id);
      writer.writeByte(REFUSALS.indexOf(reason));
      writer.writeString(detail);
    }

    @Override
    public void describe(Map<String, Object> fields) {
      fields.put("id", id);
      fields.put("reason", reason.name().toLowerCase(Locale.ROOT));
    }
  }

  /** The actor got request {@code id} and failed, or its reply could not be sent. */
  public record Failed(long id, String cause) implements DataMessage {
    public static Failed read(WireReader reader) {
      return new Failed(reader.readVarLong(), reader.readString());
    }

    @Override
    public DataMessageType type() {
      return DataMessageType.FAILED;
    }

    @Override
    public void write(WireWriter writer) {
      writer.writeVarLong(id);
      writer.writeString(cause);
    }

    @Override
    public void describe(Map<String, Object> fields) {
      fields.put("id", id);
    }
  }

  /** Returns a message that was not handled; {@code suggestedSlot} is where to try next, or -1. */
  public record Bounce(int suggestedSlot, int suggestedGeneration, Envelope envelope)
      implements DataMessage {
    public static Bounce read(WireReader reader) {
      return new Bounce(
          reader.readVarInt() - 1, reader.readVarInt(), Envelope.readWithType(reader));
    }

    @Override
    public DataMessageType type() {
      return DataMessageType.BOUNCE;
    }

    @Override
    public void write(WireWriter writer) {
      writer.writeVarLong(suggestedSlot + 1L);
      writer.writeVarLong(suggestedGeneration);
      envelope.write(writer.writeByte(envelope.type().getCode()));
    }

    @Override
    public void describe(Map<String, Object> fields) {
      fields.put("suggested_slot", suggestedSlot);
      fields.put("suggested_generation", suggestedGeneration);
      envelope.describe(fields);
    }
  }

  /** Stop bouncing {@code key}, unless a message above {@code id} has bounced. */
  public record Flush(long id, ActorKey key, boolean expectsAnswer) implements DataMessage {
    public static Flush read(WireReader reader) {
      return new Flush(reader.readVarLong(), ActorKey.read(reader), reader.readBoolean());
    }

    @Override
    public DataMessageType type() {
      return DataMessageType.FLUSH;
    }

    @Override
    public void write(WireWriter writer) {
      writer.writeVarLong(id);
      key.write(writer);
      writer.writeBoolean(expectsAnswer);
    }

    @Override
    public void describe(Map<String, Object> fields) {
      fields.put("id", id);
      fields.put("name", key.getName());
    }
  }

  /** Every bounce of a message before the flush precedes this one. */
  public record Flushed(long id, ActorKey key) implements DataMessage {
    public static Flushed read(WireReader reader) {
      return new Flushed(reader.readVarLong(), ActorKey.read(reader));
    }

    @Override
    public DataMessageType type() {
      return DataMessageType.FLUSHED;
    }

    @Override
    public void write(WireWriter writer) {
      writer.writeVarLong(id);
      key.write(writer);
    }

    @Override
    public void describe(Map<String, Object> fields) {
      fields.put("id", id);
      fields.put("name", key.getName());
    }
  }

  /** Asks for a {@link Synced}; a sender that is leaving must get no further message. */
  public record Sync(long id, boolean isLeaving) implements DataMessage {
    public static Sync read(WireReader reader) {
      return new Sync(reader.readVarLong(), reader.readBoolean());
    }

    @Override
    public DataMessageType type() {
      return DataMessageType.SYNC;
    }

    @Override
    public void write(WireWriter writer) {
      writer.writeVarLong(id);
      writer.writeBoolean(isLeaving);
    }

    @Override
    public void describe(Map<String, Object> fields) {
      fields.put("id", id);
    }
  }

  /** Every bounce of a message before the {@link Sync} precedes this one. */
  public record Synced(long id) implements DataMessage {
    public static Synced read(WireReader reader) {
      return new Synced(reader.readVarLong());
    }

    @Override
    public DataMessageType type() {
      return DataMessageType.SYNCED;
    }

    @Override
    public void write(WireWriter writer) {
      writer.writeVarLong(id);
    }

    @Override
    public void describe(Map<String, Object> fields) {
      fields.put("id", id);
    }
  }
}
