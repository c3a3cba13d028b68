package io.kinetra.core.data.migration;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.model.View;
import io.kinetra.core.wire.DataMessageType;
import io.kinetra.core.wire.Envelope;
import java.util.ArrayDeque;
import java.util.Collection;

/**
 * A message that this node has accepted for an actor that is ending.
 *
 * @param slot the caller's slot
 * @param generation the caller's generation, or 0 if it has left
 */
public record BufferedMessage(int slot, int generation, Envelope envelope, long receivedNanos) {
  /** At least the encoded length, and roughly the memory, beyond the payload. */
  private static final int OVERHEAD_BYTES = 320;

  /** Writes for each message the slot, the generation and the length-prefixed, typed envelope. */
  static byte[] encodeAll(Collection<BufferedMessage> messages) {
    WireWriter writer = new WireWriter(0);
    for (BufferedMessage message : messages) {
      writer.writeVarLong(message.slot).writeVarLong(message.generation).writeInt(0);
      int start = writer.getLength();
      message.envelope.write(writer.writeByte(message.envelope.type().getCode()));
      writer.setInt(start - Integer.BYTES, writer.getLength() - start);
    }
    return writer.toByteArray();
  }

  static ArrayDeque<BufferedMessage> decodeAll(byte[] bytes, long nowNanos) {
    ArrayDeque<BufferedMessage> messages = new ArrayDeque<>(0);
    WireReader reader = new WireReader().wrap(bytes);
    while (reader.getRemaining() > 0) {
      int slot = reader.readVarInt();
      int generation = reader.readVarInt();
      int length = reader.readInt();
      Envelope envelope =
          Envelope.readWithType(new WireReader().wrap(bytes, reader.skip(length), length));
      messages.add(new BufferedMessage(slot, generation, envelope, nowNanos));
    }
    return messages;
  }

  public boolean hasCaller(View view) {
    return generation != 0 && view.getGeneration(slot) == generation;
  }

  /** Returns whether it is a one-way message, or a request whose caller can still be answered. */
  boolean isPending(View view) {
    return envelope.type() == DataMessageType.TELL || hasCaller(view);
  }

  BufferedMessage createRetry() {
    return new BufferedMessage(
        slot, generation, envelope.createRetry(envelope.id(), 0), receivedNanos);
  }

  int getSize() {
    return envelope.payload().length + OVERHEAD_BYTES;
  }
}
