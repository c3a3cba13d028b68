package io.kinetra.core.wire;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.transport.Transport;

/** The last field of a message that can test its path: a flag, then zeros up to the full size. */
final class Padding {
  private Padding() {}

  static boolean read(WireReader reader) {
    boolean isPadded = reader.readBoolean();
    reader.skip(reader.getRemaining());
    return isPadded;
  }

  /** Pads the datagram, which {@code writer} holds from its first byte. */
  static void write(boolean isPadded, WireWriter writer) {
    writer.writeBoolean(isPadded);
    int count = isPadded ? Math.max(0, Transport.BASE_DATAGRAM_LENGTH - writer.getLength()) : 0;
    writer.writeRawBytes(new byte[count], 0, count);
  }
}
