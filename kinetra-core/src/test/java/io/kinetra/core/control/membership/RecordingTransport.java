package io.kinetra.core.control.membership;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.transport.DatagramHeader;
import io.kinetra.core.transport.Transport;
import io.kinetra.core.wire.ControlMessage;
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

  /** Returns the messages of {@code type} that were sent. */
  <T extends ControlMessage> List<T> findMessages(Class<T> type) {
    List<T> messages = new ArrayList<>();
    for (byte[] datagram : datagrams) {
      WireReader reader = new WireReader().wrap(datagram);
      ControlMessage message =
          new DatagramHeader().tryRead(reader) ? ControlMessage.read(reader) : null;
      if (type.isInstance(message)) {
        messages.add(type.cast(message));
      }
    }
    return messages;
  }
}
