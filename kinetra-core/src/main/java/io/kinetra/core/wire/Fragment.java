package io.kinetra.core.wire;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;

/** One part of a message that exceeds a datagram; {@code messageHash} covers all parts. */
@SuppressWarnings("ArrayRecordComponent") // Messages are never compared.
public record Fragment(long messageHash, int index, int fragmentCount, byte[] content)
    implements ControlMessage {
  static Fragment read(WireReader reader) {
    return new Fragment(
        reader.readLong(), reader.readVarInt(), reader.readVarInt(), reader.readBytes());
  }

  @Override
  public ControlMessageType getType() {
    return ControlMessageType.FRAGMENT;
  }

  @Override
  public void write(WireWriter writer) {
    writer.writeLong(messageHash);
    writer.writeVarLong(index);
    writer.writeVarLong(fragmentCount);
    writer.writeBytes(content);
  }
}
