package io.kinetra.core.actor;

import io.kinetra.api.Codec;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;

/** Passes on a message that is already encoded. It takes all remaining bytes. */
public enum RawCodec implements Codec<byte[]> {
  INSTANCE;

  @Override
  public void encode(byte[] bytes, WireWriter writer) {
    writer.writeRawBytes(bytes, 0, bytes.length);
  }

  @Override
  public byte[] decode(WireReader reader) {
    return reader.readRawBytes(reader.getRemaining());
  }
}
