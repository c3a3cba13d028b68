package io.kinetra.recording;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.model.NodeAddress;

/** The one encoding of node addresses in recordings: the IPv4 address and port as a varint. */
public final class RecordedAddresses {
  private RecordedAddresses() {}

  public static WireWriter writeAddress(WireWriter writer, NodeAddress address) {
    return address.write(writer);
  }

  public static NodeAddress readAddress(WireReader reader) {
    return NodeAddress.read(reader);
  }
}
