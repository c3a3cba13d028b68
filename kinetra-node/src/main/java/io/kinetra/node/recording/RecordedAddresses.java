package io.kinetra.node.recording;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;

/** The one encoding of node addresses in recordings: the IPv4 address and port as a varint. */
public final class RecordedAddresses {
  private RecordedAddresses() {}

  public static WireWriter writeAddress(WireWriter writer, long address) {
    return writer.writeVarLong(address);
  }

  public static long readAddress(WireReader reader) {
    return reader.readVarLong();
  }
}
