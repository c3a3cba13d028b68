package io.kinetra.recording;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.model.NodeAddress;

/**
 * The payload of a {@code DATAGRAM} or {@code SEND} entry.
 *
 * @param peer the source of a received datagram, or the destination of a sent one
 */
@SuppressWarnings("ArrayRecordComponent") // Datagrams are never compared.
public record RecordedDatagram(NodeAddress peer, byte[] buffer, int offset, int length) {
  public static RecordedDatagram read(Entry entry) {
    WireReader reader = entry.openPayload();
    return new RecordedDatagram(
        NodeAddress.read(reader), reader.getBuffer(), reader.getPosition(), reader.getRemaining());
  }

  static WireWriter write(
      WireWriter writer, NodeAddress peer, byte[] buffer, int offset, int length) {
    return peer.write(writer).writeRawBytes(buffer, offset, length);
  }
}
