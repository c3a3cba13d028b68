package io.kinetra.replay.source;

import io.kinetra.core.codec.WireReader;
import io.kinetra.node.recording.Entry;

/**
 * The payload of a {@code DATAGRAM} or {@code SEND} entry.
 *
 * @param peer the source of a received datagram, or the destination of a sent one
 */
public record RecordedDatagram(long peer, byte[] buffer, int offset, int length) {
  public static RecordedDatagram read(Entry entry) {
    WireReader reader = entry.openPayload();
    return new RecordedDatagram(
        reader.readVarLong(), reader.getBuffer(), reader.getPosition(), reader.getRemaining());
  }
}
