package io.kinetra.core.control.membership;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.transport.DatagramHeader;
import io.kinetra.core.transport.Transport;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Keeps the datagrams that one node sends. */
final class RecordingTransport implements Transport {
  final List<byte[]> datagrams = new ArrayList<>();

  @Override
  public void send(NodeAddress destination, byte[] buffer, int offset, int length) {
    datagrams.add(Arrays.copyOfRange(buffer, offset, offset + length));
  }

  /** Returns a reader at the body of each datagram of {@code type}. */
  List<WireReader> findBodies(MessageType type) {
    List<WireReader> bodies = new ArrayList<>();
    for (byte[] datagram : datagrams) {
      WireReader reader = new WireReader().wrap(datagram);
      if (new DatagramHeader().tryRead(reader) && reader.readUnsignedByte() == type.getCode()) {
        bodies.add(reader);
      }
    }
    return bodies;
  }
}
