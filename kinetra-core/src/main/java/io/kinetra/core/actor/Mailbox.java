package io.kinetra.core.actor;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.data.MessageType;
import io.kinetra.core.routing.Envelope;
import io.kinetra.core.view.View;

/**
 * The messages that reach an actor between its stop and the sending of its state, and move with
 * that state. Each has the layout: caller's slot and generation, envelope, length-prefixed payload.
 */
final class Mailbox {
  /** Receives one buffered message. */
  interface Handler {
    void handle(int slot, Envelope envelope, WireReader payload);
  }

  private final WireWriter messages = new WireWriter(0);

  int getLength() {
    return messages.getLength();
  }

  void add(View view, int slot, Envelope envelope, WireReader payload) {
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

  /**
   * Passes on, in order, the messages in {@code reader} whose callers are still in {@code view}.
   */
  static void read(WireReader reader, View view, Handler handler) {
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
