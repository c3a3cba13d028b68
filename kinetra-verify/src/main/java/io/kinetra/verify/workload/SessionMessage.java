package io.kinetra.verify.workload;

import io.kinetra.api.Codec;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;

/**
 * A message to a session actor.
 *
 * @param nameId the addressed name, which the actor compares with its own
 * @param fanOut the number of one-way messages that the actor sends when it handles this one
 */
record SessionMessage(int sender, long sequence, long nameId, int fanOut) {
  /** Pads each message with zeros to the scenario's payload size. */
  static final class PaddedCodec implements Codec<SessionMessage> {
    private static final byte[] ZEROS = new byte[4_096];

    private final int payloadBytes;

    PaddedCodec(int payloadBytes) {
      this.payloadBytes = payloadBytes;
    }

    @Override
    public void encode(SessionMessage message, WireWriter writer) {
      int end = writer.getLength() + payloadBytes;
      writer
          .writeVarLong(message.sender)
          .writeLong(message.sequence)
          .writeLong(message.nameId)
          .writeVarLong(message.fanOut);
      while (writer.getLength() < end) {
        writer.writeRawBytes(ZEROS, 0, Math.min(ZEROS.length, end - writer.getLength()));
      }
    }

    @Override
    public SessionMessage decode(WireReader reader) {
      int start = reader.getPosition();
      SessionMessage message =
          new SessionMessage(
              reader.readVarInt(), reader.readLong(), reader.readLong(), reader.readVarInt());
      reader.skip(Math.max(0, start + payloadBytes - reader.getPosition()));
      return message;
    }
  }
}
