package io.kinetra.core.data.migration;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.model.View;
import io.kinetra.core.wire.Envelope;

/**
 * The messages that reach an actor while it moves. Each has the layout: caller's slot and
 * generation, then the length-prefixed envelope with its type.
 */
final class MessageBuffer {
  /** Receives one buffered message. */
  interface Handler {
    void handle(int slot, Envelope envelope);
  }

  private final WireWriter messages = new WireWriter(0);
  private boolean hasActivatingMessage;

  /** Returns a buffer with the result of {@link #toBytes}. */
  static MessageBuffer fromBytes(byte[] bytes) {
    MessageBuffer buffer = new MessageBuffer();
    buffer.messages.writeRawBytes(bytes, 0, bytes.length);
    return buffer;
  }

  int getLength() {
    return messages.getLength();
  }

  /** Returns whether {@link #add} has received a message that starts an actor on demand. */
  boolean hasActivatingMessage() {
    return hasActivatingMessage;
  }

  void add(View view, int slot, Envelope envelope) {
    hasActivatingMessage |= envelope.isActivating();
    messages.writeVarLong(slot).writeVarLong(view.getGeneration(slot)).writeInt(0);
    int start = messages.getLength();
    envelope.write(messages.writeByte(envelope.type().getCode()));
    messages.setInt(start - Integer.BYTES, messages.getLength() - start);
  }

  byte[] toBytes() {
    return messages.toByteArray();
  }

  /** Passes on, in order, the messages whose callers are still in {@code view}. */
  void forEach(View view, Handler handler) {
    WireReader reader = new WireReader().wrap(messages.getBuffer(), 0, messages.getLength());
    while (reader.getRemaining() > 0) {
      int slot = reader.readVarInt();
      int generation = reader.readVarInt();
      int length = reader.readInt();
      Envelope envelope =
          Envelope.readWithType(
              new WireReader().wrap(reader.getBuffer(), reader.skip(length), length));
      if (view.isOccupied(slot) && view.getGeneration(slot) == generation) {
        handler.handle(slot, envelope);
      }
    }
  }
}
