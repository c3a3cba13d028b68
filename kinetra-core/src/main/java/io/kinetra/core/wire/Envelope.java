package io.kinetra.core.wire;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import java.util.Map;

/**
 * A message to a name. Layout: id, attempt and flags, first id if attempt &gt; 0, timeout if
 * flagged, pinned token, key, payload. The payload of a watch is its id.
 *
 * @param id unique and increasing for each transmission by one node
 * @param attempt the number of earlier transmissions
 * @param firstId the id that the message had when it was submitted
 * @param timeoutMillis a request's timeout if it exceeds {@code actor.request_timeout}, or else 0
 * @param isNameFree whether the primary has just found the name free, and chose the receiver
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record Envelope(
    DataMessageType type,
    long id,
    int attempt,
    long firstId,
    int timeoutMillis,
    boolean isNameFree,
    long pinnedToken,
    ActorKey key,
    byte[] payload)
    implements DataMessage {
  private static final int HAS_TIMEOUT = 1;
  private static final int IS_NAME_FREE = 2;
  private static final int FLAG_BITS = 3;

  /** Reads the fields that follow the type byte. */
  public static Envelope read(DataMessageType type, WireReader reader) {
    long id = reader.readVarLong();
    int flags = reader.readVarInt();
    int attempt = flags >>> FLAG_BITS;
    return new Envelope(
        type,
        id,
        attempt,
        attempt == 0 ? id : reader.readVarLong(),
        (flags & HAS_TIMEOUT) == 0 ? 0 : reader.readVarInt(),
        (flags & IS_NAME_FREE) != 0,
        reader.readVarLong(),
        ActorKey.read(reader),
        reader.readRawBytes(reader.getRemaining()));
  }

  /** Reads the type byte too. */
  public static Envelope readWithType(WireReader reader) {
    DataMessageType type = DataMessageType.read(reader);
    if (!type.isEnvelope()) {
      throw new MalformedMessageException("type=" + type + " is not an envelope");
    }
    return read(type, reader);
  }

  /** Returns the hash of the key that {@link #read} would read, and allocates nothing. */
  public static long readKeyHash(WireReader reader) {
    reader.readVarLong();
    int flags = reader.readVarInt();
    if (flags >>> FLAG_BITS != 0) {
      reader.readVarLong();
    }
    if ((flags & HAS_TIMEOUT) != 0) {
      reader.readVarLong();
    }
    reader.readVarLong();
    return ActorKey.readHash(reader);
  }

  @Override
  public void write(WireWriter writer) {
    int flags = (timeoutMillis == 0 ? 0 : HAS_TIMEOUT) | (isNameFree ? IS_NAME_FREE : 0);
    writer.writeVarLong(id).writeVarLong(attempt << FLAG_BITS | flags);
    if (attempt != 0) {
      writer.writeVarLong(firstId);
    }
    if (timeoutMillis != 0) {
      writer.writeVarLong(timeoutMillis);
    }
    key.write(writer.writeVarLong(pinnedToken));
    writer.writeRawBytes(payload, 0, payload.length);
  }

  @Override
  public void describe(Map<String, Object> fields) {
    fields.put("id", id);
    fields.put("attempt", attempt);
    fields.put("name", key.getName());
    fields.put("payload_size", payload.length);
  }

  /** Returns whether this message starts an actor whose kind is activated on demand. */
  public boolean isActivating() {
    return pinnedToken == 0 && (type == DataMessageType.TELL || type == DataMessageType.ASK);
  }

  public Envelope createRetry(long newId) {
    return new Envelope(
        type, newId, attempt + 1, firstId, timeoutMillis, isNameFree, pinnedToken, key, payload);
  }

  public Envelope withNameFree(boolean isFree) {
    return new Envelope(
        type, id, attempt, firstId, timeoutMillis, isFree, pinnedToken, key, payload);
  }
}
