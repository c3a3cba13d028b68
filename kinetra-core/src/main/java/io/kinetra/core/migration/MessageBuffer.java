package io.kinetra.core.migration;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.data.MessageType;
import io.kinetra.core.data.routing.Envelope;
import io.kinetra.core.model.View;

/**
 * The messages that reach an actor while it moves. Each has the layout: caller's slot and
 * generation, envelope, length-prefixed payload.
 */
final class MessageBuffer {
  /** Receives one buffered message. */
  interface Handler {
    void handle(int slot, Envelope envelope, WireReader payload);
  }

  private final WireWriter messages = new WireWriter(0);
  private boolean hasActivatingMessage;

  /** Returns a buffer with the remaining bytes of {@code reader}, which {@link #write} wrote. */
  static MessageBuffer read(WireReader reader) {
    MessageBuffer buffer = new MessageBuffer();
    buffer.messages.writeRawBytes(reader.getBuffer(), reader.getPosition(), reader.getRemaining());
    return buffer;
  }

  int getLength() {
    return messages.getLength();
  }

  /** Returns whether {@link #add} has received a message that starts an actor on demand. */
  boolean hasActivatingMessage() {
    return hasActivatingMessage;
  }

  void add(View view, int slot, Envelope envelope, WireReader payload) {
    hasActivatingMessage |= envelope.isActivating();
    messages
        .writeVarLong(slot)
        .writeVarLong(view.getGeneration(slot))
        .writeByte(envelope.type().getCode());
    envelope.write(messages);
    messages
        .writeVarLong(payload.getRemaining())
        .writeRawBytes(payload.getBuffer(), payload.getPosition(), payload.getRemaining());
  }

  void write(WireWriter writer) {
    writer.writeRawBytes(messages.getBuffer(), 0, messages.getLength());
  }

  /** Passes on, in order, the messages whose callers are still in {@code view}. */
  void forEach(View view, Handler handler) {
    WireReader reader = new WireReader().wrap(messages.getBuffer(), 0, messages.getLength());
    while (reader.getRemaining() > 0) {
      int slot = reader.readVarInt();
      int generation = reader.readVarInt();
      Envelope envelope = Envelope.read(reader.readChoice(MessageType.VALUES), reader);
      WireReader payload = new WireReader().wrap(reader.readBytes());
      if (view.isOccupied(slot) && view.getGeneration(slot) == generation) {
        handler.handle(slot, envelope, payload);
      }
    }
  }
}
