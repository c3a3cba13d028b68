package io.kinetra.core.control.membership;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;

/** One half of a trial; {@code isFullSize} pads it and its ack to the largest datagram. */
record PathProbe(long number, boolean isFullSize) {
  void write(WireWriter writer) {
    writer.writeVarLong(number).writeBoolean(isFullSize);
  }

  static PathProbe read(WireReader reader) {
    return new PathProbe(reader.readVarLong() & Long.MAX_VALUE, reader.readBoolean());
  }
}
