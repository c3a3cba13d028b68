package io.kinetra.core.routing;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.data.MessageType;

/**
 * The header of a message to a name.
 *
 * @param id unique and increasing for each transmission by one node
 * @param attempt the number of earlier transmissions
 * @param firstId the id that the message had when it was submitted
 */
public record Envelope(
    MessageType type, long id, int attempt, long firstId, long pinnedToken, ActorKey key) {

  /** Reads the fields that follow the type byte, leaving {@code reader} at the payload. */
  public static Envelope read(MessageType type, WireReader reader) {
    long id = reader.readVarLong();
    int attempt = reader.readVarInt();
    long firstId = attempt == 0 ? id : reader.readVarLong();
    return new Envelope(type, id, attempt, firstId, reader.readVarLong(), ActorKey.read(reader));
  }

  /** Returns the hash of the key that {@link #read} would read, and allocates nothing. */
  public static long readKeyHash(WireReader reader) {
    reader.readVarLong();
    if (reader.readVarInt() != 0) {
      reader.readVarLong();
    }
    reader.readVarLong();
    return ActorKey.readHash(reader);
  }

  /** Writes the fields that follow the type byte. */
  public void write(WireWriter writer) {
    writer.writeVarLong(id).writeVarLong(attempt);
    if (attempt != 0) {
      writer.writeVarLong(firstId);
    }
    key.write(writer.writeVarLong(pinnedToken));
  }

  Envelope createRetry(long newId) {
    return new Envelope(type, newId, attempt + 1, firstId, pinnedToken, key);
  }
}
