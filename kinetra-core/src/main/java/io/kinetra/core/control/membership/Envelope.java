package io.kinetra.core.control.membership;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;

/**
 * The fields that travel unchanged from a prober to its target and back.
 *
 * @param nonce the prober's tick number
 * @param originSlot the prober's slot between a helper and the target, otherwise -1
 */
record Envelope(long nonce, int originSlot) {
  /** The envelope of an ack that answers no probe and only carries the sender's refutation. */
  static final Envelope UNSOLICITED = new Envelope(0, -1);

  Envelope withOrigin(int slot) {
    return new Envelope(nonce, slot);
  }

  void write(WireWriter writer) {
    writer.writeVarLong(nonce).writeVarLong(originSlot + 1L);
  }

  static Envelope read(WireReader reader) {
    return new Envelope(reader.readVarLong(), reader.readVarInt() - 1);
  }
}
