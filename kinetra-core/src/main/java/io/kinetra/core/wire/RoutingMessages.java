package io.kinetra.core.wire;

import io.kinetra.api.Refusal;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;

/**
 * The answers to an {@link Envelope}, and the messages that keep its order while a route changes.
 */
public final class RoutingMessages {

  private RoutingMessages() {}

  /** The reply to request {@code id}; a creation, lookup or watch gets no payload. */
  public record Reply(long id, long token, byte[] payload) implements DataMessage {
    /** The room that the type and the fields before the payload need at most. */
    public static final int MAX_HEADER_LENGTH = 21;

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
      writeHeader(writer, id, token).writeRawBytes(payload, 0, payload.length);
    }

    public static WireWriter writeHeader(WireWriter writer, long id, long token) {
      return writer.writeVarLong(id).writeVarLong(token);
    }
  }

  /** Request {@code id} was certainly not handled. */
  public record Refused(long id, Refusal reason, String detail) implements DataMessage {}

  /** The actor got request {@code id} and failed, or its reply could not be sent. */
  public record Failed(long id, String cause) implements DataMessage {}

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
      envelope.write(envelope.type().write(writer));
    }
  }

  /** Stop bouncing {@code key}, unless a message above {@code id} has bounced. */
  public record Flush(long id, ActorKey key, boolean expectsAnswer) implements DataMessage {}

  /** Every bounce of a message before the flush precedes this one. */
  public record Flushed(long id, ActorKey key) implements DataMessage {}

  /** Asks for a {@link Synced}; a sender that is leaving must get no further message. */
  public record Sync(long id, boolean isLeaving) implements DataMessage {}

  /** Every bounce of a message before the {@link Sync} precedes this one. */
  public record Synced(long id) implements DataMessage {}
}
