package io.kinetra.core.control.membership;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;

/**
 * The fields that travel unchanged from a prober to its target and back.
 *
 * @param nonce the prober's tick number, or its trial number if {@code isFullSize}
 * @param originSlot the prober's slot between a helper and the target, otherwise -1
 * @param isFullSize whether the ping and its ack are padded to the largest datagram
 */
record Envelope(long nonce, int originSlot, boolean isFullSize) {
  /** The envelope of an ack that answers no probe and only carries the sender's refutation. */
  static final Envelope UNSOLICITED = new Envelope(0, -1, false);

  Envelope withOrigin(int slot) {
    return new Envelope(nonce, slot, isFullSize);
  }

  void write(WireWriter writer) {
    writer.writeVarLong(nonce).writeVarLong(originSlot + 1L).writeBoolean(isFullSize);
  }

  static Envelope read(WireReader reader) {
    return new Envelope(reader.readVarLong(), reader.readVarInt() - 1, reader.readBoolean());
  }
}
