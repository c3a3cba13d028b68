package io.kinetra.core.control.membership;

import io.kinetra.core.codec.WireVersions;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.transport.DatagramHeader;
import io.kinetra.core.transport.Transport;
import io.kinetra.core.wire.ControlMessage;
import io.kinetra.core.wire.MemberEntry;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;

/** Sends membership messages, one per datagram, under this node's present incarnation. */
final class MessageSender {
  /** The room for entries in a datagram, after its header, a type and a nonce. */
  private static final int MAX_ENTRIES_LENGTH =
      Transport.BASE_DATAGRAM_LENGTH - DatagramHeader.MAX_LENGTH - 1 - 10;

  private final MemberTable table;
  private final Transport transport;
  private final WireWriter writer = new WireWriter();
  private long clusterId;

  MessageSender(MemberTable table, Transport transport) {
    this.table = table;
    this.transport = transport;
  }

  /** Splits {@code entries} into lists that each fit a datagram. */
  static List<List<MemberEntry>> splitEntries(List<MemberEntry> entries) {
    List<List<MemberEntry>> parts = new ArrayList<>();
    int length = MAX_ENTRIES_LENGTH;
    for (MemberEntry entry : entries) {
      if (length + entry.getLength() > MAX_ENTRIES_LENGTH) {
        parts.add(new ArrayList<>());
        length = 0;
      }
      parts.get(parts.size() - 1).add(entry);
      length += entry.getLength();
    }
    return parts;
  }

  void setClusterId(long clusterId) {
    this.clusterId = clusterId;
  }

  void send(int slot, ControlMessage message) {
    send(table.getView().getAddress(slot), table.getView().getWireVersion(), message);
  }

  void sendToAll(IntList slots, ControlMessage message) {
    slots.forEach(slot -> send(slot, message));
  }

  void send(NodeAddress address, int wireVersion, ControlMessage message) {
    int selfSlot = table.getSelfSlot();
    DatagramHeader.write(
        writer.clear(),
        wireVersion,
        clusterId,
        table.getView().getGeneration(selfSlot),
        table.getRefutation(selfSlot));
    transmit(address, wireVersion, message);
  }

  /** Sends under a generation whose view this node has not installed. */
  void sendAs(long senderClusterId, int generation, NodeAddress address, ControlMessage message) {
    DatagramHeader.write(writer.clear(), senderClusterId, generation, 0);
    transmit(address, WireVersions.OLDEST, message);
  }

  private void transmit(NodeAddress address, int wireVersion, ControlMessage message) {
    message.writeWithType(writer.setWireVersion(wireVersion));
    transport.send(address, writer.getBuffer(), 0, writer.getLength());
  }
}
